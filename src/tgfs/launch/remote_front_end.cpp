#include "tgfs/launch/remote_front_end.h"

#include <sys/prctl.h>

#include <csignal>
#include <filesystem>

#include "base/common/digest.h"
#include "base/common/host_name.h"
#include "provider/process/polling.h"
#include "runtime/session/private_file.h"
#include "runtime/transport/socket_address.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/login_launcher.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/remote/gateway.h"
#include "tgfs/remote/tunnel.h"

namespace tgfs {
namespace {

// The front end that has just taken over or restarted has to be ready by then.
constexpr Duration kStandbyJoinTimeout = std::chrono::seconds(10);

// The user has not named that host, nor its path of `tgfs`.
bool is_launch_host(const LaunchPlan& plan, const RemoteFrontEnd& front_end) {
  return !plan.has_remote_front_end() && front_end.host != plan.standby_host;
}

// A job's launcher reaches only the job's nodes, and that of a batch scheduler need not carry binary data.
RemoteSettings get_front_end_settings(const LaunchPlan& plan, const RemoteFrontEnd& front_end) {
  RemoteSettings remote = plan.remote;
  const bool is_node = std::ranges::count(plan.hosts, front_end.host) > 0;
  if (remote.has_allocation() && remote.allocation.scheduler != Scheduler::kKubernetes &&
      !(remote.has_launcher_option && is_node)) {
    remote.launcher_command.clear();
    remote.is_login_held = false;
  }
  if (is_launch_host(plan, front_end)) remote.tgfs_path = front_end.tgfs_path;
  return remote;
}

Result<HostReport> run_front_end_agent(const LaunchRecord& record, const LaunchPlan& plan,
                                       const RemoteFrontEnd& front_end, AgentRequest request) {
  request.session_tag = record.session_id;
  request.previous_session_tag = record.previous_session_id;
  request.remote = get_front_end_settings(plan, front_end);
  request.fan_out = plan.fan_out;
  request.delegated_hosts = {front_end.host};
  request.front_end->directory = front_end.directory;
  if (is_launch_host(plan, front_end)) request.front_end->host_name = front_end.host;
  HostReport report;
  return launch_with_logins(request, [&](const HostReport& value) { report = value; }).map([&] {
    return report;
  });
}

std::string format_start_error(const std::string& host, const std::string& cause) {
  return fmt::format("cannot start a front end on {}: {}", host, cause);
}

// Adds the front end to the record first, so that `tgfs down` visits its host after any interruption. Returns
// one of the codes of HostReport::error_code, or EHOSTUNREACH for any other failure of the host.
Result<std::string> launch_front_end(const SessionDirectory& session, const LaunchPlan& plan, size_t index,
                                     const RemoteFrontEnd& front_end, const FrontEndRequest& request) {
  const Result<SessionKey> key = load_key(session.find_key_file());
  if (!key) return forward_error(key);
  LaunchRecord record = load_launch_record(session);
  const auto save_entry = [&](const RemoteFrontEnd& entry) {
    if (index < record.front_ends.size() && encode_value(record.front_ends[index]) == encode_value(entry))
      return Status();
    record.front_ends.resize(std::max(record.front_ends.size(), index + 1));
    record.front_ends[index] = entry;
    return save_launch_record(session, record);
  };
  const Result<HostReport> report = save_entry(front_end).and_then([&] {
    return run_front_end_agent(record, plan, front_end,
                               {.key_text = format_key(*key), .timeout = plan.timeout, .front_end = request});
  });
  if (!report) return forward_error(report);
  if (report->error.empty())
    return save_entry(report->front_end).map([&] { return report->front_end.address; });
  // The agent has left nothing there.
  if (report->was_reached && front_end.address.empty()) {
    record.front_ends.resize(index);
    std::ignore = save_launch_record(session, record);
  }
  const auto code = static_cast<int>(report->error_code);
  return make_error(code == ESHUTDOWN || code == ENODATA || code == EALREADY ? code : EHOSTUNREACH, "{}",
                    format_start_error(front_end.host, report->error));
}

bool is_host_failure(const Error& error) {
  return error.code == ENODATA || error.code == ESHUTDOWN || error.code == EHOSTUNREACH;
}

DaemonOptions make_front_end_options(const LaunchPlan& plan, const RemoteFrontEnd& front_end) {
  DaemonOptions options = make_daemon_options(plan, DaemonMode::kFrontEnd);
  options.should_restart = plan.should_restart || !plan.standby_host.empty();
  if (front_end.host != plan.standby_host) options.listen_address = plan.listen_address;
  return options;
}

// A standby that returns keeps its address, which the other host's record has.
void set_standby_options(DaemonOptions& options, const std::string& primary_address,
                         const std::string& own_address) {
  options.should_restart = true;
  options.primary_address = primary_address;
  options.listen_address = own_address;
  options.expected_nodes.clear();
  options.key_file = "-";
}

Result<std::string> continue_front_end(const SessionDirectory& session, const LaunchPlan& plan, size_t index,
                                       const RemoteFrontEnd& front_end) {
  return launch_front_end(
      session, plan, index, front_end,
      {FrontEndAction::kContinue, format_daemon_arguments(make_front_end_options(plan, front_end))});
}

// Tries the hosts in turn. Either of two saved front ends leads to the one that serves.
Result<std::string> launch_primary(const SessionDirectory& session, const LaunchPlan& plan) {
  const LaunchRecord record = load_launch_record(session);
  const std::vector<RemoteFrontEnd>& saved = record.front_ends;
  const std::string remote_record =
      encode_launch_record({.origin = record.origin, .origin_record = encode_launch_record(record)});
  const bool is_continuation = !saved.empty() && !saved.front().address.empty();
  if (const Result<SessionKey> key = load_or_create_key(session.get_key_path()); !key)
    return forward_error(key);
  std::vector<std::string> messages;
  for (size_t index = 0; index < (is_continuation ? saved.size() : plan.front_end_hosts.size()); ++index) {
    const RemoteFrontEnd front_end =
        is_continuation ? saved[index] : RemoteFrontEnd{plan.front_end_hosts[index]};
    if (is_continuation && front_end.address.empty()) continue;
    DaemonOptions options = make_front_end_options(plan, front_end);
    options.expected_nodes = plan.hosts;
    Result<std::string> address =
        is_continuation
            ? continue_front_end(session, plan, index, front_end)
            : launch_front_end(session, plan, 0, front_end,
                               {.arguments = format_daemon_arguments(options), .record = remote_record});
    if (address || !is_host_failure(address.error())) return address;
    messages.push_back(address.error().message);
  }
  return make_error(EHOSTUNREACH, "{}", fmt::join(messages, "\n"));
}

std::vector<remote::Endpoint> list_gateway_endpoints(const LaunchRecord& record) {
  const std::string name_option = fmt::format("--name={:016x}", remote::generate_id());
  std::vector<remote::Endpoint> endpoints;
  for (const RemoteFrontEnd& front_end : record.front_ends) {
    if (front_end.address.empty()) continue;
    const RemoteSettings settings = get_front_end_settings(record.plan.value_or(LaunchPlan{}), front_end);
    const std::vector<std::string> command = {front_end.tgfs_path, "gateway",
                                              "--session=" + front_end.directory, name_option};
    endpoints.push_back(remote::create_command_endpoint(
        {front_end.host, build_login_arguments(settings, front_end.host, command, remote::LoginKind::kTunnel),
         build_login_arguments(settings, front_end.host, command, remote::LoginKind::kDirectTunnel)}));
  }
  return endpoints;
}

// Sends FrontEndAction::kQuery. The result's `masked_key` is the key itself.
Result<HostReport> query_session(LaunchPlan plan, const RemoteFrontEnd& front_end,
                                 const LaunchRecord& caller) {
  const Result<SessionKey> mask = generate_key();
  if (!mask) return forward_error(mask);
  const FrontEndRequest request{.action = FrontEndAction::kQuery, .record = encode_launch_record(caller)};
  plan.remote.is_login_held = false;
  Result<HostReport> report = run_front_end_agent(
      {}, plan, front_end, {.key_text = format_key(*mask), .timeout = plan.timeout, .front_end = request});
  if (!report || report->record.empty()) return report;
  return apply_one_time_mask(report->masked_key, format_key(*mask)).map([&](const std::string& key) {
    report->masked_key = key;
    return *report;
  });
}

Status restore_directory(const SessionDirectory& session, const LaunchRecord& record,
                         const HostReport& report) {
  return session.save_session_id(record.session_id)
      .and_then(
          [&] { return write_private_file(session.get_key_path(), report.masked_key, IfExists::kReplace); })
      .and_then([&] { return session.save_state(SavedState::kAddress, report.front_end.address); })
      .and_then([&] { return save_launch_record(session, record); });
}

}  // namespace

// Hosts can have equal names.
std::string format_origin(const SessionDirectory& session) {
  const Digest machine = compute_digest(read_file("/etc/machine-id").value_or(""));
  return fmt::format("{:x}:{}:{}", machine.low, get_host_name(), session.get_path());
}

Result<std::string> start_remote_front_end(const SessionDirectory& session, const LaunchPlan& plan) {
  return launch_primary(session, plan).and_then([&](const std::string& address) {
    return session.save_state(SavedState::kAddress, address).map([&] { return address; });
  });
}

Result<MessagesByName> start_standby(const SessionDirectory& session, const LaunchPlan& plan,
                                     const std::string& address) {
  if (plan.standby_host.empty()) return {};
  const LaunchRecord record = load_launch_record(session);
  const size_t index = plan.has_remote_front_end() && record.front_ends.at(0).address == address ? 1 : 0;
  const RemoteFrontEnd front_end = index < record.front_ends.size()
                                       ? record.front_ends[index]
                                       : RemoteFrontEnd{plan.standby_host, plan.standby_directory};
  DaemonOptions options = make_front_end_options(plan, front_end);
  set_standby_options(options, address, front_end.address);
  FrontEndRequest request{.arguments = format_daemon_arguments(options)};
  if (!plan.has_remote_front_end())
    request.record = encode_launch_record(make_peer_record(session, record, front_end.host));
  const Result<std::string> started = launch_front_end(session, plan, index, front_end, request);
  if (started) return {};
  if (!is_host_failure(started.error())) return forward_error(started);
  return MessagesByName{{kStandbyName, started.error().message}};
}

Result<std::string> start_as_standby(const SessionDirectory& session, const LaunchPlan& plan,
                                     const RemoteFrontEnd& peer) {
  const Result<SessionKey> key = load_key(session.find_key_file());
  if (!key) return forward_error(key);
  // A host that refuses the login can still have a front end.
  const Result<std::string> peer_address = continue_front_end(session, plan, 0, peer);
  if (!peer_address && peer_address.error().code == ENODATA) return start_front_end(session, plan);
  if (!peer_address && peer_address.error().code != EHOSTUNREACH) return peer_address;
  DaemonOptions options = make_local_daemon_options(session, plan, DaemonMode::kFrontEnd);
  set_standby_options(options, peer_address.value_or(peer.address),
                      session.load_state(SavedState::kAddress).value_or(""));
  options.join_timeout = kStandbyJoinTimeout;
  StartingDaemon standby(get_session_tag(session), format_daemon_arguments(options), format_key(*key));
  return wait_for_daemon(standby, options);
}

Result<MessagesByName> restore_from_standby(const SessionDirectory& session, const LaunchPlan& plan) {
  const Result<HostReport> report = query_session(plan, {plan.standby_host, plan.standby_directory},
                                                  {.front_ends = {{get_host_name(), session.get_path()}}});
  if (!report) return forward_error(report);
  if (!report->was_reached)
    return MessagesByName{{kStandbyName, format_start_error(plan.standby_host, report->error)}};
  if (report->record.empty()) return {};
  const LaunchRecord record = decode_launch_record(report->record);
  // In another mount namespace, a directory of a running session can have this path.
  if (!list_front_end_directories(record.session_id).empty() ||
      !wait_until_port_closes(report->front_end.address, Duration::zero()))
    return {};
  return restore_directory(session, record, *report).map([] { return MessagesByName(); });
}

Result<bool> restore_from_front_end(const SessionDirectory& session, const LaunchPlan& plan) {
  for (const std::string& host : plan.front_end_hosts) {
    const Result<HostReport> report = query_session(plan, {host}, {.origin = format_origin(session)});
    if (!report) return forward_error(report);
    LaunchRecord record = decode_launch_record(report->record);
    // In another mount namespace, a directory of a running session can have this path.
    if (!record.plan || has_session_processes(record.session_id)) continue;
    record.front_ends = {report->front_end};
    // The second step adds the standby to the record.
    return restore_directory(session, record, *report)
        .and_then([&] { return start_standby(session, *record.plan, report->front_end.address); })
        .map([](const MessagesByName& /*failures*/) { return true; });
  }
  return false;
}

Status start_forwarder(const SessionDirectory& session, const LaunchPlan& plan) {
  const DaemonOptions options{.mode = DaemonMode::kFrontEnd,
                              .should_detach = true,
                              .session_directory = session.get_path(),
                              .memory_budget_mib = plan.memory_budget_mib,
                              .should_restart = plan.should_restart,
                              .is_forwarder = true,
                              .mount_point = plan.mount_point};
  return update_launch_record(session,
                              [](LaunchRecord& record) {
                                std::error_code error;
                                record.working_directory = std::filesystem::current_path(error);
                              })
      .and_then([&] { return session.save_state(SavedState::kForwarded, ""); })
      .and_then([&] {
        return StartingDaemon(get_session_tag(session), format_daemon_arguments(options))
            .wait_until_ready(Clock::now() + plan.timeout);
      })
      .map([](const std::string& /*path*/) {});
}

bool wait_until_port_closes(const std::string& address, Duration timeout) {
  const Result<SocketAddress> target = SocketAddress::parse(address);
  return target && process::wait_until(timeout, [&] {
           const FileDescriptor stream(
               socket(target->get_native()->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
           const timeval connect_timeout{.tv_sec = 1};
           setsockopt(stream.get(), SOL_SOCKET, SO_SNDTIMEO, &connect_timeout, sizeof connect_timeout);
           return connect(stream.get(), target->get_native(), target->get_native_size()) != 0 &&
                  errno == ECONNREFUSED;
         });
}

Status stop_remote_front_end(const SessionDirectory& session, const LaunchRecord& record,
                             const RemoteFrontEnd& front_end, bool should_keep_record, Duration timeout) {
  FrontEndRequest request;
  if (should_keep_record && record.find_peer())
    request.record = encode_launch_record(make_peer_record(session, record, front_end.host));
  return run_front_end_agent(record, record.plan.value_or(LaunchPlan{}), front_end,
                             {.should_stop = true, .timeout = timeout, .front_end = request})
      .and_then([](const HostReport& report) {
        return report.error.empty() ? Status() : make_error(EHOSTUNREACH, "{}", report.error);
      });
}

void run_forwarding_tunnel(const SessionDirectory& session) {
  prctl(PR_SET_NAME, "tgfs-forward");
  std::signal(SIGPIPE, SIG_IGN);
  const LaunchRecord record = load_launch_record(session);
  std::ignore = chdir(record.working_directory.c_str());
  remote::run_tunnel(list_gateway_endpoints(record), STDIN_FILENO);
}

}  // namespace tgfs
