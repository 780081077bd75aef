#include "provider/process/pinned_thread.h"

namespace tgfs::process {

Result<std::vector<PinnedThread>> pin_threads(const Process& process) {
  return process.list_threads().map([](const std::vector<pid_t>& thread_ids) {
    const auto ticks = static_cast<uint64_t>(get_uptime_seconds() / convert_to_seconds(1));
    std::vector<PinnedThread> threads;
    threads.reserve(thread_ids.size());
    for (const pid_t id : thread_ids) threads.push_back({id, static_cast<uint32_t>(threads.size()), ticks});
    return threads;
  });
}

Result<ProcessStat> read_thread_stat(const Process& process, const PinnedThread& thread) {
  Result<ProcessStat> stat = process.read_thread_file(thread.id, "stat").and_then(parse_process_stat);
  const bool has_exited =
      stat ? stat->is_exiting || stat->start_ticks > thread.listing_ticks : stat.error().code == ESRCH;
  if (!has_exited) return stat;
  return process.has_exited() ? make_exited_error() : make_error(ESRCH, "thread exited");
}

Status check_thread(const Process& process, const PinnedThread& thread) {
  if (thread.id == process.get_pid()) return {};
  return read_thread_stat(process, thread).map([](const ProcessStat& /*stat*/) {});
}

}  // namespace tgfs::process
