#include "provider/process/breakpoints/breakpoint_manager.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/common/event_log.h"
#include "base/common/isolated_fork.h"
#include "provider/process/breakpoints/locations.h"

namespace tgfs::process {
namespace {

constexpr timeval kResponseTimeout{.tv_sec = 3};
constexpr timeval kHolderCheckInterval{.tv_usec = 250'000};

template <typename Message>
Result<Message> receive_message(const FileDescriptor& socket) {
  std::string buffer(kMaxHolderMessageBytes, '\0');
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket.get(), buffer.data(), buffer.size(), 0));
  if (size < 0) return make_system_error("recv");
  return decode_value<Message>({buffer.data(), static_cast<size_t>(size)});
}

Status check_is_not_namespace_init(const Process& process) {
  if (!find_field(process.read_file("status").value_or(""), "NSpid").value_or("").ends_with("\t1")) return {};
  return make_error(
      EPERM,
      "Linux discards the signal of a breakpoint for PID 1 of a container; start the program below an "
      "init process, as with `docker run --init`");
}

// Without a handler, the kernel ends the process before it runs another instruction.
Status check_fault_handler(const Process& process) {
  const auto status = read_thread_status(process, process.get_pid());
  if (!status || (status->caught_signals & get_signal_bit(SIGSEGV)) != 0) return {};
  return make_error(
      EINPROGRESS,
      "an abort will be held, but a fault only once the program has a handler of SIGSEGV that calls "
      "abort or raise; start Python with PYTHONFAULTHANDLER=1, and others with LD_PRELOAD=libtgfs-crash.so");
}

}  // namespace

Status BreakpointManager::set_breakpoint(const Process& process, Breakpoint breakpoint, std::string path,
                                         QueryContext& queries) {
  if (const Status status =
          check_can_stop(process).and_then([&] { return check_is_not_namespace_init(process); });
      !status)
    return status;
  auto address_space = open_address_space(process, modules_);
  if (!address_space) return forward_error(address_space);
  auto sites = find_breakpoint_sites(*address_space, breakpoint.location, queries);
  if (!sites || sites->empty()) return sites.map([](const auto& /*sites*/) {});
  breakpoint.sites = std::move(*sites);
  // Before the first hit.
  events_.set_has_breakpoints(process.get_key(), true);
  const bool is_crash = breakpoint.location == kCrashLocation;
  return send_request(process, std::move(breakpoint), std::move(path)).and_then([&] {
    return is_crash ? check_fault_handler(process) : Status();
  });
}

Status BreakpointManager::clear_breakpoints(const Process& process, std::string_view location,
                                            std::string_view lease_name) {
  return send_request(process, {std::string(location), std::string(lease_name)}, "");
}

Status BreakpointManager::send_request(const Process& process, Breakpoint breakpoint, std::string path) {
  const std::lock_guard lock(mutex_);
  if (holder_pid_ != 0 && waitpid(holder_pid_, nullptr, WNOHANG) != 0) holder_pid_ = 0;
  if (holder_pid_ == 0 && breakpoint.sites.empty()) return {};
  if (is_shut_down_) return make_error(ESHUTDOWN, "the session is ending");
  if (const Status status = holder_pid_ == 0 ? start_holder() : Status(); !status) return status;
  const ProcessId id = get_process_id(process);
  const std::string request =
      encode_value(HolderRequest{++request_count_, id.key, id.inode, std::move(path), std::move(breakpoint)});
  if (send(socket_.get(), request.data(), request.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0)
    return make_system_error(
        fmt::format("cannot reach the holder of breakpoints, PID {}", holder_pid_.load()));
  for (;;) {
    const auto response = receive_message<HolderResponse>(socket_);
    if (!response)
      return make_error(EINPROGRESS, "the holder of breakpoints, PID {}, has not responded",
                        holder_pid_.load());
    if (response->number == request_count_)
      return response->error ? tl::unexpected(*response->error) : Status();
  }
}

Status BreakpointManager::start_holder() try {
  auto requests = create_socket_pair(SOCK_SEQPACKET);
  auto reports = requests ? create_socket_pair(SOCK_SEQPACKET) : forward_error(requests);
  if (!reports) return forward_error(reports);
  setsockopt(requests->first.get(), SOL_SOCKET, SO_RCVTIMEO, &kResponseTimeout, sizeof kResponseTimeout);
  setsockopt(reports->first.get(), SOL_SOCKET, SO_RCVTIMEO, &kHolderCheckInterval,
             sizeof kHolderCheckInterval);
  const auto report_socket = std::make_shared<FileDescriptor>(std::move(reports->first));
  readers_.emplace_back([this, report_socket] { read_reports(*report_socket); });
  events_.set_hit_check([report_socket](uint64_t key, uint64_t change_count) {
    const HitCheckRequest request{key, change_count};
    send(report_socket->get(), &request, sizeof request, MSG_DONTWAIT | MSG_NOSIGNAL);
  });
  const auto pid = fork_isolated_child({.has_own_session = true},
                                       {{{requests->second.get(), kHolderRequestDescriptor},
                                         {reports->second.get(), kHolderReportDescriptor}}},
                                       [server = controller_.get_identity(), server_pid = getpid()] {
                                         run_breakpoint_holder(server, server_pid);
                                       });
  if (!pid) return forward_error(pid);
  holder_pid_ = *pid;
  socket_ = std::move(requests->first);
  return {};
} catch (const std::system_error& error) {
  return make_error(EAGAIN, "cannot start the thread that receives breakpoint hits: {}", error.what());
}

void BreakpointManager::end_breakpoints() {
  const std::lock_guard lock(mutex_);
  is_shut_down_ = true;
  socket_.reset();
  if (holder_pid_ == 0) return;
  kill(holder_pid_, SIGCONT);
  wait_for_child(holder_pid_.exchange(0));
}

void BreakpointManager::read_reports(const FileDescriptor& socket) {
  std::set<uint64_t> keys;  // Of the processes that have breakpoints.
  for (;;) {
    const auto report = receive_message<HolderReport>(socket);
    if (!report && report.error().code != EAGAIN) break;
    if (!report) {
      siginfo_t info{};
      if (const pid_t pid = holder_pid_;
          pid != 0 && waitid(P_PID, pid, &info, WSTOPPED | WNOHANG) == 0 && info.si_pid == pid)
        kill(pid, SIGCONT);
      continue;
    }
    const uint64_t key = report->process_key;
    if (!report->hit_texts.empty()) handle_hit(*report);
    if (report->has_canceled_hit) events_.cancel_hit(key);
    if (report->checked_change_count) events_.confirm_stop(key, *report->checked_change_count);
    for (const std::string& location : report->ended_locations)
      events_.publish_notice(key, "cleared " + location);
    keys.erase(key);
    if (report->has_breakpoints) keys.insert(key);
    events_.set_has_breakpoints(key, report->has_breakpoints);
  }
  for (const uint64_t key : keys) {
    events_.publish_notice(key, "cleared");
    events_.set_has_breakpoints(key, false);
  }
}

void BreakpointManager::handle_hit(const HolderReport& report) {
  const auto process = Process::reopen(report.process_key, report.process_inode);
  if (!process) return;
  std::ignore = controller_.adopt_hit(**process);
  for (const std::string& text : report.hit_texts) {
    log_event("PID {} is held: {}", (*process)->get_pid(), text);
    events_.publish_hit(*process, text, static_cast<pid_t>(report.marked_thread_id));
  }
}

}  // namespace tgfs::process
