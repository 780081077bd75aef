#include "provider/process/identity/job_table.h"

#include <algorithm>
#include <chrono>

namespace tgfs::process {
namespace {

// MPICH gives a group of MPI_Comm_spawn no variable of its own, and one proxy may start several. Invariant: a
// rank whose group's number is not readable shares a job with no other. Returns the names of those jobs.
std::vector<std::string> name_spawned_groups(const ProcessTree& tree, std::vector<Task>& tasks) {
  std::vector<std::string> unnumbered_names;
  for (Task& task : tasks) {
    if (task.claim.spawn_node_name.empty()) continue;
    uint32_t number = 0;
    for (const pid_t pid : task.member_pids)
      number = std::max(number, tree.find_process(pid)->spawned_group_number);
    task.claim.job_name += number != 0 ? fmt::format(".{}", number)
                                       : fmt::format(".pid{}.{}", task.root->pid, task.claim.spawn_node_name);
    task.claim.short_name = task.claim.job_name;
    if (number == 0) unnumbered_names.push_back(task.claim.job_name);
  }
  return unnumbered_names;
}

// One address is another job in each network namespace if it is a loopback address, or if a rank has it in
// two.
void separate_network_namespaces(std::vector<Task>& tasks) {
  std::map<std::pair<std::string, uint32_t>, uint64_t> namespaces;
  std::set<std::string> colliding_names;
  for (const Task& task : tasks) {
    if (task.claim.launcher > Launcher::kTorch || task.root->network_namespace == 0) continue;
    const std::pair key(task.claim.job_name, task.claim.has_loopback_address ? 0 : task.claim.rank);
    if (namespaces.try_emplace(key, task.root->network_namespace).first->second !=
        task.root->network_namespace)
      colliding_names.insert(task.claim.job_name);
  }
  for (Task& task : tasks) {
    if (colliding_names.contains(task.claim.job_name))
      task.claim.job_name += fmt::format(".net{}", task.root->network_namespace);
  }
}

// The outer launchers' jobs, and the names that a rank's other variables give it.
void add_aliases(const ProcessTree& tree, const std::vector<const Task*>& tasks, Job& job) {
  for (const Task* task : tasks) {
    job.aliases.insert(task->claim.short_name);
    const auto rank = job.rank_pids.find(task->claim.rank);
    if (rank != job.rank_pids.end() && !task->member_pids.contains(rank->second)) continue;
    const ProcessInfo& process = rank != job.rank_pids.end() ? *tree.find_process(rank->second) : *task->root;
    for (const auto* claims : {&task->root->initial_claims, &process.initial_claims, &process.added_claims}) {
      for (const RankClaim& claim : *claims) job.aliases.insert({claim.job_name, claim.short_name});
    }
    if (!task->root->slurm_job.empty()) job.slurm_job = task->root->slurm_job;
  }
  job.aliases.insert(job.slurm_job);
  job.aliases.erase("");
}

// See JobRanks::start_time_ms. The orphans of an earlier run do not count.
uint64_t find_start_time_ms(const ProcessTree& tree, const std::vector<const Task*>& tasks, const Job& job,
                            FirstRankStarts& first_starts) {
  const auto is_slurm_task = [](const Task* task) { return task->claim.launcher == Launcher::kSlurm; };
  if (job.description.has_unique_name || std::ranges::all_of(tasks, is_slurm_task)) return 0;
  double age_seconds = 0;
  const double uptime_seconds = get_uptime_seconds();
  for (const Task* task : tasks) {
    const auto rank = job.rank_pids.find(task->claim.rank);
    if (!job.rank_pids.empty() && (rank == job.rank_pids.end() || !task->member_pids.contains(rank->second)))
      continue;
    // PyTorch's elastic agent is the parent of its ranks, also inside a program that is no known launcher.
    const bool has_agent = task->claim.launcher == Launcher::kTorchrun &&
                           (task->claim.is_from_launcher || task->claim.attempt > 0) && !task->is_adopted();
    const ProcessInfo* starter = task->parentage == Parentage::kLauncher ? task->launcher
                                 : has_agent                             ? tree.find_parent(*task->root)
                                                                         : nullptr;
    uint64_t start_ticks = task->root->stat.start_ticks;
    if (starter != nullptr) {
      uint64_t& first_ticks =
          first_starts.try_emplace({starter->get_key(), task->claim.job_name}, start_ticks).first->second;
      start_ticks = first_ticks = std::min(first_ticks, start_ticks);
    } else if (const ProcessInfo* parent = tree.find_parent(*task->root);
               parent != nullptr && task->claim.launcher == Launcher::kTorchrun && !task->is_adopted()) {
      // A restart may show that the parent is an agent.
      first_starts[{parent->get_key(), task->claim.job_name}] = start_ticks;
    }
    age_seconds = std::max(age_seconds, uptime_seconds - convert_to_seconds(start_ticks));
  }
  const auto start_time = std::chrono::system_clock::now() - std::chrono::duration<double>(age_seconds);
  return std::chrono::floor<std::chrono::milliseconds>(start_time.time_since_epoch()).count();
}

// The ranks of an execute-only or setuid program show no variables, and neither does Apptainer's `starter`.
// But a launcher's child is probably a rank.
void add_unreadable_jobs(const ProcessTree& tree, JobTable& jobs) {
  for (const ProcessInfoPointer& process : tree.get_processes()) {
    const bool is_container =
        process->kind == ProgramKind::kWrapper && process->stat.command.starts_with("starter");
    if (!(process->is_not_dumpable() || is_container) || process->has_claims() || process->stat.is_forked)
      continue;
    const ProcessInfo* parent = tree.find_parent(*process);
    if (parent == nullptr || !parent->launcher || process->launcher) continue;
    if (parent->launcher->launcher == Launcher::kTgfs) continue;
    if (std::ranges::any_of(tree.get_children(parent->pid), &ProcessInfo::has_claims) ||
        (is_container && std::ranges::any_of(tree.list_descendants(process->pid), &ProcessInfo::has_claims)))
      continue;
    Job& job = jobs[parent->launcher->job_name.empty() ? "unreadable" : parent->launcher->job_name];
    job.is_listed = true;
    const Error container_cause{
        EPERM,
        fmt::format("PID {} may be a rank, but Apptainer has removed its variables; start it as `timeout 0 "
                    "apptainer ...`, so that a parent keeps them",
                    process->pid)};
    job.description.absent_ranks.push_back(
        {std::nullopt, is_container ? container_cause : explain_access(*process).value_or(Error{})});
  }
}

}  // namespace

JobTable identify_jobs(const ProcessTree& tree, const JobTable& previous, FirstRankStarts& first_starts) {
  std::erase_if(first_starts,
                [&](const auto& item) { return tree.find_by_key(item.first.first) == nullptr; });
  std::vector<Task> tasks = find_tasks(tree);
  std::erase_if(tasks, [](const Task& task) { return task.is_superseded || task.root->stat.is_zombie(); });
  const std::vector<std::string> unnumbered_names = name_spawned_groups(tree, tasks);
  separate_network_namespaces(tasks);
  std::map<std::string_view, std::vector<const Task*>> tasks_by_job;
  for (const Task& task : tasks) tasks_by_job[task.claim.job_name].push_back(&task);

  JobTable jobs;
  const Job new_job;
  for (const auto& [name, job_tasks] : tasks_by_job) {
    const auto previous_job = previous.find(name);
    auto job =
        identify_ranks(tree, job_tasks, previous_job == previous.end() ? new_job : previous_job->second);
    if (!job) continue;
    add_aliases(tree, job_tasks, *job);
    // The user chooses the address that names a PyTorch job.
    job->description.has_unique_ranks = std::ranges::all_of(job_tasks, [](const Task* task) {
      return task->claim.is_from_launcher && task->claim.launcher > Launcher::kTorch;
    });
    // Slurm reuses the name of a requeued job. Open MPI and Hydra derive theirs from a PID or a port.
    job->description.has_unique_name =
        job->description.has_unique_ranks && std::ranges::all_of(job_tasks, [](const Task* task) {
          const Launcher launcher = task->claim.launcher;
          return launcher == Launcher::kIntelMpi || launcher == Launcher::kFlux ||
                 launcher == Launcher::kPals;
        });
    job->description.start_time_ms = find_start_time_ms(tree, job_tasks, *job, first_starts);
    if (std::ranges::count(unnumbered_names, name) > 0) {
      job->description.absent_ranks.push_back({std::nullopt,
                                               {EAGAIN,
                                                "the number of this spawned group is not readable, as before "
                                                "MPI_Init, so each of its ranks is a job"}});
    }
    jobs.emplace(name, std::move(*job));
  }
  add_unreadable_jobs(tree, jobs);
  for (auto& [name, job] : jobs) job.description.name = job.is_listed ? name : "";
  return jobs;
}

Result<const Job*> find_job(const JobTable& jobs, std::string_view name) {
  const auto exact = jobs.find(name);
  if (exact != jobs.end() && exact->second.is_listed) return &exact->second;
  std::vector<std::string_view> matches;
  for (const auto& [job_name, job] : jobs) {
    if (job.is_listed && job.aliases.contains(std::string(name))) matches.emplace_back(job_name);
  }
  if (matches.size() == 1) return &jobs.find(matches.front())->second;
  if (!matches.empty())
    return make_error(ENOTUNIQ, "'{}' names several jobs: {}", name, fmt::join(matches, ", "));
  if (exact != jobs.end()) return &exact->second;
  return make_not_found_error(name);
}

}  // namespace tgfs::process
