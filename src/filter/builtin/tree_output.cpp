#include "filter/builtin/tree_output.h"

#include "base/common/function_ids.h"
#include "base/common/stack_formats.h"
#include "base/common/text.h"

namespace tgfs {
namespace {

constexpr uint32_t kNone = PrefixNode::kNone;

// Truncates `text` to `max_size`: Graphviz refuses very long strings and very wide nodes.
std::string format_dot_label(std::string_view text, size_t max_size) {
  return escape_dot_label(escape_control_characters(text.substr(0, max_size))) +
         (text.size() > max_size ? "..." : "");
}

// For each node from a root to the latest one, the length of a text that its descendants extend.
class PathSizes {
 public:
  // Returns that of the parent of `node`, which follows the latest one in depth-first order.
  size_t enter_node(const PrefixNode& node) {
    while (!sizes_.empty() && sizes_.back().first != node.parent) sizes_.pop_back();
    return sizes_.empty() ? 0 : sizes_.back().second;
  }
  void set_size(const PrefixNode& node, size_t size) {
    if (!sizes_.empty() && node.is_last_child) sizes_.pop_back();
    sizes_.emplace_back(node.index, size);
  }

 private:
  std::vector<std::pair<uint32_t, size_t>> sizes_;  // Only of the nodes that can have a further child.
};

class TreeRenderer {
 public:
  TreeRenderer(const TreeStacks& stacks, Output& output)
      : stacks_(stacks), output_(output), layout_(stacks.tree, stacks.stacks, stacks.count_members) {
    if (!stacks.prunes_function_ids) return;
    layout_.visit_nodes([this](const PrefixNode& node) {
      if (!node.is_first_child || !node.is_last_child) pruner_.add_sibling(node.parent, node.frame);
    });
  }

  void render_json() {
    output_.append("[");
    visit_nodes([this](const PrefixNode& node) {
      output_.start_json_element(node.index);
      output_.append(R"({"frame": )");
      output_.append_json_string(node.frame);
      if (!is_valid_utf8(node.frame)) {
        output_.append(R"(, "frame_base64": )");
        output_.append_base64_string(node.frame);
      }
      output_.append(R"(, "parent": )");
      output_.append(node.parent == kNone ? "null" : fmt::format_int(node.parent).c_str());
      output_.append(R"(, "count": )");
      output_.append(fmt::format_int(node.member_count).c_str());
      if (stacks_.count_threads) {
        output_.append(R"(, "thread_count": )");
        output_.append(fmt::format_int(count_threads(node)).c_str());
      }
      output_.append(R"(, "members": ")");
      if (!node.ending_indexes.empty()) output_.append_members(stacks_.take_members(node.ending_indexes));
      output_.append("\"}");
    });
    output_.append("]");
  }

  // Indents only where the tree branches, so that deep stacks stay narrow.
  void render_text() {
    std::string indentation;
    PathSizes sizes;
    visit_nodes([&](const PrefixNode& node) {
      indentation.resize(sizes.enter_node(node));
      output_.append_formatted("{:>8}  {}", node.member_count, indentation);
      if (!node.is_first_child || !node.is_last_child) {
        output_.append("+- ");
        indentation += node.is_last_child ? "   " : "|  ";
      }
      sizes.set_size(node, indentation.size());
      output_.append_escaped(node.frame);
      output_.append("\n");
      if (node.ending_indexes.empty()) return;
      output_.append_formatted("{:>8}  {}  {}members: ", "", indentation, format_threads(node));
      output_.append_members(stacks_.take_members(node.ending_indexes));
      output_.append("\n");
    });
  }

  void render_dot() {
    constexpr size_t kMaxFrameBytes = 1024;
    constexpr size_t kMaxMembersBytes = 64;
    output_.append("digraph stacks {\n  node [shape=box];\n");
    visit_nodes([&](const PrefixNode& node) {
      output_.append_formatted("  n{} [label=\"", node.index);
      output_.append_owned(format_dot_label(node.frame, kMaxFrameBytes));
      if (!node.ending_indexes.empty()) {
        const std::string members =
            stacks_.take_members(node.ending_indexes).get_prefix(kMaxMembersBytes + 1);
        output_.append_formatted("\\n{}{}: {}", format_threads(node),
                                 format_member_count(stacks_.count_members(node.ending_indexes)),
                                 format_dot_label(members, kMaxMembersBytes));
      }
      output_.append("\"];\n");
      if (node.parent != kNone)
        output_.append_formatted("  n{} -> n{} [label=\"{}\"];\n", node.parent, node.index,
                                 node.member_count);
    });
    output_.append("}\n");
  }

  void render_folded() {
    const MemberCounter& count = stacks_.count_threads ? stacks_.count_threads : stacks_.count_members;
    std::string line;
    PathSizes sizes;
    visit_nodes([&](const PrefixNode& node) {
      line.resize(sizes.enter_node(node));
      if (node.parent != kNone) line += ';';
      line += escape_folded_frame(escape_control_characters(node.frame));
      sizes.set_size(node, line.size());
      if (!node.ending_indexes.empty())
        output_.append_owned(fmt::format("{} {}\n", line, count(node.ending_indexes)));
    });
  }

 private:
  // Passes each frame without a function ID that it does not need.
  void visit_nodes(const std::function<void(const PrefixNode&)>& visit) const {
    if (!stacks_.prunes_function_ids) return layout_.visit_nodes(visit);
    std::string frame;
    layout_.visit_nodes([&](PrefixNode node) {
      const FrameParts parts = split_frame(node.frame);
      if (!parts.id.empty() && !pruner_.needs_id(node.parent, parts))
        node.frame = frame.assign(parts.name).append(parts.location);
      visit(node);
    });
  }

  // The nodes between two branches have the same stacks.
  uint64_t count_threads(const PrefixNode& node) {
    if (node.stack_indexes.data() != counted_stacks_.data() ||
        node.stack_indexes.size() != counted_stacks_.size())
      thread_count_ = stacks_.count_threads(counted_stacks_ = node.stack_indexes);
    return thread_count_;
  }

  // Returns the text that precedes the members whose stacks end at `node`.
  std::string format_threads(const PrefixNode& node) const {
    if (!stacks_.count_threads) return {};
    const uint64_t count = stacks_.count_threads(node.ending_indexes);
    return fmt::format("{} thread{} of ", count, count == 1 ? "" : "s");
  }

  const TreeStacks& stacks_;
  Output& output_;
  PrefixLayout layout_;
  FunctionIdPruner pruner_;
  std::span<const uint32_t> counted_stacks_;
  uint64_t thread_count_ = 0;
};

}  // namespace

void render_tree(const TreeStacks& stacks, Format format, Output& output) {
  const uint64_t layout_bytes =
      (stacks.tree.get_segments().size() + stacks.stacks.size()) * PrefixLayout::kBytesPerItem;
  output.claim_bytes(layout_bytes);
  TreeRenderer renderer(stacks, output);
  switch (format) {
    case Format::kText:
      renderer.render_text();
      break;
    case Format::kJson:
      renderer.render_json();
      break;
    case Format::kDot:
      renderer.render_dot();
      break;
    case Format::kFolded:
      renderer.render_folded();
      break;
  }
  output.release_bytes(layout_bytes);
}

}  // namespace tgfs
