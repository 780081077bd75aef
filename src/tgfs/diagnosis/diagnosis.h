// The rules that turn the evidence of a job's ranks into a verdict and suspects. They do no I/O, and their
// cost depends on the number of classes, not of ranks.
#pragma once

#include <functional>

#include "base/common/time.h"
#include "base/evidence/communication.h"
#include "base/evidence/evidence.h"
#include "base/sets/range_set.h"

namespace tgfs::diagnosis {

struct EvidenceClass {
  RangeSet ranks;
  evidence::Evidence evidence;
};

struct CommunicationClass {
  RangeSet ranks;
  evidence::Communication communication;
};

struct Observation {
  std::vector<EvidenceClass> classes;
  // Optional. It is called at most once, to find the suspects of a hung job.
  std::function<std::vector<CommunicationClass>()> read_communications;
  // Optional. Whether another group of the same MPI_Comm_spawn may exist.
  std::function<bool()> has_related_job;
  RangeSet exited_ranks;
  RangeSet unanswered_ranks;
  bool is_whole_job = true;  // False if the user selected some ranks, or if unknown ranks may exist.
  uint32_t sample_count = 0;
  Duration duration{};
  RangeSet newly_exited_ranks;  // Those of `exited_ranks` that had not exited at the first sample.
};

enum class Verdict : uint8_t {
  kUndetermined,  // The observation is too short, or lacks ranks.
  kHung,          // A closed wait-for graph proves that the job cannot go on.
  kProgressing,
  kStalled  // The program's work stayed at the same positions during the observation. It may still go on.
};

// A fact about some ranks that qualifies the verdict kStalled.
struct Remark {
  RangeSet ranks;
  std::string text;  // A phrase without the ranks, such as `thread 2 runs in log_status at main.c:7`.
};

struct Suspect {
  RangeSet ranks;
  std::string reason;  // One sentence.
  // Outermost first. A line such as `[thread 2]` starts the frames of a thread that the earlier one waits
  // for.
  std::vector<std::string> frames;
  // The caller fills these in: a node set, and a line for each GPU of the lowest rank.
  std::string hosts;
  std::vector<std::string> devices;
};

// An edge of the wait-for graph.
struct RankWait {
  RangeSet ranks;
  RangeSet awaited_ranks;
  std::string operation;  // Such as `MPI_Waitall (receive, tag 5)`.
};

struct Diagnosis {
  Verdict verdict = Verdict::kUndetermined;
  std::string summary;            // For kUndetermined, it also says what would decide the verdict.
  std::vector<Suspect> suspects;  // The most likely first.
  std::vector<RankWait> waits;    // The cycle that holds the first suspect, or the chain that ends in it.
  // The ranks to act on: those of the first suspect unless it has all ranks, and those of the next ones up to
  // half of the job.
  RangeSet suspect_ranks;
  RangeSet
      shared_communicator;  // The members of one that has all of several `suspect_ranks`, and not all ranks.
  std::vector<Remark> connections;  // Each text is the address of a TCP connection that is not established.
  // With kStalled: what ran without proving progress, such as a heartbeat or a monitor.
  std::vector<Remark> other_activity;
  // With kStalled: what may end a wait or loop and was not observed, such as a timer or another host.
  std::vector<Remark> unobserved;
  // Set if further samples can decide the verdict: how long that takes at least.
  std::optional<Duration> decision_delay;
};

// Returns the text of a set of ranks within a sentence.
using SetFormatter = std::function<std::string(const RangeSet&)>;

Diagnosis diagnose_job(const Observation& observation, const SetFormatter& format_set);

std::string_view get_verdict_name(Verdict verdict);

}  // namespace tgfs::diagnosis
