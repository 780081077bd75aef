#include "tgfs/stacks/child_stacks.h"

#include <algorithm>

#include "base/common/parsing.h"
#include "tgfs/stacks/range_union.h"
#include "tgfs/stacks/sampling.h"

namespace tgfs::stacks {
namespace {

constexpr std::string_view kChildFrame = "[child process]";

// `members` has the names `RANK/INDEX`.
RangeSet parse_parent_ranks(const std::string& members) {
  RangeUnion ranks;
  for (const std::string& name : client::expand_set(members).value_or(std::vector<std::string>()))
    ranks.add_set(RangeSet::from_value(parse_leading_number(name)));
  return ranks.take_set();
}

// Puts each rank into one class, which is that of its main thread if `report` has all threads.
std::vector<StackClass> select_parent_classes(const Report& report) {
  std::vector<StackClass> classes = report.classes;
  std::stable_partition(classes.begin(), classes.end(),
                        [](const StackClass& item) { return item.frames.front() == "_start"; });
  RangeSet assigned_ranks;
  for (StackClass& stack_class : classes) {
    stack_class.ranks = stack_class.ranks.get_values() - assigned_ranks;
    assigned_ranks |= stack_class.ranks.get_values();
  }
  return classes;
}

}  // namespace

Status add_child_stacks(client::Session& session, const Options& options, const SampleMerger& merger,
                        Report& report) {
  const auto result =
      session.open_file(make_stack_path(options, options.format_selection(options.ranks) + "/children/@all"))
          .and_then([](client::File&& file) { return tools::read_report(file); });
  // No rank has a child. A silent node has made the report partial already.
  if (!result &&
      (result.error().code == ENOENT || (result.error().code == EHOSTUNREACH && !report.is_complete())))
    return {};
  if (!result) return forward_error(result);
  for (const tools::Problem& problem : result->problems) {
    if (problem.error_name == "ESRCH" || problem.error_name == "ENOENT") continue;  // Children come and go.
    report.accounting.problems.push_back(problem);
    report.accounting.document["errors"].push_back({{"members", problem.members},
                                                    {"nodes", ""},
                                                    {"error", problem.error_name},
                                                    {"message", problem.message}});
    report.accounting.document["status"] = "partial";
  }

  std::map<SampleMerger::Frames, RangeSet> ranks_by_stack;
  for (const tools::ContentClass& content_class : result->get_classes()) {
    for (const SampleMerger::Frames& frames : merger.parse_stacks(content_class.content))
      ranks_by_stack[frames] |= parse_parent_ranks(content_class.members);
  }
  for (const StackClass& parent : select_parent_classes(report)) {
    for (const auto& [frames, ranks] : ranks_by_stack) {
      StackClass child{parent.frames, parent.ranks.get_values() & ranks};
      if (child.ranks.empty()) continue;
      child.frames.emplace_back(kChildFrame);
      child.frames.insert(child.frames.end(), frames.begin(), frames.end());
      report.classes.push_back(std::move(child));
    }
  }
  std::ranges::stable_sort(report.classes, {}, [](const StackClass& item) {
    return std::pair(item.ranks.size(), item.ranks.front());
  });
  return {};
}

}  // namespace tgfs::stacks
