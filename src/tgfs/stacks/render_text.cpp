#include <utility>

#include "base/common/text.h"
#include "base/sets/abbreviation.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/stacks/class_labels.h"
#include "tgfs/stacks/render.h"

namespace tgfs::stacks {
namespace {

constexpr size_t kMaxAbbreviatedClassCount = 10;
// What remains of a longer frame. Its end has the source line.
constexpr size_t kFrameHeadBytes = 120;
constexpr size_t kFrameTailBytes = 60;
constexpr std::string_view kOmissionMarker = " [...] ";

// Parameters of the terminal's Select Graphic Rendition sequence.
constexpr std::string_view kBold = "1";
constexpr std::string_view kBoldRed = "1;31";
constexpr std::string_view kBoldYellow = "1;33";
constexpr std::string_view kCyan = "36";

std::string apply_color(std::string_view text, std::string_view color, const TextStyle& style) {
  return style.has_color ? fmt::format("\x1b[{}m{}\x1b[0m", color, text) : std::string(text);
}

std::string format_rank_count(uint64_t count) {
  return fmt::format("{} rank{}", count, count == 1 ? "" : "s");
}

std::string abbreviate_frame(std::string_view frame) {
  if (frame.size() <= kFrameHeadBytes + kOmissionMarker.size() + kFrameTailBytes) return std::string(frame);
  const auto find_character_start = [&](size_t offset) {
    while (offset > 0 && (frame[offset] & 0xc0) == 0x80) --offset;  // A continuation byte of UTF-8.
    return offset;
  };
  return fmt::format("{}{}{}", frame.substr(0, find_character_start(kFrameHeadBytes)), kOmissionMarker,
                     frame.substr(find_character_start(frame.size() - kFrameTailBytes)));
}

class TextRenderer {
 public:
  TextRenderer(const Report& report, const TextStyle& style) : report_(report), style_(style) {}

  Chunks render() && {
    if (report_.crash) append_crash(*report_.crash);
    if (report_.diagnosis) append_diagnosis(*report_.diagnosis);
    for (const std::string& line : format_header_lines(report_)) {
      append_line(apply_color(line, report_.is_complete() ? kBold : kBoldRed, style_));
    }
    if (report_.classes.empty()) return take_chunks();
    const std::vector<TreeNode> nodes = build_prefix_tree(report_, kAbbreviationRangeCount);
    append_tree(nodes);
    append_classes(find_distinguishing_callers(nodes));
    if (report_.sample_count > 1) {
      append_line(
          fmt::format("\nMoved in {} samples: {}", report_.sample_count, format_ranks(report_.moved_ranks)));
      append_line("Did not move: " + format_ranks(report_.unmoved_ranks));
    }
    return take_chunks();
  }

 private:
  void append_line(std::string_view line) { text_.append(line).push_back('\n'); }

  std::string format_ranks(const RangeSet& ranks) const {
    return ranks.empty() ? "none" : format_label(format_counted_set(report_, ranks));
  }

  Chunks take_chunks() {
    chunks_.push_back(make_bytes(std::exchange(text_, {})));
    return std::move(chunks_);
  }

  std::string format_label(std::string_view counted_set) const {
    return apply_color(fmt::format("[{}]", counted_set), kCyan, style_);
  }

  // Ends the line with the whole set, which is not copied.
  void append_class_ranks(const RankSet& ranks) {
    if (style_.is_abbreviated) return append_line(format_label(format_abbreviated_set(report_, ranks)));
    text_ += fmt::format("[{}: ", format_rank_count(ranks.size()));
    chunks_.push_back(make_bytes(std::exchange(text_, "]\n")));
    chunks_.push_back(ranks.format_ranks(report_.rank_names));
  }

  std::string format_frame(std::string_view frame) const {
    return style_.is_abbreviated ? abbreviate_frame(frame) : std::string(frame);
  }

  // Highlights the classes of the smallest size, unless all have that size.
  std::string format_innermost_frame(const StackClass& stack_class) const {
    const bool is_smallest = stack_class.ranks.size() == smallest_size_ && smallest_size_ < largest_size_;
    return apply_color(format_frame(stack_class.frames.back()), is_smallest ? kBoldRed : kBold, style_);
  }

  void append_representative(std::string_view indent, const std::optional<Representative>& process) {
    if (!process) return;
    append_line(fmt::format("{}rank {} is PID {} on {}", indent, process->rank, process->pid,
                            escape_control_characters(process->host)));
  }

  void append_crash(const Crash& crash) {
    append_line(apply_color(escape_control_characters(crash.summary), kBoldRed, style_));
    for (const std::string& frame : crash.frames)
      append_line("    " + format_frame(escape_control_characters(frame)));
    append_line("");
  }

  void append_diagnosis(const JobDiagnosis& diagnosis) {
    const std::string_view color = diagnosis.verdict == diagnosis::Verdict::kHung      ? kBoldRed
                                   : diagnosis.verdict == diagnosis::Verdict::kStalled ? kBoldYellow
                                                                                       : kBold;
    append_line(apply_color(format_verdict(diagnosis), color, style_));
    append_line(escape_control_characters(diagnosis.summary));
    for (const diagnosis::RankWait& wait : diagnosis.waits) {
      append_line(fmt::format("  {} -> {}  {}", format_ranks(wait.ranks), format_ranks(wait.awaited_ranks),
                              escape_control_characters(wait.operation)));
    }
    size_t number = 0;
    for (const diagnosis::Suspect& suspect : diagnosis.suspects) {
      append_line(fmt::format("\nSuspect {}  {}", ++number, format_ranks(suspect.ranks)));
      append_line("  " + apply_color(escape_control_characters(suspect.reason), kBold, style_));
      append_representative("  ", diagnosis.find_representative(suspect));
      for (const std::string& device : suspect.devices) append_line("  " + escape_control_characters(device));
      for (const std::string& frame : suspect.frames)
        append_line("    " + format_frame(escape_control_characters(frame)));
    }
    append_hosts(diagnosis);
    append_remarks("Connections that are not established", diagnosis.connections);
    append_remarks("Other activity", diagnosis.other_activity);
    append_remarks("Not observed", diagnosis.unobserved);
    append_line("");
  }

  void append_hosts(const JobDiagnosis& diagnosis) {
    if (diagnosis.hosts.empty()) return;
    append_line("\nHosts of the suspects: " +
                apply_color(escape_control_characters(diagnosis.hosts), kBold, style_));
    const std::string ranks = format_ranks(diagnosis.suspect_ranks);
    if (diagnosis.has_shared_host) append_line(fmt::format("  {}  share this host", ranks));
    if (!diagnosis.shared_communicator.empty()) {
      append_line(fmt::format("  {}  share a communicator of {}", ranks,
                              format_ranks(diagnosis.shared_communicator)));
    }
  }

  void append_remarks(std::string_view heading, std::span<const diagnosis::Remark> remarks) {
    if (!remarks.empty()) append_line(fmt::format("\n{}:", heading));
    for (const diagnosis::Remark& remark : remarks) {
      append_line(fmt::format("  {}{}", remark.ranks.empty() ? "" : format_ranks(remark.ranks) + "  ",
                              escape_control_characters(remark.text)));
    }
  }

  void append_tree(std::span<const TreeNode> nodes) {
    std::vector<std::string> indents;  // For the lines below a node's first, by the node's depth.
    for (const TreeNode& node : nodes) {
      indents.resize(node.depth);
      const std::string branch = node.parent ? indents.back() + (node.is_last_child ? "└─ " : "├─ ") : "\n";
      indents.push_back(node.parent ? indents.back() + (node.is_last_child ? "   " : "│  ") : "");
      text_ += branch;
      for (const std::string& frame : node.frames.first(node.frames.size() - 1)) {
        append_line(format_frame(frame));
        text_ += indents.back();
      }
      const bool is_leaf = !node.has_children;
      append_line(fmt::format(
          "{}  {}", is_leaf ? format_innermost_frame(*node.ending_class) : format_frame(node.frames.back()),
          format_label(format_abbreviated_set(report_, node.ranks, node.rank_count))));
      if (!is_leaf && node.ending_class != nullptr) {
        append_line(fmt::format("{}├─ (in {})  {}", indents.back(),
                                format_innermost_frame(*node.ending_class),
                                format_label(format_abbreviated_set(report_, node.ending_class->ranks))));
      }
    }
  }

  void append_classes(const CallerMap& callers) {
    const size_t class_count = report_.classes.size();
    const size_t shown_count =
        style_.is_abbreviated ? std::min(class_count, kMaxAbbreviatedClassCount) : class_count;
    append_line("\nClasses, smallest first:");
    for (const StackClass& stack_class : std::span(report_.classes).first(shown_count)) {
      std::string label = format_innermost_frame(stack_class);
      if (const auto entry = callers.find(&stack_class); entry != callers.end()) {
        std::string_view separator = " via ";
        for (const std::string_view caller : entry->second)
          label.append(std::exchange(separator, " > ")).append(format_frame(caller));
      }
      text_ += fmt::format("  {}  ", label);
      append_class_ranks(stack_class.ranks);
      append_representative("      ", stack_class.representative);
    }
    if (shown_count < class_count) {
      append_line(
          fmt::format("  ... and {} more; redirect the output to list all", class_count - shown_count));
    }
  }

  const Report& report_;
  TextStyle style_;
  uint64_t smallest_size_ = report_.classes.empty() ? 0 : report_.classes.front().ranks.size();
  uint64_t largest_size_ = report_.classes.empty() ? 0 : report_.classes.back().ranks.size();
  Chunks chunks_;
  std::string text_;  // Follows `chunks_`.
};

}  // namespace

std::string format_counted_set(const Report& report, const RangeSet& ranks) {
  if (isatty(STDOUT_FILENO) != 0) return format_abbreviated_set(report, ranks, ranks.size());
  return fmt::format("{}: {}", format_rank_count(ranks.size()), report.rank_names.format_set(ranks));
}

std::string format_abbreviated_set(const Report& report, const RangeSet& ranks, uint64_t rank_count) {
  return fmt::format("{}: {}", format_rank_count(rank_count),
                     abbreviate_set(report.rank_names.format_set(select_abbreviated_ranges(ranks))));
}

std::string format_abbreviated_set(const Report& report, const RankSet& ranks) {
  return fmt::format("{}: {}", format_rank_count(ranks.size()),
                     abbreviate_set(ranks.format_ranks(report.rank_names).view));
}

std::string format_verdict(const JobDiagnosis& diagnosis) {
  return fmt::format("{}, after {} samples in {:.1f} s", get_verdict_name(diagnosis.verdict),
                     diagnosis.sample_count, std::chrono::duration<double>(diagnosis.duration).count());
}

std::string format_title(const Report& report) {
  return escape_control_characters(
      fmt::format("{}: job {}, {} in {} class{}", report.accounting.document.value("status", ""), report.job,
                  format_rank_count(report.sampled_ranks.size()), report.classes.size(),
                  report.classes.size() == 1 ? "" : "es"));
}

std::vector<std::string> format_header_lines(const Report& report, bool is_abbreviated) {
  std::vector<std::string> lines;
  for (const tools::Problem& problem : report.accounting.problems) {
    lines.push_back(fmt::format(
        "no stack from {}: {} ({})",
        is_abbreviated ? abbreviate_set(problem.members) : tools::abbreviate_members(problem.members),
        problem.message, problem.error_name));
  }
  const auto add_set = [&](std::string_view label, const RangeSet& ranks) {
    if (ranks.empty()) return;
    lines.push_back(fmt::format("{}: [{}]", label,
                                is_abbreviated ? format_abbreviated_set(report, ranks, ranks.size())
                                               : format_counted_set(report, ranks)));
  };
  add_set("read without a confirmed stop", report.unstopped_ranks);
  add_set("stopped by a signal or a debugger", report.stopped_ranks);
  for (std::string& line : lines) line = escape_control_characters(line);
  lines.insert(lines.begin(), format_title(report));
  return lines;
}

Chunks render_text(const Report& report, const TextStyle& style) {
  return TextRenderer(report, style).render();
}

}  // namespace tgfs::stacks
