#include "tgfs/launch/host_list.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <re2/re2.h>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "base/sets/balanced_tree.h"
#include "base/sets/name_set.h"

namespace tgfs {
namespace {

// Removes `,ib` from `cn1 features=gpu,ib`. After a number, or if the line repeats the attribute, as in
// `cn1 user=a,cn2 user=b`, a host follows the comma.
void remove_value_lists(std::string& line) {
  static const RE2 kValueList(R"(\s([\w-]+)\s*=\s*[^\s,\d][^\s,]*(,\S*))");
  re2::StringPiece input = line;
  re2::StringPiece list;
  std::string name;
  while (RE2::FindAndConsume(&input, kValueList, &name, &list)) {
    if (RE2::PartialMatch(line, fmt::format(R"(\s{0}\s*=.*\s{0}\s*=)", name))) continue;
    std::fill_n(line.begin() + (list.data() - line.data()), list.size(), ' ');
  }
}

// Returns the hosts of one line as a comma-separated set.
Result<std::string> normalize_line(std::string line) {
  // A comma ends the value, except in a list of numbers such as `binding=user:0,1`.
  static const RE2 kAttribute(R"((?:\s[\w-]+\s*=\s*|(:\d+):\w+=)[^\s,]*(?:,\d[\d:+*-]*)*(\s|,|$))");
  static const RE2 kColonInBrackets(R"(\[[^\]]*:)");
  static const RE2 kSlotCount(R"(([^\s,:]):\d+(\s|,|$))");
  // LSF's `cn1 4 cn2 4`, and Grid Engine's `cn1 4 all.q@cn1 UNDEFINED`.
  static const RE2 kSeparateSlotCount(
      R"(([A-Za-z.\]][\w.-]*)\s+(?:0|[1-9]\d*)(\s+\S+@\S+(\s+\S+)?$)?(\s|,|$))");
  static const RE2 kSeparators(R"([\s,]+)");
  line = line.substr(0, line.find('#'));
  remove_value_lists(line);
  absl::StripAsciiWhitespace(&line);
  // A match includes the separator with which the next one starts.
  while (RE2::GlobalReplace(&line, kAttribute, R"(\1\2)") > 0) {
  }
  if (RE2::PartialMatch(line, kColonInBrackets))
    return make_error(EINVAL, "\"{}\" has a colon in brackets; write a range as cn[01-03]", line);
  RE2::GlobalReplace(&line, kSlotCount, R"(\1\2)");
  RE2::GlobalReplace(&line, kSeparateSlotCount, R"(\1,)");
  RE2::GlobalReplace(&line, kSeparators, ",");
  return std::string(absl::StripSuffix(absl::StripPrefix(line, ","), ","));
}

Result<HostList> parse_host_line(const std::string& line) {
  // A leading `-` would make the name an option of ssh.
  static const RE2 kHostName(R"(\w[\w.-]{0,252})");
  const Result<std::string> set_text = normalize_line(line);
  if (!set_text) return forward_error(set_text);
  if (set_text->empty()) return HostList{};
  const Result<NameSet> names = NameSet::parse(*set_text);
  if (!names) return forward_error(names);
  size_t host_count = 0;
  for (const NameRun& run : names->get_runs()) host_count += run.count;
  if (host_count > kMaxHostCount) return make_error(EINVAL, "more than {} hosts", kMaxHostCount);
  HostList hosts = names->expand();
  for (const std::string& host : hosts) {
    if (!RE2::FullMatch(host, kHostName))
      return make_error(EINVAL, "\"{}\" is not a host name or IPv4 address", host);
  }
  return hosts;
}

}  // namespace

Result<HostList> parse_host_list(std::string_view text) {
  consume_prefix(text, kByteOrderMark);
  if (text.find('\0') != std::string_view::npos) return make_error(EINVAL, "the text is not UTF-8");
  std::string unix_text(text);
  RE2::GlobalReplace(&unix_text, "\r\n?", "\n");
  const std::vector<std::string> lines = absl::StrSplit(unix_text, '\n');
  HostList hosts;
  absl::flat_hash_set<std::string> known_hosts;
  for (size_t index = 0; index < lines.size(); ++index) {
    const Result<HostList> line_hosts = parse_host_line(lines[index]);
    if (!line_hosts) return make_error(EINVAL, "line {}: {}", index + 1, line_hosts.error().message);
    for (const std::string& host : *line_hosts) {
      if (known_hosts.insert(absl::AsciiStrToLower(host)).second) hosts.push_back(host);
    }
    if (hosts.size() > kMaxHostCount) return make_error(EINVAL, "more than {} hosts", kMaxHostCount);
  }
  if (hosts.empty()) return make_error(EINVAL, "no host is listed");
  return hosts;
}

std::vector<HostList> split_into_subtrees(const HostList& hosts, uint32_t fan_out) {
  std::vector<HostList> subtrees;
  for (const auto group : split_evenly(hosts, compute_level_sizes(hosts.size(), fan_out).front()))
    subtrees.emplace_back(group.begin(), group.end());
  return subtrees;
}

HostList choose_relay_hosts(const HostList& hosts, size_t relay_count) {
  HostList relay_hosts;
  for (const auto group : split_evenly(hosts, std::min(relay_count, hosts.size())))
    relay_hosts.push_back(group.front());
  return relay_hosts;
}

}  // namespace tgfs
