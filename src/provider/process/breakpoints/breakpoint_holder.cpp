#include "provider/process/breakpoints/breakpoint_holder.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>

#include "provider/process/breakpoints/held_process.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;
using HeldProcesses = std::map<uint64_t, HeldProcess>;

// Below a second, as `timespec::tv_nsec` requires.
constexpr Duration kIdlePollInterval = 999ms;
// At the exit, for the threads of unrecorded hits to stop.
constexpr Duration kFinalStopTimeout = 1s;

// Returns the events of the socket of requests.
int wait_for_input(const HeldProcesses& processes, const FileDescriptor& epoll) {
  const TimePoint now = Clock::now();
  Duration delay = kIdlePollInterval;
  for (const auto& [key, process] : processes)
    delay = std::clamp(process.get_poll_time() - now, Duration(), delay);
  std::array<pollfd, 3> inputs{
      {{kHolderRequestDescriptor, POLLIN}, {kHolderReportDescriptor, POLLIN}, {epoll.get(), POLLIN}}};
  const timespec timeout{0, std::chrono::nanoseconds(delay).count()};
  ppoll(inputs.data(), inputs.size(), &timeout, nullptr);
  return inputs.front().revents;
}

void poll_processes(HeldProcesses& processes, const FileDescriptor& epoll,
                    const FileDescriptor& last_pid_file) {
  std::array<epoll_event, 256> events{};
  std::set<uint64_t> keys;
  for (int count = epoll_wait(epoll.get(), events.data(), events.size(), 0); count > 0;)
    keys.insert(uint64_t{events[--count].data.u64});
  std::string last_pid(15, '\0');
  last_pid.resize(std::max<ssize_t>(pread(last_pid_file.get(), last_pid.data(), last_pid.size(), 0), 0));
  for (auto position = processes.begin(); position != processes.end();) {
    const bool is_needed = position->second.poll_process(keys.contains(position->first), last_pid);
    if (!is_needed) position->second.send_report({});
    position = is_needed ? std::next(position) : processes.erase(position);
  }
}

void answer_hit_checks(HeldProcesses& processes) {
  for (HitCheckRequest request;
       recv(kHolderReportDescriptor, &request, sizeof request, MSG_DONTWAIT) == sizeof request;) {
    const HolderReport report{.process_key = request.process_key,
                              .checked_change_count = request.change_count};
    const auto position = processes.find(request.process_key);
    if (position == processes.end()) {
      send_holder_message(kHolderReportDescriptor, encode_value(report));
    } else if (!position->second.has_unrecorded_hit()) {
      position->second.send_report(report);
    }
  }
}

}  // namespace

void send_holder_message(int socket, std::string_view bytes) {
  send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void run_breakpoint_holder(const StopHolder& server, pid_t server_pid) {
  prepare_watchdog_process();
  HeldProcesses processes;
  const FileDescriptor last_pid_file(open("/proc/sys/kernel/ns_last_pid", O_RDONLY | O_CLOEXEC));
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  std::string buffer(kMaxHolderMessageBytes, '\0');
  // A tracer, which shares the node server's descriptors, can outlive it.
  while ((wait_for_input(processes, epoll) & POLLHUP) == 0 && getppid() == server_pid) {
    poll_processes(processes, epoll, last_pid_file);
    answer_hit_checks(processes);
    const ssize_t size = recv(kHolderRequestDescriptor, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size <= 0) continue;
    const auto request = decode_value<HolderRequest>({buffer.data(), static_cast<size_t>(size)});
    if (!request) break;
    const ProcessId id{request->process_key, request->process_inode};
    const Status status = open_without_mutex(id).and_then([&](std::shared_ptr<Process> process) {
      return processes.try_emplace(id.key, id, std::move(process), server, epoll.get())
          .first->second.apply_request(*request);
    });
    send_holder_message(
        kHolderRequestDescriptor,
        encode_value(HolderResponse{request->number, status ? std::nullopt : std::optional(status.error())}));
  }
  for (auto& [key, process] : processes) process.remove_breakpoints();
  const TimePoint deadline = Clock::now() + kFinalStopTimeout;
  for (auto& [key, process] : processes) process.end_holds(deadline);
  processes.clear();
  _exit(EXIT_SUCCESS);
}

}  // namespace tgfs::process
