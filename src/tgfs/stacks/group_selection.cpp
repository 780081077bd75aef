#include "tgfs/stacks/group_selection.h"

#include "base/common/lines.h"
#include "base/selectors/path.h"
#include "base/sets/abbreviation.h"
#include "tgfs/file_tools/group_report.h"

namespace tgfs::stacks {
namespace {

Result<std::string> create_pid_group(client::Session& session, const Options& options) {
  const auto nodes = session.list_directory("nodes");
  if (!nodes) return forward_error(nodes);
  if (nodes->entries.size() != 1 || !nodes->missing_nodes.empty()) {
    return make_error(
        EINVAL, "--pids needs a session of one node: add --hosts HOST, or use --group with a named group");
  }
  return session.create_group(fmt::format("nodes/{}/proc/@{}:timeout={}", nodes->entries.front().name,
                                          escape_selector_set(options.pids), options.timeout));
}

}  // namespace

std::string check_number_set(const std::string& text) {
  const auto numbers = parse_range_list(text);
  if (!numbers) return numbers.error().message;
  return numbers->empty() ? "the set is empty" : "";
}

void add_group_options(CLI::App& command, Options& options) {
  CLI::Option* group = add_text_option(command, "--group", "NAME", options.group_name,
                                       "Examines the processes of a named group instead of a job.");
  CLI::Option* pids = command
                          .add_option("--pids", options.pids,
                                      "Examines these processes, such as 4711-4714, instead of a job.")
                          ->type_name("SET")
                          ->check(check_number_set)
                          ->excludes(group);
  for (const char* name : {"JOB", "--ranks", "--children"}) {
    if (CLI::Option* option = command.get_option_no_throw(name)) option->excludes(group, pids);
  }
}

Status select_group(client::Session& session, Options& options) {
  const Result<std::string> path =
      options.pids.empty() ? "groups/" + options.group_name : create_pid_group(session, options);
  if (!path) return forward_error(path);
  const auto members = session.read_file(*path + "/members");
  if (!members) return forward_error(members);
  const auto selection = session.read_file(*path + "/select").and_then([](const client::Content& line) {
    return parse_path(trim_text(line.data));
  });
  if (!selection) return forward_error(selection);
  const std::vector<PathComponent>& components = selection->components;
  const bool is_rank_selection =
      components.size() == 3 && components[0].text == "jobs" && !components[1].is_selector;
  options.job = options.pids.empty() ? *path : "pids/" + options.pids;
  options.group = {
      .path = *path,
      .members = std::string(trim_text(members->data)),
      .is_rank_selection = is_rank_selection,
      .is_part_of_job = is_rank_selection && (components[2].names || !selection->options.where.empty())};
  return {};
}

Status check_member_names(client::Session& session, const Options& options) {
  if (!options.group || options.group->is_rank_selection) return {};
  auto file =
      session.open_file(options.format_selection("all") + ":filter=grep:pattern=^job%3A:format=json/status");
  const auto report = file.and_then(tools::read_report);
  if (!report) return forward_error(report);
  for (const tools::ContentClass& ranks : report->get_classes()) {
    if (const auto job = find_field(ranks.content, "job")) {
      return make_error(EINVAL, "the processes {} are ranks of the job '{}': name that job instead",
                        abbreviate_set(ranks.members), *job);
    }
  }
  return {};
}

}  // namespace tgfs::stacks
