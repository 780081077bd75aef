// Builds the information of process trees as fork, exec and exit would leave it.
#pragma once

#include <gmock/gmock.h>

#include "provider/process/identity/job_table.h"

namespace tgfs::process {

// `variables` are separated by spaces.
inline EnvironmentClaims parse_claims(std::string variables) {
  std::ranges::replace(variables, ' ', '\0');
  return parse_rank_claims(variables, "cn1");
}

class TreeBuilder {
 public:
  static constexpr pid_t kInitPid = 1;

  TreeBuilder() {
    processes_[kInitPid].info = {
        .pid = kInitPid, .stat = {.session_id = kInitPid}, .access = Access::kOtherUser};
    shell_pid_ = start_program(kInitPid, "bash");
    start_session(shell_pid_);
  }

  pid_t get_shell_pid() const { return shell_pid_; }
  ProcessInfo& get_process(pid_t pid) { return processes_.at(pid).info; }
  void advance_time(uint64_t tick_count) { ticks_ += tick_count; }
  void start_session(pid_t pid) { get_process(pid).stat.session_id = pid; }

  pid_t fork_process(pid_t parent_pid) {
    const pid_t pid = next_pid_++;
    ProcessInfo& child = (processes_[pid] = processes_.at(parent_pid)).info;
    child.pid = pid;
    child.access = Access::kReadable;
    child.can_await_child = false;
    child.stat.parent_pid = parent_pid;
    child.stat.is_forked = true;
    child.stat.start_ticks = ticks_;
    return pid;
  }

  // `variables` override the inherited ones.
  pid_t start_program(pid_t parent_pid, std::string_view command_line, const std::string& variables = "") {
    const pid_t pid = fork_process(parent_pid);
    auto& [process, environment] = processes_.at(pid);
    environment = variables + ' ' + environment;
    const auto arguments = split_fields(command_line, ' ');
    process.arguments.assign(arguments.begin(), arguments.end());
    process.signature = std::hash<std::string_view>()(command_line);
    process.stat.command = arguments[0];
    process.stat.is_forked = false;
    process.stat.environment_address = pid;
    process.environ_address = pid;
    process.kind = arguments[0] == "bash"  ? ProgramKind::kWrapper
                   : arguments[0] == "tee" ? ProgramKind::kUtility
                                           : ProgramKind::kOther;
    process.launcher = find_launcher_program(arguments[0], process.arguments);
    process.library = CommunicationLibrary::kNone;
    process.initial_claims = parse_claims(environment).claims;
    process.local_ranks = parse_claims(environment).local_ranks;
    process.added_claims.clear();
    return pid;
  }

  void set_variables(pid_t pid, const std::string& variables) {
    auto& [process, environment] = processes_.at(pid);
    environment = variables + ' ' + environment;
    process.added_claims = parse_claims(environment).claims;
    std::erase_if(process.added_claims, [&process = process](const RankClaim& claim) {
      return std::ranges::count(process.initial_claims, claim) != 0;
    });
  }

  // Makes `pid` adopt the orphans among its descendants, as the init process of a container does.
  void make_subreaper(pid_t pid) { subreaper_pids_.insert(pid); }

  void end_process(pid_t pid) {
    pid_t reaper_pid = get_process(pid).stat.parent_pid;
    while (!subreaper_pids_.contains(reaper_pid)) reaper_pid = get_process(reaper_pid).stat.parent_pid;
    processes_.erase(pid);
    for (auto& [other_pid, other] : processes_) {
      if (other.info.stat.parent_pid == pid) other.info.stat.parent_pid = reaper_pid;
    }
  }

  // The result is also the memory of the next scan.
  const JobTable& scan_jobs() {
    std::vector<ProcessInfoPointer> info;
    for (const auto& [pid, process] : processes_)
      info.push_back(std::make_shared<const ProcessInfo>(process.info));
    jobs_ = identify_jobs(ProcessTree(std::move(info)), jobs_, first_rank_starts_);
    return jobs_;
  }

  std::string describe_processes() const {
    std::string text;
    for (const auto& [pid, process] : processes_) {
      const ProcessInfo& info = process.info;
      text += fmt::format("\nPID {} parent {} forked {} library {}: {} | {:.70}", pid, info.stat.parent_pid,
                          info.stat.is_forked, static_cast<int>(info.library), fmt::join(info.arguments, " "),
                          process.environment);
    }
    return text;
  }

  void forget_scans() { jobs_.clear(); }

 private:
  struct ModelProcess {
    ProcessInfo info;
    std::string environment;
  };

  std::map<pid_t, ModelProcess> processes_;
  std::set<pid_t> subreaper_pids_{kInitPid};
  JobTable jobs_;
  FirstRankStarts first_rank_starts_;
  pid_t shell_pid_ = 0;
  pid_t next_pid_ = 100;
  uint64_t ticks_ = 1;
};

}  // namespace tgfs::process
