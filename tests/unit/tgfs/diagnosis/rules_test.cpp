// The rules, on evidence in the form that node servers write it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/sets/name_set.h"
#include "tgfs/diagnosis/diagnosis.h"

namespace tgfs::diagnosis {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string make_thread(std::string_view name, std::string_view activity, std::string_view location,
                        std::string_view further_fields) {
  return fmt::format("{0}\n  activity: {1}\n  location: {2}\n  frame: {2}\n{3}", name, activity, location,
                     further_fields);
}

std::string make_caller(std::string_view call, std::string_view location = "main at a.c:10") {
  return make_thread("thread 0", "idle", location, fmt::format("  frame: {}\n", call));
}

RangeSet parse_ranks(std::string_view text) { return parse_range_list(text).value(); }

Diagnosis diagnose_classes(std::initializer_list<std::pair<const char*, std::string>> classes,
                           Observation observation = {}) {
  for (const auto& [ranks, text] : classes)
    observation.classes.push_back({parse_ranks(ranks), evidence::parse_evidence(text).value()});
  observation.sample_count = 5;
  return diagnose_job(observation, [](const RangeSet& ranks) { return format_range_list(ranks); });
}

std::vector<std::string> list_suspects(const Diagnosis& diagnosis) {
  std::vector<std::string> sets;
  for (const Suspect& suspect : diagnosis.suspects) sets.push_back(format_range_list(suspect.ranks));
  return sets;
}

TEST(Rules, LoopingRankIsNamedWithItsLine) {
  const Diagnosis diagnosis =
      diagnose_classes({{"0-3,5", make_caller("PMPI_Allreduce")},
                        {"4", make_thread("thread 0", "repeats", "solve at eos.f90:21", "  busy: true\n")}});
  EXPECT_EQ(diagnosis.verdict, Verdict::kHung);
  ASSERT_THAT(list_suspects(diagnosis), ElementsAre("4"));
  EXPECT_EQ(diagnosis.suspects[0].reason,
            "Rank 4 has not left solve at eos.f90:21 in 5 samples and repeats the same states, while 5 ranks "
            "wait in "
            "MPI_Allreduce from main at a.c:10.");
}

TEST(Rules, OneAdvancingRankIsProgress) {
  const Diagnosis diagnosis =
      diagnose_classes({{"1-511999", make_caller("PMPI_Barrier")},
                        {"0", make_thread("thread 0", "advances", "write at a.c:3", "")}});
  EXPECT_EQ(diagnosis.verdict, Verdict::kProgressing);
  EXPECT_THAT(diagnosis.suspects, IsEmpty());
}

TEST(Rules, BlockedRanksPrecedeSmallerClassesOfTheirNeighbors) {
  const std::string reader =
      make_thread("thread 0", "idle", "load at a.c:5", "  waits_for: file\n  object: /data\n");
  EXPECT_THAT(list_suspects(diagnose_classes({{"0-1,6-7", make_caller("PMPI_Allreduce")},
                                              {"2", make_caller("PMPI_Wait", "main at a.c:7")},
                                              {"5", make_caller("PMPI_Wait", "main at a.c:8")},
                                              {"3-4", reader}})),
              ElementsAre("3-4"));
}

TEST(Rules, OtherCollectivePrecedesServerRank) {
  EXPECT_THAT(list_suspects(diagnose_classes({{"0", make_caller("PMPI_Recv", "serve at a.c:3")},
                                              {"1-5", make_caller("PMPI_Allreduce")},
                                              {"6-7", make_caller("PMPI_Barrier", "main at a.c:11")}})),
              ElementsAre("6-7", "0"));
}

TEST(Rules, BroadcastWithoutRankZeroPrecedesServerRanks) {
  EXPECT_THAT(list_suspects(diagnose_classes({{"0-1", make_caller("pmpi_probe_", "serve at a.c:3")},
                                              {"2-4,6-7", make_caller("pmpi_allreduce_")},
                                              {"5", make_caller("pmpi_bcast_", "main at a.c:11")}})),
              ElementsAre("5", "0-1"));
}

TEST(Rules, EqualHalvesHaveNoSuspect) {
  const Diagnosis diagnosis = diagnose_classes(
      {{"0,2", make_caller("PMPI_Send")}, {"1,3", make_caller("PMPI_Send", "main at a.c:12")}});
  EXPECT_EQ(diagnosis.verdict, Verdict::kHung);
  EXPECT_THAT(diagnosis.suspects, IsEmpty());
}

TEST(Rules, CycleOfMutexesIsHungWhileOtherRanksAdvance) {
  const std::string cycle =
      make_thread("thread 0", "idle", "f at a.c:1", "  waits_for: mutex\n  peer: thread 1\n") +
      make_thread("thread 1", "idle", "g at a.c:2", "  waits_for: mutex\n  peer: thread 0\n");
  const Diagnosis diagnosis =
      diagnose_classes({{"0-2", make_thread("thread 0", "advances", "f at a.c:4", "")}, {"3", cycle}});
  EXPECT_EQ(diagnosis.verdict, Verdict::kHung);
  ASSERT_THAT(list_suspects(diagnosis), ElementsAre("3"));
  EXPECT_THAT(diagnosis.suspects[0].frames, ElementsAre("f at a.c:1", "[thread 1]", "g at a.c:2"));
}

TEST(Rules, UnansweredRanksAreSuspectsWithoutAVerdict) {
  const Diagnosis diagnosis =
      diagnose_classes({{"0-5", make_caller("PMPI_Barrier")}}, {.unanswered_ranks = parse_ranks("6-7")});
  EXPECT_EQ(diagnosis.verdict, Verdict::kUndetermined);
  EXPECT_THAT(list_suspects(diagnosis), ElementsAre("6-7"));
}

TEST(Rules, WaitingSubsetOfAJobIsUndetermined) {
  EXPECT_EQ(diagnose_classes({{"0-5", make_caller("PMPI_Barrier")}}, {.is_whole_job = false}).verdict,
            Verdict::kUndetermined);
}

TEST(Rules, PendingTimerSaysWhenItDecides) {
  const Diagnosis diagnosis = diagnose_classes(
      {{"1-3", make_caller("PMPI_Barrier")},
       {"0", make_thread("thread 0", "idle", "f at a.c:1", "  waits_for: sleep\n  timeout_ms: 3000\n")}});
  EXPECT_EQ(diagnosis.verdict, Verdict::kUndetermined);
  EXPECT_EQ(diagnosis.decision_delay, std::chrono::seconds(3));
  EXPECT_THAT(diagnosis.summary, HasSubstr("would decide it"));
}

TEST(Rules, DeviceWaitIsAHangOnlyAfterAMinute) {
  const std::string waiter = make_caller("cudaStreamSynchronize");
  EXPECT_EQ(diagnose_classes({{"0-7", waiter}}, {.duration = std::chrono::seconds(3)}).verdict,
            Verdict::kUndetermined);
  EXPECT_EQ(diagnose_classes({{"0-7", waiter}}, {.duration = std::chrono::minutes(2)}).verdict,
            Verdict::kHung);
}

TEST(Evidence, TextRoundTrips) {
  const evidence::Evidence original{
      true,
      {{.activity = evidence::Activity::kIdle,
        .wait = {evidence::WaitKind::kFileLock,
                 "flock",
                 "/a: b",
                 {evidence::Peer::Kind::kRelativeRank, -3},
                 1000},
        .location = "f at a.c:1",
        .frames = {"thread 1", "f at a.c:1"}},
       {.child_index = 2, .index = 11, .is_busy = true, .loop_locations = {"g"}}}};
  EXPECT_EQ(evidence::parse_evidence(format_evidence(original)).value(), original);
  EXPECT_EQ(evidence::parse_evidence("thread 0\n  activity: x\n").error().code, EBADMSG);
}

}  // namespace
}  // namespace tgfs::diagnosis
