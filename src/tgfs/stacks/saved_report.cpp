#include "tgfs/stacks/saved_report.h"

#include <sstream>

#include "base/common/file_descriptor.h"
#include "base/common/text.h"
#include "base/sets/name_set.h"
#include "base/sets/range_union.h"

namespace tgfs::stacks {
namespace {

using Json = nlohmann::json;

// Each function throws std::exception for a missing key or a wrong value. None throws inside an aggregate
// initializer, whose members GCC 12 can then destroy twice.
RangeSet parse_ranks(Report& report, const std::string& text) {
  if (const auto names = NameSet::parse(text); !text.empty() && !names)
    throw std::runtime_error(names.error().message);
  return report.rank_names.parse_set(text);
}

std::optional<Representative> parse_representative(const Json& process) {
  if (process.is_null()) return std::nullopt;
  Representative result;
  process.at("rank").get_to(result.rank);
  process.at("host").get_to(result.host);
  process.at("pid").get_to(result.pid);
  return result;
}

diagnosis::Verdict parse_verdict(const std::string& name) {
  using enum diagnosis::Verdict;
  for (const diagnosis::Verdict verdict : {kUndetermined, kHung, kProgressing, kStalled}) {
    if (name == get_verdict_name(verdict)) return verdict;
  }
  throw std::runtime_error(fmt::format("the verdict '{}' is unknown", name));
}

std::vector<diagnosis::Remark> parse_remarks(Report& report, const Json& items) {
  std::vector<diagnosis::Remark> remarks;
  for (const Json& item : items) {
    diagnosis::Remark& remark = remarks.emplace_back();
    remark.ranks = parse_ranks(report, item.at("members"));
    item.at("text").get_to(remark.text);
  }
  return remarks;
}

JobDiagnosis parse_diagnosis(Report& report, const Json& document) {
  JobDiagnosis result;
  document.at("summary").get_to(result.summary);
  document.at("sample_count").get_to(result.sample_count);
  result.duration = std::chrono::milliseconds(document.at("observed_ms").get<uint32_t>());
  result.verdict = parse_verdict(document.at("verdict"));
  result.other_activity = parse_remarks(report, document.value("other_activity", Json::array()));
  result.unobserved = parse_remarks(report, document.value("unobserved", Json::array()));
  result.connections = parse_remarks(report, document.value("connections", Json::array()));
  result.suspect_ranks = parse_ranks(report, document.value("suspect_members", ""));
  result.hosts = document.value("hosts", "");
  result.has_shared_host = document.value("has_shared_host", false);
  result.shared_communicator = parse_ranks(report, document.value("shared_communicator", ""));
  for (const Json& item : document.at("suspects")) {
    const RangeSet ranks = parse_ranks(report, item.at("members"));
    if (ranks.empty()) throw std::runtime_error("a suspect has no members");
    diagnosis::Suspect& suspect = result.suspects.emplace_back(diagnosis::Suspect{ranks});
    suspect.hosts = item.value("hosts", "");
    suspect.devices = item.value("devices", std::vector<std::string>());
    item.at("reason").get_to(suspect.reason);
    item.at("frames").get_to(suspect.frames);
    if (const auto process = parse_representative(item.at("representative")))
      result.representatives[ranks.front()] = *process;
  }
  for (const Json& item : document.value("waits", Json::array())) {
    diagnosis::RankWait& wait = result.waits.emplace_back();
    wait.ranks = parse_ranks(report, item.at("members"));
    wait.awaited_ranks = parse_ranks(report, item.at("waits_for"));
    item.at("operation").get_to(wait.operation);
  }
  return result;
}

Crash parse_crash(const Json& document) {
  Crash crash;
  document.at("summary").get_to(crash.summary);
  document.at("kind").get_to(crash.kind);
  document.at("detail").get_to(crash.detail);
  document.at("member").get_to(crash.member);
  document.at("host").get_to(crash.host);
  document.at("frames").get_to(crash.frames);
  return crash;
}

Report parse_saved_report(Json document) {
  Report report;
  document.at("job").get_to(report.job);
  report.session_id = document.value("session_id", "");
  document.at("samples").at("count").get_to(report.sample_count);
  RangeUnion sampled_ranks;
  for (const Json& item : document.at("classes")) {
    StackClass& stack_class = report.classes.emplace_back();
    item.at("frames").get_to(stack_class.frames);
    stack_class.digest = item.value("digest", "");
    stack_class.ranks = parse_ranks(report, item.at("members"));
    stack_class.representative = parse_representative(item.at("representative"));
    if (stack_class.frames.empty() || stack_class.ranks.empty())
      throw std::runtime_error("a class has no frames or no members");
    for (std::string& frame : stack_class.frames) frame = escape_control_characters(frame);
    sampled_ranks.add_set(stack_class.ranks.get_values());
  }
  report.sampled_ranks = sampled_ranks.take_set();
  report.moved_ranks = parse_ranks(report, document.at("samples").value("moved", ""));
  report.unmoved_ranks = parse_ranks(report, document.at("samples").value("unmoved", ""));
  report.stopped_ranks = parse_ranks(report, document.value("stopped", ""));
  report.unstopped_ranks = parse_ranks(report, document.value("unstopped", ""));
  if (document.contains("crash")) report.crash = parse_crash(document.at("crash"));
  if (document.contains("diagnosis")) report.diagnosis = parse_diagnosis(report, document.at("diagnosis"));

  for (const char* key : {"version", "job", "session_id", "crash", "diagnosis", "stopped", "unstopped",
                          "samples", "classes", "tree"})
    document.erase(key);
  if (!document.at("status").is_string()) throw std::runtime_error("status is not a string");
  report.accounting = tools::make_report(std::move(document));
  return report;
}

}  // namespace

Result<Report> load_report(const std::string& path) try {
  auto text = read_file(path);
  if (!text) return forward_error(text);
  // `tgfs watch` appends its reports to a stream, and the last one is current.
  std::istringstream stream(std::move(*text));
  Json document;
  do {
    stream >> document;
  } while (!(stream >> std::ws).eof());
  if (const uint64_t version = document.value("version", 1); version > kStallReportVersion) {
    return make_error(ENOTSUP, "{}: the report has version {}, and this tgfs reads versions up to {}", path,
                      version, kStallReportVersion);
  }
  return parse_saved_report(std::move(document));
} catch (const std::exception& error) {
  return make_error(EINVAL, "{}: not a report of `tgfs stacks --format json`: {}", path, error.what());
}

}  // namespace tgfs::stacks
