#include "tgfs/stacks/suspect_devices.h"

#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs::stacks {
namespace {

Result<std::string> read_member(client::Session& session, const std::string& selection,
                                std::string_view name) {
  auto file =
      session.open_file(fmt::format("{}:format=json/{}", selection, name), O_RDONLY | TGFS_O_READ_AT_OPEN);
  return file.and_then(tools::read_report)
      .and_then([](const tools::GroupReport& report) -> Result<std::string> {
        if (const auto classes = report.get_classes(); !classes.empty()) return classes.front().content;
        return make_error(EIO, "{}",
                          report.problems.empty() ? "no response" : report.problems.front().message);
      });
}

}  // namespace

void add_failed_devices(client::Session& session, const Options& options, Report& report) {
  JobDiagnosis& diagnosis = *report.diagnosis;
  if (!diagnosis.uses_gpus || diagnosis.verdict != diagnosis::Verdict::kStalled ||
      !diagnosis.suspect_ranks.empty())
    return;
  auto file = session.open_file(
      options.format_selection(options.ranks) + ":filter=grep:pattern=^errors%3A:format=json/gpu",
      O_RDONLY | TGFS_O_READ_AT_OPEN);
  const auto result = file.and_then(tools::read_report);
  if (!result) return;
  std::map<uint64_t, std::string> causes;  // By the lowest rank.
  RangeSet ranks;
  const auto add_ranks = [&](const std::string& members, std::string_view cause) {
    const RangeSet failed_ranks = report.rank_names.parse_set(members);
    if (!failed_ranks.empty()) causes.emplace(failed_ranks.front(), cause);
    ranks |= failed_ranks;
  };
  for (const tools::ContentClass& content_class : result->get_classes()) {
    for (std::string_view line : split_fields(content_class.content, '\n')) {
      if (consume_prefix(line, "errors: ") && line != "none") add_ranks(content_class.members, line);
    }
  }
  for (const nlohmann::json& error : result->document.at("errors")) {
    if (const std::string message = error.value("message", ""); message.starts_with("NVML"))
      add_ranks(error.value("members", ""), message);
  }
  if (ranks.empty() || 2 * ranks.size() > report.sampled_ranks.size()) return;
  const std::string first_rank = report.rank_names.format_set(RangeSet::from_value(ranks.front()));
  diagnosis.suspects.insert(
      diagnosis.suspects.begin(),
      {ranks, fmt::format("The GPU of rank {} has an error: {}.", first_rank, causes.begin()->second)});
  diagnosis.suspect_ranks = std::move(ranks);
}

void describe_devices(client::Session& session, const std::string& selection, diagnosis::Suspect& suspect) {
  std::vector<std::string>& devices = suspect.devices;
  const auto content = read_member(session, selection, "gpu");
  if (!content) return devices.push_back("GPU: " + content.error().message);
  for (std::string_view line : split_fields(*content, '\n')) {
    if (consume_prefix(line, "device: ")) {
      devices.push_back(fmt::format("GPU {}", line));
    } else if (!devices.empty() && consume_prefix(line, "utilization_percent: ")) {
      devices.back() += fmt::format(", {}% busy", line);
    } else if (!devices.empty() && (line.starts_with("throttling: ") || line.starts_with("errors: ")) &&
               !line.ends_with(": none")) {
      devices.back() += fmt::format("; {}", line);
    }
  }
}

void append_kernel_frames(client::Session& session, const std::string& selection,
                          diagnosis::Suspect& suspect) {
  const auto stack = read_member(session, selection, "gpu_stack");
  suspect.frames.push_back(stack ? "[GPU]" : fmt::format("[no GPU frames: {}]", stack.error().message));
  if (!stack) return;
  for (const std::string_view frame : split_fields(*stack, '\n')) suspect.frames.emplace_back(frame);
}

}  // namespace tgfs::stacks
