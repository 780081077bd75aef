#include "provider/process/gpu_files.h"

#include <netdb.h>
#include <sys/socket.h>

#include "provider/communication/nccl_report.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/process/identity/loader_state.h"

namespace tgfs::process {
namespace {

constexpr uint16_t kDefaultRasPort = 28028;
constexpr Duration kMaxHelperTime = std::chrono::minutes(5);
// RAS gives up on a silent process 5 s after the timeout of the request.
constexpr Duration kMaxRasTime = std::chrono::seconds(8);
constexpr timeval kHandshakeTimeout{.tv_usec = 250'000};
constexpr int kMaxHandshakeCount = 6;

// Leaves time for the rest of the read.
TimePoint compute_deadline(TimePoint read_deadline, Duration max_time) {
  const TimePoint now = Clock::now();
  return now + std::min((read_deadline - now) / 4 * 3, max_time);
}

std::vector<SocketInfo> list_listeners(const SocketTable& sockets, pid_t pid) {
  std::vector<SocketInfo> listeners;
  for (const auto& [link, descriptor] : list_descriptors(pid)) {
    const auto socket = sockets.find(link);
    if (socket != sockets.end() && socket->second.is_listening && socket->second.local_port != 0)
      listeners.push_back(socket->second);
  }
  return listeners;
}

// NCCL also sets the variables of its configuration files in the environment.
uint16_t read_ras_port(const Process& process) {
  std::string environment = process.read_file("environ").value_or("");
  if (auto memory = RemoteMemory::open(process, process.get_pid())) {
    const LoaderState loader(*memory, process.read_file("auxv").value_or(""));
    const auto addresses = read_variable_addresses(*memory, loader.find_environ_address());
    if (!addresses.empty()) environment = read_variables(*memory, addresses, {}, 0);
  }
  for (const std::string_view assignment : split_fields(environment, '\0')) {
    if (assignment.starts_with("NCCL_RAS_ADDR="))
      return parse_leading_number(assignment.substr(assignment.rfind(':') + 1));
  }
  return kDefaultRasPort;
}

// Returns the numeric host at which `process` listens on `port`.
Result<std::string> find_own_listener(const Process& process, const Job& job, uint16_t port) {
  SocketTable sockets = read_socket_table();
  const std::vector<SocketInfo> listeners = list_listeners(sockets, process.get_pid());
  const auto listener = std::ranges::find(listeners, port, &SocketInfo::local_port);
  if (listener == listeners.end())
    return make_error(ENOENT, "rank 0 does not listen on port {} in the node server's network namespace",
                      port);
  for (const auto& [rank, pid] : job.rank_pids) {
    for (const auto& [link, descriptor] : list_descriptors(pid)) sockets.erase(link);
  }
  // The kernel passes a connection to any of the listeners.
  const bool is_shared = std::ranges::any_of(sockets, [&](const auto& entry) {
    return entry.second.is_listening && entry.second.local_port == port;
  });
  if (is_shared)
    return make_error(EADDRINUSE, "a process outside the job also listens on port {}; set NCCL_RAS_ADDR",
                      port);
  return listener->local_host;
}

Result<FileDescriptor> connect_to_listener(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* result = nullptr;
  if (const int code = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &result))
    return make_error(EINVAL, "invalid address {}: {}", host, gai_strerror(code));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> address(result, freeaddrinfo);
  FileDescriptor socket(::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto set_timeout = [&](int option) {
    return setsockopt(socket.get(), SOL_SOCKET, option, &kHandshakeTimeout, sizeof kHandshakeTimeout) == 0;
  };
  if (!socket || !set_timeout(SO_SNDTIMEO) || !set_timeout(SO_RCVTIMEO) ||
      connect(socket.get(), address->ai_addr, address->ai_addrlen) != 0)
    return make_system_error(fmt::format("cannot connect to port {}", port));
  return socket;
}

Status send_command(const FileDescriptor& socket, std::string_view command) {
  return send(socket.get(), command.data(), command.size(), MSG_NOSIGNAL) < 0
             ? make_system_error("cannot send a command")
             : Status();
}

// The listener that the kernel chooses may be that of a stopped rank, and the next connection gets another.
Result<FileDescriptor> open_ras_session(const Process& process, const Job& job, TimePoint deadline) {
  const uint16_t port = read_ras_port(process);
  for (int count = 0; count < kMaxHandshakeCount && Clock::now() < deadline; ++count) {
    auto socket = find_own_listener(process, job, port).and_then([&](const std::string& host) {
      return connect_to_listener(host, port);
    });
    if (!socket) return socket;
    // Another job may have started to listen before the connection.
    if (const auto host = find_own_listener(process, job, port); !host) return forward_error(host);
    if (const Status status = send_command(*socket, "timeout 1\n"); !status) return forward_error(status);
    if (char byte = 0; recv(socket->get(), &byte, 1, MSG_PEEK) == 1) return socket;
  }
  return make_error(ETIMEDOUT, "no rank responds on port {}", port);
}

Result<std::string> query_ras(const Process& process, const Job& job, TimePoint deadline) {
  std::string response;
  return open_ras_session(process, job, deadline)
      .and_then([&](const FileDescriptor& socket) {
        return send_command(socket, "verbose status\n").and_then([&] {
          return gpu::read_until_end(socket.get(), deadline, response);
        });
      })
      .map([&] { return std::move(response); });
}

}  // namespace

Result<std::string> GpuReader::read_devices(const Process& process, const ReadTimes& times) {
  const auto inventory = inventory_.get_result(std::min(times.start_time, Clock::now()), [&] {
    return nvml_.read_inventory(compute_deadline(times.deadline, kMaxHelperTime));
  });
  if (!*inventory) return forward_error(*inventory);
  std::set<unsigned> minor_numbers;
  for (const auto& [link, descriptor] : list_descriptors(process.get_pid())) {
    std::string_view name = link;
    if (const auto number =
            consume_prefix(name, "/dev/nvidia") ? parse_unsigned<unsigned>(name) : std::nullopt)
      minor_numbers.insert(*number);
  }
  if (const auto stat = process.read_stat(); !stat || stat->is_zombie()) return make_exited_error();
  return gpu::format_process_devices(**inventory, process.get_pid(), minor_numbers);
}

Result<std::string> GpuReader::read_kernel_stack(const Process& process, const ReadTimes& times) {
  if (const auto stat = process.read_stat(); !stat) return forward_error(stat);
  // cuda-gdb 13.2 would keep such a process stopped until the timeout.
  if (!list_descriptors(process.get_pid()).contains("/dev/nvidia-uvm"))
    return make_error(ENODEV, "the process has not initialized CUDA");
  return debugger_.read_kernel_stack(process.get_pid(), compute_deadline(times.deadline, kMaxHelperTime));
}

Result<std::string> read_nccl_ids(const Process& process, const EvidenceSources& sources) {
  const auto status = process.read_file("status");
  if (!status) return forward_error(status);
  // The last one is that of its own namespace.
  const std::string_view pids = find_field(*status, "NSpid").value_or("");
  std::set<std::string> lines;
  for (const SocketInfo& listener : list_listeners(*sources.get_sockets(), process.get_pid()))
    lines.insert(fmt::format("{}@{}\n", pids.substr(pids.rfind('\t') + 1), listener.local_host));
  return fmt::to_string(fmt::join(lines, ""));
}

std::string read_nccl_status(const Process& process, const EvidenceSources& sources, TimePoint deadline) {
  const auto identity = sources.scanner.find_rank(process);
  if (!identity || identity->rank != 0)
    return evidence::format_nccl_report({.unknown_reason = "only the file of rank 0 has the report"});
  const auto response = sources.scanner.scan_processes().and_then([&](const SnapshotPointer& snapshot) {
    return find_job(snapshot->jobs, identity->job_name).and_then([&](const Job* job) {
      return query_ras(process, *job, compute_deadline(deadline, kMaxRasTime));
    });
  });
  if (!response) return evidence::format_nccl_report({.unknown_reason = "RAS: " + response.error().message});
  return evidence::format_nccl_report(communication::parse_nccl_report(*response));
}

}  // namespace tgfs::process
