// The breakpoints of `tgfs watch --crash`. They are leases, so they end however the watch does.
#pragma once

#include <mutex>
#include <set>

#include "tgfs/stacks/cleanup_process.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// A selection is a result of Options::format_selection. Thread-safe.
class CrashBreakpoints {
 public:
  CrashBreakpoints();

  // Starts a process that renews the breakpoints of the selections, and clears them if this one is killed.
  // Must precede the other calls.
  Status start_cleanup_process(std::string session_directory);
  void add_selection(std::string selection);
  void remove_selection(const std::string& selection);
  Result<tools::GroupReport> set_breakpoints(client::Session& session, std::string_view selection) const;
  // Clears all, and keeps the ranks that they hold stopped for `hold_duration`. With `awaits_hold_end`,
  // returns only once these run or have exited. `session` may be null without selections.
  void end_breakpoints(client::Session* session, Duration hold_duration, bool awaits_hold_end);

 private:
  // Requires `mutex_`.
  void save_selections();
  // Runs in the cleanup process.
  Status visit_selections(const std::function<void(client::Session&, std::string_view)>& visit);
  void clear_breakpoints(client::Session& session, std::string_view selection) const;

  const std::string lease_name_;
  std::string session_directory_;
  std::mutex mutex_;
  std::set<std::string> selections_;
  FileDescriptor selection_file_;  // A line for each, for the cleanup process.
  std::unique_ptr<CleanupProcess> cleanup_;
  std::optional<client::Session> cleanup_session_;  // Only in that process.
};

}  // namespace tgfs::stacks
