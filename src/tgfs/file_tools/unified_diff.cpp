#include "tgfs/file_tools/unified_diff.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <dtl/dtl.hpp>
#include <span>

#include "tgfs/file_tools/display.h"

namespace tgfs::tools {
namespace {

using Lines = std::vector<std::string_view>;
using LineSpan = std::span<const std::string_view>;

struct Edit {
  char marker = ' ';  // ' ', '-' or '+'.
  std::string_view line;
};

Lines select_shared_lines(LineSpan lines, LineSpan other_lines) {
  const absl::flat_hash_set<std::string_view, std::hash<std::string_view>> others(other_lines.begin(),
                                                                                  other_lines.end());
  Lines shared;
  std::ranges::copy_if(lines, std::back_inserter(shared),
                       [&](std::string_view line) { return others.contains(line); });
  return shared;
}

// The search is quadratic in the number of edits, so it gets only the lines that both sides have.
Lines find_common_subsequence(LineSpan old_lines, LineSpan new_lines) {
  dtl::Diff<std::string_view> search(select_shared_lines(old_lines, new_lines),
                                     select_shared_lines(new_lines, old_lines));
  search.compose();
  return search.getLcsVec();
}

std::vector<Edit> compute_edits(LineSpan old_lines, LineSpan new_lines) {
  std::vector<Edit> edits;
  const auto take_lines = [&](char marker, LineSpan& lines, size_t count) {
    for (const std::string_view line : lines.first(count)) edits.push_back({marker, line});
    lines = lines.subspan(count);
  };
  const auto take_common_lines = [&](size_t count) {
    take_lines(' ', old_lines, count);
    new_lines = new_lines.subspan(count);
  };
  take_common_lines(std::ranges::mismatch(old_lines, new_lines).in1 - old_lines.begin());
  const size_t suffix_size =
      std::mismatch(old_lines.rbegin(), old_lines.rend(), new_lines.rbegin(), new_lines.rend()).first -
      old_lines.rbegin();
  for (const std::string_view line :
       find_common_subsequence(old_lines.first(old_lines.size() - suffix_size),
                               new_lines.first(new_lines.size() - suffix_size))) {
    take_lines('-', old_lines, std::ranges::find(old_lines, line) - old_lines.begin());
    take_lines('+', new_lines, std::ranges::find(new_lines, line) - new_lines.begin());
    take_common_lines(1);
  }
  take_lines('-', old_lines, old_lines.size() - suffix_size);
  take_lines('+', new_lines, new_lines.size() - suffix_size);
  take_common_lines(suffix_size);
  return edits;
}

// Counts the lines of one side through consecutive spans of edits.
class LineCounter {
 public:
  explicit LineCounter(char other_marker) : other_marker_(other_marker) {}

  // Returns the `START,COUNT` of `hunk`, which follows `skipped`.
  std::string format_range(std::span<const Edit> skipped, std::span<const Edit> hunk) {
    const size_t count = hunk.size() - std::ranges::count(hunk, other_marker_, &Edit::marker);
    line_count_ += skipped.size() + count;
    return fmt::format("{},{}", line_count_ - count + (count > 0 ? 1 : 0), count);
  }

 private:
  char other_marker_;
  size_t line_count_ = 0;
};

}  // namespace

std::string format_hunks(std::string_view old_text, std::string_view new_text, size_t context_line_count) {
  const std::vector<Edit> edits = compute_edits(split_lines(old_text), split_lines(new_text));
  std::vector<std::pair<size_t, size_t>> hunk_bounds;
  for (size_t index = 0; index < edits.size(); ++index) {
    if (edits[index].marker == ' ') continue;
    const size_t begin = index - std::min(index, context_line_count);
    if (hunk_bounds.empty() || hunk_bounds.back().second < begin) hunk_bounds.emplace_back(begin, begin);
    hunk_bounds.back().second = std::min(edits.size(), index + 1 + context_line_count);
  }
  std::string output;
  LineCounter old_counter('+');
  LineCounter new_counter('-');
  size_t previous_end = 0;
  for (const auto& [begin, end] : hunk_bounds) {
    const auto skipped = std::span(edits).subspan(previous_end, begin - previous_end);
    const auto hunk = std::span(edits).subspan(begin, end - begin);
    output += fmt::format("@@ -{} +{} @@\n", old_counter.format_range(skipped, hunk),
                          new_counter.format_range(skipped, hunk));
    for (const Edit& edit : hunk) {
      append_line(output += edit.marker, edit.line);
      if (!edit.line.ends_with('\n')) output += "\\ No newline at end of file\n";
    }
    previous_end = end;
  }
  return output;
}

}  // namespace tgfs::tools
