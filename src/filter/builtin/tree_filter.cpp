// The filter `tree`: the classes of stacks, rendered as a call-prefix tree.

#include "base/common/lines.h"
#include "base/common/prefix_tree.h"
#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/class_collector.h"
#include "filter/builtin/class_state.h"
#include "filter/output.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

constexpr uint32_t kNone = PrefixNode::kNone;

std::vector<PrefixNode> build_class_tree(std::span<const ContentClass> classes, Output& output) {
  std::vector<std::string_view> stacks;
  stacks.reserve(classes.size());
  for (const ContentClass& entry : classes) stacks.push_back(entry.content);
  const auto count_members = [classes](std::span<const uint32_t> indexes) {
    uint64_t count = 0;
    for (const uint32_t index : indexes) count += classes[index].member_count;
    return count;
  };
  // A node takes more memory than a short frame. A vector that grows holds its elements up to three times.
  return build_prefix_tree(stacks, count_members, [&output](size_t node_count) {
    output.claim_bytes(3 * node_count * sizeof(PrefixNode));
  });
}

void render_json(Output& output, std::span<ContentClass> classes) {
  output.append_json_array(build_class_tree(classes, output), [&](const PrefixNode& node) {
    output.append(R"({"frame": )");
    output.append_json_string(node.frame);
    if (!is_valid_utf8(node.frame)) {
      output.append(R"(, "frame_base64": )");
      output.append_base64_string(node.frame);
    }
    output.append(R"(, "parent": )");
    output.append(node.parent == kNone ? "null" : fmt::format_int(node.parent).c_str());
    output.append(R"(, "count": )");
    output.append(fmt::format_int(node.member_count).c_str());
    output.append(R"(, "members": ")");
    if (node.stack_index != kNone) output.append_members(std::move(classes[node.stack_index].members));
    output.append("\"}");
  });
}

// Indents only where the tree branches, so that deep stacks stay narrow.
void render_text(Output& output, std::span<ContentClass> classes) {
  std::string indentation;
  for (std::vector<uint32_t> indentation_sizes; const PrefixNode& node : build_class_tree(classes, output)) {
    indentation.resize(node.parent == kNone ? 0 : indentation_sizes[node.parent]);
    output.append_formatted("{:>8}  {}", node.member_count, indentation);
    if (!node.is_first_child || !node.is_last_child) {
      output.append("+- ");
      indentation += node.is_last_child ? "   " : "|  ";
    }
    indentation_sizes.push_back(static_cast<uint32_t>(indentation.size()));
    output.append_escaped(node.frame);
    output.append("\n");
    if (node.stack_index == kNone) continue;
    output.append_formatted("{:>8}  {}  members: ", "", indentation);
    output.append_members(std::move(classes[node.stack_index].members));
    output.append("\n");
  }
}

// Truncates `text` to `max_size`: Graphviz refuses very long strings and very wide nodes.
std::string format_dot_label(std::string_view text, size_t max_size) {
  return escape_dot_label(escape_control_characters(text.substr(0, max_size))) +
         (text.size() > max_size ? "..." : "");
}

void render_dot(Output& output, std::span<const ContentClass> classes) {
  constexpr size_t kMaxFrameBytes = 1024;
  constexpr size_t kMaxMembersBytes = 64;
  output.append("digraph stacks {\n  node [shape=box];\n");
  for (size_t index = 0; const PrefixNode& node : build_class_tree(classes, output)) {
    output.append_formatted("  n{} [label=\"", index);
    output.append_owned(format_dot_label(node.frame, kMaxFrameBytes));
    if (node.stack_index != kNone) {
      const ContentClass& entry = classes[node.stack_index];
      output.append_formatted(
          "\\n{}: {}", format_member_count(entry.member_count),
          format_dot_label(entry.members.get_prefix(kMaxMembersBytes + 1), kMaxMembersBytes));
    }
    output.append("\"];\n");
    if (node.parent != kNone) {
      output.append_formatted("  n{} -> n{} [label=\"{}\"];\n", node.parent, index, node.member_count);
    }
    ++index;
  }
  output.append("}\n");
}

void render_folded(Output& output, std::span<const ContentClass> classes) {
  for (const ContentClass& entry : classes) {
    for (std::string_view lines = entry.content; !lines.empty();) {
      output.append_owned(escape_folded_frame(escape_control_characters(take_line(lines))));
      output.append(lines.empty() ? " " : ";");
    }
    output.append_formatted("{}\n", entry.member_count);
  }
}

class TreeCollector final : public ClassCollector {
 public:
  using ClassCollector::ClassCollector;

  void render_classes(Format format, Output& output) override {
    std::vector<ContentClass> classes;
    take_classes(
        output, [&classes](ContentClass entry) { classes.push_back(std::move(entry)); },
        /*with_members=*/format != Format::kFolded);
    switch (format) {
      case Format::kText:
        render_text(output, classes);
        break;
      case Format::kJson:
        render_json(output, classes);
        break;
      case Format::kDot:
        render_dot(output, classes);
        break;
      case Format::kFolded:
        render_folded(output, classes);
        break;
    }
  }
};

class TreeFilter final : public ClassStateFilter {
 public:
  using ClassStateFilter::ClassStateFilter;

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t /*max_bytes*/) override {
    return std::make_unique<TreeCollector>(members, get_id_mode());
  }

  bool supports_format(Format /*format*/) const override { return true; }
};

// Makes equal frame sequences equal contents. An empty content becomes one empty frame.
void terminate_last_line(Result<Bytes>& member, TransformProgress& progress) {
  progress.byte_count += member->view.size();
  const bool is_terminated = member->view.empty() ? progress.byte_count > 0 : member->view.ends_with('\n');
  if (progress.is_last && !is_terminated) member = make_bytes(std::string(member->view) + '\n');
}

}  // namespace

std::shared_ptr<Filter> create_tree_filter(FilterOptions& options) {
  return prepend_transform(terminate_last_line, std::make_shared<TreeFilter>(get_function_id_mode(options)));
}

}  // namespace tgfs
