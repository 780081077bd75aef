// The decision table and the suspects, on facts in the form that node servers write them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "base/common/lines.h"
#include "base/evidence/calls.h"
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
  EXPECT_EQ(diagnosis.verdict, Verdict::kStalled);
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

TEST(Rules, EventLoopOfALibraryIsProgressUnlessWaitingRanksSendToo) {
  const std::string sender = make_thread(
      "thread 1", "advances", "reactor::run",
      "  moved_data: bulk\n  library_thread: true\n  waits_for: socket\n  system_call: epoll_wait\n");
  const std::string waiter = make_thread("thread 0", "idle", "save at a.c:5", "  waits_for: condition\n");
  EXPECT_EQ(diagnose_classes({{"0", waiter + sender}, {"1-2", make_caller("PMPI_Barrier")}}).verdict,
            Verdict::kProgressing);
  EXPECT_EQ(diagnose_classes({{"0", waiter + sender}, {"1-2", make_caller("PMPI_Barrier") + sender}}).verdict,
            Verdict::kStalled);
}

TEST(Rules, OtherCollectivePrecedesServerRank) {
  EXPECT_THAT(list_suspects(diagnose_classes({{"0", make_caller("PMPI_Recv", "serve at a.c:3")},
                                              {"1-5", make_caller("PMPI_Allreduce")},
                                              {"6-7", make_caller("PMPI_Barrier", "main at a.c:11")}})),
              ElementsAre("6-7"));
}

TEST(Rules, BroadcastWithoutRankZeroPrecedesServerRanks) {
  EXPECT_THAT(list_suspects(diagnose_classes({{"0-1", make_caller("pmpi_probe_", "serve at a.c:3")},
                                              {"2-4,6-7", make_caller("pmpi_allreduce_")},
                                              {"5", make_caller("pmpi_bcast_", "main at a.c:11")}})),
              ElementsAre("5"));
}

TEST(Rules, EqualHalvesHaveNoSuspect) {
  const Diagnosis diagnosis = diagnose_classes(
      {{"0,2", make_caller("PMPI_Send")}, {"1,3", make_caller("PMPI_Send", "main at a.c:12")}});
  EXPECT_EQ(diagnosis.verdict, Verdict::kStalled);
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
       {"0", make_thread("thread 0", "idle", "f at a.c:1",
                         "  pending_timer: true\n  waits_for: sleep\n  timeout_ms: 3000\n")}});
  EXPECT_EQ(diagnosis.verdict, Verdict::kStalled);
  EXPECT_EQ(diagnosis.decision_delay, std::chrono::seconds(3));
  ASSERT_EQ(diagnosis.unobserved.size(), 1);
  EXPECT_EQ(diagnosis.unobserved[0].text, "the expiry of a timeout (thread 0)");
}

TEST(Rules, BlockedRankIsNoProofWhileOthersAreUnobserved) {
  const std::string reader = make_thread("thread 0", "idle", "load at a.c:5", "  waits_for: file\n");
  const Diagnosis diagnosis = diagnose_classes({{"0", reader}}, {.unanswered_ranks = parse_ranks("1")});
  EXPECT_EQ(diagnosis.verdict, Verdict::kUndetermined);
  EXPECT_THAT(diagnosis.suspects, IsEmpty());
  EXPECT_THAT(diagnosis.summary, HasSubstr("Rank 0 waits for a file"));
}

// In `facts`, `;` ends a line. Each thread is idle in its own function unless a fact says otherwise.
std::string make_evidence(std::string_view facts) {
  std::string text = make_thread("thread 0", "idle", "main at a.c:1", "");
  for (const std::string_view line : split_fields(facts, ';')) {
    if (line.starts_with("thread ") || line.starts_with("child ")) {
      text += make_thread(line, "idle", fmt::format("run_{} at a.c:2", text.size()), "");
    } else {
      const bool is_of_process = line.starts_with("traffic") || line.starts_with("unlisted_work");
      text += fmt::format("{}{}\n", is_of_process ? "" : "  ", line);
    }
  }
  return text;
}

// Rank 0 has the facts, and the other ranks wait in a barrier.
TEST(Rules, VerdictOfEachKindOfWait) {
  using enum Verdict;
  const std::initializer_list<std::pair<const char*, Verdict>> rows = {
      {"activity: unknown;waits_for: file", kUndetermined},
      // Closed waits.
      {"waits_for: resume", kHung},
      {"waits_for: resume;hidden_waker: signal handler", kHung},
      {"frame: PMPI_Recv", kHung},
      {"frame: ompi_mpi_finalize", kHung},
      {"waits_for: condition", kHung},
      {"waits_for: signal;system_call: pause", kHung},
      {"waits_for: mutex;peer: thread 0", kHung},
      {"waits_for: mutex;peer: exited thread", kHung},
      {"waits_for: mutex;peer: rank +1", kHung},
      {"waits_for: file lock;peer: rank +1", kHung},
      {"waits_for: join;peer: thread 1;thread 1;waits_for: condition", kHung},
      {"frame: PMPI_Recv;thread 1;waits_for: condition", kHung},
      {"frame: PMPI_Recv;child 0 thread 0;activity: changes;waits_for: sleep;timeout_ms: 1000", kHung},
      {"frame: PMPI_Recv;unlisted_work: little", kHung},
      {"waits_for: mutex;peer: thread 1;thread 1;waits_for: gil;peer: thread 0;thread 2;activity: "
       "advances;busy: true",
       kHung},
      // Waits that something outside the job, a timeout or a signal may end.
      {"waits_for: file", kStalled},
      {"waits_for: pipe;peer: rank +1", kStalled},
      {"waits_for: socket;peer: rank +1", kStalled},
      {"waits_for: connection", kStalled},
      {"waits_for: terminal", kStalled},
      {"waits_for: event", kStalled},
      {"waits_for: other", kStalled},
      {"waits_for: signal;system_call: rt_sigtimedwait", kStalled},
      {"waits_for: signal;system_call: pause;hidden_waker: signal handler", kStalled},
      {"waits_for: sleep;timeout_ms: 86400000;pending_timer: true", kStalled},
      {"waits_for: condition;timeout_ms: 60000;pending_timer: true", kStalled},
      {"waits_for: condition;hidden_waker: signal handler", kStalled},
      {"waits_for: condition;hidden_waker: shared memory", kStalled},
      {"waits_for: condition;hidden_waker: timer", kStalled},
      {"waits_for: condition;activity: repeats", kStalled},
      {"waits_for: mutex", kStalled},
      {"waits_for: mutex;peer: self", kStalled},
      {"waits_for: resume;object: a debugger", kStalled},
      {"waits_for: resume;hidden_waker: timer", kStalled},
      {"waits_for: resume;child 0 thread 0;waits_for: pipe", kStalled},
      {"waits_for: file lock;peer: other process", kStalled},
      {"waits_for: child;peer: child", kStalled},
      {"waits_for: resume;activity: changes", kStalled},
      // Calls that more than the ranks can end.
      {"frame: PMPI_Barrier", kStalled},
      {"frame: PMPI_Init", kStalled},
      {"frame: PMPI_Comm_accept", kStalled},
      {"frame: PMPI_Comm_disconnect", kStalled},
      {"frame: PMPI_Recv;hidden_waker: library", kStalled},
      {"frame: PMPI_File_write_all", kStalled},
      {"frame: c10d::ProcessGroupGloo::RecvWork::wait", kStalled},
      {"frame: cudaStreamSynchronize", kStalled},
      {"frame: PMPI_Recv;traffic: little", kStalled},
      {"frame: PMPI_Recv;moved_data: little", kStalled},
      {"frame: PMPI_Recv;activity: changes", kStalled},
      {"frame: PMPI_Recv;hidden_waker: thread", kStalled},
      // Loops.
      {"activity: repeats;busy: true", kStalled},
      {"activity: changes;busy: true", kStalled},
      {"activity: repeats;frame: PMPI_Test", kStalled},
      {"activity: changes;busy: true;frame: PMPI_Test", kStalled},
      {"activity: changes;frame: PMPI_Test", kUndetermined},
      {"activity: repeats;frame: PMPI_Win_unlock;traffic: bulk", kStalled},
      {"activity: changes;frame: PMPI_Win_unlock", kUndetermined},
      {"frame: PMPI_Win_unlock;traffic: bulk", kProgressing},
      {"activity: repeats;waits_for: sleep;timeout_ms: 1000;may_send_datagrams: true", kUndetermined},
      // The launch script may have started the child.
      {"waits_for: file;child 0 thread 0;unknown_owner: true;activity: advances;busy: true", kUndetermined},
      {"waits_for: file;child 0 thread 0;unknown_owner: true;moved_data: bulk", kUndetermined},
      {"waits_for: file;child 0 thread 0;unknown_owner: true;waits_for: pipe", kStalled},
      {"waits_for: condition;child 0 thread 0;unknown_owner: true;activity: advances;busy: true", kHung},
      {"waits_for: resume;child 0 thread 0;unknown_owner: true;waits_for: pipe", kStalled},
      {"activity: changes;waits_for: sleep;timeout_ms: 1000;moved_data: little", kStalled},
      // Other threads and children open the set. Heartbeats, event loops and monitors prove no progress.
      {"frame: PMPI_Recv;thread 1;waits_for: socket", kStalled},
      {"frame: PMPI_Recv;thread 1;activity: advances;waits_for: sleep;timeout_ms: 1000", kStalled},
      {"waits_for: mutex;peer: thread 0;thread 1;waits_for: pipe", kStalled},
      {"waits_for: mutex;peer: thread 1;activity: repeats;thread 1;waits_for: mutex;peer: thread 0",
       kStalled},
      {"waits_for: condition;child 0 thread 0;waits_for: connection", kStalled},
      {"waits_for: condition;thread 1;library_thread: true;activity: advances;waits_for: socket", kStalled},
      {"waits_for: child;peer: child;child 0 thread 0;waits_for: pipe", kStalled},
      {"waits_for: file lock;peer: rank +1;child 0 thread 0;waits_for: pipe", kStalled},
      {"waits_for: file;thread 1;activity: advances;moved_data: little;waits_for: sleep", kStalled},
      {"waits_for: file;child 0 thread 0;orphan: true;activity: advances;waits_for: sleep", kStalled},
      {"waits_for: file;child 0 thread 0;activity: unknown;waits_for: sleep;unlisted_work: little", kStalled},
      {"library_thread: true;activity: advances;waits_for: socket;thread 1;waits_for: file", kStalled},
      // Computations and transfers.
      {"activity: advances;busy: true", kProgressing},
      {"activity: advances;frame: PMPI_Test", kProgressing},
      {"activity: repeats;waits_for: file;moved_data: bulk", kProgressing},
      {"frame: PMPI_File_write_all;moved_data: bulk", kProgressing},
      {"frame: PMPI_Bcast;traffic: bulk", kProgressing},
      {"waits_for: condition;traffic: bulk", kProgressing},
      {"waits_for: condition;unlisted_work: bulk", kProgressing},
      {"waits_for: condition;thread 1;activity: advances;waits_for: sleep", kProgressing},
      {"waits_for: mutex;peer: thread 0;thread 1;activity: advances;busy: true", kProgressing},
      {"frame: PMPI_Recv;thread 1;activity: advances;busy: true", kProgressing},
      {"waits_for: file;child 0 thread 0;orphan: true;activity: advances;busy: true", kProgressing},
      {"waits_for: signal;child 0 thread 0;orphan: true;activity: changes;moved_data: bulk", kProgressing}};
  for (const auto& [facts, verdict] : rows) {
    const Diagnosis diagnosis =
        diagnose_classes({{"0", make_evidence(facts)}, {"1-3", make_caller("PMPI_Barrier")}});
    EXPECT_EQ(diagnosis.verdict, verdict) << facts;
    EXPECT_EQ(diagnosis.unobserved.empty(), verdict != kStalled) << facts;
  }
}

TEST(Rules, CountingPollersAwaitABlockedRank) {
  const Diagnosis diagnosis = diagnose_classes({{"0-2", make_evidence("activity: changes;frame: PMPI_Test")},
                                                {"3", make_evidence("waits_for: file")}});
  EXPECT_EQ(diagnosis.verdict, Verdict::kStalled);
  EXPECT_THAT(list_suspects(diagnosis), ElementsAre("3"));
}

TEST(Rules, CountingLoopThatKeepsNoRankWaitingIsUndetermined) {
  EXPECT_EQ(diagnose_classes({{"0-3", make_evidence("activity: changes;busy: true")}}).verdict,
            Verdict::kUndetermined);
  EXPECT_EQ(diagnose_classes({{"0-3", make_evidence("activity: repeats;busy: true")}}).verdict,
            Verdict::kStalled);
}

TEST(Rules, OnlyTheTasksOfAFrameworkProveProgress) {
  const std::string loop =
      "activity: advances;library_location: serve;waits_for: socket;system_call: epoll_wait;timeout_ms: "
      "1000;peer: rank ";
  const auto diagnose_task = [&](const std::string& facts) {
    return diagnose_classes({{"0", make_evidence(loop + "+1")},
                             {"1", make_evidence(loop + "0")},
                             {"2", make_evidence(loop + "0;thread 1;" + facts)},
                             {"3", make_evidence("waits_for: condition;timeout_ms: 10000")}});
  };
  const Diagnosis diagnosis = diagnose_task("waits_for: condition");
  EXPECT_EQ(diagnosis.verdict, Verdict::kUndetermined);
  EXPECT_EQ(list_suspects(diagnosis).at(0), "2");
  EXPECT_EQ(diagnose_task("activity: advances;waits_for: sleep").verdict, Verdict::kProgressing);
}

TEST(Rules, MajorityThatPollsBesideABlockedRankIsNoSuspect) {
  EXPECT_THAT(list_suspects(diagnose_classes({{"0-2", make_evidence("activity: repeats;waits_for: sleep")},
                                              {"3", make_evidence("waits_for: file")}})),
              ElementsAre("3"));
}

TEST(Rules, StoppedJobIsNoHang) {
  EXPECT_EQ(diagnose_classes({{"0-3", make_evidence("waits_for: resume")}}).verdict, Verdict::kStalled);
}

TEST(Rules, RelatedJobMayEndACall) {
  const std::initializer_list<std::pair<const char*, std::string>> classes = {
      {"0", make_caller("PMPI_Recv")}, {"1-3", make_caller("PMPI_Barrier")}};
  EXPECT_EQ(diagnose_classes(classes, {.has_related_job = [] { return true; }}).verdict, Verdict::kStalled);
}

TEST(Rules, StallListsAHeartbeatAndNamesTheBlockedRank) {
  const std::string heartbeat =
      make_thread("thread 1", "changes", "log_status at a.c:7", "  waits_for: sleep\n  timeout_ms: 1000\n");
  const Diagnosis diagnosis = diagnose_classes({{"0-2", make_caller("PMPI_Barrier") + heartbeat},
                                                {"3", make_evidence("waits_for: file") + heartbeat}});
  EXPECT_THAT(list_suspects(diagnosis), ElementsAre("3"));
  ASSERT_EQ(diagnosis.other_activity.size(), 1);
  EXPECT_EQ(diagnosis.other_activity[0].ranks, parse_ranks("0-3"));
  EXPECT_EQ(diagnosis.other_activity[0].text, "thread 1 runs in log_status, changes a counter");
}

TEST(Rules, ExitedRankThatNobodyAwaitsComesLast) {
  const std::string waiter = make_thread("thread 0", "idle", "f at a.c:1", "  waits_for: condition\n");
  EXPECT_THAT(list_suspects(diagnose_classes({{"0-1", waiter}}, {.exited_ranks = parse_ranks("2")})),
              ElementsAre("0-1", "2"));
}

TEST(Rules, RankThatBlocksOnAFilePrecedesOneThatHasFinished) {
  const std::string reader = make_thread("thread 0", "idle", "load at a.c:5", "  waits_for: file\n");
  EXPECT_THAT(list_suspects(diagnose_classes({{"0", reader}}, {.exited_ranks = parse_ranks("1")})),
              ElementsAre("0", "1"));
}

TEST(Rules, SmallClassOfReceiversIsNoEvidence) {
  const Diagnosis diagnosis = diagnose_classes(
      {{"0-4,6-7", make_caller("PMPI_Send")}, {"5", make_caller("PMPI_Recv", "main at a.c:12")}});
  EXPECT_THAT(diagnosis.suspects, IsEmpty());
  EXPECT_THAT(diagnosis.summary, HasSubstr("arguments of their calls are unknown"));
}

TEST(Calls, EachBindingHasTheKindThatTheStandardGivesIt) {
  using evidence::CallKind;
  const auto find_call = [](const char* frame) {
    return evidence::find_waiting_call(std::array{std::string(frame)});
  };
  const std::initializer_list<std::tuple<const char*, const char*, CallKind>> rows = {
      {"PMPI_Reduce_scatter_block", "MPI_Reduce_scatter_block", CallKind::kCollective},
      {"pmpi_intercomm_create_", "MPI_Intercomm_create", CallKind::kCollective},
      {"PMPI_File_write_all_end", "MPI_File_write_all_end", CallKind::kCollective},
      {"ompi_mpi_finalize", "MPI_Finalize", CallKind::kCollective},
      {"PMPI_Recv_c", "MPI_Recv", CallKind::kPointToPoint},
      {"mpi_waitall_f08_", "MPI_Waitall", CallKind::kPointToPoint},
      {"ompi_iprobe_f", "MPI_Iprobe", CallKind::kPoll}};
  for (const auto& [frame, name, kind] : rows) {
    EXPECT_EQ(find_call(frame).value().name, name);
    EXPECT_EQ(find_call(frame).value().kind, kind) << frame;
  }
  for (const char* frame : {"PMPI_File_write", "PMPI_Pack", "PMPI_Wtime"})
    EXPECT_FALSE(find_call(frame)) << frame;
}

using evidence::Operation;
using evidence::OperationKind;

Operation make_message(OperationKind kind, int64_t offset, int64_t tag) {
  return {.kind = kind, .peer = {evidence::MessagePeer::Kind::kRelative, offset}, .tag = tag};
}
Operation make_receive(int64_t offset, int64_t tag = 5) {
  return make_message(OperationKind::kReceive, offset, tag);
}
Operation make_send(int64_t offset, int64_t tag = 5) {
  return make_message(OperationKind::kSend, offset, tag);
}
Operation make_unmatched(int64_t offset, int64_t tag = 5) {
  return make_message(OperationKind::kUnmatched, offset, tag);
}
Operation make_collective(const char* communicator, const char* members, std::optional<int64_t> root = {}) {
  const auto size = static_cast<uint32_t>(parse_ranks(members).size());
  return {.communicator = evidence::Communicator{communicator, size, members}, .root = root};
}

struct WaitingClass {
  const char* ranks;
  const char* call;
  std::vector<Operation> operations;
  std::optional<int64_t> total_collective_count;
};

Diagnosis diagnose_waits(std::initializer_list<WaitingClass> classes) {
  Observation observation;
  std::vector<CommunicationClass> communications;
  for (const auto& [ranks, call, operations, count] : classes) {
    observation.classes.push_back({parse_ranks(ranks), evidence::parse_evidence(make_caller(call)).value()});
    communications.push_back({parse_ranks(ranks)});
    communications.back().communication.operations = operations;
    communications.back().communication.total_collective_count = count;
  }
  observation.read_communications = [&] { return communications; };
  return diagnose_classes({}, std::move(observation));
}

std::string find_first_suspect(std::initializer_list<WaitingClass> classes) {
  return list_suspects(diagnose_waits(classes)).at(0);
}

TEST(WaitGraph, OperationsThatMatchWaitForTheNetwork) {
  const auto get_verdict = [](const Operation& receive) {
    return diagnose_waits({{"0", "PMPI_Send", {make_send(1)}},
                           {"1", "PMPI_Recv", {receive}},
                           {"2", "PMPI_Recv", {make_receive(-1)}}})
        .verdict;
  };
  Operation wildcard = make_receive(0, evidence::kAnyTag);
  wildcard.peer.kind = evidence::MessagePeer::Kind::kAny;
  EXPECT_EQ(get_verdict(make_receive(-1)), Verdict::kStalled);
  EXPECT_EQ(get_verdict(wildcard), Verdict::kStalled);
  EXPECT_EQ(get_verdict(make_receive(-1, 6)), Verdict::kHung);
  EXPECT_EQ(get_verdict(make_receive(1)), Verdict::kHung);
  const auto get_collective_verdict = [](const char* members, int64_t root) {
    return diagnose_waits({{"0", "PMPI_Bcast", {make_collective("a", members, 0)}},
                           {"1", "PMPI_Bcast", {make_collective("a", members, root)}},
                           {"2", "PMPI_Barrier", {make_collective("world", "0-2")}}})
        .verdict;
  };
  EXPECT_EQ(get_collective_verdict("0-1", 0), Verdict::kStalled);
  EXPECT_EQ(get_collective_verdict("0-1", 1), Verdict::kHung);
  EXPECT_EQ(get_collective_verdict("0-2", 0), Verdict::kHung);
}

TEST(WaitGraph, SenderOfAWrongTagInALargeRingComesFirst) {
  const Diagnosis diagnosis = diagnose_waits(
      {{"0-1,3-5119999", "PMPI_Sendrecv", {make_receive(-1)}}, {"2", "PMPI_Sendrecv", {make_send(1, 777)}}});
  EXPECT_THAT(list_suspects(diagnosis), ElementsAre("2", "2-3"));
  EXPECT_THAT(diagnosis.suspects[0].reason,
              HasSubstr("Rank 2 sends tag 777 to rank 3, which receives tag 5 from it."));
  ASSERT_EQ(diagnosis.waits.size(), 2);
  EXPECT_EQ(diagnosis.waits[0].awaited_ranks, diagnosis.waits[1].ranks);
  EXPECT_EQ(diagnosis.waits[1].awaited_ranks, diagnosis.waits[0].ranks);
}

TEST(WaitGraph, ReceiverOfAWrongTagComesFirst) {
  EXPECT_EQ(find_first_suspect({{"0-2,4-7", "PMPI_Recv", {make_receive(-1)}},
                                {"3", "PMPI_Recv", {make_receive(-1, 6), make_unmatched(-1)}}}),
            "3");
}

TEST(WaitGraph, BothEndsOfAMismatchAreSuspectsWithoutARule) {
  EXPECT_EQ(find_first_suspect({{"0-2,4-7", "PMPI_Barrier", {make_collective("world", "0-7")}},
                                {"3", "PMPI_Recv", {make_receive(-1, 6), make_unmatched(-1)}}}),
            "2-3");
}

TEST(WaitGraph, WorkerThatDisagreesWithItsManagerComesFirst) {
  Operation task = make_receive(0, 1);
  task.peer.kind = evidence::MessagePeer::Kind::kAbsolute;
  EXPECT_EQ(find_first_suspect(
                {{"1-5", "PMPI_Recv", {task}}, {"0", "PMPI_Recv", {make_receive(4), make_unmatched(4, 99)}}}),
            "4");
}

TEST(WaitGraph, SenderToAWrongRankPrecedesItsReceiver) {
  const Operation barrier = make_collective("world", "0-7");
  EXPECT_EQ(find_first_suspect({{"0-3,5,7", "PMPI_Barrier", {barrier}},
                                {"6", "PMPI_Barrier", {barrier, make_unmatched(-1)}},
                                {"4", "PMPI_Recv", {make_receive(1)}}}),
            "5");
}

TEST(WaitGraph, WorkerThatOmittedItsResultPrecedesTheRankThatGathers) {
  EXPECT_EQ(find_first_suspect({{"1-4", "PMPI_Barrier", {make_collective("world", "0-4")}},
                                {"0", "PMPI_Recv", {make_receive(-2), make_unmatched(-1)}}}),
            "3");
}

TEST(WaitGraph, ServersThatAreAbsentFromACollectiveAreSuspects) {
  Operation request = make_receive(0);
  request.peer.kind = evidence::MessagePeer::Kind::kAny;
  EXPECT_EQ(find_first_suspect({{"1-3,5-7", "PMPI_Comm_split", {}}, {"0,4", "PMPI_Recv", {request}}}), "0,4");
}

TEST(WaitGraph, WorkerThatLeftItsPoolIsTheOnlySuspect) {
  Operation result = make_receive(0);
  result.peer.kind = evidence::MessagePeer::Kind::kAny;
  Operation task = make_receive(0);
  task.peer.kind = evidence::MessagePeer::Kind::kAbsolute;
  EXPECT_THAT(
      list_suspects(diagnose_waits(
          {{"0", "PMPI_Recv", {result}}, {"1,3-4", "PMPI_Recv", {task}}, {"2", "PMPI_Finalize", {}}})),
      ElementsAre("2"));
}

// A model of a binomial tree: each rank receives from its children in turn, and then returns.
TEST(WaitGraph, RanksThatWaitInAGatheringTreeAreNoSuspects) {
  constexpr uint64_t kRankCount = 16;
  for (const char* call : {"PMPI_Gather", "PMPI_Gatherv", "PMPI_Reduce"}) {
    for (uint64_t culprit = 1; culprit < kRankCount; ++culprit) {
      Observation observation;
      std::vector<CommunicationClass> communications;
      RangeSet other_ranks = RangeSet::from_range(0, kRankCount);
      const auto add_class = [&](const RangeSet& ranks, const char* name, const Operation& operation) {
        observation.classes.push_back({ranks, evidence::parse_evidence(make_caller(name)).value()});
        communications.push_back({ranks});
        communications.back().communication.operations = {operation};
      };
      for (uint64_t child = culprit; child != 0; child &= child - 1) {
        const uint64_t parent = child & (child - 1);
        Operation operation = make_collective("world", "0-15");
        operation.awaited_peer = {evidence::MessagePeer::Kind::kRelative,
                                  static_cast<int64_t>(child - parent)};
        add_class(RangeSet::from_value(parent), call, operation);
        other_ranks -= RangeSet::from_value(parent);
      }
      add_class(other_ranks, "PMPI_Barrier", make_collective("world", "0-15"));
      observation.read_communications = [&] { return communications; };
      // If only the root waits, it may instead have entered the call alone.
      std::vector expected{std::to_string(culprit)};
      if (std::has_single_bit(culprit)) expected.insert(expected.begin(), "0");
      if (std::has_single_bit(culprit) && call != std::string_view("PMPI_Reduce")) expected.clear();
      EXPECT_EQ(list_suspects(diagnose_classes({}, std::move(observation))), expected)
          << call << ' ' << culprit;
    }
  }
}

TEST(WaitGraph, CountingPollersAreStalledOnlyOnACycleOfPollers) {
  const auto get_verdict = [](const std::string& peer_facts) {
    CommunicationClass communication{parse_ranks("0-1")};
    communication.communication.operations = {make_receive(1)};
    return diagnose_classes(
               {{"0", make_evidence("activity: changes;frame: PMPI_Test")}, {"1", make_evidence(peer_facts)}},
               {.read_communications = [&] { return std::vector{communication}; }})
        .verdict;
  };
  EXPECT_EQ(get_verdict("activity: changes;frame: PMPI_Test"), Verdict::kStalled);
  EXPECT_EQ(get_verdict("frame: PMPI_Recv"), Verdict::kUndetermined);
}

TEST(WaitGraph, EachSuspectOfARandomJobHasRanks) {
  using Kind = evidence::MessagePeer::Kind;
  constexpr uint64_t kRankCount = 5;
  constexpr std::array kCalls{"PMPI_Recv", "PMPI_Test", "PMPI_Gather", "PMPI_Reduce", "PMPI_Barrier"};
  std::mt19937 random(1);
  for (int job_index = 0; job_index < 3000; ++job_index) {
    Observation observation;
    std::vector<CommunicationClass> communications;
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      const size_t call_index = random() % kCalls.size();
      Operation operation = call_index < 2 ? make_receive(0) : make_collective("world", "0-4");
      (call_index < 2 ? operation.peer : operation.awaited_peer) = {
          std::array{Kind::kUnknown, Kind::kAny, Kind::kRelative}[random() % 3],
          static_cast<int64_t>(1 + random() % 4)};
      observation.classes.push_back(
          {RangeSet::from_value(rank), evidence::parse_evidence(make_caller(kCalls[call_index])).value()});
      communications.push_back({RangeSet::from_value(rank)});
      communications.back().communication.operations = {operation};
    }
    observation.read_communications = [&] { return communications; };
    for (const Suspect& suspect : diagnose_classes({}, std::move(observation)).suspects)
      ASSERT_TRUE(!suspect.ranks.empty() && RangeSet::from_range(0, kRankCount).includes(suspect.ranks))
          << job_index;
  }
}

TEST(WaitGraph, KnownCycleIsNamedBesideUnknownCommunicators) {
  EXPECT_EQ(find_first_suspect({{"0-3", "PMPI_Barrier", {make_collective("world", "0-7")}},
                                {"4,6-7", "PMPI_Allreduce", {}},
                                {"5", "PMPI_Allreduce", {make_collective("3@1", "1,5")}}}),
            "1,5");
}

TEST(WaitGraph, ChainsIntoACycleAreNoSuspects) {
  EXPECT_THAT(list_suspects(diagnose_waits({{"0-1001", "PMPI_Recv", {make_receive(1)}},
                                            {"1002", "PMPI_Recv", {make_receive(-2)}},
                                            {"1003-1999", "PMPI_Recv", {make_receive(-1)}}})),
              ElementsAre("1000-1002"));
}

TEST(WaitGraph, SymmetricRingWithTwoBranchesHasAllRanksAsItsSuspect) {
  const Diagnosis diagnosis =
      diagnose_waits({{"0-5", "PMPI_Send", {make_send(1)}}, {"6-7", "PMPI_Ssend", {make_send(1)}}});
  EXPECT_THAT(list_suspects(diagnosis), ElementsAre("0-7"));
  EXPECT_THAT(diagnosis.summary, HasSubstr("distinguishes no rank"));
}

TEST(WaitGraph, WrongSourceOrDestinationInARingComesFirst) {
  EXPECT_EQ(find_first_suspect({{"0-3,5-6", "PMPI_Sendrecv", {make_receive(-1)}},
                                {"4", "PMPI_Sendrecv", {make_receive(3), make_unmatched(-1)}}}),
            "4");
  EXPECT_EQ(find_first_suspect({{"0-4,6-7", "PMPI_Sendrecv", {make_receive(-1)}},
                                {"5", "PMPI_Sendrecv", {make_receive(-1), make_unmatched(-3)}}}),
            "2");
}

TEST(WaitGraph, RankThatSkippedAStepComesFirst) {
  EXPECT_EQ(find_first_suspect({{"0-3", "PMPI_Waitall", {make_receive(1, 21)}},
                                {"4", "PMPI_Waitall", {make_receive(1, 20)}},
                                {"5", "PMPI_Waitall", {make_receive(-1, 21), make_receive(1, 21)}},
                                {"6", "PMPI_Waitall", {make_receive(-1, 20)}}}),
            "5");
}

TEST(WaitGraph, RankThatOmittedItsSendsPrecedesTheReceivers) {
  EXPECT_EQ(find_first_suspect({{"0-3,5,7", "PMPI_Barrier", {make_collective("world", "0-7")}},
                                {"4", "PMPI_Recv", {make_receive(1)}},
                                {"6", "PMPI_Recv", {make_receive(-1)}}}),
            "5");
}

TEST(WaitGraph, MinorityWithAnotherRootOrCommunicatorComesFirst) {
  const Diagnosis diagnosis = diagnose_waits({{"0-6", "PMPI_Bcast", {make_collective("world", "0-7", 2)}},
                                              {"7", "PMPI_Bcast", {make_collective("world", "0-7", 1)}}});
  ASSERT_THAT(list_suspects(diagnosis), ElementsAre("7"));
  EXPECT_THAT(diagnosis.suspects[0].reason, HasSubstr("Rank 7 uses root 1, but ranks 0-6 use root 2."));
  EXPECT_EQ(find_first_suspect({{"0-2,4-5", "PMPI_Allreduce", {make_collective("4@0", "0-5")}},
                                {"3", "PMPI_Allreduce", {make_collective("3@0", "0-5")}}}),
            "3");
}

TEST(WaitGraph, SmallerSiblingCommunicatorIsNoSuspect) {
  EXPECT_THAT(list_suspects(diagnose_waits({{"0-4", "PMPI_Barrier", {make_collective("world", "0-7")}},
                                            {"5-6", "PMPI_Allreduce", {make_collective("3@5", "5-7")}},
                                            {"7", "PMPI_Bcast", {make_collective("3@5", "5-7")}}})),
              ElementsAre("7"));
}

TEST(WaitGraph, RanksThatSkippedACollectiveBreakATie) {
  EXPECT_EQ(find_first_suspect({{"0", "PMPI_Barrier", {make_collective("a", "0-1")}, 9},
                                {"3", "PMPI_Barrier", {make_collective("b", "2-3")}, 9},
                                {"1", "PMPI_Allreduce", {make_collective("c", "1-5/2")}, 9},
                                {"5", "PMPI_Allreduce", {make_collective("c", "1-5/2")}, 10},
                                {"2", "PMPI_Allreduce", {make_collective("d", "0-4/2")}, 9},
                                {"4", "PMPI_Allreduce", {make_collective("d", "0-4/2")}, 10}}),
            "1-2");
}

TEST(Evidence, TextRoundTrips) {
  const evidence::Evidence original{evidence::Volume::kLittle,
                                    {{.activity = evidence::Activity::kIdle,
                                      .wait = {evidence::WaitKind::kFileLock,
                                               "flock",
                                               "/a: b",
                                               {evidence::Peer::Kind::kRelativeRank, -3},
                                               1000},
                                      .location = "f at a.c:1",
                                      .frames = {"thread 1", "f at a.c:1"}},
                                     {.child_index = 2,
                                      .index = 11,
                                      .moved_data = evidence::Volume::kBulk,
                                      .is_busy = true,
                                      .is_library_thread = true,
                                      .has_pending_timer = true,
                                      .hidden_waker = evidence::HiddenWaker::kSharedMemory,
                                      .library_location = "h",
                                      .loop_locations = {"g"}}}};
  EXPECT_EQ(evidence::parse_evidence(format_evidence(original)).value(), original);
  EXPECT_EQ(evidence::parse_evidence("thread 0\n  activity: x\n").error().code, EBADMSG);
}

}  // namespace
}  // namespace tgfs::diagnosis
