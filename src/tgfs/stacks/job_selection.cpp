#include "tgfs/stacks/job_selection.h"

#include <algorithm>

#include "provider/entry/basic_entries.h"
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

}  // namespace

std::string find_listed_job(std::span<const std::string> job_names, const std::string& requested_job) {
  const std::vector<std::string> matches = find_matches(job_names, requested_job);
  return matches.size() == 1 ? matches.front() : "";
}

Result<std::string> select_job(client::Session& session, const std::string& requested_job) {
  const auto listing = session.list_directory("jobs");
  if (!listing) return forward_error(listing);
  std::vector<std::string> job_names;
  for (const DirectoryEntry& job : listing->entries) job_names.push_back(job.name);
  const std::vector<std::string> matches = find_matches(job_names, requested_job);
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

}  // namespace tgfs::stacks
