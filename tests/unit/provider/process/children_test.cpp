#include "fixture.h"

namespace tgfs::process {
namespace {

using ChildrenTest = ProviderTest;

TEST_F(ChildrenTest, ListsAllDescendantsInStartOrder) {
  const Target target("sh -c 'sleep 601 & sleep 602 & echo $PPID; wait' & wait");
  EXPECT_THAT(list_path(target.get_path("children")), testing::ElementsAre("0", "1", "2"));
  for (const int index : {1, 2}) {
    // Until its execve, a child has the command of the shell, and during it none.
    std::string command;
    EXPECT_TRUE(wait_until(kTestTimeout, [&] {
      command = read_path(target.get_path(fmt::format("children/{}/cmdline", index)));
      return !command.starts_with("sh -c ") && command != "\n";
    }));
    EXPECT_EQ(command, fmt::format("sleep 60{}\n", index));
  }
  EXPECT_THAT(read_path(target.get_path("children/0/children")), testing::StartsWith("ENOENT"));
}

}  // namespace
}  // namespace tgfs::process
