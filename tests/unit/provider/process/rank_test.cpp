#include "fixture.h"

namespace tgfs::process {
namespace {

class JobTest : public ProviderTest {
 protected:
  Target start_rank(int rank, std::string_view command) {
    return Target(fmt::format(
        "PMIX_NAMESPACE={} OMPI_COMM_WORLD_RANK={} OMPI_COMM_WORLD_SIZE=12 PROGRAM='{}' exec sh -c '{}'",
        job_name_, rank, TARGET_PROGRAM, command));
  }

  pid_t read_rank_pid(int rank) {
    const std::string status = read_path(fmt::format("jobs/{}/{}/status", job_name_, rank));
    return static_cast<pid_t>(parse_leading_number(find_field(status, "pid").value()));
  }

  std::string job_name_ = fmt::format("test-{}", getpid());
};

TEST_F(JobTest, ListsRanksInNumericOrder) {
  const Target rank_10 = start_rank(10, "exec \"$PROGRAM\" sleep");
  const Target rank_2 = start_rank(2, "exec \"$PROGRAM\" sleep");
  EXPECT_THAT(list_path("jobs"), testing::Contains(job_name_));
  EXPECT_THAT(list_path("jobs/" + job_name_), testing::ElementsAre("2", "10"));
  EXPECT_EQ(open_path("jobs/" + job_name_).value()->describe_job(Blocking::kAllowed)->value().size, 12);
  EXPECT_THAT(read_path(rank_2.get_path("status")),
              testing::StartsWith("job: " + job_name_ + "\nrank: 2\nnode: test-node\n"));
}

TEST_F(JobTest, OpensAnUnchangedRankWithoutBlocking) {
  const Target rank = start_rank(0, "exec \"$PROGRAM\" sleep");
  const EntryPointer jobs = open_path("jobs").value();
  // Other processes of the user may be changing.
  Result<EntryPointer> job;
  ASSERT_TRUE(wait_until(std::chrono::seconds(60), [&] {
    return jobs->find_child(job_name_, Blocking::kAllowed) &&
           (job = jobs->find_child(job_name_, Blocking::kForbidden));
  }));
  EXPECT_TRUE(job.value()->find_child("0", Blocking::kForbidden));
}

TEST_F(JobTest, NextOpenNoticesAnExecOfTheSameProgramAndAnExit) {
  Target rank = start_rank(
      0, R"(echo $$; kill -STOP $$; OMPI_COMM_WORLD_RANK=5 exec sh -c "echo 1; kill -STOP $$; true")");
  ASSERT_TRUE(rank.wait_for_state('T'));
  EXPECT_THAT(list_path("jobs/" + job_name_), testing::ElementsAre("0"));
  kill(rank.get_pid(), SIGCONT);
  ASSERT_EQ(rank.read_number(), 1);
  EXPECT_THAT(list_path("jobs/" + job_name_), testing::ElementsAre("5"));
  kill(rank.get_pid(), SIGKILL);
  ASSERT_TRUE(rank.wait_for_state('Z'));
  EXPECT_THAT(list_path("jobs"), testing::Not(testing::Contains(job_name_)));
}

TEST_F(JobTest, SkipsWrappersAndHelpers) {
  const Target wrapped = start_rank(0, "timeout --foreground 60 \"$PROGRAM\" sleep; true");
  const Target with_helper = start_rank(1, "exec \"$PROGRAM\" vfork");
  EXPECT_EQ(read_rank_pid(0), wrapped.get_pid());
  EXPECT_EQ(read_rank_pid(1), with_helper.get_pid());
}

TEST_F(JobTest, SkipsTaskThatLaunchesAnotherJob) {
  const Target target = start_rank(0, "PMIX_NAMESPACE=$PMIX_NAMESPACE.inner \"$PROGRAM\" sleep; true");
  EXPECT_THAT(list_path("jobs"), testing::Not(testing::Contains(job_name_)));
  EXPECT_TRUE(open_path("jobs/" + job_name_ + ".inner/0"));
}

}  // namespace
}  // namespace tgfs::process
