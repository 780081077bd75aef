#include "tree_builder.h"

namespace tgfs::process {
namespace {

// Returns `JOB RANK/SIZE` of the first claim.
std::string describe_claim(const std::string& variables) {
  const auto claims = parse_claims(variables).claims;
  const auto claim =
      std::ranges::find_if(claims, [](const RankClaim& other) { return !other.job_name.empty(); });
  return claim == claims.end() ? "" : fmt::format("{} {}/{}", claim->job_name, claim->rank, claim->job_size);
}

TEST(LaunchersTest, NamesTheJobOfEachLauncher) {
  EXPECT_EQ(
      describe_claim("SLURM_JOB_ID=77 SLURM_STEP_ID=2 SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=4 SLURM_NTASKS=8"),
      "77.2 1/4");
  EXPECT_EQ(describe_claim("OMPI_COMM_WORLD_RANK=5 OMPI_COMM_WORLD_SIZE=6 PMIX_NAMESPACE=prterun-a-9@1"),
            "prterun-a-9_1 5/6");
  EXPECT_EQ(describe_claim("RANK=9 WORLD_SIZE=16 MASTER_ADDR=cn1 MASTER_PORT=29500"), "torch-cn1-29500 9/16");
  EXPECT_EQ(describe_claim("I_MPI_HYDRA_UUID=ab12 PMI_RANK=1 PMI_SIZE=2 HYDRA_BSTRAP_PGID=3"),
            "impi-ab12.3 1/2");
  EXPECT_EQ(describe_claim("FLUX_JOB_ID=\xC6\x92XY FLUX_TASK_RANK=1 FLUX_JOB_SIZE=2"), "flux-fXY 1/2");
  EXPECT_EQ(describe_claim("PALS_APID=4e1-7a PALS_RANKID=3 PMI_SIZE=8"), "pals-4e1-7a 3/8");
  EXPECT_EQ(describe_claim("PMI_JOBID=mine PMI_RANK=3"), "mine 3/0");
}

TEST(LaunchersTest, GivesOnlyNestedFluxJobsASuffix) {
  const std::string variables = "FLUX_JOB_ID=fXY FLUX_TASK_RANK=1 FLUX_JOB_SIZE=2 FLUX_JOB_ID_PATH=";
  EXPECT_EQ(describe_claim(variables + "/fXY"), "flux-fXY 1/2");
  EXPECT_EQ(describe_claim(variables + "/sys/fXY"), "flux-fXY 1/2");
  const std::string nested_claim = describe_claim(variables + "/sys/fP1/fXY");
  EXPECT_THAT(nested_claim, testing::StartsWith("flux-fXY."));
  EXPECT_NE(describe_claim(variables + "/sys/fP2/fXY"), nested_claim);
  EXPECT_EQ(describe_claim(variables + "/sys/\xC6\x92P1/\xC6\x92XY"), nested_claim);
}

TEST(LaunchersTest, SlurmStepWithCrayPluginIsNoPalsJob) {
  EXPECT_EQ(describe_claim("SLURM_JOB_ID=77 SLURM_STEP_ID=2 SLURM_PROCID=1 SLURM_NTASKS=4 PALS_APID=77.2 "
                           "PALS_RANKID=1 PALS_SPOOL_DIR=d PMI_JOBID=77 PMI_RANK=1 PMI_SIZE=4"),
            "77.2 1/4");
}

TEST(LaunchersTest, SeparatesTorchJobsWithOneAddress) {
  const std::string variables = "RANK=0 WORLD_SIZE=2 MASTER_ADDR=127.0.0.1 MASTER_PORT=1 ";
  EXPECT_EQ(describe_claim(variables + "TORCHELASTIC_RUN_ID=none"), "torch-127.0.0.1-1.cn1 0/2");
  EXPECT_EQ(describe_claim(variables + "LOCAL_WORLD_SIZE=1"), "torch-127.0.0.1-1 0/2");
  EXPECT_EQ(describe_claim("MASTER_ADDR=0.0.0.0 " + variables), "torch-0.0.0.0-1.cn1 0/2");
  EXPECT_EQ(describe_claim(variables + "TORCHELASTIC_RUN_ID=4711"), "torch-127.0.0.1-1.4711.cn1 0/2");
  EXPECT_EQ(describe_claim(variables + "LOCAL_WORLD_SIZE=2"), "torch-127.0.0.1-1.cn1 0/2");
  EXPECT_NE(describe_claim(variables + "TORCHELASTIC_RUN_ID=a/b"),
            describe_claim(variables + "TORCHELASTIC_RUN_ID=a:b"));
}

TEST(LaunchersTest, IgnoresBatchScriptAndInteractiveShell) {
  EXPECT_EQ(describe_claim("SLURM_JOB_ID=77 SLURM_PROCID=0"), "");
  EXPECT_EQ(describe_claim("SLURM_JOB_ID=77 SLURM_STEP_ID=4294967290 SLURM_PROCID=0"), "");
}

TEST(LaunchersTest, RejectsInvalidValues) {
  EXPECT_EQ(describe_claim("RANK=1"), "");
  EXPECT_EQ(describe_claim("PMIX_NAMESPACE=a PMIX_RANK=-1"), "");
  EXPECT_EQ(describe_claim("PMIX_NAMESPACE=../a PMIX_RANK=3 PMI_SIZE=2"), "_._a 3/0");
}

}  // namespace
}  // namespace tgfs::process
