#include "fixture.h"
#include "provider/process/identity/rank_identity.h"

namespace tgfs::process {
namespace {

std::optional<RankIdentity> parse_identity(std::string environment, std::string proxy_command_line = "") {
  std::replace(environment.begin(), environment.end(), ' ', '\0');
  std::replace(proxy_command_line.begin(), proxy_command_line.end(), ' ', '\0');
  return parse_rank_identity(environment, [&] { return proxy_command_line; });
}

const std::string kSlurmTask =
    "SLURM_JOB_ID=77 SLURM_STEP_ID=2 SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=4 SLURM_NTASKS=8 ";

TEST(RankIdentityTest, NamesSlurmJobByStep) {
  EXPECT_EQ(parse_identity(kSlurmTask), (RankIdentity{"77.2", 1, 4}));
  EXPECT_EQ(parse_identity(kSlurmTask + "PMI_RANK=1 PMI_JOBID=77"), (RankIdentity{"77.2", 1, 4}));
}

TEST(RankIdentityTest, IgnoresBatchScriptAndInteractiveShell) {
  EXPECT_FALSE(parse_identity("SLURM_JOB_ID=77 SLURM_PROCID=0"));
  EXPECT_FALSE(parse_identity("SLURM_JOB_ID=77 SLURM_STEP_ID=4294967290 SLURM_PROCID=0"));
}

TEST(RankIdentityTest, PrefersInnermostLauncher) {
  EXPECT_EQ(parse_identity(kSlurmTask +
                           "OMPI_COMM_WORLD_RANK=5 OMPI_COMM_WORLD_SIZE=6 PMIX_NAMESPACE=prterun-a-9@1"),
            (RankIdentity{"prterun-a-9_1", 5, 6}));
  EXPECT_EQ(parse_identity(kSlurmTask + "RANK=9 WORLD_SIZE=16 MASTER_ADDR=cn1 MASTER_PORT=29500"),
            (RankIdentity{"torch-cn1-29500", 9, 16}));
  EXPECT_EQ(parse_identity(kSlurmTask + "PMI_RANK=3 PMI_SIZE=9",
                           "proxy --control-port login.example:4001 --pgid 0 --proxy-id 7"),
            (RankIdentity{"mpich-login.example-4001", 3, 9}));
}

TEST(RankIdentityTest, RejectsInvalidValues) {
  EXPECT_FALSE(parse_identity("RANK=1"));
  EXPECT_FALSE(parse_identity("PMIX_NAMESPACE=a PMIX_RANK=-1"));
  EXPECT_EQ(parse_identity("PMIX_NAMESPACE=../a PMIX_RANK=3 PMI_SIZE=2"),
            (RankIdentity{"_._a", 3, std::nullopt}));
}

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

TEST_F(JobTest, SkipsWrappersAndHelpers) {
  const Target wrapped = start_rank(0, "timeout --foreground 60 \"$PROGRAM\" sleep; true");
  const Target with_helper = start_rank(1, "exec \"$PROGRAM\" vfork");
  EXPECT_EQ(read_rank_pid(0), wrapped.get_pid());
  EXPECT_EQ(read_rank_pid(1), with_helper.get_pid());
}

TEST_F(JobTest, SkipsTaskThatLaunchesAnotherJob) {
  const Target target = start_rank(0, "PMIX_NAMESPACE=$PMIX_NAMESPACE.inner \"$PROGRAM\" sleep; true");
  EXPECT_FALSE(open_path("jobs/" + job_name_));
  EXPECT_TRUE(open_path("jobs/" + job_name_ + ".inner/0"));
}

}  // namespace
}  // namespace tgfs::process
