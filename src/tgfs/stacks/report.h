// What `tgfs stacks` has found, independent of the output format.
#pragma once

#include <map>
#include <optional>

#include "tgfs/diagnosis/diagnosis.h"
#include "tgfs/file_tools/group_report.h"
#include "tgfs/stacks/rank_names.h"
#include "tgfs/stacks/rank_set.h"

namespace tgfs::stacks {

// A process to attach a debugger to.
struct Representative {
  uint64_t rank = 0;
  std::string host;
  uint64_t pid = 0;
};

// With several threads or samples, a rank can be in several classes.
struct StackClass {
  std::vector<std::string> frames;  // Outermost first, not empty, without control characters.
  RankSet ranks;
  std::optional<Representative> representative;
  uint64_t weight = 0;  // Its rank counts in all samples together, or 0 if that is unknown.
  // Of the frames with the IDs of all functions. Empty if none has an ID, and in a report up to 0.4.
  std::string digest;
};

struct JobDiagnosis : diagnosis::Diagnosis {
  uint32_t sample_count = 0;
  Duration duration{};
  bool awaits_only_signals = false;  // In the main thread of each rank, as `sleep infinity` does.
  bool uses_gpus = false;
  std::string hosts;                                   // The node set of `suspect_ranks`.
  bool has_shared_host = false;                        // These are several ranks on one host.
  std::map<uint64_t, Representative> representatives;  // By the lowest rank of a suspect.

  std::optional<Representative> find_representative(const diagnosis::Suspect& suspect) const {
    const auto entry = representatives.find(suspect.ranks.front());
    return entry == representatives.end() ? std::nullopt : std::optional(entry->second);
  }
};

// The first failure of a job.
struct Crash {
  std::string summary;
  std::string kind;  // As in `events`, as is `detail`.
  std::string detail;
  std::string member;
  std::string host;
  std::vector<std::string> frames;  // Outermost first. Empty if they are unknown.
};

struct Report {
  std::string job;
  std::string session_id;  // Empty if it is unknown.
  // The group result of the last partial sample, or else of the first sample, without its data.
  tools::GroupReport accounting;
  std::vector<StackClass> classes;  // Smallest first.
  uint32_t sample_count = 0;
  RangeSet moved_ranks;      // Their stacks differ between two samples.
  RangeSet unmoved_ranks;    // They have one stack in every sample.
  RangeSet sampled_ranks;    // They have a stack in some sample.
  RangeSet stopped_ranks;    // A signal or a debugger, not this tool, has stopped them.
  RangeSet unstopped_ranks;  // They were sampled with `--stop`, but not seen to be stopped.
  std::optional<JobDiagnosis> diagnosis;
  std::optional<Crash> crash;
  RankNames rank_names;

  bool is_complete() const { return accounting.document.at("status") == "complete"; }
};

}  // namespace tgfs::stacks
