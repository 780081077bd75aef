#include "tgfs/launch/srun_launcher.h"

#include <absl/strings/str_split.h>

#include <set>

#include "base/sets/name_set.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/slurm_job.h"
#include "tgfs/launch/step_secret.h"

namespace tgfs {
namespace {

// The first line of each task is its node's name, then the agent's greeting or the shell's error. Without
// SLURM_PROCID, node servers do not mistake the step's processes for ranks.
constexpr const char* kTaskScript =
    R"(unset SLURM_PROCID; printf '%s ' "$SLURMD_NODENAME"; exec "$1" agent 2>&1)";

// Slurm aborts a whole step if one of its nodes is unreachable. So the agents get their request only after
// every node has answered, and otherwise a new step starts on the nodes that did.
class SrunLauncher {
 public:
  SrunLauncher(const SessionDirectory& session, AgentRequest request, const ReportHandler& on_report,
               std::optional<size_t> component)
      : session_(session),
        component_(component),
        request_(std::move(request)),
        on_report_(on_report),
        deadline_(Clock::now() + request_.timeout),
        hosts_(std::exchange(request_.delegated_hosts, {})),
        pending_hosts_(hosts_.begin(), hosts_.end()),
        relay_count_(std::ranges::count_if(request_.relay_hosts, [this](const std::string& host) {
          return pending_hosts_.contains(host);
        })) {}

  Status run() {
    while (!hosts_.empty()) {
      const Result<bool> is_complete = start_step().and_then([this] { return collect_greetings(); });
      if (!is_complete) return forward_error(is_complete);
      std::erase_if(hosts_, [this](const std::string& host) { return !pending_hosts_.contains(host); });
      if (*is_complete) return request_.should_stop ? collect_reports() : grant_key_and_collect_reports();
      cancel_job_step(request_.session_tag, process_->get_pid());
    }
    return {};
  }

 private:
  Status start_step() {
    // srun reads a `--nodelist` that contains a slash as a file, which has no length limit.
    Status written =
        session_.save_state(SavedState::kStepHosts, fmt::format("{}\n", fmt::join(hosts_, "\n")));
    // A step that resumes processes must also work on a full file system, so it has no log file either.
    if (!written && !request_.should_stop) return written;
    const std::string node_list =
        written ? session_.get_state_path(SavedState::kStepHosts) : fold_names(hosts_);
    const std::string log_file =
        request_.should_stop
            ? ""
            : session_.get_log_path(fmt::format("srun-up{}{}", ++step_count_,
                                                component_ ? fmt::format("+{}", *component_) : ""));
    const Result<SessionKey> secret = export_step_secret(deadline_, should_use_munge_);
    if (!secret) return forward_error(secret);
    secret_ = *secret;
    std::vector<std::string> arguments = {"srun",
                                          "--job-name=tgfs",
                                          "--nodelist=" + node_list,
                                          fmt::format("--nodes={}", hosts_.size()),
                                          fmt::format("--ntasks={}", hosts_.size()),
                                          "--ntasks-per-node=1",
                                          "--mpi=none",
                                          "--input=all",
                                          "--export=ALL",
                                          "--no-kill",
                                          "--kill-on-bad-exit=0",
                                          "--wait=0"};
    if (!request_.remote.allocation.id.empty()) {
      // The step shares the job's CPUs and memory, and takes none from its other steps.
      arguments.insert(arguments.end(), {"--jobid=" + request_.remote.allocation.id, "--overlap", "--whole",
                                         "--mem=0", "--gres=none"});
      const std::vector<std::string> prefix = build_unset_command();
      arguments.insert(arguments.begin(), prefix.begin(), prefix.end());
    }
    if (component_) arguments.push_back(fmt::format("--het-group={}", *component_));
    arguments.insert(arguments.end(),
                     {"/bin/sh", "-c", fmt::format("{}; {}", kDecodeSecretCommand, kTaskScript), "sh",
                      request_.remote.tgfs_path});
    return start_session_process(request_.session_tag, {.arguments = arguments, .log_file = log_file})
        .map([this](std::unique_ptr<Subprocess> process) { process_ = std::move(process); });
  }

  // Returns whether every node answered. Leaves half of the remaining time for another step.
  Result<bool> collect_greetings() {
    std::set<std::string> silent_hosts = pending_hosts_;
    agent_keys_.clear();
    bool needs_plain_secret = false;
    const auto handle_line = [&](const std::string& line) {
      // This host can run a munged that the cluster does not use, as after an installation of Debian's Slurm.
      needs_plain_secret = should_use_munge_ && line.find(kDecodeErrorPrefix) != std::string::npos &&
                           !std::exchange(has_queried_authentication_, true) &&
                           has_other_authentication(deadline_);
      if (needs_plain_secret) return true;
      const std::pair<std::string, std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 1));
      if (silent_hosts.erase(fields.first) == 0) {
        record_output(line);
      } else if (const Status greeting = parse_greeting(line).value_or(
                     make_error(ENOENT, "{}", explain_launcher_output(fields.second, request_.remote)));
                 !greeting) {
        complete_host({fields.first, greeting.error().message});
      } else if (const std::optional<PublicKey> key = parse_greeting_key(verify_line(secret_, line))) {
        agent_keys_.push_back(*key);
      } else {
        complete_host(
            {fields.first,
             "its greeting is not authentic: srun's output was altered, or the host has an older tgfs"});
      }
      return silent_hosts.empty();
    };
    const Status status = process_->read_lines_until(deadline_ - (deadline_ - Clock::now()) / 2, handle_line);
    if (!status) return forward_error(status);
    if (needs_plain_secret) {
      should_use_munge_ = false;
      return false;
    }
    fail_hosts(silent_hosts);
    return silent_hosts.empty();
  }

  Status grant_key_and_collect_reports() {
    const Result<KeyPair> key_pair = generate_key_pair();
    if (!key_pair) return forward_error(key_pair);
    request_.launcher_key = format_key(key_pair->public_key);
    const std::string path = session_.get_state_path(SavedState::kKeyGrants);
    Status status =
        save_key_grants(path, *key_pair, agent_keys_).and_then([this] { return collect_reports(); });
    unlink(path.c_str());
    return status;
  }

  Status collect_reports() {
    request_.timeout = get_delegate_timeout(deadline_);
    request_.relay_hosts = choose_relay_hosts(hosts_, relay_count_);
    process_->send_input(sign_line(secret_, format_request(request_)));
    const auto handle_line = [this](const std::string& line) {
      if (const std::optional<HostReport> report = parse_report(line)) complete_host(*report);
      record_output(line);
      return pending_hosts_.empty();
    };
    if (Status status = request_.should_stop ? Status() : distribute_relays(handle_line); !status)
      return status;
    return process_->read_lines_until(deadline_, handle_line).map([this] {
      fail_hosts(std::set(pending_hosts_));
    });
  }

  // srun copies its input to every node, so the list has only the first relays that are ready.
  Status distribute_relays(const std::function<bool(const std::string&)>& on_line) {
    std::vector<std::string> addresses;
    size_t starting_count = request_.relay_hosts.size();
    const TimePoint deadline = Clock::now() + 2 * get_relay_start_timeout(request_);
    while (starting_count > 0 && addresses.size() < request_.fan_out && !pending_hosts_.empty() &&
           !process_->is_finished() && Clock::now() < deadline) {
      // It reads the lines that have arrived. Returning true would drop the rest of them.
      Status status = process_->read_lines_until(Clock::now(), [&](const std::string& line) {
        on_line(line);
        if (const auto relays = parse_relays(line); relays && addresses.size() < request_.fan_out) {
          --starting_count;
          addresses.insert(addresses.end(), relays->begin(), relays->end());
        }
        return false;
      });
      if (!status) return status;
    }
    process_->send_input(sign_line(secret_, format_relays(addresses)));
    return {};
  }

  // Keeps the first error of srun, which is the cause of the later ones, or else its last message.
  void record_output(const std::string& line) {
    if (line.starts_with("srun: ") && !srun_message_.starts_with("srun: error")) srun_message_ = line;
  }

  void fail_hosts(const std::set<std::string>& hosts) {
    const std::string error =
        srun_message_.empty() ? "no answer to srun before --timeout expired" : "no answer; " + srun_message_;
    for (const std::string& host : hosts) complete_host({host, error});
    srun_message_.clear();
  }

  void complete_host(const HostReport& report) {
    if (pending_hosts_.erase(report.host) != 0) on_report_(report);
  }

  const SessionDirectory& session_;
  std::optional<size_t> component_;  // Of a heterogeneous job.
  AgentRequest request_;
  const ReportHandler& on_report_;
  TimePoint deadline_;
  HostList hosts_;  // Of the current step.
  std::set<std::string> pending_hosts_;
  size_t relay_count_;                 // As planned for all hosts. Those that answer run them.
  std::vector<PublicKey> agent_keys_;  // Of the current step.
  SessionKey secret_{};                // Of the current step.
  std::unique_ptr<Subprocess> process_;
  bool should_use_munge_ = true;
  bool has_queried_authentication_ = false;
  int step_count_ = 0;
  std::string srun_message_;
};

}  // namespace

Status launch_with_srun(const SessionDirectory& session, const AgentRequest& request,
                        const ReportHandler& on_report) {
  const std::vector<HostList>& components = request.remote.slurm_components;
  if (components.empty()) return SrunLauncher(session, request, on_report, std::nullopt).run();
  // Each component gets its own srun, because the components of one srun compete for its standard input.
  const std::set<std::string> hosts(request.delegated_hosts.begin(), request.delegated_hosts.end());
  for (size_t component = 0; component < components.size(); ++component) {
    AgentRequest component_request = request;
    component_request.delegated_hosts = components[component];
    std::erase_if(component_request.delegated_hosts,
                  [&](const std::string& host) { return !hosts.contains(host); });
    Status status = SrunLauncher(session, std::move(component_request), on_report, component).run();
    if (!status) return status;
  }
  return {};
}

}  // namespace tgfs
