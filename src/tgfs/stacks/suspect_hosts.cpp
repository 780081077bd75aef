#include "tgfs/stacks/suspect_hosts.h"

#include <set>

#include "base/sets/name_set.h"

namespace tgfs::stacks {
namespace {

using Names = std::set<std::string>;

Names expand_names(const std::string& text) {
  const auto names = NameSet::parse(text).map(&NameSet::expand);
  return names ? Names(names->begin(), names->end()) : Names();
}

Names find_hosts(client::File& file, Report& report, const RangeSet& ranks) {
  Names hosts = expand_names(file.find_nodes(report.rank_names.format_set(ranks)).value_or(""));
  // A rank that has exited is no member, but its node has reported its absence.
  for (const nlohmann::json& error : report.accounting.document.at("errors")) {
    const RangeSet members = report.rank_names.parse_set(error.value("members", ""));
    if (!members.empty() && ranks.includes(members)) hosts.merge(expand_names(error.value("nodes", "")));
  }
  return hosts;
}

std::string fold_hosts(const Names& hosts) { return fold_names(std::vector(hosts.begin(), hosts.end())); }

}  // namespace

void find_suspect_hosts(client::File& file, Report& report) {
  JobDiagnosis& diagnosis = *report.diagnosis;
  Names all_hosts;
  for (diagnosis::Suspect& suspect : diagnosis.suspects) {
    Names hosts = find_hosts(file, report, suspect.ranks);
    suspect.hosts = fold_hosts(hosts);
    if (diagnosis.suspect_ranks.includes(suspect.ranks)) all_hosts.merge(hosts);
  }
  // No node has reported these ranks, so they ran on the nodes that did not respond, or outside the session.
  const nlohmann::json& document = report.accounting.document;
  const RangeSet missing_ranks = report.rank_names.parse_set(document.value("missing_members", ""));
  const bool has_missing_suspect = !(missing_ranks & diagnosis.suspect_ranks).empty();
  if (has_missing_suspect) all_hosts.merge(expand_names(document.value("missing_nodes", "")));
  diagnosis.hosts = fold_hosts(all_hosts);
  diagnosis.has_shared_host =
      all_hosts.size() == 1 && diagnosis.suspect_ranks.size() > 1 && !has_missing_suspect;
}

}  // namespace tgfs::stacks
