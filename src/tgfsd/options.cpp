#include "tgfsd/options.h"

#include <CLI/CLI.hpp>
#include <array>
#include <span>

#include "base/selectors/options.h"
#include "base/sets/name_set.h"

namespace tgfs {
namespace {

constexpr int kUsageExitStatus = 2;
constexpr std::array<std::string_view, 5> kModeNames = {"front_end", "relay", "node", "simulation", "mount"};
// Keeps an argument below the kernel's limit of 128 KiB, even if the names do not fold.
constexpr size_t kMaxNamesPerArgument = 256;

// Calls `visit(flag, member, value_name, description)` for each option whose value maps directly to a member.
template <typename Visitor>
void visit_options(const Visitor& visit) {
  using Options = DaemonOptions;
  visit("--name", &Options::name, "NAME",
        "Unique in the session. Default: front_end, relay-HOST or the host name.");
  visit("--session", &Options::session_directory, "DIR",
        "The session's directory. Default: $TGFS_SESSION or /tmp/tgfs-UID.");
  visit("--join", &Options::join_address, "HOST:PORT",
        "The front end's address. Default: from the session's directory.");
  visit("--key-file", &Options::key_file, "FILE",
        "The session key, with mode 0600; - reads it from standard input.");
  visit("--join-relay", &Options::join_relay, "HOST:PORT",
        "Joins through this relay, which spares the front end a connection.");
  visit("--parent", &Options::preferred_parent, "NAME", "The relay that this daemon prefers as its parent.");
  visit("--listen", &Options::listen_address, "HOST[:PORT]",
        "Default: 127.0.0.1 for the front end, else the address that reaches the front end.");
  visit("--network", &Options::network, "CIDR", "Listens on this host's address in that network.");
  visit("--log-file", &Options::log_file, "FILE", "Receives the log once the daemon is ready.");
  visit("--plugin-directory", &Options::plugin_directory, "DIR",
        "The only directory from which filter plug-ins load.");
  visit("--join-timeout", &Options::join_timeout, "TIME",
        "Fails if the front end is not reached this long after the start.");
  visit("--orphan-timeout", &Options::orphan_timeout, "TIME",
        "Exits after this long without contact with the session.");
  visit("--hedge-delay", &Options::hedge_delay, "TIME",
        "Bypasses a relay that is silent this long during an operation.");
  visit("--memory-budget", &Options::memory_budget_mib, "MIB",
        "The memory that the daemon holds for its clients.");
  visit("--fan-out", &Options::fan_out, "N", "Front end, simulation: the most children of one daemon.");
  visit("--standby-of", &Options::primary_address, "HOST:PORT",
        "Front end: takes over when the host of the front end at this address is lost.");
  visit("--mount", &Options::mount_point, "DIR", "Front end, mount: mounts the namespace here.");
  visit("--export", &Options::exports, "NAME=DIR[:rw[,unlink]]",
        "Node: presents DIR as files/NAME. Repeatable.");
  visit("--views", &Options::views_file, "FILE", "Node: the TOML file that defines views/.");
  visit("--views-text", &Options::views_text, "TOML", "Node: the content of such a file.");
  visit("--slurm-job", &Options::slurm_job, "ID", "Node: leaves the jobs of other Slurm jobs out of jobs/.");
  visit("--workload", &Options::workload_file, "FILE", "Simulation: the workload file.");
  visit("--simulate", &Options::simulated_node_count, "NODES",
        "Simulation: the built-in hung job on this many nodes.");
  visit("--ranks-per-node", &Options::ranks_per_node, "N", "Simulation: the hung job's ranks on each node.");
  visit("--daemons", &Options::daemon_set, "SET",
        "Simulation: what to start. Default: the initial nodes and their relays.");
  visit("--local-relay", &Options::local_relay, "NAME",
        "Simulation: also starts this relay, as the parent of the nodes.");
  visit("--spare-relays", &Options::spare_relay_count, "N",
        "Simulation: also starts relays for the upper levels.");
}

std::string format_value(const std::string& value) { return value; }
std::string format_value(uint32_t value) { return std::to_string(value); }
std::string format_value(Duration value) {
  return fmt::format("{}ms", std::chrono::ceil<std::chrono::milliseconds>(value).count());
}

// With `=`, a value that starts with `-` is not taken for an option.
template <typename Value>
void append_option(std::vector<std::string>& arguments, std::string_view flag, const Value& value) {
  arguments.push_back(fmt::format("{}={}", flag, format_value(value)));
}

void append_option(std::vector<std::string>& arguments, std::string_view flag,
                   const std::vector<std::string>& values) {
  for (const std::string& value : values) append_option(arguments, flag, value);
}

template <typename Value>
Value get_valid_value(const std::string& flag, Result<Value> result) {
  if (!result) throw CLI::ValidationError(flag, result.error().message);
  return std::move(*result);
}

template <typename Value>
CLI::Option* add_option(CLI::App& parser, const std::string& flag, Value& value) {
  CLI::Option* option = parser.add_option(flag, value)->allow_extra_args(false);
  return value == Value() ? option : option->capture_default_str();
}

CLI::Option* add_option(CLI::App& parser, const std::string& flag, Duration& value) {
  const auto set_value = [flag, &value](const std::string& text) {
    value = get_valid_value(flag, parse_duration(text));
    if (value <= Duration()) throw CLI::ValidationError(flag, "must be positive, got " + text);
  };
  return parser.add_option_function<std::string>(flag, set_value)->default_str(format_value(value));
}

void add_role_option(CLI::App& parser, DaemonMode& mode) {
  const std::string choices = fmt::format("{}", fmt::join(kModeNames, "|"));
  const auto set_mode = [choices, &mode](const std::string& text) {
    const auto* name = std::find(kModeNames.begin(), kModeNames.end(), text);
    if (name == kModeNames.end())
      throw CLI::ValidationError("--role", "must be " + choices + ", got " + text);
    mode = static_cast<DaemonMode>(name - kModeNames.begin());
  };
  parser.add_option_function<std::string>("--role", set_mode)->type_name(choices)->required();
}

void add_expected_nodes_option(CLI::App& parser, std::vector<std::string>& names) {
  const auto add_names = [&names](const std::vector<std::string>& sets) {
    for (const std::string& set : sets) {
      const auto expanded = get_valid_value("--expected-nodes", NameSet::parse(set)).expand();
      names.insert(names.end(), expanded.begin(), expanded.end());
    }
  };
  parser.add_option_function<std::vector<std::string>>("--expected-nodes", add_names)
      ->allow_extra_args(false)
      ->type_name("SET")
      ->description("Front end: the nodes that count as missing until they join. Repeatable.");
}

Status validate_role_options(const DaemonOptions& options) {
  const bool is_front_end = options.mode == DaemonMode::kFrontEnd;
  const bool is_simulation = options.mode == DaemonMode::kSimulation;
  const bool is_mount = options.mode == DaemonMode::kMount;
  const bool has_nodes = is_simulation || options.mode == DaemonMode::kNode;
  const std::initializer_list<std::pair<std::string_view, bool>> misuses = {
      {"--join", (is_front_end || is_mount) && !options.join_address.empty()},
      {"--join-relay", (is_front_end || is_simulation) && !options.join_relay.empty()},
      {"--parent", (is_front_end || is_simulation) && !options.preferred_parent.empty()},
      {"--mount", !is_front_end && !is_mount && !options.mount_point.empty()},
      {"--restart", !is_front_end && options.should_restart},
      {"--forward", !is_front_end && options.is_forwarder},
      {"--device-store", !is_mount && options.has_device_store},
      {"--standby-of", !is_front_end && !options.primary_address.empty()},
      {"--expected-nodes", !is_front_end && !options.expected_nodes.empty()},
      {"--export", !has_nodes && !options.exports.empty()},
      {"--views", !has_nodes && !(options.views_file.empty() && options.views_text.empty())},
      {"--workload", !is_simulation && !options.workload_file.empty()},
      {"--simulate", !is_simulation && options.simulated_node_count != 0},
      {"--daemons", !is_simulation && !options.daemon_set.empty()},
      {"--local-relay", !is_simulation && !options.local_relay.empty()},
  };
  for (const auto& [flag, is_misused] : misuses) {
    if (!is_misused) continue;
    return make_error(EINVAL, "{} does not apply to --role {}", flag,
                      kModeNames.at(static_cast<size_t>(options.mode)));
  }
  if (is_mount && options.mount_point.empty()) return make_error(EINVAL, "--role mount needs --mount");
  if (is_simulation && options.workload_file.empty() == (options.simulated_node_count == 0)) {
    return make_error(EINVAL, "--role simulation needs either --workload or --simulate");
  }
  return {};
}

Status validate_options(const DaemonOptions& options) {
  if (options.fan_out < 2) return make_error(EINVAL, "--fan-out must be at least 2, got {}", options.fan_out);
  if (!options.join_address.empty() && options.key_file.empty()) {
    return make_error(EINVAL, "--join needs the session key: give --key-file");
  }
  if (!options.primary_address.empty() && (!options.should_restart || options.key_file.empty()))
    return make_error(EINVAL, "--standby-of needs --restart, and the session key in --key-file");
  if (options.should_restart && options.key_file == "-" && options.primary_address.empty())
    return make_error(EINVAL, "--restart reads the key again, so it needs a file for --key-file");
  return validate_role_options(options);
}

}  // namespace

std::vector<std::string> format_daemon_arguments(const DaemonOptions& options) {
  std::vector<std::string> arguments = {
      fmt::format("--role={}", kModeNames.at(static_cast<size_t>(options.mode)))};
  if (options.should_detach) arguments.emplace_back("--detach");
  if (options.is_local_session) arguments.emplace_back("--local-session");
  if (options.should_restart) arguments.emplace_back("--restart");
  if (options.is_forwarder) arguments.emplace_back("--forward");
  if (options.has_device_store) arguments.emplace_back("--device-store");
  const DaemonOptions defaults;
  visit_options([&](const char* flag, auto member, const char* /*value_name*/, const char* /*description*/) {
    if (options.*member != defaults.*member) append_option(arguments, flag, options.*member);
  });
  for (std::span names(options.expected_nodes); !names.empty();) {
    const size_t count = std::min(names.size(), kMaxNamesPerArgument);
    append_option(arguments, "--expected-nodes", fold_names(names.first(count)));
    names = names.subspan(count);
  }
  return arguments;
}

tl::expected<DaemonOptions, int> parse_daemon_arguments(int argument_count, const char* const* arguments) {
  DaemonOptions options;
  CLI::App parser("The tgfs daemon. `tgfs up` starts it for you.", "tgfsd");
  parser.set_version_flag("--version", "tgfsd " TGFS_VERSION);
  parser.failure_message([](const CLI::App*, const CLI::Error& error) {
    return fmt::format("tgfsd: {} (see --help)\n", error.what());
  });
  add_role_option(parser, options.mode);
  parser.add_flag("--detach", options.should_detach,
                  "Returns when the daemon is ready, and leaves it running.");
  parser.add_flag("--local-session", options.is_local_session,
                  "For `tgfs up` on one host. A node server joins after a line of standard input.");
  parser.add_flag("--restart", options.should_restart,
                  "Front end: runs below a supervisor, which replaces it after a crash or a hang.");
  parser.add_flag("--forward", options.is_forwarder, "For `tgfs up --front-end-host`.")->group("");
  parser
      .add_flag("--device-store", options.has_device_store, "Standard input is a supervisor's device store.")
      ->group("");
  visit_options([&](const char* flag, auto member, const char* value_name, const char* description) {
    add_option(parser, flag, options.*member)->type_name(value_name)->description(description);
  });
  add_expected_nodes_option(parser, options.expected_nodes);
  parser.get_option("--views")->excludes("--views-text");
  parser.get_option("--spare-relays")->needs("--local-relay");
  try {
    parser.parse(argument_count, arguments);
    if (const Status status = validate_options(options); !status)
      throw CLI::ValidationError(status.error().message);
  } catch (const CLI::ParseError& error) {
    return tl::unexpected(parser.exit(error) == 0 ? 0 : kUsageExitStatus);
  }
  return options;
}

}  // namespace tgfs
