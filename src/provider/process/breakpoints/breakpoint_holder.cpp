#include "provider/process/breakpoints/breakpoint_holder.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>

#include "provider/process/breakpoints/hardware_breakpoint.h"
#include "provider/process/polling.h"
#include "provider/process/stop_poll_filter.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

// Finds new threads, and the hits of those other than the main thread.
constexpr auto kPollInterval = 50ms;
constexpr auto kIdlePollInterval = 1000ms;
// From the count of a hit to its signal.
constexpr Duration kMaxSignalDelay = 100ms;
constexpr size_t kMaxBreakpointCount = 16;

// A killed process closes its descriptors in ascending or descending order, and a breakpoint that outlasted
// the last SIGCONT would stop its process for good. So the breakpoints lie between two sets of pipes.
std::pair<int, int> get_breakpoint_descriptors() {
  const int limit = static_cast<int>(std::min<int64_t>(sysconf(_SC_OPEN_MAX), 65536));
  return {limit / 8, limit - limit / 8};
}

template <typename Message>
void send_message(int socket, const Message& message) {
  const std::string bytes = encode_value(message);
  send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

// Whether the stop of a counted hit is under way or has lasted. Another program may have ended it.
bool is_stopped_by_hit(const Process& process, pid_t thread_id) {
  const bool is_stopping = wait_until(kMaxSignalDelay, [thread_id] {
    const ThreadStatus status = read_tracee_status(thread_id).value_or(ThreadStatus());
    return status.state == 'T' || status.state == 't' ||
           (status.pending_signals & get_signal_bit(SIGSTOP)) != 0;
  });
  return is_stopping && !read_blocked_context(process, thread_id).value_or(BlockedContext()).system_call;
}

class HeldProcess {
 public:
  HeldProcess(ProcessId id, std::shared_ptr<Process> process, const StopHolder& server)
      : process_(std::move(process)), server_(server), leases_{id} {}

  Status apply_request(const HolderRequest& request) {
    is_only_waiting_ = false;
    if (!request.path.empty()) path_ = request.path;
    const Breakpoint& changed = request.breakpoint;
    const std::vector<ActiveBreakpoint> previous = breakpoints_;
    const bool is_clear = changed.addresses.empty();
    std::erase_if(breakpoints_, [&](const ActiveBreakpoint& other) {
      return (other.location == changed.location || (is_clear && changed.location.empty())) &&
             (other.lease_name == changed.lease_name || (is_clear && changed.lease_name.empty()));
    });
    if (!is_clear) breakpoints_.push_back({changed});
    Status status = check_limits().and_then([this] { return update_registers(); });
    if (!status) {
      breakpoints_ = previous;
      std::ignore = update_registers();
    }
    send_report({});
    return is_clear ? Status() : status;
  }

  void append_descriptors(std::vector<pollfd>& descriptors) const {
    for (const auto& [site, hardware] : registers_) {
      if (hardware.get_polled_descriptor() >= 0)
        descriptors.push_back({hardware.get_polled_descriptor(), POLLIN});
    }
  }

  // `events` are those of its descriptors. Returns whether it is still needed.
  // `last_pid` is the ID that the kernel has last given to a thread, or empty if that is unknown.
  bool poll_process(int events, const std::string& last_pid) {
    if (events == 0 && Clock::now() < poll_time_) return true;
    poll_time_ = Clock::now() + kPollInterval;
    // A thread has its ID before it is listed, so two polls follow each new ID.
    const bool may_have_new_thread = last_pid.empty() || last_pid != last_pids_[1];
    last_pids_ = {last_pid, last_pids_[0]};
    if (!poll_filter_.needs_read(Clock::now(), read_cpu_time(process_->get_pid())) && events == 0 &&
        is_only_waiting_ && !may_have_new_thread)
      return true;
    if (process_->has_exited()) return false;
    const ThreadStatus main_thread = read_tracee_status(process_->get_pid()).value_or(ThreadStatus());
    const bool is_running = main_thread.state == 'R' || main_thread.state == 'S';
    poll_leases();
    if ((events & POLLHUP) != 0) {
      // The main thread's events end at an execve, and during its exit, before it is a zombie.
      if (const auto stat = process_->read_stat(); stat && !stat->is_exiting) {
        end_breakpoints([](const auto&) { return true; });
      } else {
        remove_thread(process_->get_pid());
      }
    }
    // Nobody has released or renewed their holds, so each further hit would only delay the job.
    end_breakpoints(
        [](const ActiveBreakpoint& breakpoint) { return breakpoint.hold_expiry <= Clock::now(); });
    // Reading a count interrupts its thread.
    if (!is_running || events != 0) take_hits();
    if (const Status status = update_registers(); !status && status.error().code != ESRCH)
      end_breakpoints([](const auto&) { return true; });
    const bool has_other_stop = main_thread.state == 'T' && !leases_.resumes_at_exit;
    arm_resumption(!registers_.empty() && !has_other_stop);
    is_only_waiting_ =
        is_running && !has_leases_ && std::ranges::all_of(breakpoints_, [](const auto& breakpoint) {
          return breakpoint.hold_expiry == kNever;
        });
    return !breakpoints_.empty() || has_leases_;
  }

  void end_holds() {
    breakpoints_.clear();
    std::ignore = update_registers();
    poll_watched_process(leases_, server_, /*is_server_alive=*/false, Clock::now() + kRowLockTimeout);
  }

  void send_report(HolderReport report) const {
    report.process_key = leases_.id.key;
    report.process_inode = leases_.id.inode;
    report.has_breakpoints = !breakpoints_.empty() && !process_->has_exited();
    send_message(kHolderReportDescriptor, report);
  }

 private:
  struct ActiveBreakpoint : Breakpoint {
    TimePoint hold_expiry = kNever;
  };
  using Site = std::pair<pid_t, uint64_t>;  // A thread and an address.

  std::set<uint64_t> list_addresses() const {
    std::set<uint64_t> addresses;
    for (const Breakpoint& breakpoint : breakpoints_)
      addresses.insert(breakpoint.addresses.begin(), breakpoint.addresses.end());
    return addresses;
  }

  Status check_limits() const {
    if (breakpoints_.size() > kMaxBreakpointCount)
      return make_error(ENOSPC, "a process has at most {} breakpoints; `clear` one", kMaxBreakpointCount);
    const size_t count = list_addresses().size();
    if (count <= kMaxBreakpointAddressCount) return {};
    return make_error(ENOSPC,
                      "the breakpoints would have {} addresses, and a process has at most {}; `clear` one",
                      count, kMaxBreakpointAddressCount);
  }

  // Gives each thread a register for each address, and no other.
  Status update_registers() {
    const std::set<uint64_t> addresses = list_addresses();
    auto thread_ids = addresses.empty() ? std::vector<pid_t>() : process_->list_threads();
    if (!thread_ids) return forward_error(thread_ids);
    std::ranges::sort(*thread_ids);
    remove_registers([&](const Site& site) {
      return !addresses.contains(site.second) || !std::ranges::binary_search(*thread_ids, site.first);
    });
    std::vector<HardwareBreakpoint*> added;
    for (const pid_t thread_id : *thread_ids) {
      for (const uint64_t address : addresses) {
        if (registers_.contains({thread_id, address})) continue;
        auto hardware = HardwareBreakpoint::create(thread_id, address, get_breakpoint_descriptors());
        if (!hardware && hardware.error().code != ESRCH) return forward_error(hardware);
        // perf_event_open takes no pidfd.
        if (!hardware || !process_->has_thread(thread_id)) continue;
        if (thread_id == process_->get_pid()) hardware->enable_polling();
        added.push_back(&registers_.emplace(Site(thread_id, address), std::move(*hardware)).first->second);
      }
    }
    if (!added.empty()) arm_resumption(true);
    for (HardwareBreakpoint* hardware : added) hardware->enable();
    return {};
  }

  void remove_thread(pid_t thread_id) {
    remove_registers([thread_id](const Site& site) { return site.first == thread_id; });
  }

  // Invariant: each hit gets a lease or a SIGCONT, also the last one of its register.
  void remove_registers(const std::function<bool(const Site&)>& should_remove) {
    std::vector<Site> hits;
    for (auto& [site, hardware] : registers_) {
      if (!should_remove(site)) continue;
      hardware.disable();
      if (hardware.take_hit()) hits.push_back(site);
    }
    std::erase_if(registers_, [&](const auto& entry) { return should_remove(entry.first); });
    for (const Site& site : hits) record_hit(site);
  }

  void end_breakpoints(const std::function<bool(const ActiveBreakpoint&)>& should_end) {
    HolderReport report;
    std::erase_if(breakpoints_, [&](const ActiveBreakpoint& breakpoint) {
      if (!should_end(breakpoint)) return false;
      report.ended_locations.push_back(breakpoint.location);
      return true;
    });
    if (report.ended_locations.empty()) return;
    std::ignore = update_registers();
    send_report(std::move(report));
  }

  void take_hits() {
    std::vector<Site> hits;
    for (auto& [site, hardware] : registers_) {
      if (hardware.take_hit()) hits.push_back(site);
    }
    for (const Site& site : hits) record_hit(site);
    if (!hits.empty()) poll_leases();
  }

  void record_hit(const Site& site) {
    const auto [thread_id, address] = site;
    if (!process_->has_thread(thread_id) || !is_stopped_by_hit(*process_, thread_id)) return;
    HolderReport report{.thread_id = static_cast<uint32_t>(thread_id), .address = address};
    for (ActiveBreakpoint& breakpoint : breakpoints_) {
      if (std::ranges::count(breakpoint.addresses, address) == 0) continue;
      breakpoint.hold_expiry = Clock::now() + breakpoint.hold_duration;
      if (add_lease(thread_id, breakpoint.owner, breakpoint.hold_expiry)) {
        report.hit_breakpoints.push_back(breakpoint);
      } else {
        breakpoint.hold_expiry = Clock::now();
      }
    }
    if (!report.hit_breakpoints.empty()) return send_report(std::move(report));
    // A lease that has expired resumes the process unless it has another holder.
    if (!add_lease(thread_id, kNoLeaseOwner, Clock::now())) process_->try_send_signal(SIGCONT);
  }

  bool add_lease(pid_t thread_id, LeaseOwner owner, TimePoint expiry) {
    has_leases_ = true;
    leases_.notification_time = Clock::now();
    return apply_table_request(
               *process_, leases_.id.key,
               {.event = {StopEvent::Kind::kHit, {server_.session, server_.server, owner, expiry}},
                .read_state = nullptr,
                .path = path_,
                .hit_thread_id = thread_id})
        .has_value();
  }

  void poll_leases() {
    if (!has_leases_) return;
    has_leases_ =
        poll_watched_process(leases_, server_, /*is_server_alive=*/true, Clock::now() + kRowLockTimeout);
    for (ActiveBreakpoint& breakpoint : breakpoints_) {
      if (breakpoint.hold_expiry == kNever) continue;
      const auto lease = std::ranges::find_if(leases_.holders, [&](const StopHolder& holder) {
        return holder.server == server_.server && holder.owner == breakpoint.owner && holder.is_lease();
      });
      if (lease != leases_.holders.end()) {
        breakpoint.hold_expiry = lease->expiry;
      } else if (breakpoint.hold_expiry > Clock::now()) {
        breakpoint.hold_expiry = kNever;
      }
    }
  }

  // For a hit that this process does not live to record.
  void arm_resumption(bool is_armed) {
    is_armed ? low_resumption_.arm(*process_) : low_resumption_.disarm();
    is_armed ? high_resumption_.arm(*process_, get_breakpoint_descriptors().second)
             : high_resumption_.disarm();
  }

  const std::shared_ptr<Process> process_;
  const StopHolder server_;
  std::string path_;
  WatchedProcess leases_;
  bool has_leases_ = false;
  TimePoint poll_time_;
  StopPollFilter poll_filter_;
  std::array<std::string, 2> last_pids_;  // At the previous two polls, the later first.
  bool is_only_waiting_ = false;          // Only a stop or a new thread needs a poll.
  ResumeAtExit low_resumption_;
  ResumeAtExit high_resumption_;
  std::vector<ActiveBreakpoint> breakpoints_;
  std::map<Site, HardwareBreakpoint> registers_;
};

using HeldProcesses = std::map<uint64_t, HeldProcess>;

Status apply_request(HeldProcesses& processes, const HolderRequest& request, const StopHolder& server) {
  const ProcessId id{request.process_key, request.process_inode};
  return open_without_mutex(id).and_then([&](std::shared_ptr<Process> process) {
    return processes.try_emplace(id.key, id, std::move(process), server).first->second.apply_request(request);
  });
}

}  // namespace

void run_breakpoint_holder(const StopHolder& server, pid_t server_pid) {
  prepare_watchdog_process();
  HeldProcesses processes;
  const FileDescriptor last_pid_file(open("/proc/sys/kernel/ns_last_pid", O_RDONLY | O_CLOEXEC));
  std::string buffer(kMaxHolderMessageBytes, '\0');
  for (;;) {
    std::vector<pollfd> descriptors{{kHolderRequestDescriptor, POLLIN}};
    std::vector<size_t> end_indexes;
    for (const auto& [key, process] : processes) {
      process.append_descriptors(descriptors);
      end_indexes.push_back(descriptors.size());
    }
    poll(descriptors.data(), descriptors.size(),
         static_cast<int>((processes.empty() ? kIdlePollInterval : kPollInterval).count()));
    // A tracer, which shares the node server's descriptors, can outlive it.
    if ((descriptors.front().revents & POLLHUP) != 0 || getppid() != server_pid) break;
    std::string last_pid(15, '\0');
    last_pid.resize(std::max<ssize_t>(pread(last_pid_file.get(), last_pid.data(), last_pid.size(), 0), 0));
    size_t index = 1;
    auto position = processes.begin();
    for (const size_t end_index : end_indexes) {
      int events = 0;
      for (; index < end_index; ++index) events |= descriptors[index].revents;
      const bool is_needed = position->second.poll_process(events, last_pid);
      if (!is_needed) position->second.send_report({});
      position = is_needed ? std::next(position) : processes.erase(position);
    }
    const ssize_t size = recv(kHolderRequestDescriptor, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size <= 0) continue;
    const auto request = decode_value<HolderRequest>({buffer.data(), static_cast<size_t>(size)});
    if (!request) break;
    const Status status = apply_request(processes, *request, server);
    send_message(kHolderRequestDescriptor,
                 HolderResponse{request->number, status ? std::nullopt : std::optional(status.error())});
  }
  for (auto& [key, process] : processes) process.end_holds();
  processes.clear();
  _exit(EXIT_SUCCESS);
}

}  // namespace tgfs::process
