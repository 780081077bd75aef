#include <absl/strings/str_replace.h>

#include <numeric>

#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "base/sets/abbreviation.h"
#include "tgfs/stacks/class_labels.h"
#include "tgfs/stacks/render.h"
#include "tgfs/stacks/saved_report.h"

namespace tgfs::stacks {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kPageTemplate =
#include "page.inc"
    ;

Json describe_ranks(const Report& report, const RankSet& ranks,
                    const std::optional<Representative>& process) {
  Json description = {{"count", ranks.size()},
                      {"members", ranks.format_ranks(report.rank_names).view},
                      {"representative", nullptr}};
  if (process)
    description["representative"] = {{"rank", process->rank}, {"host", process->host}, {"pid", process->pid}};
  return description;
}

Json describe_class(const Report& report, const StackClass& stack_class) {
  return describe_ranks(report, stack_class.ranks, stack_class.representative);
}

Json describe_remarks(const Report& report, std::span<const diagnosis::Remark> remarks) {
  Json items = Json::array();
  for (const diagnosis::Remark& remark : remarks)
    items.push_back({{"members", report.rank_names.format_set(remark.ranks)}, {"text", remark.text}});
  return items;
}

Json describe_diagnosis(const Report& report) {
  const JobDiagnosis& diagnosis = *report.diagnosis;
  Json suspects = Json::array();
  for (const diagnosis::Suspect& suspect : diagnosis.suspects) {
    suspects.push_back(describe_ranks(report, suspect.ranks, diagnosis.find_representative(suspect)));
    suspects.back()["hosts"] = suspect.hosts;
    suspects.back()["devices"] = suspect.devices;
    suspects.back()["reason"] = suspect.reason;
    suspects.back()["frames"] = suspect.frames;
  }
  Json waits = Json::array();
  for (const diagnosis::RankWait& wait : diagnosis.waits) {
    waits.push_back({{"members", report.rank_names.format_set(wait.ranks)},
                     {"waits_for", report.rank_names.format_set(wait.awaited_ranks)},
                     {"operation", wait.operation}});
  }
  return {{"verdict", get_verdict_name(diagnosis.verdict)},
          {"summary", diagnosis.summary},
          {"sample_count", diagnosis.sample_count},
          {"observed_ms", std::chrono::duration_cast<std::chrono::milliseconds>(diagnosis.duration).count()},
          {"suspects", std::move(suspects)},
          {"suspect_members", report.rank_names.format_set(diagnosis.suspect_ranks)},
          {"hosts", diagnosis.hosts},
          {"has_shared_host", diagnosis.has_shared_host},
          {"shared_communicator", report.rank_names.format_set(diagnosis.shared_communicator)},
          {"connections", describe_remarks(report, diagnosis.connections)},
          {"waits", std::move(waits)},
          {"other_activity", describe_remarks(report, diagnosis.other_activity)},
          {"unobserved", describe_remarks(report, diagnosis.unobserved)}};
}

Json describe_samples(const Report& report) {
  if (report.sample_count == 1) return {{"count", 1}};
  return {{"count", report.sample_count},
          {"moved", report.rank_names.format_set(report.moved_ranks)},
          {"unmoved", report.rank_names.format_set(report.unmoved_ranks)}};
}

// Has the layout of the result of the filter `tree`: one entry a frame.
Json describe_frames(const Report& report) {
  Json frames = Json::array();
  std::vector<size_t> last_frame_indexes;  // By node.
  for (const TreeNode& node : build_prefix_tree(report, /*range_count=*/0)) {
    Json parent = node.parent ? Json(last_frame_indexes[*node.parent]) : Json();
    const uint64_t count = node.rank_count;
    for (const std::string& frame : node.frames) {
      frames.push_back({{"frame", frame}, {"parent", parent}, {"count", count}, {"members", ""}});
      parent = frames.size() - 1;
    }
    if (node.ending_class != nullptr)
      frames.back()["members"] = node.ending_class->ranks.format_ranks(report.rank_names).view;
    last_frame_indexes.push_back(frames.size() - 1);
  }
  return frames;
}

// Returns a quoted label of left-justified lines.
std::string format_dot_label(std::span<const std::string> lines) {
  std::string label;
  for (const std::string& line : lines) label += escape_dot_label(line) + "\\l";
  return fmt::format("\"{}\"", label);
}

}  // namespace

std::string serialize_json(const Json& value, int indent) {
  return escape_json_controls(
             value.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace)) +
         '\n';
}

std::string fold_frames(const std::vector<std::string>& frames) {
  std::string text;
  for (const std::string& frame : frames) text += escape_folded_frame(frame) + ';';
  text.pop_back();
  return text;
}

std::string render_json(const Report& report) {
  const bool is_stalled = report.diagnosis && report.diagnosis->verdict == diagnosis::Verdict::kStalled;
  Json document = {{"version", is_stalled ? kStallReportVersion : kReportVersion}, {"job", report.job}};
  if (!report.session_id.empty()) document["session_id"] = report.session_id;
  if (const auto& crash = report.crash) {
    document["crash"] = {{"summary", crash->summary}, {"kind", crash->kind}, {"detail", crash->detail},
                         {"member", crash->member},   {"host", crash->host}, {"frames", crash->frames}};
  }
  if (report.diagnosis) document["diagnosis"] = describe_diagnosis(report);
  document.update(Json(report.accounting.document));
  document["stopped"] = report.rank_names.format_set(report.stopped_ranks);
  document["unstopped"] = report.rank_names.format_set(report.unstopped_ranks);
  document["samples"] = describe_samples(report);
  Json classes = Json::array();
  for (const StackClass& stack_class : report.classes) {
    classes.push_back(describe_class(report, stack_class));
    classes.back()["frames"] = stack_class.frames;
    if (!stack_class.digest.empty()) classes.back()["digest"] = stack_class.digest;
  }
  document["classes"] = std::move(classes);
  document["tree"] = describe_frames(report);
  return serialize_json(document, 2);
}

std::string render_html(const Report& report) {
  const std::vector<TreeNode> tree = build_prefix_tree(report, SIZE_MAX);
  const CallerMap callers = find_distinguishing_callers(tree);
  Json nodes = Json::array();
  for (const TreeNode& node : tree) {
    nodes.push_back(
        {{"frames", node.frames},
         {"parent", node.parent ? Json(*node.parent) : Json()},
         {"count", node.rank_count},
         {"members", report.rank_names.format_set(node.ranks)},
         {"ending", node.ending_class != nullptr ? describe_class(report, *node.ending_class) : Json()}});
    if (node.ending_class != nullptr) nodes.back()["ending"]["callers"] = callers.at(node.ending_class);
  }
  Json problems = Json::array();
  for (const tools::Problem& problem : report.accounting.problems) {
    problems.push_back(
        {{"members", problem.members},
         {"cause", fmt::format("{} ({})", escape_control_characters(problem.message), problem.error_name)}});
  }
  const Json data = {{"title", (report.crash ? report.crash->summary + ' ' : "") + format_title(report)},
                     {"crash_frames", report.crash ? Json(report.crash->frames) : Json::array()},
                     {"problems", std::move(problems)},
                     {"stopped", report.rank_names.format_set(report.stopped_ranks)},
                     {"unstopped", report.rank_names.format_set(report.unstopped_ranks)},
                     {"verdict", report.diagnosis ? format_verdict(*report.diagnosis) : ""},
                     {"diagnosis", report.diagnosis ? describe_diagnosis(report) : Json()},
                     {"samples", describe_samples(report)},
                     {"nodes", std::move(nodes)}};
  // Without `<`, no frame can end the script element or start a comment in it.
  const std::string script_text = absl::StrReplaceAll(serialize_json(data, -1), {{"<", "\\u003c"}});
  return absl::StrReplaceAll(kPageTemplate, {{"REPORT_DATA", script_text}});
}

std::string render_dot(const Report& report) {
  std::string text = fmt::format(
      "digraph stacks {{\n  label={};\n  labelloc=t;\n  node [shape=box, fontname=monospace];\n  root "
      "[shape=point];\n",
      format_dot_label(format_header_lines(report, /*is_abbreviated=*/true)));
  const std::vector<TreeNode> nodes = build_prefix_tree(report, kAbbreviationRangeCount);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const TreeNode& node = nodes[index];
    std::vector<std::string> lines(node.frames.begin(), node.frames.end());
    if (node.ending_class != nullptr)
      lines.push_back("innermost for " + format_abbreviated_set(report, node.ending_class->ranks));
    text += fmt::format("  n{} [label={}{}];\n", index, format_dot_label(lines),
                        node.ending_class != nullptr ? ", style=bold" : "");
    text += fmt::format(
        "  {} -> n{} [label={}];\n", node.parent ? fmt::format("n{}", *node.parent) : "root", index,
        format_dot_label(std::array{format_abbreviated_set(report, node.ranks, node.rank_count)}));
  }
  return text + "}\n";
}

std::string render_folded(const Report& report) {
  // In lowest terms, the weights of a job whose ranks do not move are its rank counts.
  uint64_t divisor = report.sample_count;
  for (const StackClass& stack_class : report.classes) divisor = std::gcd(divisor, stack_class.weight);
  std::string text;
  for (const StackClass& stack_class : report.classes)
    text += fmt::format("{} {}\n", fold_frames(stack_class.frames),
                        stack_class.weight != 0 ? stack_class.weight / divisor : stack_class.ranks.size());
  return text;
}

}  // namespace tgfs::stacks
