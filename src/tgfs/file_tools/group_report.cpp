#include "tgfs/file_tools/group_report.h"

#include <absl/strings/escaping.h>

#include "base/sets/name_table.h"

namespace tgfs::tools {
namespace {

// Adds `problem` for those of its names that no earlier problem has.
void add_unexplained_names(GroupReport& report, Problem problem) {
  if (problem.members.empty()) return;
  std::vector<NameRun> explained;
  for (const Problem& earlier : report.problems)
    std::ranges::move(parse_runs(earlier.members), std::back_inserter(explained));
  if (!explained.empty()) {
    const NameTable names(NameTable(std::move(explained)).find_missing(parse_runs(problem.members)));
    problem.members = names.format_names(RangeSet::from_range(0, names.size()));
  }
  if (!problem.members.empty()) report.problems.push_back(std::move(problem));
}

// Returns the value of the JSON string `text`, which lacks its quotes, unless it has an escape other than
// `\n`.
std::optional<std::string> unescape_lines(std::string_view text) {
  std::string lines;
  lines.reserve(text.size());
  for (size_t end = text.find('\\'); end != std::string_view::npos; end = text.find('\\')) {
    if (text.substr(end + 1, 1) != "n") return std::nullopt;
    lines.append(text.substr(0, end)).push_back('\n');
    text.remove_prefix(end + 2);
  }
  lines += text;
  return lines;
}

// Sets and stacks are most of a large result, and the JSON parser takes 10 ns a byte. So it gets the index of
// each instead. A class starts a line, which no string can.
nlohmann::json parse_document(const Bytes& bytes, std::vector<Bytes>& sets) {
  std::string_view text = bytes.view;
  const bool has_classes = text.find("\n  \"filter\": \"classes\",") != std::string_view::npos;
  if (!has_classes && text.find("\n  \"filter\": \"threads\",") == std::string_view::npos)
    return nlohmann::json::parse(text);
  std::string remainder;
  // If the string field `key` is next, `store_value` may take its text and return an index.
  const auto bypass_field = [&](std::string_view key, const auto& store_value) {
    const size_t end = text.starts_with(key) ? text.find('"', key.size() + 1) : std::string_view::npos;
    if (end == std::string_view::npos) return;
    const std::optional<size_t> index = store_value(text.substr(key.size() + 1, end - key.size() - 1));
    remainder += index ? fmt::format("{}{}", key, *index) : text.substr(0, end + 1);
    text.remove_prefix(end + 1);
  };
  constexpr std::string_view kItemStart = "\n    {";
  constexpr std::string_view kMembersKey = R"(, "members": )";
  constexpr size_t kMinBypassedSetBytes = 1024;
  std::vector<std::string> contents;
  text.remove_prefix(remainder.assign(text.substr(0, text.find("\n  \"result\": "))).size());
  for (size_t start = text.find(kItemStart); start != std::string_view::npos; start = text.find(kItemStart)) {
    // A string has a backslash before each of its quotes.
    const size_t key_start = std::min(text.find(kMembersKey, start), text.size());
    remainder += text.substr(0, key_start);
    text.remove_prefix(key_start);
    bypass_field(kMembersKey, [&](std::string_view set) -> std::optional<size_t> {
      if (set.size() < kMinBypassedSetBytes) return std::nullopt;
      sets.push_back({set, bytes.owner});
      return sets.size() - 1;
    });
    bypass_field(R"(, "content": )", [&](std::string_view escaped) -> std::optional<size_t> {
      std::optional<std::string> content = unescape_lines(escaped);
      if (!content) return std::nullopt;
      contents.push_back(std::move(*content));
      return contents.size() - 1;
    });
  }
  nlohmann::json document = nlohmann::json::parse(remainder += text);
  for (nlohmann::json& item : document.at("result")) {
    if (const auto content = item.find("content"); content != item.end() && content->is_number())
      *content = std::move(contents.at(*content));
  }
  return document;
}

}  // namespace

Result<GroupReport> parse_report(const Bytes& bytes) try {
  std::vector<Bytes> long_sets;
  GroupReport report = make_report(parse_document(bytes, long_sets));
  report.long_sets = std::move(long_sets);
  return report;
} catch (const nlohmann::json::exception& error) {
  return make_error(EBADMSG, "invalid result: {}", error.what());
}

std::vector<NameRun> parse_runs(const std::string& set) {
  return NameSet::parse(set).map(&NameSet::get_runs).value_or(std::vector<NameRun>());
}

GroupReport make_report(nlohmann::json document) {
  GroupReport report{std::move(document), {}};
  for (const nlohmann::json& error : report.document.at("errors")) {
    // A node whose open failed has no members.
    const char* key = error.value("members", "").empty() ? "nodes" : "members";
    report.problems.push_back({error.at(key), error.at("error"), error.at("message")});
  }
  add_unexplained_names(report,
                        {report.get_members("omitted"), "EMSGSIZE", "omitted: the result exceeds max_bytes"});
  add_unexplained_names(report,
                        {report.document.at("missing_nodes"), "EHOSTUNREACH", "missing from the group"});
  // "Not found" needs the answer of every node.
  const std::string missing_members = report.document.at("missing_members");
  add_unexplained_names(report, report.document.value("missing_nodes", "").empty()
                                    ? Problem{missing_members, "ENOENT", "not found"}
                                    : Problem{missing_members, "EHOSTUNREACH", "on no node that answered"});
  return report;
}

std::vector<ContentClass> GroupReport::get_classes() const {
  std::vector<ContentClass> classes;
  for (SharedClass& item : get_shared_classes())
    classes.push_back({item.count, std::string(item.members.view), std::move(item.content)});
  return classes;
}

std::vector<SharedClass> GroupReport::get_shared_classes() const {
  std::vector<SharedClass> classes;
  for (const nlohmann::json& item : document.at("result")) {
    const Bytes members = get_set(item.at("members"));
    classes.push_back({item.at("count"), members, item.value("content", "")});
    if (item.contains("content_base64"))
      absl::Base64Unescape(item.value("content_base64", ""), &classes.back().content);
  }
  return classes;
}

Result<GroupReport> read_report(client::File& file) { return file.read_shared().and_then(parse_report); }

Result<GroupReport> write_and_parse_report(client::File& file, std::string_view data, uint64_t offset) {
  return file.write_and_read_report(data, offset).and_then([](const client::Content& report) {
    return parse_report(make_bytes(report.data));
  });
}

}  // namespace tgfs::tools
