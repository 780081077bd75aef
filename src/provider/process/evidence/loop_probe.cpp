#include "provider/process/evidence/loop_probe.h"

#include <linux/hw_breakpoint.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include "provider/communication/mpi.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::process {
namespace {

constexpr size_t kMaxFunctionCount = 3;  // x86-64 has four debug registers.
// A hit costs the thread up to 15 us, so a breakpoint disables itself.
constexpr uint64_t kMaxIterationCount = 128;
constexpr uint64_t kMaxCallCount = 4 * kMaxIterationCount;
constexpr std::string_view kClockNames =
    "__vdso_clock_gettime __vdso_gettimeofday __vdso_time __kernel_clock_gettime __kernel_gettimeofday";
constexpr std::string_view kPollNames =
    "PMPI_Test PMPI_Iprobe PMPI_Testall PMPI_Testany PMPI_Testsome PMPI_Improbe PMPI_Request_get_status "
    "PMPI_Win_test PMPI_Win_sync";

auto find_functions(AddressSpace& address_space, bool (*is_selected_file)(std::string_view),
                    std::string_view names) {
  std::vector<std::pair<std::string_view, uint64_t>> functions;
  for (const auto& file : address_space.list_files(is_selected_file)) {
    for (const std::string_view name : split_fields(names, ' ')) {
      if (const auto address = unwind::find_dynamic_symbol(address_space.get_code_memory(), *file, name))
        functions.emplace_back(name, *address);
    }
  }
  return functions;
}

uint64_t read_hit_count(const FileDescriptor& event) {
  uint64_t count = 0;
  std::ignore = read(event.get(), &count, sizeof(count));
  return count;
}

}  // namespace

void LoopProbe::set_breakpoints(pid_t thread_id, const Functions& functions) {
  events_.clear();
  for (size_t index = 0; index <= std::min(functions.size(), kMaxFunctionCount); ++index) {
    perf_event_attr attributes{.type = PERF_TYPE_BREAKPOINT, .size = PERF_ATTR_SIZE_VER1};
    attributes.sample_period = index == 0 ? kMaxIterationCount : kMaxCallCount;
    attributes.disabled = attributes.exclude_kernel = attributes.exclude_hv = 1;
    attributes.bp_type = HW_BREAKPOINT_X;
    attributes.bp_addr = index == 0 ? request_.address : functions[index - 1].second;
    attributes.bp_len = sizeof(void*);
    // A group stops with its leader, so its counts are comparable. An inner loop that computes would stop it
    // too early.
    const int leader = index == 0 || request_.kind == ProbeRequest::Kind::kBusyLoop ? -1 : events_[0].get();
    events_.emplace_back(
        syscall(SYS_perf_event_open, &attributes, thread_id, -1, leader, PERF_FLAG_FD_CLOEXEC));
  }
  for (auto event = events_.rbegin(); event != events_.rend(); ++event)
    counts_.is_refused |= request_.address == 0 || ioctl(event->get(), PERF_EVENT_IOC_REFRESH, 1) != 0;
  if (counts_.is_refused) events_.clear();
}

LoopCounts LoopProbe::update_counts(AddressSpace& address_space, pid_t thread_id,
                                    const std::optional<ProbeRequest>& request) {
  if (request && !counts_.is_refused && (events_.empty() || request->kind > request_.kind)) {
    request_ = *request;
    counts_ = {};
    if (request_.kind == ProbeRequest::Kind::kPossiblePoller)
      poll_functions_ = find_functions(address_space, communication::is_mpi_library, kPollNames);
  } else if (events_.empty() || (!poll_functions_.empty() && read_hit_count(events_[0]) == 0)) {
    return counts_;
  } else if (poll_functions_.empty()) {
    counts_ = {false, true, read_hit_count(events_[0]), 0, counts_.poll_function};
    for (const FileDescriptor& event : std::span(events_).subspan(1))
      counts_.clock_read_count += read_hit_count(event);
    return counts_;
  } else {
    for (const FileDescriptor& event : std::span(events_).subspan(1)) {
      if (read_hit_count(event) > 0) counts_.poll_function = poll_functions_.front().first;
      poll_functions_.erase(poll_functions_.begin());
    }
    if (!counts_.poll_function.empty()) poll_functions_.clear();
  }
  const auto is_vdso = [](std::string_view path) { return path == "[vdso]"; };
  const bool needs_clocks = poll_functions_.empty() && request_.kind != ProbeRequest::Kind::kCall;
  set_breakpoints(thread_id,
                  needs_clocks ? find_functions(address_space, is_vdso, kClockNames) : poll_functions_);
  return counts_;
}

}  // namespace tgfs::process
