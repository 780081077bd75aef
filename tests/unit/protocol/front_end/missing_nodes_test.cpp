#include "protocol/front_end/missing_nodes.h"

#include <gtest/gtest.h>

namespace tgfs {
namespace {

TEST(MissingNodesTest, NotFoundOfOneNodeIsNoRefusalOfAll) {
  Roster roster;
  for (const char* name : {"cn0", "cn1"}) roster.expect_node(name);
  const RangeSet node = RangeSet::from_value(0);
  Coverage coverage{.covered = node};
  Failure& failure = coverage.failures.emplace_back();
  failure.error.code = ENOENT;
  failure.nodes = node;
  EXPECT_EQ(find_refusal(roster, node, coverage).value().code, ENOENT);
  EXPECT_FALSE(find_refusal(roster, roster.get_nodes(), coverage));
}

}  // namespace
}  // namespace tgfs
