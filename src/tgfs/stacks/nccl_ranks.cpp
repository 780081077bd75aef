#include "tgfs/stacks/nccl_ranks.h"

#include <map>
#include <set>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "tgfs/file_tools/group_report.h"
#include "tgfs/file_tools/selection.h"

namespace tgfs::stacks {

namespace {

void resolve_nccl_ranks(client::Session& session, const Options& options, evidence::NcclReport& report) {
  constexpr size_t kMaxPatternBytes = 2048;  // It is a part of a path.
  std::set<std::string_view> process_ids;
  std::string pattern;
  for (const evidence::NcclOutlier& outlier : report.outliers) {
    // A `.` of an address matches more IDs, which the comparison below ignores.
    if (pattern.size() < kMaxPatternBytes && process_ids.insert(outlier.process_id).second)
      pattern += (pattern.empty() ? "" : "|") + outlier.process_id;
  }
  if (pattern.empty()) return;
  auto file = session.open_file(
      fmt::format("{}:filter=grep{}:format=json/nccl_id", options.format_selection(options.ranks),
                  tools::format_option("pattern", fmt::format("^({})$", pattern))),
      O_RDONLY | TGFS_O_READ_AT_OPEN);
  const auto classes = file.and_then(tools::read_report).map(&tools::GroupReport::get_classes);
  if (!classes) return;
  std::multimap<std::string_view, std::optional<int64_t>> ranks_by_id;
  for (const tools::ContentClass& content_class : *classes) {
    for (const std::string_view id : split_fields(content_class.content, '\n'))
      ranks_by_id.emplace(id, parse_unsigned<int64_t>(content_class.members));
  }
  for (evidence::NcclOutlier& outlier : report.outliers) {
    if (ranks_by_id.count(outlier.process_id) == 1)
      outlier.rank = ranks_by_id.find(outlier.process_id)->second;
  }
}

}  // namespace

evidence::NcclReport read_nccl_report(client::Session& session, const Options& options) {
  auto file = session.open_file(options.format_selection(options.ranks) + ":format=json/nccl_status",
                                O_RDONLY | TGFS_O_READ_AT_OPEN);
  const auto classes = file.and_then(tools::read_report).map(&tools::GroupReport::get_classes);
  if (!classes) return {};
  for (const tools::ContentClass& content_class : *classes) {
    auto communication = evidence::parse_communication(content_class.content);
    if (!communication || communication->nccl.outliers.empty()) continue;
    resolve_nccl_ranks(session, options, communication->nccl);
    return std::move(communication->nccl);
  }
  return {};
}

void add_nccl_status_option(CLI::App& command, Options& options) {
  command.add_flag("--nccl-status", options.reads_nccl_status,
                   "Asks NCCL which rank lags. That can crash a job that is creating a communicator.");
}

}  // namespace tgfs::stacks
