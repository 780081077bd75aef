// A node's part of a JobSurvey.
#pragma once

#include "protocol/node_server/call_scheduler.h"
#include "protocol/overlay/operation.h"
#include "provider/entry/entry.h"

namespace tgfs {

inline constexpr std::string_view kSurveyFileName = "status";

inline bool surveys_states(SurveyKind kind) {
  return kind == SurveyKind::kStates || kind == SurveyKind::kJobsAndStates;
}

// Returns the names that `kind` asks for, if any.
Result<std::vector<std::string>> list_job_names(Entry& root, SurveyKind kind, Blocking blocking);

// Passes the indexes of those `status_files` whose processes are stopped, or nothing if one is slow, so that
// no member delays the open.
void find_stopped_members(CallScheduler& scheduler, std::vector<EntryPointer> status_files, TimePoint now,
                          TimePoint deadline, std::function<void(std::optional<RangeSet>)> on_done);

}  // namespace tgfs
