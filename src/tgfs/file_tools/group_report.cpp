#include "tgfs/file_tools/group_report.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace tgfs::tools {
namespace {

Result<GroupReport> parse_report(std::string_view text) try {
  GroupReport report{nlohmann::json::parse(text), {}};
  for (const nlohmann::json& error : report.document.at("errors")) {
    // A node whose open failed has no members.
    const char* key = error.value("members", "").empty() ? "nodes" : "members";
    report.problems.push_back({error.at(key), error.at("error"), error.at("message")});
  }
  const auto add_if_unexplained = [&](Problem problem) {
    if (problem.members.empty() ||
        std::ranges::count(report.problems, problem.members, &Problem::members) > 0)
      return;
    report.problems.push_back(std::move(problem));
  };
  add_if_unexplained({report.get_members("omitted"), "EMSGSIZE", "omitted: the result exceeds max_bytes"});
  add_if_unexplained({report.document.at("missing_nodes"), "EHOSTUNREACH", "missing from the group"});
  add_if_unexplained({report.document.at("missing_members"), "ENOENT", "not found"});
  return report;
} catch (const nlohmann::json::exception& error) {
  return make_error(EBADMSG, "invalid result: {}", error.what());
}

}  // namespace

std::vector<ContentClass> GroupReport::get_classes() const {
  std::vector<ContentClass> classes;
  for (const nlohmann::json& item : document.at("result")) {
    classes.push_back({item.at("count"), item.at("members"), item.value("content", "")});
    if (item.contains("content_base64"))
      absl::Base64Unescape(item.value("content_base64", ""), &classes.back().content);
  }
  return classes;
}

Result<GroupReport> read_report(client::File& file) { return file.read_all().and_then(parse_report); }

Result<GroupReport> write_and_parse_report(client::File& file, std::string_view data, uint64_t offset) {
  return file.write_and_read_report(data, offset).and_then([](const client::Content& report) {
    return parse_report(report.data);
  });
}

}  // namespace tgfs::tools
