// The report of `tgfs watch --crash`.
#pragma once

#include "tgfs/stacks/failure_tracker.h"
#include "tgfs/stacks/options.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

struct TimedSample {
  Report report;
  TimePoint time;
};

// Returns a line such as `rank 3 on cn012 crashed with SIGSEGV`.
std::string format_failure(const RankEvent& failure);

// Reads the job's stacks if `failure` is held, and otherwise takes `last_sample`. A failure to read them is
// part of the report.
Report build_crash_report(client::Session& session, const Options& options, const RankEvent& failure,
                          std::optional<TimedSample> last_sample);

}  // namespace tgfs::stacks
