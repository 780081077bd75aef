#include "provider/process/breakpoints/held_process.h"

#include <algorithm>
#include <csignal>

#include "base/common/control_command.h"
#include "provider/entry/event_publisher.h"
#include "provider/process/capture/memory_map.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;
using SiteKind = BreakpointSite::Kind;

// Finds new threads.
constexpr Duration kPollInterval = 50ms;
constexpr Duration kMinHitPollInterval = 20us;
constexpr Duration kMappingCheckInterval = 500ms;
constexpr size_t kMaxBreakpointCount = 16;
constexpr std::array kCrashSignals = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP, SIGSYS};

// Returns nothing if the mappings cannot be read.
std::optional<CodeOrigins> read_code_origins(const Process& process,
                                             const std::vector<BreakpointSite>& sites) {
  // The main thread may have exited.
  const std::vector<pid_t> thread_ids = process.list_threads().value_or(std::vector<pid_t>());
  if (thread_ids.empty()) return std::nullopt;
  auto mappings =
      process.open_file(fmt::format("task/{}/maps", thread_ids.back())).and_then(query_code_mappings);
  if (!mappings) mappings = process.read_thread_file(thread_ids.back(), "maps").map(parse_mappings);
  // The thread's exit cuts the list short.
  if (!mappings || mappings->empty() || !process.has_thread(thread_ids.back())) return std::nullopt;
  CodeOrigins origins(sites.size());
  for (size_t index = 0; index < sites.size(); ++index) {
    const uint64_t address = sites[index].address;
    for (const Mapping& mapping : *mappings) {
      if (address >= mapping.start && address < mapping.end)
        origins[index] = {mapping.device, mapping.inode, mapping.file_offset + address - mapping.start};
    }
  }
  return origins;
}

// Returns the event of a hit, or nothing if the process only sends itself a signal that does not end it.
std::optional<std::string> describe_hit(const Process& process, const Hit& hit,
                                        const Breakpoint& breakpoint) {
  const auto site = std::ranges::find(breakpoint.sites, hit.address, &BreakpointSite::address);
  if (site == breakpoint.sites.end()) return std::nullopt;
  if (site->kind == SiteKind::kLocation) return "breakpoint " + breakpoint.location;
  if (site->kind == SiteKind::kMpiAbort) return "crash MPI_Abort";
  const int number = site->kind == SiteKind::kAbort ? SIGABRT : static_cast<int>(hit.first_argument);
  if (std::ranges::count(kCrashSignals, number) == 0) return std::nullopt;
  // `abort` ends the process also after a handler.
  if (site->kind == SiteKind::kRaise && number != SIGABRT) {
    const auto status = read_thread_status_without_mutex(process, hit.thread_id).value_or(ThreadStatus());
    if (((status.caught_signals | status.ignored_signals) & get_signal_bit(number)) != 0) return std::nullopt;
  }
  return "crash " + format_signal_name(number);
}

}  // namespace

HeldProcess::HeldProcess(ProcessId id, std::shared_ptr<Process> process, const StopHolder& server,
                         int epoll_descriptor)
    : process_(std::move(process)),
      server_(server),
      leases_{id},
      registers_(*process_, epoll_descriptor, id.key) {}

Status HeldProcess::apply_request(const HolderRequest& request) {
  if (!request.path.empty()) path_ = request.path;
  // An earlier execve or hit concerns only the earlier breakpoints.
  update_or_end_breakpoints();
  record_hits();
  observe_main_thread();
  const Breakpoint& changed = request.breakpoint;
  const std::vector<ActiveBreakpoint> previous = breakpoints_;
  const bool is_clear = changed.sites.empty();
  std::erase_if(breakpoints_, [&](const ActiveBreakpoint& other) {
    return (other.location == changed.location || (is_clear && changed.location.empty())) &&
           (other.lease_name == changed.lease_name || (is_clear && changed.lease_name.empty()));
  });
  if (!is_clear) {
    breakpoints_.push_back({changed});
    if (changed.lifetime != Duration()) breakpoints_.back().expiry = Clock::now() + changed.lifetime;
    // No program unloads the C library or MPI.
    if (changed.location != kCrashLocation)
      breakpoints_.back().origins = read_code_origins(*process_, changed.sites);
  }
  Status status = check_limits().and_then([this] { return update_registers(); });
  if (!status) {
    breakpoints_ = previous;
    update_or_end_breakpoints();
  }
  is_only_waiting_ = false;
  poll_time_ = Clock::now();
  send_report({});
  return is_clear ? Status() : status;
}

bool HeldProcess::poll_process(bool has_event, const std::string& last_pid) {
  const TimePoint now = Clock::now();
  // A process can end threads far more often than they should be listed.
  has_event = has_event && registers_.needs_update();
  if (!has_event && now < poll_time_) return true;
  // All processes share their wake-ups.
  poll_time_ = now + kPollInterval - now.time_since_epoch() % kPollInterval;
  // A thread has its ID before it is listed, so two polls follow each new ID.
  const bool may_have_new_thread = last_pid.empty() || last_pid != last_pids_[1];
  last_pids_ = {last_pid, last_pids_[0]};
  const auto has_expired = [now](const ActiveBreakpoint& breakpoint) { return breakpoint.has_expired(now); };
  if (!poll_filter_.needs_read(now, read_cpu_time(process_->get_pid())) && !has_event && is_only_waiting_ &&
      !may_have_new_thread && std::ranges::none_of(breakpoints_, has_expired))
    return true;
  if (process_->has_exited()) return false;
  poll_leases();
  end_breakpoints(has_expired);
  if (now >= mapping_check_time_) end_unmapped_breakpoints();
  const char state = observe_main_thread();
  update_or_end_breakpoints();
  record_hits();
  for (const auto& [thread_id, hit] : registers_.collect_hits())
    poll_time_ =
        std::min(poll_time_, Clock::now() + std::max(kMinHitPollInterval, (Clock::now() - hit.time) / 2));
  const bool has_other_stop = state == 'T' && !leases_.resumes_at_exit;
  arm_resumption(registers_.has_hits() ? !has_other_stop || leases_.holders.empty()
                                       : !registers_.is_empty() && !has_other_stop);
  is_only_waiting_ = (state == 'R' || state == 'S') && !has_leases_ && !registers_.has_hits() &&
                     std::ranges::all_of(breakpoints_, [](const ActiveBreakpoint& breakpoint) {
                       return breakpoint.hold_expiry == kNever;
                     });
  return !breakpoints_.empty() || has_leases_ || registers_.has_hits();
}

void HeldProcess::remove_breakpoints() {
  breakpoints_.clear();
  std::ignore = update_registers();
}

void HeldProcess::end_holds(TimePoint deadline) {
  wait_until(deadline - Clock::now(), [this] {
    record_hits();
    return !registers_.has_hits();
  });
  for (const auto& [thread_id, hit] : registers_.collect_hits()) cancel_hit(hit, /*checks_state=*/false);
  poll_watched_process(leases_, server_, /*is_server_alive=*/false, Clock::now() + kRowLockTimeout);
}

void HeldProcess::send_report(HolderReport report) const {
  report.process_key = leases_.id.key;
  report.process_inode = leases_.id.inode;
  report.has_breakpoints = (!breakpoints_.empty() || registers_.has_hits()) && !process_->has_exited();
  send_holder_message(kHolderReportDescriptor, encode_value(report));
}

char HeldProcess::observe_main_thread() {
  const ThreadStatus status = read_tracee_status(process_->get_pid()).value_or(ThreadStatus());
  // A handler removes itself before it raises the signal again.
  has_had_fault_handler_ |= (status.caught_signals & get_signal_bit(SIGSEGV)) != 0;
  return status.state;
}

std::set<uint64_t> HeldProcess::list_addresses() const {
  std::set<uint64_t> addresses;
  for (const Breakpoint& breakpoint : breakpoints_) {
    const bool uses_raise = has_had_fault_handler_ &&
                            std::ranges::count(breakpoint.sites, SiteKind::kRaise, &BreakpointSite::kind) > 0;
    for (const auto& [address, kind] : breakpoint.sites) {
      if (kind != (uses_raise ? SiteKind::kAbort : SiteKind::kRaise)) addresses.insert(address);
    }
  }
  return addresses;
}

Status HeldProcess::check_limits() const {
  if (breakpoints_.size() > kMaxBreakpointCount)
    return make_error(ENOSPC, "a process has at most {} breakpoints; `clear` one", kMaxBreakpointCount);
  const size_t count = list_addresses().size();
  if (count <= kMaxBreakpointAddressCount) return {};
  return make_error(ENOSPC,
                    "the breakpoints would have {} addresses, and a process has at most {}; `clear` one",
                    count, kMaxBreakpointAddressCount);
}

Status HeldProcess::update_registers() {
  return registers_.update_registers(list_addresses(), [this] { arm_resumption(true); });
}

void HeldProcess::update_or_end_breakpoints() {
  const Status status = update_registers();
  if (status || status.error().code == ESRCH) return;
  if (status.error().code == ENOEXEC) has_had_fault_handler_ = false;
  end_breakpoints([](const ActiveBreakpoint& /*breakpoint*/) { return true; });
}

void HeldProcess::end_breakpoints(absl::FunctionRef<bool(const ActiveBreakpoint&)> should_end) {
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

void HeldProcess::end_unmapped_breakpoints() {
  mapping_check_time_ = Clock::now() + kMappingCheckInterval;
  end_breakpoints([this](const ActiveBreakpoint& breakpoint) {
    return breakpoint.origins &&
           read_code_origins(*process_, breakpoint.sites).value_or(*breakpoint.origins) != breakpoint.origins;
  });
}

void HeldProcess::record_hits() {
  std::map<pid_t, Hit>& hits = registers_.collect_hits();
  // The removal of a register can add a later hit.
  const auto erase_hit = [&](const Hit& hit) {
    std::erase_if(hits, [&](const auto& entry) {
      return entry.first == hit.thread_id && entry.second.time == hit.time;
    });
  };
  std::vector<Hit> unclaimed_hits;
  for (const auto& [thread_id, hit] : std::map(hits)) {
    if (!hits.contains(thread_id)) continue;
    const HitState state = read_hit_state(*process_, hit);
    const TimePoint stop_time = Clock::now();
    if (state == HitState::kResumed) erase_hit(hit);
    const HitOutcome outcome = state == HitState::kStopped ? hold_process(hit) : HitOutcome::kNotStopped;
    if (outcome == HitOutcome::kUnclaimed) unclaimed_hits.push_back(hit);
    if (outcome != HitOutcome::kHeld) continue;
    // All threads that had reached the address are in this stop.
    std::erase_if(registers_.collect_hits(), [&, address = hit.address](const auto& entry) {
      return entry.second.address == address && entry.second.time <= stop_time;
    });
    poll_leases();
  }
  // These come last, because a SIGCONT would resume the other threads too.
  for (const Hit& hit : unclaimed_hits) {
    if (hits.contains(hit.thread_id) && cancel_hit(hit, /*checks_state=*/true)) erase_hit(hit);
  }
}

HeldProcess::HitOutcome HeldProcess::hold_process(const Hit& hit) {
  end_unmapped_breakpoints();
  // The node server can resume the process at a hold's expiry before a poll has seen that.
  end_breakpoints([&](const ActiveBreakpoint& breakpoint) { return breakpoint.has_expired(hit.time); });
  HolderReport report;
  bool is_held = false;
  for (auto next = breakpoints_.begin(); next != breakpoints_.end();) {
    ActiveBreakpoint& breakpoint = *next++;
    const std::optional<std::string> text = describe_hit(*process_, hit, breakpoint);
    if (!text) continue;
    const TimePoint expiry = Clock::now() + breakpoint.hold_duration;
    const auto result = apply_hit(hit, breakpoint.owner, expiry, /*checks_state=*/!is_held);
    if (!result && result.error().code == EAGAIN) return HitOutcome::kNotStopped;
    const bool was_holding = std::exchange(breakpoint.hold_expiry, result ? expiry : Clock::now()) != kNever;
    if (!result) continue;
    is_held = true;
    report.marked_thread_id = result->signaled_thread_id;
    if (!(was_holding && result->joins_own_lease) && std::ranges::count(report.hit_texts, *text) == 0)
      report.hit_texts.push_back(*text);
    // A handler raises the signal again.
    if (breakpoint.location == kCrashLocation) next = breakpoints_.erase(std::prev(next));
  }
  if (!is_held) return HitOutcome::kUnclaimed;
  update_or_end_breakpoints();
  send_report(std::move(report));
  return HitOutcome::kHeld;
}

bool HeldProcess::cancel_hit(const Hit& hit, bool checks_state) {
  const auto result = apply_hit(hit, kNoLeaseOwner, Clock::now(), checks_state);
  if (!result && result.error().code == EAGAIN) return false;
  if (!result) process_->try_send_signal(SIGCONT);
  send_report({.has_canceled_hit = true});
  return true;
}

Result<TableResult> HeldProcess::apply_hit(const Hit& hit, LeaseOwner owner, TimePoint expiry,
                                           bool checks_state) {
  has_leases_ = true;
  leases_.notification_time = Clock::now();
  TableRequest request{.event = {.kind = StopEvent::Kind::kHit,
                                 .caller = {server_.session, server_.server, owner, expiry},
                                 .hit_time = hit.time},
                       .read_state = nullptr,
                       .path = path_,
                       .hit_thread_id = hit.thread_id};
  if (checks_state)
    request.is_applicable = [&] { return read_hit_state(*process_, hit) == HitState::kStopped; };
  return apply_table_request(*process_, leases_.id.key, request);
}

void HeldProcess::poll_leases() {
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

void HeldProcess::arm_resumption(bool is_armed) {
  is_armed ? low_resumption_.arm(*process_) : low_resumption_.disarm();
  is_armed ? high_resumption_.arm(*process_, get_breakpoint_descriptors().second) : high_resumption_.disarm();
}

}  // namespace tgfs::process
