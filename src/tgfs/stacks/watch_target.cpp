#include "tgfs/stacks/watch_target.h"

#include <re2/re2.h>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "runtime/session/session_directory.h"
#include "tgfs/stacks/group_selection.h"
#include "tgfs/stacks/job_observer.h"
#include "tgfs/stacks/job_selection.h"

namespace tgfs::stacks {
namespace {

bool is_started_in_allocation(const std::string& session_directory, const std::string& allocation) {
  const Result<SessionDirectory> directory = SessionDirectory::open(session_directory);
  const std::optional<pid_t> pid = directory ? directory->find_front_end_pid() : std::nullopt;
  const std::string variables = pid ? read_file(fmt::format("/proc/{}/environ", *pid)).value_or("") : "";
  return std::ranges::count(split_fields(variables, '\0'), "SLURM_JOB_ID=" + allocation) > 0;
}

// Returns $SLURM_JOB_ID, or an empty string if the shell has outlived that job, as under tmux.
std::string find_allocation(const SlurmClient& slurm) {
  const char* id = std::getenv("SLURM_JOB_ID");
  return id != nullptr && slurm.query_run(id).state != SlurmRun::State::kEnded ? id : "";
}

// Whether the running job `job` and `other_job` are groups of one MPI_Comm_spawn.
bool is_related_group(client::Session& session, const std::string& job, const std::string& other_job) {
  if (get_job_family(job) != get_job_family(other_job)) return false;
  if (!parse_unsigned<uint32_t>(job)) return true;
  // Other launchers than Open MPI's give consecutive numbers to unrelated jobs.
  const auto file = session.read_file(fmt::format("jobs/{}/0/communication", job));
  return file && evidence::parse_communication(file->data)
                     .value_or(evidence::Communication())
                     .library.starts_with("Open MPI");
}

}  // namespace

// Other allocations on this host have the same default session directory.
std::vector<std::string> list_launch_arguments(const std::string& session_directory, const Options& options) {
  if (!options.job.empty() || options.selects_group() || !options.launch_arguments.empty())
    return options.launch_arguments;
  if (is_remote_session(resolve_session_path(session_directory))) return {};
  const SlurmClient slurm(session_directory);
  const std::string session_job = slurm.query_session_job().value_or("");
  const std::string allocation = session_job.empty() ? "" : find_allocation(slurm);
  if (allocation.empty() || allocation == session_job ||
      is_started_in_allocation(session_directory, allocation))
    return {};
  return {"--slurm-job", allocation};
}

WatchTarget::WatchTarget(client::Session& session, const std::string& session_directory,
                         const Options& options)
    : session_(&session),
      argument_(options.job),
      is_group_(options.group.has_value()),
      slurm_(session_directory) {
  // A job's name saves a remote watch the login, since its ranks have their Slurm job.
  const bool needs_session_job =
      !is_remote_session(resolve_session_path(session_directory)) || argument_.empty();
  const std::optional<std::string> session_job = needs_session_job ? slurm_.query_session_job() : "";
  is_session_job_unknown_ = !session_job;
  slurm_job_ = session_slurm_job_ = session_job.value_or("");
  static const re2::LazyRE2 step_name{R"((\d+)\.\d+)"};
  if (slurm_job_.empty() && !RE2::FullMatch(argument_, *step_name, &slurm_job_) && argument_.empty())
    slurm_job_ = find_allocation(slurm_);
  has_all_steps_ = !slurm_job_.empty() && (argument_.empty() || argument_ == slurm_job_);
}

Status WatchTarget::resolve_target(const std::set<std::string>& names) {
  const auto is_step = [&](const std::string& name) {
    return name.starts_with(argument_ + '.') || read_slurm_job(*session_, name) == argument_;
  };
  if (parse_unsigned<uint32_t>(argument_) && !names.contains(argument_) &&
      std::ranges::any_of(names, is_step)) {
    slurm_job_ = argument_;
    has_all_steps_ = true;
    return {};
  }
  auto job = argument_.empty() ? select_largest_job(*session_) : select_job(*session_, argument_);
  if (!job) return job.error().code == ENOENT ? Status() : forward_error(job);
  job_ = std::move(*job);
  find_launcher(job_);
  if (slurm_job_.empty()) slurm_job_ = read_slurm_job(*session_, job_);
  has_all_steps_ = is_session_job_unknown_ && !slurm_job_.empty();
  return {};
}

bool WatchTarget::is_member(const std::string& name) {
  if (memberships_.contains(name)) return memberships_[name];
  if (!has_all_steps_) {
    // A restart can change the job's name.
    const bool is_related = name == job_ || (launcher_ && launcher_->has_started(*session_, name)) ||
                            (argument_.empty() && is_related_group(*session_, name, job_));
    if (is_related) memberships_[name] = true;
    return is_related;
  }
  if (slurm_job_ == session_slurm_job_ || name.starts_with(slurm_job_ + '.')) return true;
  // Ranks that `mpirun` has started through ssh have no Slurm job.
  const std::string id = read_slurm_job(*session_, name);
  if (id.empty()) return argument_.empty();
  if (id != slurm_job_ && argument_.empty())
    print_diagnostic(fmt::format("ignoring the job {}, which is outside Slurm job {}", name, slurm_job_));
  return memberships_[name] = id == slurm_job_;
}

void WatchTarget::find_launcher(const std::string& job) {
  if (auto launcher = ElasticLauncher::find(*session_, job)) {
    launcher_ = std::move(*launcher);
    launcher_status_ = {};
  } else if (launcher.error().code != ENOENT && launcher.error().code != ESRCH) {
    launcher_status_ =
        make_error(EIO, "the job has ended or is restarting, and its launcher could not be read: {}",
                   launcher.error().message);
  }
}

Result<WatchTarget::Listing> WatchTarget::list_jobs() {
  if (is_group_) return Listing{{argument_}};
  const auto directory = session_->list_directory("jobs");
  if (!directory && directory.error().code == EHOSTUNREACH) return Listing{.is_complete = false};
  if (!directory) return forward_error(directory);
  std::set<std::string> names;
  for (const DirectoryEntry& entry : directory->entries) names.insert(entry.name);
  if (!has_all_steps_ && job_.empty()) {
    if (const Status status = resolve_target(names); !status) return forward_error(status);
  }
  Listing listing{.is_complete = directory->missing_nodes.empty()};
  if (!has_all_steps_ && job_.empty()) return listing;
  std::erase_if(memberships_, [&](const auto& entry) { return !names.contains(entry.first); });
  // An alias resolves, but is not listed.
  const bool may_be_alias = !has_all_steps_ && !argument_.empty() && !names.contains(job_);
  if (const std::string alias = may_be_alias ? select_job(*session_, argument_).value_or("") : "";
      !alias.empty()) {
    listing.jobs = {alias};
  } else {
    std::ranges::copy_if(names, std::inserter(listing.jobs, listing.jobs.end()),
                         [&](const std::string& name) { return is_member(name); });
  }
  for (const std::string& name : listing.jobs) {
    if (!has_all_steps_ && !launcher_) find_launcher(name);
  }
  return listing;
}

std::optional<Options> WatchTarget::select_batch_script(Options options) {
  // slurmd runs its copy of the script under this name.
  const auto path = session_->create_group(
      fmt::format("nodes/@all:timeout={}/proc/@all:where=command=slurm_script", options.timeout));
  if (!path) return std::nullopt;
  options.group_name = path->substr(path->find('/') + 1);
  if (!select_group(*session_, options) || options.group->members.empty()) return std::nullopt;
  return options;
}

bool WatchTarget::has_other_wait(const Options& script) {
  static const re2::LazyRE2 main_wait{R"((?m)^member ([^/]+)/(\S+)\n +thread 0\n +waits_for: (\w+))"};
  constexpr std::string_view kLaunchers = "^(srun|mpirun|mpiexec|orte|prte|hydra_|ssh$|tgfs)";
  // The first path has the script and its subshells, and each further one the commands of one of these.
  std::vector<std::string> paths{script.format_selection(script.ranks)};
  for (size_t index = 0; index < paths.size(); ++index) {
    const auto waits = session_->read_file(paths[index] + ":filter=concat/wait");
    if (!waits && waits.error().code != ENOENT) return true;
    if (!waits) continue;
    re2::StringPiece text = waits->data;
    for (std::string node, pid, kind; RE2::FindAndConsume(&text, *main_wait, &node, &pid, &kind);) {
      if (kind != "child" && kind != "signal") return true;
      if (index > 0) continue;
      paths.push_back(fmt::format("nodes/@{}/proc/@{}/children/@all:timeout={}:where=command!~{}", node, pid,
                                  script.timeout, kLaunchers));
    }
  }
  return false;
}

void WatchTarget::forget_slurm_job() {
  if (!has_all_steps_) slurm_job_.clear();
}

Result<bool> WatchTarget::may_restart() {
  return launcher_status_.map([&] { return launcher_ && launcher_->may_be_alive(); });
}

}  // namespace tgfs::stacks
