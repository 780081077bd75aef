#include "tgfs/stacks/ambiguous_ranks.h"

#include "base/common/lines.h"
#include "base/sets/name_set.h"

namespace tgfs::stacks {
namespace {

constexpr size_t kMaxDescribedRankCount = 4;

// Each node's own directory of the job still has its candidate.
std::vector<std::string> list_candidates(client::Session& session, const Options& options,
                                         const std::string& nodes, std::span<const std::string> ranks) {
  auto file = session.open_file(fmt::format("nodes/@{}:format=json/{}/status", escape_selector_set(nodes),
                                            options.format_selection(fold_names(ranks))));
  const auto statuses = file.and_then(tools::read_report);
  std::vector<std::string> candidates;
  if (!statuses) return candidates;
  for (const tools::ContentClass& status : statuses->get_classes()) {
    const auto get_field = [&](std::string_view name) {
      return find_field(status.content, name).value_or("?");
    };
    candidates.push_back(
        fmt::format("rank {} as PID {} on {}", get_field("rank"), get_field("pid"), get_field("node")));
  }
  std::ranges::sort(candidates);
  return candidates;
}

}  // namespace

void name_rank_candidates(client::Session& session, const Options& options, Report& report) {
  for (nlohmann::json& error : report.accounting.document.at("errors")) {
    if (error.at("error") != "ENOTUNIQ") continue;
    std::vector<std::string> ranks =
        client::expand_set(error.at("members")).value_or(std::vector<std::string>());
    const bool has_more = ranks.size() > kMaxDescribedRankCount;
    if (has_more) ranks.resize(kMaxDescribedRankCount);
    const std::vector<std::string> candidates = list_candidates(session, options, error.at("nodes"), ranks);
    if (candidates.size() <= ranks.size())
      continue;  // One node has the candidates, and its message names them.
    const std::string message = fmt::format("ambiguous: the candidates are {}{}", fmt::join(candidates, ", "),
                                            has_more ? ", ..." : "");
    for (tools::Problem& problem : report.accounting.problems) {
      if (problem.message == error.at("message").get<std::string>()) problem.message = message;
    }
    error["message"] = message;
  }
}

}  // namespace tgfs::stacks
