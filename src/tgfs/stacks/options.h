// The options of `tgfs stacks`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/common/communication_frames.h"
#include "base/common/error.h"
#include "base/common/time.h"
#include "tgfs/command/early_result.h"
#include "tgfs/command/options.h"
#include "tgfs/stacks/rank_names.h"

namespace tgfs::stacks {

// A named group whose members take the role of a job's ranks.
struct ProcessGroup {
  std::string path;
  std::string members;
  bool is_rank_selection = false;  // The members are named by their ranks, not by their PIDs.
  bool is_part_of_job = false;
};

struct Options {
  std::string job;  // Empty selects the only job.
  std::string ranks = "all";
  std::string group_name;
  std::string pids;
  std::optional<ProcessGroup> group;                 // From `group_name` or `pids`.
  std::string cut = std::string(kCommunicationCut);  // Empty keeps all frames.
  std::string format = "text";
  std::string timeout = "5s";
  Duration interval = std::chrono::milliseconds(200);
  // How much longer the diagnosis may observe the job, if that can decide its verdict.
  Duration max_extension = std::chrono::seconds(3);
  uint32_t sample_count = 1;
  // Takes fewer samples, but at least two, if reads that outlast the interval would lengthen the observation.
  bool has_fixed_duration = false;
  bool shows_lines = false;
  bool shows_native_frames = false;
  bool shows_threads = false;
  bool shows_children = false;
  bool merges_by_name = false;
  bool stops_job = false;
  bool skips_stragglers = false;
  // Adds the first suspect's kernel. It is off because the debugger stops that rank (journal/gpu-jobs.md).
  bool shows_gpu_frames = false;
  // Names a lagging rank without PyTorch's counters. It is off because the query can crash ranks that are
  // creating a communicator (journal/nccl-status.md). Turn it on for a stall that has no other suspect.
  bool reads_nccl_status = false;
  std::string evidence_path;                  // Gets the input of the diagnosis.
  std::string load_path;                      // A saved report to show instead of a job.
  std::string compare_path;                   // An earlier report.
  std::vector<std::string> launch_arguments;  // For `tgfs up`.

  bool selects_group() const { return !group_name.empty() || !pids.empty(); }
  bool selects_whole_job() const { return ranks == "all" && !(group && group->is_part_of_job); }

  // A member of the group has the same value in each result.
  RankNames make_rank_names() const {
    RankNames names;
    if (group) names.parse_set(group->members);
    return names;
  }

  // A job that this tool has stopped gives no evidence.
  bool needs_diagnosis() const {
    return sample_count > 1 && !stops_job && format != "dot" && format != "folded";
  }

  // Anything else takes longer than a straggler, has an effect, or is meant for a program.
  bool can_show_early_result() const {
    return format == "text" && sample_count == 1 && !stops_job && compare_path.empty();
  }

  // One sample in the folded format shows only the size of each class.
  bool needs_class_ranks() const {
    return format != "folded" || sample_count > 1 || shows_children || !compare_path.empty();
  }

  // Returns the path of the directories of `rank_set` in the job. More selector options can be appended.
  std::string format_selection(std::string_view rank_set) const {
    return fmt::format("{}/@{}:timeout={}{}", group ? group->path : "jobs/" + job,
                       escape_selector_set(std::string(rank_set)), timeout,
                       skips_stragglers ? kSkipStragglersOption : "");
  }
};

}  // namespace tgfs::stacks
