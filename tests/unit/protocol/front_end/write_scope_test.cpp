#include "protocol/front_end/write_scope.h"

#include <gtest/gtest.h>

#include "base/common/name_change.h"

namespace tgfs {
namespace {

WriteScope make_scope(std::string_view path) { return {parse_path(path).value(), /*is_name=*/false, "data"}; }

TEST(WriteScopeTest, WritesOverlapByTheirFileOrADirectoryAboveIt) {
  const WriteScope scope = make_scope("nodes/@all/files/data/output/result");
  for (const char* path : {"nodes/sim0/upload/other/result", "nodes/sim0/files/data/output",
                           "nodes/sim0/files/data/@all", "views/results/result"})
    EXPECT_TRUE(scope.may_overlap(make_scope(path))) << path;
  for (const char* path : {"nodes/@all/files/data/output/log", "nodes/sim0/files/data/data"})
    EXPECT_FALSE(scope.may_overlap(make_scope(path))) << path;
}

TEST(WriteScopeTest, RenameOverlapsItsDestination) {
  const NameCommand command{{.action = NameAction::kRename, .destination = {"output", "new"}}};
  const WriteScope scope(parse_path("nodes/@all/files/data/old").value(), /*is_name=*/true,
                         encode_value(command));
  EXPECT_TRUE(scope.may_overlap(make_scope("nodes/sim0/files/data/output/new")));
  EXPECT_FALSE(scope.may_overlap(make_scope("nodes/sim0/files/data/output/log")));
}

}  // namespace
}  // namespace tgfs
