#include "fixture.h"

namespace tgfs::process {
namespace {

using ChildrenTest = ProviderTest;

TEST_F(ChildrenTest, ListsAllDescendantsInStartOrder) {
  const Target target("sh -c 'sleep 601 & sleep 602 & echo $PPID; wait' & wait");
  EXPECT_THAT(list_path(target.get_path("children")), testing::ElementsAre("0", "1", "2"));
  read_until_suffix(target.get_path("children/1/cmdline"), "sleep 601\n");
  read_until_suffix(target.get_path("children/2/cmdline"), "sleep 602\n");
  EXPECT_THAT(read_path(target.get_path("children/0/children")), testing::StartsWith("ENOENT"));
}

}  // namespace
}  // namespace tgfs::process
