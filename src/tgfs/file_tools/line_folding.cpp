#include "tgfs/file_tools/line_folding.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "tgfs/file_tools/display.h"

namespace tgfs::tools {
namespace {

using ClassIndexes = std::vector<size_t>;

struct Row {
  uint64_t position = 0;  // The sort key. Gaps leave room for the lines of later classes.
  std::string_view line;
  ClassIndexes class_indexes;
};

// Builds a common supersequence of the classes' lines, greedily.
class RowBuilder {
 public:
  void add_class(size_t class_index, std::string_view content) {
    constexpr uint64_t kDefaultGap = uint64_t{1} << 32;
    uint64_t position = 0;
    std::vector<std::string_view> new_lines;
    const auto add_new_rows = [&](uint64_t gap) {
      for (const std::string_view line : new_lines) {
        position += gap;
        row_indexes_[line].emplace(position, rows_.size());
        rows_.push_back({position, line, {class_index}});
      }
      new_lines.clear();
    };
    for (const std::string_view line : split_lines(content)) {
      const std::map<uint64_t, size_t>& equal_rows = row_indexes_[line];
      const auto match = equal_rows.upper_bound(position + new_lines.size());
      if (match == equal_rows.end()) {
        new_lines.push_back(line);
        continue;
      }
      add_new_rows((match->first - position) / (new_lines.size() + 1));
      position = match->first;
      rows_[match->second].class_indexes.push_back(class_index);
    }
    add_new_rows(kDefaultGap);
  }

  std::vector<Row> take_sorted_rows() {
    std::ranges::stable_sort(rows_, {}, &Row::position);
    return std::move(rows_);
  }

 private:
  std::vector<Row> rows_;
  std::unordered_map<std::string_view, std::map<uint64_t, size_t>> row_indexes_;  // By line and position.
};

}  // namespace

Result<std::string> unite_sets(std::span<const std::string_view> sets) {
  if (sets.size() == 1) return std::string(sets.front());
  return client::expand_set(fmt::format("{}", fmt::join(sets, ","))).and_then(client::fold_set);
}

Result<std::string> fold_lines(std::span<const ContentClass> classes) {
  RowBuilder builder;
  for (size_t index = 0; index < classes.size(); ++index) builder.add_class(index, classes[index].content);
  std::string output;
  std::map<ClassIndexes, std::string> prefixes;
  for (const Row& row : builder.take_sorted_rows()) {
    std::string& prefix = prefixes[row.class_indexes];
    if (prefix.empty()) {
      std::vector<std::string_view> sets;
      for (const size_t index : row.class_indexes) sets.emplace_back(classes[index].members);
      const Result<std::string> members = unite_sets(sets);
      if (!members) return forward_error(members);
      prefix = abbreviate_members(*members) + ": ";
    }
    append_line(output.append(prefix), row.line);
  }
  return output;
}

}  // namespace tgfs::tools
