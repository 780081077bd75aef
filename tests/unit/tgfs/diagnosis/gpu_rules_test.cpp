// The suspects of jobs whose ranks wait for their GPUs.
#include <gmock/gmock.h>

#include "base/evidence/calls.h"
#include "base/sets/name_set.h"
#include "tgfs/diagnosis/diagnosis.h"

namespace tgfs::diagnosis {
namespace {

using evidence::GroupCounter;
using evidence::NcclOutlier;
using testing::HasSubstr;
using enum NcclOutlier::Kind;

constexpr const char* kSynchronize = "cudaStreamSynchronize";

struct RankClass {
  const char* ranks;
  const char* call = kSynchronize;
  std::vector<GroupCounter> counters;
  std::vector<NcclOutlier> outliers;
};

GroupCounter make_counter(uint32_t member_count, uint32_t stride, int64_t count,
                          const char* backend = "NCCL") {
  return {backend, member_count, stride, "", count};
}

NcclOutlier make_outlier(int64_t rank, NcclOutlier::Kind kind, const char* communicator = "a") {
  return {"1@::1", kind, communicator, "AllReduce", 5, 6, rank};
}

Diagnosis diagnose_ranks(std::initializer_list<RankClass> classes, const char* gpu_library = "NCCL") {
  Observation observation{.sample_count = 5};
  std::vector<CommunicationClass> communications;
  for (const auto& [text, call, counters, outliers] : classes) {
    const RangeSet ranks = parse_range_list(text).value();
    evidence::Thread thread{.activity = evidence::Activity::kIdle, .location = "main at a.c:1"};
    thread.frames = {thread.location, call};
    if (std::string_view(call) == "read") thread.wait.kind = evidence::WaitKind::kFile;
    // As on the rank that serves the store of a large job.
    const bool has_traffic = std::string_view(call) == kSynchronize;
    observation.classes.push_back(
        {ranks, {has_traffic ? evidence::Volume::kBulk : evidence::Volume::kNone, {thread}}});
    communications.push_back({ranks});
    communications.back().communication.gpu_library = gpu_library;
    communications.back().communication.group_counters = counters;
    communications.back().communication.nccl.outliers = outliers;
  }
  observation.read_communications = [&] { return communications; };
  Diagnosis diagnosis = diagnose_job(observation, format_range_list);
  EXPECT_EQ(diagnosis.verdict, Verdict::kStalled);
  return diagnosis;
}

std::string find_first_suspect(std::initializer_list<RankClass> classes, const char* gpu_library = "NCCL") {
  const Diagnosis diagnosis = diagnose_ranks(classes, gpu_library);
  return diagnosis.suspects.empty() ? "none" : format_range_list(diagnosis.suspects.front().ranks);
}

TEST(GpuCalls, EachWaitEndsAtItsEntryPoint) {
  for (const char* frame :
       {"cudaDeviceSynchronize", "cudaStreamSynchronize_ptsz", "cudaMemcpy", "cudaFree", "cudaLaunchKernel",
        "cudaEventQuery", "cuCtxSynchronize_v2", "cuMemcpyDtoH_v2", "hipStreamSynchronize",
        "hip::hipEventSynchronize(ihipEvent_t*)", "clFinish", "zeEventHostSynchronize",
        "[libamdhip64.so.6+0x10]", "libcudart_static_4d8b", "jax::PyArray::BlockUntilReady() const",
        "tsl::BlockUntilReady(tsl::AsyncValue*)"}) {
    const auto call =
        evidence::find_waiting_call(std::vector<std::string>{"main", frame, "[libcuda.so.1+0x1]"});
    ASSERT_TRUE(call) << frame;
    EXPECT_EQ(call->frame_index, 1U) << frame;
    EXPECT_TRUE(call->awaits_device) << frame;
  }
  for (const char* frame : {"cut_mesh", "cudaSolver::run()", "hipster", "[libcudasolver.so+0x1]", "clone3"})
    EXPECT_FALSE(evidence::find_waiting_call(std::vector<std::string>{frame})) << frame;
  EXPECT_FALSE(
      evidence::find_waiting_call(std::vector<std::string>{"cudaGetLastError", "libcudart_static_1"}));
}

TEST(GpuRules, DevicesWithoutACommunicationLibraryWaitForNoRank) {
  EXPECT_EQ(find_first_suspect({{"0-6"}, {"7", "PMPI_Barrier"}}, ""), "0-6");
  EXPECT_EQ(find_first_suspect({{"0-6"}, {"7", "PMPI_Barrier"}}), "7");
  EXPECT_EQ(find_first_suspect({{"0-5", "PMPI_Barrier"}, {"6-7"}}), "6-7");
}

TEST(GpuRules, LaggardThatLeadsNowhereIsTheCause) {
  // The group 4-7 waits for rank 5, so its other members lag in the groups across the hosts.
  const Diagnosis diagnosis =
      diagnose_ranks({{"0-3,8-15", kSynchronize, {make_counter(4, 1, 20), make_counter(4, 4, 10)}},
                      {"4,6-7", kSynchronize, {make_counter(4, 1, 18), make_counter(4, 4, 9)}},
                      {"5", kSynchronize, {make_counter(4, 1, 17), make_counter(4, 4, 9)}}});
  ASSERT_EQ(diagnosis.suspects.size(), 1U);
  EXPECT_EQ(format_range_list(diagnosis.suspect_ranks), "5");
  EXPECT_THAT(diagnosis.suspects[0].reason,
              HasSubstr("Rank 5 started 9 collectives in a process group of 4 ranks, and other members 10."));
}

TEST(GpuRules, CountsAreComparedOnlyWithinOneGroupOfNccl) {
  EXPECT_EQ(find_first_suspect({{"0-3", kSynchronize, {make_counter(4, 1, 20)}},
                                {"4-7", kSynchronize, {make_counter(4, 1, 5)}}}),
            "0-7");
  EXPECT_EQ(find_first_suspect({{"0-2", kSynchronize, {make_counter(4, 1, 20, "Gloo")}},
                                {"3", kSynchronize, {make_counter(4, 1, 5, "Gloo")}}}),
            "0-3");
  EXPECT_EQ(find_first_suspect({{"0-3", kSynchronize, {make_counter(4, 1, 20), make_counter(4, 1, 5)}}}),
            "0-3");
}

TEST(GpuRules, RankThatStartsACollectiveAloneIsTheCause) {
  EXPECT_EQ(find_first_suspect({{"0", kSynchronize, {make_counter(8, 1, 6)}},
                                {"1-7", kSynchronize, {make_counter(8, 1, 5)}}}),
            "0");
}

TEST(GpuRules, LaggardPrecedesOtherBlockedRanks) {
  EXPECT_EQ(find_first_suspect({{"0", "read", {make_counter(8, 1, 6)}},
                                {"1-6", kSynchronize, {make_counter(8, 1, 6)}},
                                {"7", "read", {make_counter(8, 1, 5)}}}),
            "7");
}

TEST(GpuRules, SuspectsShareTheirSmallestGroup) {
  const Diagnosis diagnosis =
      diagnose_ranks({{"0-4,7-15", kSynchronize, {make_counter(16, 1, 6), make_counter(4, 1, 2)}},
                      {"5-6", kSynchronize, {make_counter(16, 1, 5), make_counter(4, 1, 2)}}});
  EXPECT_EQ(format_range_list(diagnosis.shared_communicator), "4-7");
}

TEST(GpuRules, RasOutliersAreOrderedByKindAndFrequency) {
  const auto find_suspect = [](std::vector<NcclOutlier> outliers) {
    return find_first_suspect({{"0", kSynchronize, {}, std::move(outliers)}, {"1-7"}});
  };
  EXPECT_EQ(
      find_suspect({make_outlier(4, kLagging), make_outlier(5, kLagging), make_outlier(5, kLagging, "b")}),
      "5");
  EXPECT_EQ(find_suspect({make_outlier(4, kLagging), make_outlier(6, kUnresponsive)}), "6");
  EXPECT_EQ(find_suspect({make_outlier(2, kLeading)}), "2");
  EXPECT_EQ(find_suspect({{"1@::1", kLagging}, make_outlier(99, kLagging)}), "0-7");
}

}  // namespace
}  // namespace tgfs::diagnosis
