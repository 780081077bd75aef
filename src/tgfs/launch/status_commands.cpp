// `tgfs status` and `tgfs topology`.
#include <nlohmann/json.hpp>

#include "base/common/text.h"
#include "base/common/text_table.h"
#include "provider/process/polling.h"
#include "runtime/session/host_logs.h"
#include "runtime/session/session_directory.h"
#include "tgfs/command/options.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/health.h"
#include "tgfs/launch/session_repair.h"

namespace tgfs {
namespace {

using Json = nlohmann::ordered_json;
using Topology = std::vector<DaemonStatus>;

struct StatusOptions {
  std::string format = "text";
  Duration wait_timeout{};
};

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

Json describe_daemons(const Topology& topology) {
  Json daemons = Json::array();
  for (const DaemonStatus& daemon : topology) {
    daemons.push_back({{"name", daemon.identity.name},
                       {"role", get_role_name(daemon.identity.role)},
                       {"host", daemon.identity.host},
                       {"pid", daemon.identity.pid == 0 ? Json() : Json(daemon.identity.pid)},
                       {"parent", daemon.parent.empty() ? Json() : Json(daemon.parent)},
                       {"state", get_health_name(daemon.health)},
                       {"address", daemon.identity.address},
                       {"reason", daemon.reason}});
  }
  return daemons;
}

std::string format_topology_table(const Topology& topology) {
  TextTable rows = {{"NAME", "ROLE", "HOST", "PID", "PARENT", "STATE"}};
  for (const DaemonStatus& daemon : topology) {
    const DaemonIdentity& identity = daemon.identity;
    rows.push_back({identity.name, std::string(get_role_name(identity.role)), identity.host,
                    identity.pid == 0 ? "" : std::to_string(identity.pid), daemon.parent,
                    std::string(get_health_name(daemon.health))});
  }
  for (auto& row : rows) std::ranges::replace(row, std::string(), "-");
  return format_table(std::move(rows));
}

Result<ExitStatus> run_topology(const CommandContext& context, const StatusOptions& options) {
  return AdminClient::connect(context.session_directory)
      .and_then([](AdminClient client) { return client.get_topology(); })
      .and_then([&](const Topology& topology) {
        return write_output(options.format == "json" ? format_json(describe_daemons(topology))
                                                     : format_topology_table(topology));
      })
      .map([] { return ExitStatus::kComplete; });
}

struct SessionStatus {
  std::vector<std::pair<std::string, std::string>> properties;
  Topology unhealthy_daemons;
  Counters counters;
  std::vector<MissingDaemon> missing_daemons;

  bool is_healthy() const { return unhealthy_daemons.empty() && missing_daemons.empty(); }
};

Result<SessionStatus> query_status(const CommandContext& context, Duration wait_timeout) {
  Result<AdminClient> client = AdminClient::connect(context.session_directory);
  if (!client) return forward_error(client);
  const Result<SessionDirectory> session = SessionDirectory::open(context.session_directory);
  if (!session && session.error().code != EREMOTE) return forward_error(session);
  const TimePoint deadline = Clock::now() + wait_timeout;
  if (session && wait_timeout > Duration::zero())
    process::wait_until(wait_timeout, [&] { return !has_missing_daemons(*session); });
  Result<Topology> topology =
      wait_until_up(*client, std::nullopt, {.deadline = deadline}).and_then([&](bool is_complete) {
        return is_complete ? Topology() : client->get_topology();
      });
  if (!topology) return forward_error(topology);
  const Result<Counters> counters = client->get_counters();
  if (!counters) return forward_error(counters);

  std::erase_if(*topology, [](const DaemonStatus& daemon) { return daemon.health == Health::kUp; });
  const std::vector<MissingDaemon> missing_daemons = find_missing_daemons(session, *counters);
  const char* const health = topology->empty() && missing_daemons.empty() ? "healthy" : "degraded";
  if (!session) {
    return SessionStatus{{{"status", health}, {"session", resolve_session_path(context.session_directory)}},
                         *topology,
                         *counters,
                         missing_daemons};
  }
  const std::string address = session->load_state(SavedState::kAddress).value_or("");
  const LaunchRecord record = load_launch_record(*session);
  const std::optional<LaunchPlan>& plan = record.plan;
  const bool is_single_host = plan && plan->is_single_host();
  std::vector<std::string> remote_directories;
  for (const RemoteFrontEnd& front_end : record.front_ends) {
    if (!front_end.address.empty()) remote_directories.push_back(front_end.host + ':' + front_end.directory);
  }
  return SessionStatus{{{"status", health},
                        {"session", session->get_path()},
                        {"address", address},
                        {"remote_front_ends", fmt::format("{}", fmt::join(remote_directories, " "))},
                        {"logs", session->get_log_directory()},
                        {"logs_on_other_hosts", is_single_host ? "" : get_host_log_directory()},
                        {"logs_in_namespace", "log, nodes/NODE/system/log, nodes/NODE/logs/"},
                        {"mount", session->load_state(SavedState::kMountPoint).value_or("")}},
                       *topology,
                       *counters,
                       missing_daemons};
}

std::string format_status_text(const SessionStatus& status) {
  std::string text;
  for (const auto& [name, value] : status.properties) {
    if (!value.empty()) text += fmt::format("{}: {}\n", name, escape_control_characters(value));
  }
  MessagesByName messages = describe_unhealthy_daemons(status.unhealthy_daemons);
  for (const MissingDaemon& daemon : status.missing_daemons) messages[daemon.name] = "down: " + daemon.reason;
  if (!messages.empty()) text += fmt::format("unhealthy_daemons:{}\n", format_messages(messages));
  text += "counters:\n";
  for (const auto& [name, value] : status.counters) text += fmt::format("  {}: {}\n", name, value);
  return text;
}

std::string format_status_json(const SessionStatus& status) {
  Json document;
  for (const auto& [name, value] : status.properties) document[name] = value;
  document["unhealthy_daemons"] = describe_daemons(status.unhealthy_daemons);
  for (const MissingDaemon& daemon : status.missing_daemons) {
    Json row = describe_daemons(
        {{.identity = {.name = daemon.name, .host = daemon.host}, .reason = daemon.reason}})[0];
    row["role"] = daemon.role;
    document["unhealthy_daemons"].push_back(row);
  }
  for (const auto& [name, value] : status.counters) document["counters"][name] = value;
  return format_json(document);
}

Result<ExitStatus> run_status(const CommandContext& context, const StatusOptions& options) {
  const Result<SessionStatus> status = query_status(context, options.wait_timeout);
  if (!status) return forward_error(status);
  return write_output(options.format == "json" ? format_status_json(*status) : format_status_text(*status))
      .map([&] { return get_exit_status(status->is_healthy()); });
}

}  // namespace

void add_status_commands(CommandLine& command_line) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& status = command_line.add_command(
      "status", "Shows the tree's health and counters, and why a daemon is down.",
      [options](const CommandContext& context) { return run_status(context, *options); });
  add_duration_option(status, "--wait", options->wait_timeout,
                      "First waits up to this long for every daemon to be up.");
  CLI::App& topology = command_line.add_command(
      "topology", "Lists the daemons and their parents.",
      [options](const CommandContext& context) { return run_topology(context, *options); });
  for (CLI::App* command : {&status, &topology}) {
    add_text_option(*command, "--format", "text|json", options->format, "Default: text.")
        ->check(CLI::IsMember({"text", "json"}).description(""));
  }
}

}  // namespace tgfs
