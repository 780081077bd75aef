#include "tgfs/launch/login_launcher.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>
#include <sys/resource.h>

#include <deque>
#include <list>
#include <set>

#include "tgfs/command/command.h"
#include "tgfs/launch/interruption.h"
#include "tgfs/launch/program_copy.h"
#include "tgfs/launch/session_processes.h"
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
// For another launcher than ssh. A kubectl takes about 50 MB, and concurrent copies share one link.
constexpr size_t kMaxActiveCommandCount = 64;
constexpr size_t kMaxConnectionCount = 1024;

size_t get_connection_limit() {
  constexpr rlim_t kReservedDescriptorCount = 32;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>((limit.rlim_cur - std::min(limit.rlim_cur, kReservedDescriptorCount)) / 2, 1,
                            kMaxConnectionCount);
}

// Such lines of kubectl, Flux, and ssh with `LogLevel VERBOSE` or `-v` follow the cause of a failure.
bool is_launcher_log_line(const std::string& line) {
  static const RE2 kLogLine(
      R"(^(debug\d: |Transferred: sent |Bytes per second: |Authenticated to |Connection to \S+ closed\.|)"
      R"(command terminated with exit code |\[?\d+\]?: Exit \d+$))");
  return RE2::PartialMatch(line, kLogLine);
}

struct Login {
  std::string host;
  HostList delegated_hosts;
  std::unique_ptr<Subprocess> process;
  TimePoint start_time = Clock::now();
  TimePoint hedge_time = start_time + kGreetingHedgeDelay;
  bool has_greeting = false;  // Or the first request of the script that copies the programs.
  bool is_working = false;    // The agent has a request, and has not reported its own host.
  bool is_released = false;   // The process goes on without this launcher.
  std::string last_output;    // The last line that is not a message of the agent.
};

class LoginLauncher {
 public:
  LoginLauncher(AgentRequest request, const ReportHandler& on_report)
      : request_(std::move(request)), on_report_(on_report), deadline_(Clock::now() + request_.timeout) {
    const HostList hosts = std::exchange(request_.delegated_hosts, {});
    pending_hosts_.insert(hosts.begin(), hosts.end());
    queue_subtrees(hosts, request_.fan_out);
  }

  Status run() {
    if (request_.remote.tgfs_path.empty() && !pending_hosts_.empty()) {
      Result<ProgramCopy> copy = ProgramCopy::load_programs();
      if (!copy) return forward_error(copy);
      copy_ = std::move(*copy);
    }
    // A host can have two agents after a hedge. One that loses its connection ends its daemons, which may
    // have replaced those of the other.
    while ((!pending_hosts_.empty() || std::ranges::any_of(connections_, &Login::is_working)) &&
           Clock::now() < deadline_) {
      send_heartbeat();
      if (Status status = check_interruption().and_then([this] { return open_connections(); }); !status)
        return status;
      std::vector<const Subprocess*> processes;
      for (const Login& connection : connections_) processes.push_back(connection.process.get());
      Subprocess::wait_for_output(processes);
      connections_.remove_if([this](Login& connection) { return !poll_connection(connection); });
    }
    for (const std::string& host : pending_hosts_) {
      on_report_({host, fmt::format("no answer to {} before --timeout expired{}", get_launcher_name(),
                                    contacted_hosts_.contains(host) ? "" : ", or not contacted by then")});
    }
    return {};
  }

 private:
  const char* get_launcher_name() const {
    return request_.remote.launcher_command.empty() ? "ssh" : "the launcher";
  }

  bool is_held() const { return request_.remote.is_login_held && !request_.should_stop; }

  // Without a tree, the time of a launch grows with the host count, so the timeout limits only a stall.
  void record_progress(TimePoint time) {
    if (!request_.remote.has_login_tree()) deadline_ = std::max(deadline_, time + request_.timeout);
  }

  void queue_subtrees(HostList hosts, uint32_t fan_out) {
    std::erase_if(hosts, [this](const std::string& host) { return !pending_hosts_.contains(host); });
    if (!request_.remote.has_login_tree()) {
      for (const std::string& host : hosts) queued_subtrees_.push_back({host});
      return;
    }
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
    const auto oldest = std::ranges::find(connections_, false, &Login::has_greeting);
    if (oldest == connections_.end() || Clock::now() < oldest->start_time + request_.timeout / 3)
      return false;
    queue_subtrees(std::move(oldest->delegated_hosts), kReassignmentFanOut);
    queued_subtrees_.push_back({oldest->host});
    connections_.erase(oldest);
    return true;
  }

  Result<std::unique_ptr<Subprocess>> start_login(const std::string& host) const {
    const std::vector<std::string> command =
        copy_ ? std::vector<std::string>{"sh"} : std::vector<std::string>{request_.remote.tgfs_path, "agent"};
    const SubprocessOptions options{.arguments = build_login_arguments(request_.remote, host, command)};
    auto process = is_held() ? start_held_login(request_.session_tag, options) : Subprocess::start(options);
    if (process && copy_) (*process)->send_input(copy_->get_script());
    return process;
  }

  Status open_connections() {
    const size_t max_active_count =
        request_.remote.has_login_tree() ? kMaxActiveConnectionCount : kMaxActiveCommandCount;
    size_t active_count = std::ranges::count_if(connections_, [now = Clock::now()](const Login& connection) {
      return connection.has_greeting || now < connection.hedge_time;
    });
    for (; !queued_subtrees_.empty() && active_count++ < max_active_count; queued_subtrees_.pop_front()) {
      const HostList& subtree = queued_subtrees_.front();
      if (connections_.size() >= connection_limit_ &&
          (contacted_hosts_.contains(subtree.front()) || !evict_connection()))
        break;
      auto process = start_login(subtree.front());
      if (!process && connections_.empty()) return forward_error(process);
      if (!process) {
        connection_limit_ = connections_.size();
        break;
      }
      if (contacted_hosts_.insert(subtree.front()).second) record_progress(Clock::now());
      connections_.push_back({subtree.front(), {subtree.begin() + 1, subtree.end()}, std::move(*process)});
    }
    return {};
  }

  // Returns whether the connection is still open.
  bool poll_connection(Login& connection) {
    Status status;
    for (const std::string& line : connection.process->read_lines()) {
      if (status) status = handle_line(connection, line);
    }
    if (connection.has_greeting) record_progress(connection.process->get_input_time());
    if (connection.is_released) return false;
    if (status && connection.process->is_finished()) status = describe_exit(connection);
    if (!status) complete_host({connection.host, status.error().message});
    if (!status || Clock::now() >= connection.hedge_time) {
      queue_subtrees(std::exchange(connection.delegated_hosts, {}), kReassignmentFanOut);
    }
    return status.has_value();
  }

  // Without the host's name, equal failures fold into one line. ssh's own name has options appended.
  Status describe_exit(const Login& connection) const {
    if (connection.last_output.empty())
      return make_error(ECONNRESET, "{} exited without a message", get_launcher_name());
    const std::string output =
        absl::StrReplaceAll(connection.last_output, {{"ssh -o ControlMaster=no: ", "ssh: "},
                                                     {" " + connection.host + " port", " port"},
                                                     {" " + connection.host + ":", ":"},
                                                     {"@" + connection.host + ":", ":"},
                                                     {" \"" + connection.host + '"', ""},
                                                     {"pod " + connection.host, "the pod"}});
    return make_error(ECONNRESET, "{}", explain_launcher_output(output, request_.remote));
  }

  Status handle_line(Login& connection, const std::string& line) {
    if (connection.has_greeting)
      connection.hedge_time = std::max(connection.hedge_time, Clock::now() + kHeartbeatTimeout);
    if (const std::optional<Status> greeting = parse_greeting(line)) {
      if (!*greeting) return *greeting;
      if (!pending_hosts_.contains(connection.host))
        return make_error(EALREADY, "another agent has reported");
      return send_request(connection, parse_greeting_key(line));
    }
    if (const auto response = copy_ ? copy_->build_response(line) : std::nullopt) {
      connection.has_greeting = true;
      return response->map([&](const Bytes& input) { connection.process->send_input(input); });
    }
    if (const std::optional<HostReport> report = parse_report(line)) {
      if (report->host == connection.host) connection.is_working = false;
      connection.is_released = is_held();
      connection.process->set_persistent(is_held());
      // Some clusters allow ssh only from the login host, so the root tries such a host itself.
      const bool is_root = request_.host.empty();
      if (is_root && !report->was_reached) {
        std::erase(connection.delegated_hosts, report->host);
        queued_subtrees_.push_back({report->host});
      } else {
        complete_host(*report);
      }
    } else if (line != kAgentHeartbeat && !is_launcher_log_line(line)) {
      connection.last_output = line;
    }
    return {};
  }

  Status send_request(Login& connection, const std::optional<PublicKey>& agent_key) const {
    AgentRequest request = request_;
    request.timeout =
        get_delegate_timeout(request.remote.has_login_tree() ? deadline_ : Clock::now() + request.timeout);
    request.host = connection.host;
    request.delegated_hosts = connection.delegated_hosts;
    request.remote.targets.clear();
    const bool has_relay = !connection.delegated_hosts.empty() || request.node_arguments.empty() ||
                           (!request.remote.has_login_tree() && relay_hosts_.contains(connection.host));
    request.relay_hosts =
        has_relay && !request.relay_arguments.empty() ? HostList{connection.host} : HostList{};
    if (!request.should_stop) {
      Status masked = agent_key ? mask_session_key(request, *agent_key)
                                : make_error(EPROTO, "the agent's greeting has no public key");
      if (!masked) return masked;
    }
    connection.process->send_input(format_request(request));
    connection.has_greeting = connection.is_working = true;
    connection.hedge_time = Clock::now() + get_relay_start_timeout(request) + kGreetingHedgeDelay;
    return {};
  }

  void complete_host(const HostReport& report) {
    if (pending_hosts_.erase(report.host) != 0) on_report_(report);
  }

  AgentRequest request_;
  const ReportHandler& on_report_;
  TimePoint deadline_;
  std::optional<ProgramCopy> copy_;
  std::set<std::string> relay_hosts_{request_.relay_hosts.begin(), request_.relay_hosts.end()};
  std::set<std::string> pending_hosts_;
  std::set<std::string> contacted_hosts_;
  size_t connection_limit_ = get_connection_limit();
  TimePoint heartbeat_time_;
  std::deque<HostList> queued_subtrees_;
  std::list<Login> connections_;
};

}  // namespace

Status launch_with_logins(const AgentRequest& request, const ReportHandler& on_report) {
  return LoginLauncher(request, on_report).run();
}

std::vector<std::string> build_login_arguments(const RemoteSettings& remote, const std::string& host,
                                               const std::vector<std::string>& command,
                                               remote::LoginKind kind) {
  if (remote.launcher_command.empty()) {
    std::string line = "exec";
    for (const std::string& word : command) line += ' ' + quote_for_shell(word);
    return build_shell_arguments(remote::add_ssh_options(remote.ssh_command, kind), {host, line});
  }
  // As rsh, blaunch passes the words to a shell.
  static const RE2 kPlainWord(R"([\w./+=:-]+)");
  std::vector<std::string> words = command;
  for (std::string& word : words) {
    if (remote.has_launcher_of(Scheduler::kLsf) && !RE2::FullMatch(word, kPlainWord))
      word = quote_for_shell(word);
  }
  // The name of a host has no character that is special to a shell.
  const auto target = std::ranges::find(remote.targets, host, &HostTargets::value_type::first);
  return build_shell_arguments(
      absl::StrReplaceAll(remote.launcher_command,
                          {{"{host}", target == remote.targets.end() ? host : target->second}}),
      words);
}

}  // namespace tgfs
