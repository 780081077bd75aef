#include "tgfs/file_tools/omitted_members.h"

#include "base/sets/name_table.h"

namespace tgfs::tools {
namespace {

using Json = nlohmann::json;

constexpr int kMaxReadCount = 8;

std::string fold_runs(std::vector<NameRun> runs) {
  const NameTable names(std::move(runs));
  return names.format_names(RangeSet::from_range(0, names.size()));
}

// `part` is a read of the omitted members of `document`. Those that it lacks have exited, and stay omitted.
void add_part(Json& document, Json part) {
  Json& members = document.at("members");
  const std::string earlier_omitted = members.at("omitted");
  std::vector<NameRun> omitted = parse_runs(earlier_omitted);
  for (const char* outcome : {"ok", "failed", "timed_out"}) {
    std::vector<NameRun> runs = parse_runs(part.at("members").at(outcome));
    omitted = NameTable(runs).find_missing(omitted);
    std::ranges::move(parse_runs(members.at(outcome)), std::back_inserter(runs));
    members[outcome] = fold_runs(std::move(runs));
  }
  members["omitted"] = fold_runs(std::move(omitted));

  auto& errors = document.at("errors").get_ref<Json::array_t&>();
  std::erase_if(errors, [&](const Json& error) { return error.at("members") == earlier_omitted; });
  for (Json& error : part.at("errors")) {
    if (std::ranges::find(errors, error) == errors.end()) errors.push_back(std::move(error));
  }
  const size_t first_index = document.at("result").size();
  for (Json& entry : part.at("result")) {
    if (const auto parent = entry.find("parent"); parent != entry.end() && parent->is_number())
      *parent = first_index + parent->get<size_t>();
    document.at("result").push_back(std::move(entry));
  }
  const auto is_empty = [](const Json& set) { return set.get_ref<const std::string&>().empty(); };
  if (errors.empty() && is_empty(members["omitted"]) && is_empty(document.at("missing_nodes")) &&
      is_empty(document.at("missing_members"))) {
    document["status"] = "complete";
  }
}

}  // namespace

GroupReport read_omitted_members(client::Session& session, GroupReport report,
                                 const std::function<std::string(const std::string& members)>& make_path) {
  for (int read_count = 1; read_count < kMaxReadCount && !report.get_members("omitted").empty();
       ++read_count) {
    auto file = session.open_file(make_path(report.get_members("omitted")));
    auto part = file.and_then(read_report);
    if (!part || part->get_members("ok").empty()) break;
    for (Json& entry : part->document.at("result")) {
      if (Json& set = entry.at("members"); set.is_number()) set = part->long_sets.at(set).view;
    }
    add_part(report.document, std::move(part->document));
    GroupReport merged = make_report(std::move(report.document));
    merged.long_sets = std::move(report.long_sets);
    report = std::move(merged);
  }
  return report;
}

}  // namespace tgfs::tools
