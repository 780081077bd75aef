#include "tgfs/launch/agent.h"

#include <linux/capability.h>
#include <sys/syscall.h>

#include <csignal>
#include <filesystem>
#include <iostream>

#include "base/common/host_name.h"
#include "base/common/lines.h"
#include "provider/process/capture/trace_refusal.h"
#include "provider/process/stop_table.h"
#include "runtime/anchor/protocol.h"
#include "runtime/session/job_signals.h"
#include "tgfs/command/command.h"
#include "tgfs/launch/container_memory.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/front_end_agent.h"
#include "tgfs/launch/interruption.h"
#include "tgfs/launch/job_end.h"
#include "tgfs/launch/login_launcher.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/step_secret.h"
#include "tgfsd/node_name_lock.h"

namespace tgfs {
namespace {

// Under srun, a line without this secret's HMAC counts as empty.
std::optional<SessionKey> step_secret;

// The front end's host can also be one of the hosts, so the agents' daemons have their own tags.
std::string get_host_tag(const AgentRequest& request) {
  return format_server_id(request.session_tag, request.host);
}

Status adopt_previous_stops(const AgentRequest& request) {
  if (request.previous_session_tag.empty()) return {};
  return adopt_tagged_stops(format_server_id(request.previous_session_tag, request.host),
                            get_host_tag(request));
}

// A failed write means that the launcher is gone, which raises a signal.
void print_report(const HostReport& report) { std::ignore = write_output(format_report(report)); }

StartingDaemon start_host_daemon(const AgentRequest& request, std::vector<std::string> arguments,
                                 const std::string& name) {
  // The other half leaves tgfsd time to report why it cannot join.
  const auto join_timeout = std::chrono::floor<std::chrono::milliseconds>(request.timeout / 2);
  arguments.push_back("--name=" + name);
  arguments.push_back(fmt::format("--join-timeout={}ms", join_timeout.count()));
  return {get_host_tag(request), std::move(arguments), request.key_text};
}

std::string explain_start_error(const Error& error) {
  if (!error.message.starts_with("cannot join")) return error.message;
  return error.message + "; choose an open port with --listen, or another network with --network";
}

// Containers share their kernel's boot ID but not their processes, and copies of one virtual machine's
// snapshot share both numbers but not their address. Pods with `hostPID` differ only in that.
std::string get_host_id(const RemoteSettings& remote, const std::string& node_address) {
  std::error_code error;
  return fmt::format("{} {} {} {}", trim_text(read_file("/proc/sys/kernel/random/boot_id").value_or("")),
                     std::filesystem::read_symlink("/proc/self/ns/pid", error).string(), geteuid(),
                     remote.has_host_processes ? "" : node_address.substr(0, node_address.rfind(':')));
}

// Root in a container lacks it by default.
bool has_ptrace_capability() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[0].effective & CAP_TO_MASK(CAP_SYS_PTRACE)) != 0;
}

// Replaces the relay that the agent above has chosen.
void set_join_relay(std::vector<std::string>& arguments, const std::string& address) {
  constexpr std::string_view kOption = "--join-relay=";
  if (arguments.empty()) return;
  std::erase_if(arguments, [&](const std::string& argument) { return argument.starts_with(kOption); });
  arguments.push_back(fmt::format("{}{}", kOption, address));
}

std::string read_input_line() {
  std::string line;
  std::getline(std::cin, line);
  return step_secret ? verify_line(*step_secret, line) : line;
}

// Returns the relays of other hosts of the job step, unless this host has one in `addresses`.
std::vector<std::string> exchange_relays(bool has_relay, const std::vector<std::string>& addresses) {
  if (has_relay) std::ignore = write_output(format_relays(addresses));
  const auto other_addresses = parse_relays(read_input_line());
  return addresses.empty() && other_addresses ? *other_addresses : addresses;
}

Status start_daemons(AgentRequest request) {
  const TimePoint deadline = Clock::now() + request.timeout;
  std::ignore = adopt_previous_stops(request);  // `down` tries again.
  std::string warning = explain_ptrace_restriction();
  if (request.remote.allocation.scheduler == Scheduler::kKubernetes) {
    limit_memory_budget(request.relay_arguments);
    if (const std::string text = limit_memory_budget(request.node_arguments); warning.empty()) warning = text;
  }
  std::optional<StartingDaemon> relay;
  std::vector<std::string> join_relays;
  if (std::ranges::count(request.relay_hosts, request.host) != 0) {
    relay = start_host_daemon(request, request.relay_arguments, get_relay_name(request.host));
    const auto address = relay->wait_until_ready(Clock::now() + get_relay_start_timeout(request));
    if (!address && address.error().code == EINTR) return forward_error(address);
    if (address) join_relays = {*address};
  }
  if (request.is_for_srun()) join_relays = exchange_relays(relay.has_value(), join_relays);
  if (!join_relays.empty()) {
    const std::string& address = join_relays[std::hash<std::string>()(request.host) % join_relays.size()];
    set_join_relay(request.node_arguments, address);
    set_join_relay(request.relay_arguments, address);
  }
  std::optional<StartingDaemon> node;
  if (!request.node_arguments.empty())
    node = start_host_daemon(request, request.node_arguments, request.host);
  if (Status launched = launch_with_logins(request, print_report); !launched) return launched;

  const Result<std::string> address = node ? node->wait_until_ready(deadline) : "";
  if (!address && address.error().code == EINTR) return forward_error(address);
  const Result<std::string> relay_address = relay ? relay->wait_until_ready(deadline) : "";
  if (!relay_address && relay_address.error().code == EINTR) return forward_error(relay_address);
  print_report({.host = request.host,
                .error = address ? "" : explain_start_error(address.error()),
                .was_reached = true,
                .has_relay = relay && relay_address,
                .warning = warning,
                .host_id = node && address ? get_host_id(request.remote, *address) : ""});
  return {};
}

Status serve_front_end_request(const AgentRequest& request) {
  if (const std::string& name = request.front_end->host_name; !name.empty() && name != get_host_name())
    return make_error(EHOSTUNREACH, "the login has reached the host {}", get_host_name());
  Result<HostReport> result = run_front_end_request(request, get_host_tag(request));
  HostReport report = result ? *result : HostReport{.error = result.error().message};
  report.host = request.host;
  report.was_reached = true;
  report.error_code = result ? 0 : result.error().code;
  print_report(report);
  return result.map([](const HostReport& /*report*/) {});
}

Status stop_daemons(const AgentRequest& request) {
  continue_session_processes(get_host_tag(request));
  HostReport report{.host = request.host, .was_reached = true};
  // The last is a node server that was restarted by hand.
  for (const Status& status :
       {adopt_previous_stops(request),
        end_session_on_host(get_host_tag(request), request.stop_policy, report.unresolved_paths),
        end_remaining_stops(process::get_stop_session(format_server_id(request.fingerprint, request.host)),
                            request.stop_policy, report.unresolved_paths)}) {
    if (!status) report.error = status.error().message;
  }
  print_report(report);
  return launch_with_logins(request, print_report);
}

Result<AgentRequest> read_request(const PublicKey& key) {
  const std::string greeting = format_greeting(key);
  if (const Status written = write_output(step_secret ? sign_line(*step_secret, greeting) : greeting);
      !written)
    return forward_error(written);
  std::optional<AgentRequest> request = parse_request(read_input_line());
  if (!request)
    return make_error(EBADMSG,
                      "standard input has no valid launch request of tgfs {}; the launcher must forward it",
                      TGFS_VERSION);
  return std::move(*request);
}

Status run_request(const AgentRequest& request) {
  if (request.should_stop)
    return request.front_end ? serve_front_end_request(request) : stop_daemons(request);
  Status started = request.front_end ? serve_front_end_request(request) : start_daemons(request);
  // Another agent may have replaced this one, and its daemons have the same tag.
  if (!started) std::ignore = end_own_session_processes(get_host_tag(request));
  if (started && request.remote.has_launcher_of(Scheduler::kFlux))
    end_session_with_flux_shell(get_host_tag(request));
  // Such launchers kill a command's descendants when it exits.
  const bool is_held = request.is_for_srun() || request.remote.is_login_held;
  if (std::vector<std::string> unresolved_paths; is_held && wait_for_children_or_job_end())
    return end_session_on_host(get_host_tag(request), StopPolicy::kResumeProven, unresolved_paths);
  return started;
}

// Slurm's own SIGKILL ends the task, so it needs no interruption.
Status run_slurm_task(AgentRequest request, const KeyPair& key_pair) {
  if (request.should_stop) return run_request(request);
  const TimePoint deadline = Clock::now() + request.timeout;
  const Result<SessionKey> key = parse_key(request.launcher_key).and_then([&](const PublicKey& launcher) {
    return fetch_session_key(request.join_address, key_pair, launcher, deadline - request.timeout / 2);
  });
  if (!key) {
    print_report({.host = request.host, .error = explain_start_error(key.error()), .was_reached = true});
    return {};
  }
  request.key_text = format_key(*key);
  request.timeout = deadline - Clock::now();
  return run_request(request);
}

}  // namespace

Status run_agent() {
  ignore_job_signals();
  const auto secret = take_step_secret();
  if (!secret) return forward_error(secret);
  step_secret = *secret;
  const Result<KeyPair> key_pair = generate_key_pair();
  if (!key_pair) return forward_error(key_pair);
  Result<AgentRequest> request = read_request(key_pair->public_key);
  if (!request) return forward_error(request);
  if (!request->host.empty()) {
    catch_interruptions();
    catch_end_of_input();
    const Status unmasked = request->should_stop ? Status() : unmask_session_key(*request, *key_pair);
    return unmasked.and_then([&] { return run_request(*request); });
  }
  const char* slurm_node_name = std::getenv("SLURMD_NODENAME");
  if (slurm_node_name == nullptr) return make_error(EINVAL, "SLURMD_NODENAME is not set");
  request->host = slurm_node_name;
  std::signal(SIGPIPE, SIG_IGN);
  return run_slurm_task(std::move(*request), *key_pair);
}

std::string get_relay_name(const std::string& host) { return "relay-" + host; }

std::string explain_ptrace_restriction() {
  const uint64_t scope = process::read_ptrace_scope();
  if (scope == 0 || (scope != process::kNoAttachPtraceScope && has_ptrace_capability())) return "";
  if (scope == process::kRelationalPtraceScope && process::connect_to_anchor()) return "";
  const bool lacks_capability = scope != process::kNoAttachPtraceScope && geteuid() == 0;
  return process::explain_ptrace_scope(scope) +
         (lacks_capability ? ", or give the container the capability SYS_PTRACE" : "");
}

}  // namespace tgfs
