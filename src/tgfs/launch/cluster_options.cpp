#include "tgfs/launch/cluster_options.h"

#include <filesystem>

#include "base/common/file_descriptor.h"
#include "provider/exports/views.h"
#include "provider/simulated/workload.h"
#include "tgfs/command/options.h"

namespace tgfs {
namespace {

constexpr uint32_t kMinFanOut = 2;
constexpr uint32_t kMaxFanOut = 4096;

Status resolve_workload(const std::string& workload_file, LaunchPlan& plan) {
  WorkloadSettings& settings = plan.workload;
  Result<Workload> workload;
  if (!workload_file.empty()) {
    Result<std::string> text = read_workload_file(workload_file);
    if (!text) return forward_error(text);
    // A front end needs only the size, so `start_session` validates the jobs while the other machines start.
    workload = plan.kind == SessionKind::kFrontEndOnly ? parse_workload_size(*text) : parse_workload(*text);
    if (!workload) return make_error(EINVAL, "{}: {}", workload_file, workload.error().message);
    settings.file_digest = encode_value(compute_digest(*text));
    plan.workload_text = std::make_shared<const std::string>(std::move(*text));
  } else if (settings.node_count != 0) {
    workload = create_hung_job_workload(settings.node_count, settings.ranks_per_node);
    if (!workload) return forward_error(workload);
  }
  settings.node_count = workload->node_count;
  settings.initial_node_count = workload->initial_node_count;
  return {};
}

Status resolve_node_settings(const ClusterOptions& options, NodeSettings& settings) {
  const Result<std::vector<Export>> exports = parse_exports(options.exports);
  if (!exports) return forward_error(exports);
  std::ranges::transform(*exports, std::back_inserter(settings.exports), format_export);
  if (!options.views_file.empty()) {
    const Result<std::string> text = read_views_file(options.views_file, *exports);
    if (!text) return forward_error(text);
    settings.views_text = *text;
  }
  if (!options.plugin_directory.empty()) {
    const Result<std::string> directory = resolve_directory("--plugin-directory", options.plugin_directory);
    if (!directory) return forward_error(directory);
    settings.plugin_directory = *directory;
  }
  return {};
}

}  // namespace

void add_cluster_options(CLI::App& command, ClusterOptions& options) {
  LaunchPlan& plan = options.plan;
  CLI::Option* workload = add_text_option(command, "--workload", "FILE", options.workload_file,
                                          "Simulates the cluster of a workload file.");
  CLI::Option* simulate =
      command.add_option("--simulate", plan.workload.node_count, "Simulates a hung job on this many nodes.")
          ->type_name("NODES")
          ->check(CLI::Range(uint32_t{1}, kMaxSimulatedNodeCount).description(""))
          ->excludes(workload);
  command
      .add_option("--ranks-per-node", plan.workload.ranks_per_node,
                  "The hung job's ranks on each node (default: 32).")
      ->type_name("N")
      ->needs(simulate);
  command.add_option("--fan-out", plan.fan_out, "The number of children of a daemon (default: 32).")
      ->type_name("N")
      ->check(CLI::Range(kMinFanOut, kMaxFanOut).description(""));
  command.add_option("--export", options.exports, "Presents DIR of each node as files/NAME; repeatable.")
      ->type_name("NAME=DIR[:rw[,unlink]]")
      ->allow_extra_args(false);
  add_text_option(command, "--views", "FILE", options.views_file, "Defines views/ from a TOML file.");
  add_text_option(command, "--plugin-directory", "DIR", options.plugin_directory,
                  "The directory of filter plug-ins, on every host.");
  add_text_option(command, "--network", "CIDR", plan.network, "The network that the daemons listen on.");
  command
      .add_option("--memory-budget", plan.memory_budget_mib,
                  "The memory that each daemon holds for clients (default: 146 for a node, otherwise 176).")
      ->type_name("MIB")
      ->check(CLI::Range(uint32_t{1}, UINT32_MAX).description(""));
  add_duration_option(command, "--hedge-delay", plan.hedge_delay,
                      "The silence after which an operation bypasses a relay (default: 250ms).");
  add_duration_option(command, "--orphan-timeout", plan.orphan_timeout,
                      "The time after which a daemon without a front end exits (default: 10m).");
}

Result<LaunchPlan> resolve_cluster_options(const ClusterOptions& options) {
  LaunchPlan plan = options.plan;
  return resolve_workload(options.workload_file, plan)
      .and_then([&] { return resolve_node_settings(options, plan.node); })
      .map([&] { return std::move(plan); });
}

Result<std::string> resolve_directory(std::string_view option_name, const std::string& path) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::canonical(path + "/.", error);
  if (error) return make_error(error.value(), "{} {}: {}", option_name, path, error.message());
  return directory.string();
}

}  // namespace tgfs
