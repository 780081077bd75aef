#include "tgfs/launch/kubernetes.h"

#include <re2/re2.h>

#include "tgfs/launch/scheduler_query.h"
#include "tgfs/launch/subprocess.h"

namespace tgfs {
namespace {

using nlohmann::json;

bool has_gpu(const json& container) {
  static const RE2 kGpuResource(R"([^/]+/(.*gpu.*|mig-.*))");  // Such as nvidia.com/gpu and amd.com/gpu.
  const json limits = find_json_value(container, "/resources/limits");
  if (!limits.is_object()) return false;
  return std::ranges::any_of(limits.get<json::object_t>(), [](const auto& limit) {
    return RE2::FullMatch(limit.first, kGpuResource) && limit.second != "0";
  });
}

// A pod whose node is lost stays `Running` for minutes.
bool is_ready(const json& pod) {
  return std::ranges::any_of(find_json_value(pod, "/status/conditions"), [](const json& condition) {
    return find_json_text(condition, "/type") == "Ready" && find_json_text(condition, "/status") == "True";
  });
}

// A deleted pod stays `Running` and ready during its grace period.
bool is_terminating(const json& pod) { return !find_json_text(pod, "/metadata/deletionTimestamp").empty(); }

bool has_ended(const json& pod) {
  const std::string phase = find_json_text(pod, "/status/phase");
  return phase == "Succeeded" || phase == "Failed";
}

// A command that has a namespace, or an empty `name`, stays as it is.
std::string pin_namespace(const std::string& command, const std::string& name) {
  static const RE2 kNamespaceOption(R"(\s(-n|--namespace))");
  return name.empty() || RE2::PartialMatch(command, kNamespaceOption)
             ? command
             : command + " --namespace=" + quote_for_shell(name);
}

// kubectl's own last resort, the first container, can be a proxy that shows no process of the job.
Result<std::string> choose_container(const json& pod) {
  std::vector<std::string> names;
  std::vector<std::string> gpu_names;
  for (const json& container : find_json_value(pod, "/spec/containers")) {
    names.push_back(find_json_text(container, "/name"));
    if (has_gpu(container)) gpu_names.push_back(names.back());
  }
  if (names.size() == 1) return names.front();
  if (gpu_names.size() == 1) return gpu_names.front();
  std::string name = find_json_text(pod, "/metadata/annotations/kubectl.kubernetes.io~1default-container");
  if (!name.empty()) return name;
  return make_error(EINVAL, "pod {} has the containers {}; name the job's with --container",
                    find_json_text(pod, "/metadata/name"), fmt::join(names, ", "));
}

}  // namespace

Result<std::string> pin_kubectl_command(const std::string& kubectl_command, const std::string& namespace_name,
                                        Duration timeout) {
  std::string command = pin_variable("KUBECONFIG", kubectl_command);
  const auto lines = run_query(command, {"config", "view", "--minify", "--output=json"}, timeout);
  if (!lines) return forward_error(lines);
  // Inside a pod, kubectl needs no context, and without a namespace it uses the pod's.
  const json configuration = parse_json_output(*lines);
  const std::string context = find_json_text(configuration, "/contexts/0/name");
  if (!context.empty()) command += " --context=" + quote_for_shell(context);
  if (!namespace_name.empty()) return command + " --namespace=" + quote_for_shell(namespace_name);
  return pin_namespace(command, find_json_text(configuration, "/contexts/0/context/namespace"));
}

Result<RunningJob> query_pods(const Allocation& allocation, Duration timeout) {
  const auto lines = run_query(allocation.client_command,
                               {"get", "pods", "--selector=" + allocation.id, "--output=json"}, timeout);
  if (!lines) return forward_error(lines);
  // After a refusal, kubectl prints an empty list and then the cause.
  json pods = find_json_value(parse_json_output(*lines), "/items");
  if (!pods.is_array() || (pods.empty() && lines->back() != "}"))
    return make_error(EIO, "cannot list the pods of {}: {}", allocation.id,
                      lines->empty() ? "" : lines->back());
  const auto get_phase = [](const json& pod) { return find_json_text(pod, "/status/phase"); };
  std::stable_partition(pods.begin(), pods.end(),
                        [&](const json& pod) { return get_phase(pod) == "Running"; });
  std::stable_partition(pods.begin(), pods.end(), is_ready);
  RunningJob job{.id = allocation.id,
                 .client_command =
                     pin_namespace(allocation.client_command, find_json_text(pods, "/0/metadata/namespace"))};
  job.launcher_command = job.client_command + " exec --stdin {host} --";
  // A job that hangs in its termination has only such pods.
  const bool has_lasting_pod =
      std::ranges::any_of(pods, [](const json& pod) { return !has_ended(pod) && !is_terminating(pod); });
  for (const json& pod : pods) {
    const std::string name = find_json_text(pod, "/metadata/name");
    if (has_ended(pod) || (has_lasting_pod && is_terminating(pod))) {
      job.finished_hosts.push_back(name);
      continue;
    }
    const Result<std::string> container =
        allocation.container.empty() ? choose_container(pod) : allocation.container;
    if (!container) return forward_error(container);
    job.hosts.push_back(name);
    job.has_host_processes |= find_json_value(pod, "/spec/hostPID") == true;
    job.targets.emplace_back(
        name, fmt::format("{} --container={}", quote_for_shell(name), quote_for_shell(*container)));
  }
  if (!job.hosts.empty()) return job;
  return make_error(ENOENT,
                    "`{}` lists no running pod with the labels {}; check --kubernetes and --namespace",
                    allocation.client_command, allocation.id);
}

}  // namespace tgfs
