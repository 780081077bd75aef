#include "tgfs/stacks/job_selection.h"

#include <algorithm>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "provider/entry/basic_entries.h"
#include "tgfs/command/early_result.h"
#include "tgfs/file_tools/group_report.h"

namespace tgfs::stacks {
namespace {

// Returns a row with the job's name, rank count and most frequent command line.
std::string describe_job(client::Session& session, const std::string& job) {
  auto file = session.open_file(fmt::format("jobs/{}/@all:format=json:timeout=2s/cmdline", job));
  const auto report = file.and_then(tools::read_report);
  const auto commands = report ? report->get_classes() : std::vector<tools::ContentClass>();
  if (commands.empty()) return fmt::format("\n  {}", job);
  const std::string& command = commands.front().content;
  return fmt::format("\n  {:<32} {:>7}  {:.60}", job, report->get_member_count(),
                     command.substr(0, command.find('\n')));
}

std::vector<std::string> find_matches(std::span<const std::string> job_names,
                                      const std::string& requested_job) {
  std::vector<std::string> matches;
  for (const std::string& name : job_names) {
    if (name == requested_job) return {name};
    if (requested_job.empty() || name.starts_with(requested_job + '.')) matches.push_back(name);
  }
  return matches;
}

// A Slurm job's ID also names the jobs of other launchers than srun, whose names lack it.
bool may_name_further_job(std::span<const std::string> job_names, const std::string& requested_job) {
  return job_names.size() > 1 && parse_unsigned<uint32_t>(requested_job) &&
         std::ranges::count(job_names, requested_job) == 0;
}

}  // namespace

std::string find_listed_job(std::span<const std::string> job_names, const std::string& requested_job) {
  const std::vector<std::string> matches = find_matches(job_names, requested_job);
  return matches.size() == 1 && !may_name_further_job(job_names, requested_job) ? matches.front() : "";
}

Result<std::string> select_job(client::Session& session, const std::string& requested_job,
                               bool skips_stragglers) {
  const auto listing = session.list_directory(
      skips_stragglers ? fmt::format("nodes/@all{}/jobs", kSkipStragglersOption) : "jobs");
  if (!listing) return forward_error(listing);
  std::vector<std::string> job_names;
  for (const DirectoryEntry& job : listing->entries) job_names.push_back(job.name);
  const std::vector<std::string> matches = find_matches(job_names, requested_job);
  if (matches.size() == 1 && may_name_further_job(job_names, requested_job)) {
    const auto alias = session.stat_path("jobs/" + requested_job);
    if (!alias && alias.error().code == ENOTUNIQ) return make_error(EINVAL, "{}", alias.error().message);
  }
  if (matches.size() == 1) return matches.front();
  // An alias resolves, but is not listed.
  const bool is_name = !requested_job.empty() && check_entry_name(requested_job);
  if (matches.empty() && is_name && session.stat_path("jobs/" + requested_job)) return requested_job;

  std::string message =
      requested_job.empty() ? "no job was found" : fmt::format("the job '{}' was not found", requested_job);
  if (!matches.empty())
    message = fmt::format("{} jobs are running; choose one with `tgfs stacks JOB`", matches.size());
  if (!listing->missing_nodes.empty()) message += fmt::format(" (no answer from {})", listing->missing_nodes);
  if (listing->entries.empty()) {
    return make_error(
        ENOENT,
        "{}: none of your processes on the session's nodes is a rank of an MPI, Slurm, Flux or PyTorch job. "
        "For a job on other hosts, pass --hosts SET or --slurm-job ID",
        message);
  }
  message += fmt::format("\n  {:<32} {:>7}  COMMAND", "JOB", "RANKS");
  for (const DirectoryEntry& job : listing->entries) message += describe_job(session, job.name);
  return tl::unexpected(Error{matches.empty() ? ENOENT : EINVAL, message});
}

Result<std::string> select_largest_job(client::Session& session) {
  const auto listing = session.list_directory("jobs");
  if (!listing) return forward_error(listing);
  if (listing->entries.empty()) return make_error(ENOENT, "no job was found");
  const auto count_ranks = [&](const DirectoryEntry& job) {
    return session.list_directory("jobs/" + job.name)
        .map([](const auto& ranks) { return ranks.entries.size(); })
        .value_or(0);
  };
  return listing->entries.size() == 1 ? listing->entries.front().name
                                      : std::ranges::max(listing->entries, {}, count_ranks).name;
}

std::string read_slurm_job(client::Session& session, const std::string& job) {
  auto status = session.read_file(fmt::format("jobs/{}/0/status", job));
  if (!status) {
    if (const auto ranks = session.list_directory("jobs/" + job); ranks && !ranks->entries.empty())
      status = session.read_file(fmt::format("jobs/{}/{}/status", job, ranks->entries.front().name));
  }
  return std::string(status ? find_field(status->data, "slurm_job").value_or("") : "");
}

}  // namespace tgfs::stacks
