#include "protocol/node_server/process_files.h"

#include <gtest/gtest.h>

namespace tgfs {
namespace {

TEST(ChildFiles, OnlyAFailureOtherThanAnExitMakesAContributingMemberPartial) {
  ChildFiles children{.parent_indexes = {0, 0, 1, 1, 2}};
  std::vector<Result<Bytes>> contents{Bytes{"rank 0"},
                                      Bytes{"rank 1"},
                                      make_error(ESRCH, "exited"),
                                      make_error(ESRCH, "exited"),
                                      Bytes{"first"},
                                      make_error(kNotStartedCode, "blocked"),
                                      Bytes{"second"},
                                      make_error(EPERM, "refused")};
  const std::vector<ChildContent> taken = children.take_contents(contents);
  ASSERT_EQ(taken.size(), 2);
  EXPECT_EQ(std::pair(taken[0].member_index, taken[0].bytes.view), std::pair(0U, std::string_view("first")));
  EXPECT_EQ(std::pair(taken[1].member_index, taken[1].bytes.view), std::pair(1U, std::string_view("second")));

  std::vector<Failure> failures;
  children.report_causes(7, std::span(contents).first(3), failures);
  ASSERT_EQ(failures.size(), 1);
  EXPECT_EQ(failures[0].outcome, Outcome::kOk);
  EXPECT_EQ(failures[0].error.code, ETIMEDOUT);
  EXPECT_EQ(failures[0].error.message, "a child process: blocked");
  EXPECT_EQ(failures[0].members, RangeSet::from_value(pack_member_id({7, 1})));
}

}  // namespace
}  // namespace tgfs
