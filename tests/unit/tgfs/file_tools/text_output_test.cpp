#include <gtest/gtest.h>

#include <random>

#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/line_folding.h"
#include "tgfs/file_tools/unified_diff.h"

namespace tgfs::tools {
namespace {

std::string generate_text(std::mt19937& generator, size_t max_line_count, size_t distinct_line_count) {
  std::string text;
  for (size_t count = generator() % max_line_count; count > 0; --count)
    text += fmt::format("{}\n", generator() % distinct_line_count);
  return text;
}

std::string apply_hunks(std::string_view old_text, std::string_view hunks) {
  const std::vector<std::string_view> old_lines = split_lines(old_text);
  std::vector<std::string_view> new_lines;
  size_t old_index = 0;
  for (const std::string_view line : split_lines(hunks)) {
    size_t old_start = 0, old_count = 0, new_start = 0, new_count = 0;
    if (std::sscanf(std::string(line).c_str(), "@@ -%zu,%zu +%zu,%zu", &old_start, &old_count, &new_start,
                    &new_count) == 4) {
      while (old_index + (old_count > 0) < old_start) new_lines.push_back(old_lines.at(old_index++));
      EXPECT_EQ(new_lines.size() + (new_count > 0), new_start);
      continue;
    }
    if (line[0] != '+') {
      EXPECT_EQ(old_lines.at(old_index++), line.substr(1));
    }
    if (line[0] != '-') new_lines.push_back(line.substr(1));
  }
  while (old_index < old_lines.size()) new_lines.push_back(old_lines[old_index++]);
  return fmt::format("{}", fmt::join(new_lines, ""));
}

TEST(LineFoldingTest, FoldsEqualLinesAroundDistinctOnes) {
  const std::vector<ContentClass> classes{{2, "n[1-2]", "a\nsame\nsame\n"},
                                          {1, "n3", "b\t\x1b[2J\nsame\nlast"}};
  EXPECT_EQ(fold_lines(classes).value(),
            "n[1-2]: a\nn3: b\t\\x1b[2J\nn[1-3]: same\nn[1-2]: same\nn3: last\n");
}

TEST(LineFoldingTest, KeepsEachMembersLinesInOrder) {
  std::mt19937 generator(1);
  for (int iteration = 0; iteration < 50; ++iteration) {
    std::vector<ContentClass> classes;
    for (int index = 0; index < 80; ++index)
      classes.push_back({1, std::to_string(index), generate_text(generator, 20, 2 + iteration)});
    std::vector<std::string> contents(classes.size());
    const std::string output = fold_lines(classes).value();
    for (const std::string_view line : split_lines(output)) {
      const auto names = client::expand_set(std::string(line.substr(0, line.find(':'))));
      for (const std::string& name : names.value())
        contents.at(std::stoi(name)) += line.substr(line.find(':') + 2);
    }
    for (size_t index = 0; index < classes.size(); ++index)
      EXPECT_EQ(contents[index], classes[index].content);
  }
}

TEST(UnifiedDiffTest, ShowsLineEndings) {
  EXPECT_EQ(format_hunks("a\nb\nc\n", "a\r\nb\nc", 1),
            "@@ -1,3 +1,3 @@\n-a\n+a\\x0d\n b\n-c\n+c\n\\ No newline at end of file\n");
}

TEST(UnifiedDiffTest, HunksTransformTheOldTextIntoTheNew) {
  std::mt19937 generator(2);
  for (size_t iteration = 0; iteration < 2000; ++iteration) {
    const size_t max_line_count = iteration % 500 == 499 ? 40000 : 30;
    const std::string old_text = generate_text(generator, max_line_count, max_line_count / 5);
    const std::string new_text = generate_text(generator, max_line_count, max_line_count / 5);
    ASSERT_TRUE(apply_hunks(old_text, format_hunks(old_text, new_text, iteration % 4)) == new_text)
        << iteration;
  }
}

}  // namespace
}  // namespace tgfs::tools
