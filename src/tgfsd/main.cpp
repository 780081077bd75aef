// tgfsd: the front end, a relay, a node server, or a simulated cluster's daemons.
#include <sys/resource.h>

#include <csignal>
#include <cstdio>

#include "base/common/event_log.h"
#include "base/common/isolated_fork.h"
#include "provider/process/provider.h"
#include "provider/process/stop_record.h"
#include "tgfsd/anchored_start.h"
#include "tgfsd/front_end_daemon.h"
#include "tgfsd/joining_daemon.h"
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

void acquire_node_names(const DaemonSettings& settings) {
  const DaemonConfig& config = settings.config;
  // The front end has one key and one port at all of its addresses.
  const std::string port = config.join_address.substr(config.join_address.rfind(':') + 1);
  Status status = acquire_node_name(
      fmt::format("{} {} {}", fmt::join(settings.tls_context->get_key(), ","), port, config.identity.name));
  // A session that has lost its directory has another key and port than its predecessor, but the same tag.
  if (const char* session_tag = std::getenv(process::kSessionTagVariable); status && session_tag != nullptr)
    status = acquire_node_name(fmt::format("{} {}", session_tag, config.identity.name));
  if (!status) log_event("{}", status.error().message);
}

Status run_daemon(const DaemonOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A write beyond `ulimit -f` then fails with EFBIG.
  raise_descriptor_limit();
  Startup startup;
  if (Status status = options.should_detach ? startup.detach() : Status(); !status) return status;
  // The launcher sends this when the front end is ready.
  if (options.is_local_session && options.mode == DaemonMode::kNode) std::getchar();
  const auto settings = load_settings(options, startup);
  if (!settings) return forward_error(settings);
  if (options.mode == DaemonMode::kFrontEnd) return run_front_end(options, *settings, startup);
  if (options.mode == DaemonMode::kSimulation) return run_simulation(options, *settings, startup);

  const auto report_readiness = [&startup](const Result<std::string>& address) {
    address ? startup.report_ready(*address) : print_error(address.error().message);
  };
  enable_compact_heap(settings->config.identity.role);
  if (options.mode == DaemonMode::kRelay) run_relay(*settings, report_readiness);
  std::ignore = prepare_isolated_forks();  // After a failure, the first fork tries again.
  request_prompt_wakeups();
  const auto files = load_node_files(options);
  if (!files) return forward_error(files);
  // Readiness follows authentication, so a wrong key ends no server, and it precedes the first request.
  const DaemonConfig& config = settings->config;
  const auto provider = create_real_process_provider(config.identity.name, options.slurm_job);
  run_node_server(*settings, *provider, *files, [&](const Result<std::string>& address) {
    if (address) {
      const std::string server_id = fmt::format("{} {}", config.join_address, config.identity.name);
      acquire_node_names(*settings);
      // A launched server's record outlives the front end's address, and `tgfs down` finds it.
      const char* session_tag = std::getenv(process::kSessionTagVariable);
      provider->attach_stop_record(session_tag != nullptr ? session_tag : server_id);
    }
    report_readiness(address);
  });
}

}  // namespace
}  // namespace tgfs

int main(int argument_count, char** arguments) {
  const auto options = tgfs::parse_daemon_arguments(argument_count, arguments);
  if (!options) return options.error();
  tgfs::open_standard_streams();
  if (options->mode == tgfs::DaemonMode::kNode) {
    if (const auto exit_status = tgfs::run_below_anchor({arguments + 1, arguments + argument_count}))
      return *exit_status;
  }
  const tgfs::Status status = tgfs::run_daemon(*options);
  if (!status) tgfs::print_error(status.error().message);
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
