#include "tgfs/launch/ssh_launcher.h"
#include "tgfs/command/command.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>
#include <sys/resource.h>

#include <deque>
#include <list>
#include <set>

#include "tgfs/launch/interruption.h"
#include "tgfs/launch/subprocess.h"

namespace tgfs {
namespace {

// A host that has not sent its greeting after this long loses its subtree (journal/launch.md).
constexpr Duration kGreetingHedgeDelay = std::chrono::seconds(1);
// A subtree that lost its first host is split this many ways, so adjacent dead hosts are tried concurrently.
constexpr uint32_t kReassignmentFanOut = 4;
constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);
// A host that is silent for this long after its greeting loses its subtree too.
constexpr Duration kHeartbeatTimeout = std::chrono::seconds(2);
// Connections without a greeting after kGreetingHedgeDelay do not count for the first limit. Each takes a
// process and two descriptors.
constexpr size_t kMaxActiveConnectionCount = 256;
constexpr size_t kMaxConnectionCount = 1024;

size_t get_connection_limit() {
  constexpr rlim_t kReservedDescriptorCount = 32;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>((limit.rlim_cur - std::min(limit.rlim_cur, kReservedDescriptorCount)) / 2, 1,
                            kMaxConnectionCount);
}

// With `LogLevel VERBOSE` or `-v`, such lines follow the cause of a failure.
bool is_ssh_log_line(const std::string& line) {
  static const RE2 kLogLine(
      R"(^(debug\d: |Transferred: sent |Bytes per second: |Authenticated to |Connection to \S+ closed\.))");
  return RE2::PartialMatch(line, kLogLine);
}

std::string quote_for_shell(const std::string& word) {
  return fmt::format("'{}'", absl::StrReplaceAll(word, {{"'", R"('\'')"}}));
}

std::vector<std::string> build_ssh_arguments(const RemoteSettings& remote, const std::string& host) {
  return {"/bin/sh", "-c", "exec " + remote.ssh_command + R"( -T -x -o BatchMode=yes "$@")",
          "sh",      host, "exec " + quote_for_shell(remote.tgfs_path) + " agent"};
}

struct SshConnection {
  std::string host;
  HostList delegated_hosts;
  std::unique_ptr<Subprocess> process;
  TimePoint start_time = Clock::now();
  TimePoint hedge_time = start_time + kGreetingHedgeDelay;
  bool has_greeting = false;
  bool is_working = false;  // The agent has a request, and has not reported its own host.
  std::string last_output;  // The last line that is not a message of the agent.
};

class SshLauncher {
 public:
  SshLauncher(AgentRequest request, const ReportHandler& on_report)
      : request_(std::move(request)), on_report_(on_report), deadline_(Clock::now() + request_.timeout) {
    const HostList hosts = std::exchange(request_.delegated_hosts, {});
    pending_hosts_.insert(hosts.begin(), hosts.end());
    queue_subtrees(hosts, request_.fan_out);
  }

  Status run() {
    // A host can have two agents after a hedge. One that loses its connection ends its daemons, which may
    // have replaced those of the other.
    while ((!pending_hosts_.empty() || std::ranges::any_of(connections_, &SshConnection::is_working)) &&
           Clock::now() < deadline_) {
      send_heartbeat();
      if (Status status = check_interruption().and_then([this] { return open_connections(); }); !status)
        return status;
      std::vector<const Subprocess*> processes;
      for (const SshConnection& connection : connections_) processes.push_back(connection.process.get());
      Subprocess::wait_for_output(processes);
      connections_.remove_if([this](SshConnection& connection) { return !poll_connection(connection); });
    }
    for (const std::string& host : pending_hosts_) {
      on_report_({host, contacted_hosts_.contains(host)
                            ? "no answer to ssh before --timeout expired"
                            : "no answer to ssh before --timeout expired, or not contacted by then"});
    }
    return {};
  }

 private:
  void queue_subtrees(HostList hosts, uint32_t fan_out) {
    std::erase_if(hosts, [this](const std::string& host) { return !pending_hosts_.contains(host); });
    for (HostList& subtree : split_into_subtrees(hosts, fan_out))
      queued_subtrees_.push_back(std::move(subtree));
  }

  void send_heartbeat() {
    if (request_.host.empty() || Clock::now() < heartbeat_time_) return;
    heartbeat_time_ = Clock::now() + kHeartbeatInterval;
    std::ignore = write_output(fmt::format("{}\n", kAgentHeartbeat));
  }

  // Closes the oldest connection that has had no greeting for a third of the timeout, and queues its host
  // again.
  bool evict_connection() {
    const auto oldest = std::ranges::find(connections_, false, &SshConnection::has_greeting);
    if (oldest == connections_.end() || Clock::now() < oldest->start_time + request_.timeout / 3)
      return false;
    queue_subtrees(std::move(oldest->delegated_hosts), kReassignmentFanOut);
    queued_subtrees_.push_back({oldest->host});
    connections_.erase(oldest);
    return true;
  }

  Status open_connections() {
    size_t active_count =
        std::ranges::count_if(connections_, [now = Clock::now()](const SshConnection& connection) {
          return connection.has_greeting || now < connection.hedge_time;
        });
    for (; !queued_subtrees_.empty() && active_count++ < kMaxActiveConnectionCount;
         queued_subtrees_.pop_front()) {
      const HostList& subtree = queued_subtrees_.front();
      if (connections_.size() >= connection_limit_ &&
          (contacted_hosts_.contains(subtree.front()) || !evict_connection()))
        break;
      auto process = Subprocess::start({.arguments = build_ssh_arguments(request_.remote, subtree.front())});
      if (!process && connections_.empty()) return forward_error(process);
      if (!process) {
        connection_limit_ = connections_.size();
        break;
      }
      contacted_hosts_.insert(subtree.front());
      connections_.push_back({subtree.front(), {subtree.begin() + 1, subtree.end()}, std::move(*process)});
    }
    return {};
  }

  // Returns whether the connection is still open.
  bool poll_connection(SshConnection& connection) {
    Status status;
    for (const std::string& line : connection.process->read_lines()) {
      if (status) status = handle_line(connection, line);
    }
    if (status && connection.process->is_finished()) status = describe_exit(connection);
    if (!status) complete_host({connection.host, status.error().message});
    if (!status || Clock::now() >= connection.hedge_time) {
      queue_subtrees(std::exchange(connection.delegated_hosts, {}), kReassignmentFanOut);
    }
    return status.has_value();
  }

  // Without the host's name, equal failures fold into one line.
  Status describe_exit(const SshConnection& connection) const {
    if (connection.last_output.empty()) return make_error(ECONNRESET, "ssh exited without a message");
    const std::string output =
        absl::StrReplaceAll(connection.last_output, {{" " + connection.host + " port", " port"},
                                                     {" " + connection.host + ":", ":"},
                                                     {"@" + connection.host + ":", ":"}});
    return make_error(ECONNRESET, "{}", explain_launcher_output(output, request_.remote));
  }

  Status handle_line(SshConnection& connection, const std::string& line) {
    if (connection.has_greeting)
      connection.hedge_time = std::max(connection.hedge_time, Clock::now() + kHeartbeatTimeout);
    if (const std::optional<Status> greeting = parse_greeting(line)) {
      if (!*greeting) return *greeting;
      if (!pending_hosts_.contains(connection.host))
        return make_error(EALREADY, "another agent has reported");
      send_request(connection);
    } else if (const std::optional<HostReport> report = parse_report(line)) {
      if (report->host == connection.host) connection.is_working = false;
      // Some clusters allow ssh only from the login host, so the root tries such a host itself.
      const bool is_root = request_.host.empty();
      if (is_root && !report->was_reached) {
        std::erase(connection.delegated_hosts, report->host);
        queued_subtrees_.push_back({report->host});
      } else {
        complete_host(*report);
      }
    } else if (line != kAgentHeartbeat && !is_ssh_log_line(line)) {
      connection.last_output = line;
    }
    return {};
  }

  void send_request(SshConnection& connection) const {
    AgentRequest request = request_;
    request.timeout = get_delegate_timeout(deadline_);
    request.host = connection.host;
    request.delegated_hosts = connection.delegated_hosts;
    const bool has_relay = !connection.delegated_hosts.empty() || request.node_arguments.empty();
    request.relay_hosts = has_relay ? HostList{connection.host} : HostList{};
    connection.process->send_input(format_request(request));
    connection.has_greeting = connection.is_working = true;
    connection.hedge_time = Clock::now() + get_relay_start_timeout(request) + kGreetingHedgeDelay;
  }

  void complete_host(const HostReport& report) {
    if (pending_hosts_.erase(report.host) != 0) on_report_(report);
  }

  AgentRequest request_;
  const ReportHandler& on_report_;
  TimePoint deadline_;
  std::set<std::string> pending_hosts_;
  std::set<std::string> contacted_hosts_;
  size_t connection_limit_ = get_connection_limit();
  TimePoint heartbeat_time_;
  std::deque<HostList> queued_subtrees_;
  std::list<SshConnection> connections_;
};

}  // namespace

Status launch_with_ssh(const AgentRequest& request, const ReportHandler& on_report) {
  return SshLauncher(request, on_report).run();
}

}  // namespace tgfs
