#include "provider/entry/composition.h"

#include <gtest/gtest.h>

#include "provider/entry/basic_entries.h"
#include "tree_access.h"

namespace tgfs {
namespace {

EntryPointer make_file(const std::string& content) {
  return make_generated_file([content](Blocking) { return content; });
}

class CompositionTest : public testing::Test {
 protected:
  EntryPointer left_ = make_fixed_directory(
      {{"log", make_fixed_directory(
                   {{"a.txt", make_file("left a")}, {"b.gz", make_file("b")}, {"10", make_file("")}})},
       {"name", make_file("left")}});
  EntryPointer right_ = make_fixed_directory(
      {{"log", make_fixed_directory({{"a.txt", make_file("right a")}, {"9", make_file("nine")}})},
       {"name", make_fixed_directory({})}});
};

TEST_F(CompositionTest, SubtreeSelectsDirectoryFileOrNothing) {
  EXPECT_EQ(read_path(select_subtree(left_, {"log"}), "b.gz"), "b");
  EXPECT_EQ(list_path(select_subtree(left_, {"log", "b.gz"}), ""), "b.gz");
  EXPECT_EQ(list_path(select_subtree(left_, {"name", "absent"}), ""), "");
}

TEST_F(CompositionTest, PruneHidesMatchesFromListingsAndLookups) {
  const EntryPointer tree = prune_tree(left_, {"*", "*.gz"});
  EXPECT_EQ(list_path(tree, "log"), "a.txt 10");
  EXPECT_EQ(read_path(tree, "log/b.gz"), "ENOENT");
  EXPECT_EQ(write_path(tree, "log/b.gz", {}), "ENOENT");
  EXPECT_EQ(read_path(tree, "name"), "left");
}

TEST_F(CompositionTest, ExtendAddsPrefix) {
  const EntryPointer tree = extend_tree(left_, {"outer", "inner"});
  EXPECT_EQ(list_path(tree, ""), "outer/");
  EXPECT_EQ(read_path(tree, "outer/inner/name"), "left");
}

TEST_F(CompositionTest, GraftReplacesOnlyItsLiteralPath) {
  EXPECT_EQ(list_path(graft_tree(left_, right_, {"log"}), "log"), "log/ name/");
  EXPECT_EQ(list_path(graft_tree(left_, right_, {"log", "*"}), "log"), "10 */ a.txt b.gz");
}

TEST_F(CompositionTest, MergeUnitesDirectoriesAndPrefersTheFirstTree) {
  const EntryPointer tree = merge_trees({left_, right_});
  EXPECT_EQ(list_path(tree, ""), "log/ name");
  EXPECT_EQ(list_path(tree, "log"), "9 10 a.txt b.gz");
  EXPECT_EQ(read_path(tree, "log/a.txt"), "left a");
  EXPECT_EQ(read_path(tree, "log/9"), "nine");
  EXPECT_EQ(read_path(merge_trees({right_, left_}), "name"), "EISDIR");
}

}  // namespace
}  // namespace tgfs
