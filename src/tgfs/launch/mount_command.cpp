// `tgfs mount`: mounts the namespace of a running session.
#include "client/admin_client.h"
#include "runtime/session/dead_mount.h"
#include "tgfs/launch/cluster_options.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/health.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {
namespace {

constexpr uint64_t kMaxSmallNodeCount = 64;

Result<ExitStatus> run_mount(const CommandContext& context, const std::string& mount_point) {
  const std::string session_path = resolve_session_path(context.session_directory);
  DaemonOptions options{.mode = DaemonMode::kMount, .should_detach = true, .session_directory = session_path};
  std::string tag = session_path;
  if (!is_remote_session(session_path)) {
    const Result<Counters> counters =
        AdminClient::connect(session_path).and_then([](AdminClient client) { return client.get_counters(); });
    const auto session = counters ? SessionDirectory::open(session_path) : forward_error(counters);
    if (!session) return forward_error(session);
    options.is_local_session = get_health_counts(*counters, Role::kNode).get_total() <= kMaxSmallNodeCount;
    tag = get_session_tag(*session);
  }
  const Result<std::string> directory =
      remove_dead_mount(mount_point).and_then([&] { return resolve_directory("DIR", mount_point); });
  if (!directory) return forward_error(directory);
  options.mount_point = *directory;
  return start_daemon(tag, options).map([](const std::string& /*path*/) { return ExitStatus::kComplete; });
}

}  // namespace

void add_mount_command(CommandLine& command_line) {
  auto mount_point = std::make_shared<std::string>();
  command_line
      .add_command("mount",
                   "Mounts the namespace of a running session, until `tgfs down` or `fusermount3 -u`.",
                   [mount_point](const CommandContext& context) { return run_mount(context, *mount_point); })
      .add_option("DIR", *mount_point, "An existing directory.")
      ->required();
}

}  // namespace tgfs
