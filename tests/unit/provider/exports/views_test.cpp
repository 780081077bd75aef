#include "export_fixture.h"

namespace tgfs {
namespace {

using ViewsTest = ExportFixture;

TEST_F(ViewsTest, ComposesSources) {
  write_file("sub/a.log", "a");
  write_file("sub/b.gz", "b");
  const auto views = parse_views(R"(
    [[views.all]]
    subtree = "files/rw/sub"
    prune = ["*.gz"]
    [[views.all]]
    subtree = "system/loadavg"
    extend = "health/now"
    [[views.all]]
    subtree = "/jobs/sim/"
    graft = "ranks")",
                                 exports_);
  const EntryPointer root = build_node_root("sim0", *provider_, exports_, views.value());
  EXPECT_EQ(list_path(root, "views/all"), "a.log health/ ranks/");
  EXPECT_EQ(list_path(root, "views/all/health/now"), "loadavg");
  EXPECT_THAT(read_path(root, "views/all/ranks/5/status"), testing::HasSubstr("rank: 5\n"));
  EXPECT_EQ(write_path(root, "views/all/new", {"created"}), "ok");
  EXPECT_EQ(read_path(node_, "files/ro/sub/new"), "created");
}

TEST_F(ViewsTest, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[views.a]\nsubtree = 'files/other'", "line 2: subtree names the export \"other\""},
      {"[views.a]\nsubtree = 'var/log'", "line 2: subtree must start with"},
      {"[views.a]\nsubtree = 'files/ro/..'", "line 2: subtree = \"files/ro/..\""},
      {"[views.a]\nsubtree = 'system'\nprune = [1]", "line 3: prune must be a path"},
      {"[views.a]\nsub_tree = 'system'", "line 2: unknown key \"sub_tree\""},
      {"[views.a]\n", "line 1: missing key \"subtree\""},
      {"[view.a]\n", "line 1: expected [views.NAME]"},
      {"\n[views.a\n", "line 2: "}};
  for (const auto& [text, expected] : cases) {
    const auto views = parse_views(text, exports_);
    ASSERT_FALSE(views) << text;
    EXPECT_THAT(views.error().message, testing::StartsWith(expected));
  }
}

}  // namespace
}  // namespace tgfs
