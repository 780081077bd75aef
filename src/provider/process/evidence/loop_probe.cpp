#include "provider/process/evidence/loop_probe.h"

#include <linux/hw_breakpoint.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <utility>

#include "provider/arch/instruction.h"
#include "provider/communication/mpi.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::process {
namespace {

using Kind = ProbeRequest::Kind;

constexpr size_t kMaxFunctionCount = 3;  // x86-64 has four debug registers.
// A hit costs the thread up to 15 us, so a breakpoint disables itself.
constexpr uint64_t kMaxIterationCount = 128;
constexpr uint64_t kMaxCallCount = 4 * kMaxIterationCount;
constexpr std::string_view kClockNames =
    "__vdso_clock_gettime __vdso_gettimeofday __vdso_time __kernel_clock_gettime __kernel_gettimeofday";
constexpr std::string_view kPollNames =
    "PMPI_Test PMPI_Iprobe PMPI_Testall PMPI_Testany PMPI_Testsome PMPI_Improbe PMPI_Request_get_status "
    "PMPI_Win_test PMPI_Win_sync";
constexpr std::string_view kSendNames = "send sendto sendmsg";

perf_event_attr make_breakpoint(uint64_t address) {
  perf_event_attr attributes{.type = PERF_TYPE_BREAKPOINT, .size = PERF_ATTR_SIZE_VER1};
  attributes.disabled = attributes.exclude_kernel = attributes.exclude_hv = 1;
  attributes.bp_type = HW_BREAKPOINT_X;
  attributes.bp_addr = address;
  attributes.bp_len = sizeof(void*);
  return attributes;
}

uint64_t read_hit_count(const FileDescriptor& event) {
  uint64_t count = 0;
  std::ignore = read(event.get(), &count, sizeof(count));
  return count;
}

}  // namespace

bool is_c_library(std::string_view path) {
  return path.find("/libc.so") != path.npos || path.find("/libc-") != path.npos;
}

Functions find_functions(AddressSpace& address_space, bool (*is_selected_file)(std::string_view),
                         std::string_view names) {
  Functions functions;
  for (const auto& file : address_space.list_files(is_selected_file)) {
    for (const std::string_view name : split_fields(names, ' ')) {
      if (const auto address = unwind::find_dynamic_symbol(address_space.get_code_memory(), *file, name))
        functions.emplace_back(name, *address);
    }
  }
  return functions;
}

struct LoopProbe::Breakpoints {
  // Replaces the breakpoints by those for the next poll functions, or for the clocks if none is left.
  void set_next(AddressSpace& address_space, pid_t thread_id) {
    Functions functions = poll_functions;
    if (functions.empty() && request.kind != Kind::kCall)
      functions = find_functions(
          address_space, [](std::string_view path) { return path == "[vdso]"; }, kClockNames);
    events.clear();
    for (size_t index = 0; index <= std::min(functions.size(), kMaxFunctionCount); ++index) {
      perf_event_attr attributes =
          make_breakpoint(index == 0 ? request.address : functions[index - 1].second);
      attributes.sample_period = index == 0 ? kMaxIterationCount : kMaxCallCount;
      // A group stops with its leader, so its counts are comparable. An inner loop that computes would stop
      // it too early.
      const int leader = index == 0 || request.kind == Kind::kBusyLoop ? -1 : events[0].get();
      events.emplace_back(
          syscall(SYS_perf_event_open, &attributes, thread_id, -1, leader, PERF_FLAG_FD_CLOEXEC));
    }
    for (size_t index = events.size(); index-- > 0;)
      counts.is_refused |= request.address == 0 || ioctl(events[index].get(), PERF_EVENT_IOC_REFRESH, 1) != 0;
    if (counts.is_refused) events.clear();
  }

  // Returns whether the breakpoints have served their purpose, and others follow.
  bool read_counts() {
    const uint64_t iteration_count = read_hit_count(events[0]);
    const std::span function_events = std::span(events).subspan(1);
    if (poll_functions.empty()) {
      counts = {false, true, iteration_count, 0, counts.poll_function};
      for (const FileDescriptor& event : function_events) counts.clock_read_count += read_hit_count(event);
    }
    if (poll_functions.empty() || (iteration_count == 0 && request.kind != Kind::kBusyLoop)) return false;
    for (const FileDescriptor& event : function_events) {
      if (const std::string_view name = poll_functions.front().first; read_hit_count(event) > 0) {
        has_clock_call |= name.empty();
        has_send_call |= name.starts_with("send");
        if (name.starts_with("PMPI_")) counts.poll_function = name;
      }
      poll_functions.erase(poll_functions.begin());
    }
    if (!counts.poll_function.empty()) poll_functions.clear();
    return true;
  }

  std::mutex mutex;
  ProbeRequest request;
  std::vector<FileDescriptor> events;  // At `request.address`, and then at the functions.
  Functions poll_functions;  // That the loop may still turn out to call. The call of a clock has no name.
  bool has_clock_call = false;
  bool has_send_call = false;
  LoopCounts counts;
  // It precedes `events`, which take all debug registers.
  std::optional<RegisterSampler> register_sampler;
  RegisterChange register_change = RegisterChange::kPending;
};

LoopCounts LoopProbe::update_counts(AddressSpace& address_space, pid_t thread_id,
                                    const std::optional<ProbeRequest>& request) {
  const bool starts_sampler = request && request->needs_registers && !std::exchange(needs_registers_, true);
  const bool has_new_calls =
      request && clock_call_addresses_.empty() && !request->clock_call_addresses.empty();
  if (has_new_calls) clock_call_addresses_ = request->clock_call_addresses;
  const bool is_new = request && !counts_.is_refused &&
                      (!breakpoints_ || request->kind > kind_ || starts_sampler || has_new_calls);
  if (is_new) {
    kind_ = request->kind;
    counts_ = {};
    breakpoints_ = std::make_shared<Breakpoints>();
  }
  if (is_new && kind_ != Kind::kCall) {
    // A loop takes all debug registers, so its observers share them. Each new one restarts the count.
    static std::mutex mutex;
    static auto& shared = *new std::map<pid_t, std::weak_ptr<Breakpoints>>;
    const std::lock_guard lock(mutex);
    std::erase_if(shared, [](const auto& entry) { return entry.second.expired(); });
    if (auto existing = shared[thread_id].lock()) breakpoints_ = std::move(existing);
    shared[thread_id] = breakpoints_;
  }
  if (!breakpoints_) return counts_;
  Breakpoints& breakpoints = *breakpoints_;
  const std::lock_guard lock(breakpoints.mutex);
  if (is_new) {
    breakpoints.request = {kind_, arch::has_transparent_breakpoints() ? request->address : 0};
    breakpoints.counts = {};
    breakpoints.poll_functions =
        kind_ == Kind::kPossiblePoller
            ? find_functions(address_space, communication::is_mpi_library, kPollNames)
            : Functions();
    if (request->has_uncounted_socket && kind_ != Kind::kCall)
      std::ranges::copy(find_functions(address_space, is_c_library, kSendNames),
                        std::back_inserter(breakpoints.poll_functions));
    for (const uint64_t address : clock_call_addresses_)
      breakpoints.poll_functions.emplace(breakpoints.poll_functions.begin(), "", address);
  }
  if (is_new && starts_sampler && breakpoints.request.address != 0) {
    breakpoints.events.clear();
    breakpoints.register_sampler.emplace(thread_id, make_breakpoint(breakpoints.request.address));
  }
  const bool was_sampling = breakpoints.register_sampler.has_value();
  if (was_sampling) {
    breakpoints.register_change = breakpoints.register_sampler->compare_samples();
    if (breakpoints.register_change == RegisterChange::kPending) return counts_;
    breakpoints.register_sampler.reset();
  }
  if (is_new || was_sampling || (!breakpoints.counts.is_refused && breakpoints.read_counts()))
    breakpoints.set_next(address_space, thread_id);
  if (breakpoints.counts.iteration_count >= counts_.iteration_count) counts_ = breakpoints.counts;
  counts_.has_returned = kind_ == Kind::kCall && counts_.iteration_count > 0;
  counts_.has_clock_call = breakpoints.has_clock_call;
  counts_.has_send_call = breakpoints.has_send_call;
  counts_.register_change = breakpoints.register_change;
  return counts_;
}

}  // namespace tgfs::process
