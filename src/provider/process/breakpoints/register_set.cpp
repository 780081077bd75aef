#include "provider/process/breakpoints/register_set.h"

#include <sys/epoll.h>

#include <algorithm>
#include <csignal>

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

std::pair<int, int> get_breakpoint_descriptors() {
  const int limit = static_cast<int>(std::min<int64_t>(sysconf(_SC_OPEN_MAX), 65536));
  return {limit / 8, limit - limit / 8};
}

HitState read_hit_state(const Process& process, const Hit& hit) {
  const auto status = read_thread_status_without_mutex(process, hit.thread_id);
  if (!status) return status.error().code == ESRCH ? HitState::kResumed : HitState::kPending;
  const std::optional<BlockedContext> context = read_blocked_context(process, hit.thread_id);
  HitObservation thread{
      .state = status->has_exited() ? '\0' : status->state,
      .has_pending_stop = (status->pending_signals & get_signal_bit(SIGSTOP)) != 0,
      .is_in_system_call = context && context->system_call,
      .is_at_address = context && context->registers[unwind::kProgramCounter] == hit.address,
      .cpu_time = read_thread_cpu_time(process, hit.thread_id) - hit.cpu_time};
  if (!context && thread.state != 0) thread.state = 'R';  // A tracer or a SIGCONT has woken it meanwhile.
  return classify_hit(thread);
}

Status RegisterSet::update_registers(const std::set<uint64_t>& addresses,
                                     absl::FunctionRef<void()> prepare_hit) {
  const pid_t pid = process_.get_pid();
  auto thread_ids = addresses.empty() ? std::vector<pid_t>() : process_.list_threads();
  if (!thread_ids) return forward_error(thread_ids);
  std::ranges::sort(*thread_ids);
  if (addresses.empty()) has_main_thread_ended_ = false;
  const auto check_program = [&] {
    return !addresses.empty() && has_executed() ? make_error(ENOEXEC, "the process has called execve")
                                                : Status();
  };
  if (Status status = check_program(); !status) return status;
  remove_registers([&](const Site& site) {
    return !addresses.contains(site.second) || !std::ranges::binary_search(*thread_ids, site.first) ||
           (site.first == pid && has_main_thread_ended_);
  });
  std::map<Site, HardwareBreakpoint> added;
  for (const pid_t thread_id : *thread_ids) {
    for (const uint64_t address : addresses) {
      if (registers_.contains({thread_id, address}) || (thread_id == pid && has_main_thread_ended_)) continue;
      auto hardware = HardwareBreakpoint::create(thread_id, address, get_breakpoint_descriptors());
      if (!hardware && hardware.error().code != ESRCH) return forward_error(hardware);
      has_main_thread_ended_ |= !hardware && thread_id == pid;
      // perf_event_open takes no pidfd.
      if (!hardware || !process_.has_thread(thread_id)) continue;
      epoll_event event{EPOLLIN | EPOLLET, {.u64 = key_}};
      if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, hardware->get_descriptor(), &event) != 0)
        return make_system_error("epoll_ctl");
      added.emplace(Site(thread_id, address), std::move(*hardware));
    }
  }
  if (added.empty()) return {};
  // The new threads may be those of another program.
  if (Status status = check_program(); !status) return status;
  prepare_hit();
  for (auto& [site, hardware] : added) hardware.enable();
  registers_.merge(added);
  return {};
}

std::map<pid_t, Hit>& RegisterSet::collect_hits() {
  for (auto& [site, hardware] : registers_) collect_hit(site, hardware);
  return hits_;
}

void RegisterSet::collect_hit(const Site& site, HardwareBreakpoint& hardware) {
  const auto [thread_id, address] = site;
  const std::optional<BreakpointSample> sample = hardware.take_hit();
  if (!sample || sample->time < hits_[thread_id].time) return;
  hits_[thread_id] = {thread_id, address, sample->time, sample->first_argument,
                      read_thread_cpu_time(process_, thread_id) - sample->later_cpu_time};
}

void RegisterSet::remove_registers(absl::FunctionRef<bool(const Site&)> should_remove) {
  for (auto position = registers_.begin(); position != registers_.end();) {
    auto& [site, hardware] = *position++;
    if (!should_remove(site)) continue;
    hardware.disable();
    collect_hit(site, hardware);
    registers_.erase(std::prev(position));
  }
}

bool RegisterSet::needs_update() { return !collect_hits().empty() || has_main_register_ended(); }

bool RegisterSet::has_main_register_ended() const {
  const auto position = registers_.lower_bound({process_.get_pid(), 0});
  return position != registers_.end() && position->first.first == process_.get_pid() &&
         position->second.has_ended();
}

// The execve of another thread first ends the main thread, and then takes over its ID.
bool RegisterSet::has_executed() {
  has_main_thread_ended_ |= has_main_register_ended();
  if (!has_main_thread_ended_) return false;
  const auto stat = process_.read_file("stat").and_then(parse_process_stat);
  return stat && !stat->is_exiting;
}

}  // namespace tgfs::process
