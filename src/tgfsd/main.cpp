// tgfsd: the front end, a relay, a node server, a mount, or a simulated cluster's daemons.
#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <filesystem>

#include "base/common/event_log.h"
#include "base/common/isolated_fork.h"
#include "provider/process/provider.h"
#include "tgfsd/anchored_start.h"
#include "tgfsd/forwarder_daemon.h"
#include "tgfsd/front_end_daemon.h"
#include "tgfsd/front_end_supervisor.h"
#include "tgfsd/joining_daemon.h"
#include "tgfsd/mount_daemon.h"
#include "tgfsd/node_name_lock.h"
#include "tgfsd/simulation.h"
#include "tgfsd/working_set.h"

namespace tgfs {
namespace {

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// A file that took the number of a closed standard stream would be replaced when the daemon detaches.
void open_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
}

// Ends the predecessors on this host. One that was paused would otherwise apply the writes in its socket
// buffers after later ones.
Status acquire_node_names(const DaemonSettings& settings, uint64_t replaced_incarnation) {
  const DaemonConfig& config = settings.config;
  if (const char* session_tag = std::getenv(process::kSessionTagVariable)) {
    const std::string lock_id = fmt::format("{} {}", session_tag, config.identity.name);
    if (Status status = acquire_node_name(lock_id, {SIGKILL}); !status) return status;
  }
  end_lock_holders(format_incarnation_lock_id(replaced_incarnation), {SIGTERM, SIGKILL});
  // The front end does not know a predecessor that was removed, or that is missing from a lost roster.
  std::error_code error;
  const std::string network = SocketAddress::parse(config.join_address)->is_loopback()
                                  ? std::filesystem::read_symlink("/proc/self/ns/net", error).string()
                                  : "";
  return acquire_node_name(fmt::format("{} {} {} {}", fmt::join(settings.tls_context->get_key(), ","),
                                       network, config.join_address, config.identity.name),
                           {SIGTERM, SIGKILL});
}

void acquire_daemon_locks(const DaemonSettings& settings, const DaemonIdentity& identity,
                          uint64_t replaced_incarnation) {
  Status status = acquire_daemon_lock(format_incarnation_lock_id(identity.incarnation));
  if (status && identity.role == Role::kNode) status = acquire_node_names(settings, replaced_incarnation);
  if (!status) log_event("{}", status.error().message);
}

// Returns the StopHolder::session of a node server that was started by hand with `key`.
uint64_t compute_manual_stop_session(const DaemonConfig& config, const SessionKey& key) {
  return process::get_stop_session(
      format_server_id(compute_session_fingerprint(key, config.join_address), config.identity.name));
}

// Takes over the `stop`s of the predecessors, and returns the identity of this server's holders.
StopHolder adopt_earlier_stops(const DaemonSettings& settings, uint64_t incarnation,
                               uint64_t replaced_incarnation) {
  // A launched server's tag outlives the front end's address, and `tgfs down` finds it.
  const char* session_tag = std::getenv(process::kSessionTagVariable);
  const uint64_t own_session =
      session_tag != nullptr ? process::get_stop_session(session_tag)
                             : compute_manual_stop_session(settings.config, settings.tls_context->get_key());
  // The predecessor may have been started in the other way, or have joined another address of the front end.
  // Every cleanup finds the session of a launched one.
  const uint64_t previous_session = process::find_stop_session(replaced_incarnation).value_or(own_session);
  const StopHolder identity{session_tag != nullptr ? own_session : previous_session, incarnation};
  Status status = process::adopt_stops(previous_session, identity);
  if (status && previous_session != own_session) status = process::adopt_stops(own_session, identity);
  if (status && session_tag == nullptr)
    status = acquire_daemon_lock(format_session_lock_id(identity.session));
  if (!status) log_event("{}", status.error().message);
  return identity;
}

Status run_daemon(const DaemonOptions& options, const std::string& anchor_warning) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A write beyond `ulimit -f` then fails with EFBIG.
  raise_descriptor_limit();
  Startup startup;
  if (Status status = options.should_detach ? startup.detach() : Status(); !status) return status;
  if (options.mode == DaemonMode::kMount) return run_mount(options, startup);
  if (options.should_restart) return supervise_front_ends(options, startup);
  if (options.is_forwarder) return run_forwarder(options, startup);
  if (options.mode == DaemonMode::kFrontEnd) return run_front_end(options, startup);
  // The launcher sends this when the front end is ready.
  if (options.is_local_session && options.mode == DaemonMode::kNode) std::getchar();
  auto settings = load_settings(options, startup);
  if (!settings) return forward_error(settings);
  if (!anchor_warning.empty()) log_event("{}", anchor_warning);
  // The fork thread closes its copy of the log, which would block once that file system hangs.
  if (settings->config.plugins && options.mode != DaemonMode::kSimulation)
    std::ignore = prepare_isolated_forks();
  if (options.mode == DaemonMode::kSimulation) return run_simulation(options, *settings, startup);

  // The admission follows authentication, so a wrong key ends no server, and it precedes the first request.
  std::optional<StopHolder> stop_identity;
  settings->on_admission = [&](const DaemonIdentity& identity, uint64_t replaced_incarnation) {
    acquire_daemon_locks(*settings, identity, replaced_incarnation);
    if (identity.role == Role::kNode && !stop_identity)
      stop_identity = adopt_earlier_stops(*settings, identity.incarnation, replaced_incarnation);
  };
  // A new key in this server's own file names the session that succeeds its own.
  settings->on_exit = [&](const Status& status) {
    if (status || status.error().code != EKEYREJECTED || !stop_identity) return;
    std::ignore = load_key(settings->key_file).and_then([&](const SessionKey& key) {
      return process::adopt_stops(stop_identity->session,
                                  {compute_manual_stop_session(settings->config, key)});
    });
  };
  const auto report_readiness = [&startup](const Result<std::string>& address) {
    address ? startup.report_ready(*address) : print_error(address.error().message);
  };
  enable_compact_heap(settings->config.identity.role);
  if (options.mode == DaemonMode::kRelay) run_relay(*settings, report_readiness);
  std::ignore = prepare_isolated_forks();  // After a failure, the first fork tries again.
  request_prompt_wakeups();
  const auto files = load_node_files(options);
  if (!files) return forward_error(files);
  const DaemonConfig& config = settings->config;
  share_stops_with_caller();
  const auto provider = create_real_process_provider(config.identity.name, options.slurm_job);
  run_node_server(*settings, *provider, *files, [&](const Result<std::string>& address) {
    if (address && stop_identity) provider->set_stop_identity(*stop_identity);
    report_readiness(address);
  });
}

}  // namespace
}  // namespace tgfs

int main(int argument_count, char** arguments) {
  const auto options = tgfs::parse_daemon_arguments(argument_count, arguments);
  if (!options) return options.error();
  tgfs::open_standard_streams();
  std::string anchor_warning;
  if (options->mode == tgfs::DaemonMode::kNode) {
    if (const auto exit_status =
            tgfs::run_below_anchor({arguments + 1, arguments + argument_count}, *options, anchor_warning))
      return *exit_status;
  }
  const tgfs::Status status = tgfs::run_daemon(*options, anchor_warning);
  if (!status && !status.error().message.empty()) tgfs::print_error(status.error().message);
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
