#include "tgfs/stacks/sampling.h"

#include <thread>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "runtime/session/private_file.h"
#include "tgfs/command/progress_line.h"
#include "tgfs/file_tools/omitted_members.h"
#include "tgfs/file_tools/selection.h"
#include "tgfs/stacks/ambiguous_ranks.h"
#include "tgfs/stacks/job_observer.h"
#include "tgfs/stacks/sample_merger.h"
#include "tgfs/stacks/suspect_devices.h"
#include "tgfs/stacks/suspect_hosts.h"
#include "tgfs/stacks/working_threads.h"

namespace tgfs::stacks {
namespace {

constexpr size_t kMaxRepresentativeCount = 1000;

// Returns the directories of `ranks`. For a few ranks, the path leads only to their nodes; its selectors
// apply in each pair of a node and a rank.
std::string select_ranks(client::File& stacks, const Options& options, const RankNames& names,
                         const RangeSet& ranks) {
  constexpr size_t kMaxLocatedRankCount = 128;
  const std::string rank_set = names.format_set(ranks);
  const std::string nodes =
      !options.group && ranks.size() <= kMaxLocatedRankCount ? stacks.find_nodes(rank_set).value_or("") : "";
  const std::string prefix = nodes.empty() ? "" : fmt::format("nodes/@{}/", escape_selector_set(nodes));
  return prefix + options.format_selection(rank_set);
}

// A class keeps no representative if its lowest rank does not answer.
void find_representatives(client::Session& session, const Options& options, client::File& stacks,
                          Report& report) {
  const auto classes =
      std::span(report.classes).first(std::min(report.classes.size(), kMaxRepresentativeCount));
  if (classes.empty()) return;
  RangeSet ranks;
  for (const StackClass& stack_class : classes) ranks.insert(stack_class.ranks.front());
  for (size_t index = 0; report.diagnosis && index < report.diagnosis->suspects.size(); ++index)
    ranks.insert(report.diagnosis->suspects[index].ranks.front());
  const std::string selection = select_ranks(stacks, options, report.rank_names, ranks);
  auto file = session.open_file(selection + ":format=json/status", O_RDONLY | TGFS_O_READ_AT_OPEN);
  const auto statuses = file.and_then(tools::read_report);
  if (!statuses)
    return print_diagnostic("cannot read the hosts and PIDs of the ranks: " + statuses.error().message);

  for (const tools::ContentClass& status : statuses->get_classes()) {
    const uint64_t member = options.group
                                ? report.rank_names.parse_set(status.members).front()
                                : parse_leading_number(status.members.substr(status.members.rfind('/') + 1));
    Representative representative{report.rank_names.get_rank(member)};
    representative.host = find_field(status.content, "node").value_or("");
    representative.pid = parse_leading_number(find_field(status.content, "pid").value_or(""));
    if (report.diagnosis) report.diagnosis->representatives[member] = representative;
    for (StackClass& stack_class : classes) {
      if (stack_class.ranks.front() == member) stack_class.representative = representative;
    }
  }
}

// Julia names the code that it generates only on request.
void print_julia_hint(const Report& report) {
  const bool needs_hint = std::ranges::any_of(report.classes, [](const StackClass& stack_class) {
    const auto& frames = stack_class.frames;
    return std::ranges::count(frames, "[anonymous]") > 0 &&
           std::ranges::any_of(frames, [](const std::string& frame) { return frame.starts_with("ijl_"); });
  });
  if (needs_hint)
    print_diagnostic("to see the names of Julia's functions, start the job with ENABLE_GDBLISTENER=1");
}

void complete_suspects(client::Session& session, Options options, client::File& stacks, Report& report) {
  find_suspect_hosts(stacks, report);
  if (report.diagnosis->suspects.empty()) return;
  diagnosis::Suspect& suspect = report.diagnosis->suspects.front();
  if (!report.diagnosis->find_representative(suspect)) return;
  const RangeSet rank = RangeSet::from_value(suspect.ranks.front());
  if (report.diagnosis->uses_gpus)
    describe_devices(session, select_ranks(stacks, options, report.rank_names, rank), suspect);
  options.timeout = "2m";  // The debugger loads every kernel of the process.
  if (options.shows_gpu_frames)
    append_kernel_frames(session, select_ranks(stacks, options, report.rank_names, rank), suspect);
}

}  // namespace

std::string make_stack_path(const Options& options, std::string selection) {
  const bool reads_threads = options.shows_threads || options.shows_children;
  if (reads_threads) selection += ":filter=threads";
  if (options.shows_children) selection += ":children=true";
  if (!options.cut.empty()) selection += tools::format_option("cut", options.cut);
  // Each sample alone would keep other IDs, which would look like movement.
  selection += options.merges_by_name ? ":function_ids=none" : ":function_ids=all";
  // The count of a stack that several threads have needs their ranks.
  if (!options.needs_class_ranks() && !reads_threads) selection += ":counts_only=true";
  return fmt::format("{}:format=json/{}{}{}", selection, options.shows_native_frames ? "native_" : "",
                     options.shows_threads ? "thread_stacks" : "stack", options.shows_lines ? "_source" : "");
}

Result<client::File> open_stacks(client::Session& session, const Options& options, int survey_flag) {
  const ProgressLine progress;
  progress.show_text("opening the job");
  // With `--stop` or several samples, the report shows the states at its end.
  const bool needs_states = options.format != "folded" && !options.stops_job && options.sample_count == 1;
  return session.open_file(
      make_stack_path(options, options.format_selection(options.ranks)),
      O_RDONLY | TGFS_O_READ_AT_OPEN | survey_flag | (needs_states ? kSurveyStatesFlag : 0));
}

Result<Report> sample_job(client::Session& session, const Options& options, client::File& file) {
  const auto make_path = [&](const std::string& ranks) {
    return make_stack_path(options, options.format_selection(ranks));
  };
  const ProgressLine progress;

  std::optional<Result<JobObserver>> observer;
  if (options.needs_diagnosis()) observer = JobObserver::open(session, options);

  SampleMerger merger(options.cut, options.make_rank_names());
  if (options.format == "folded" && options.sample_count > 1) merger.enable_weights();
  TimePoint next_sample_time;
  TimePoint end_time;
  for (uint32_t index = 0; index < options.sample_count; ++index) {
    // The first read may have waited for symbols.
    if (index == 1) end_time = Clock::now() + (options.sample_count - 1) * options.interval;
    const Duration delay = std::max(Clock::now() - next_sample_time, Duration());
    if (options.has_fixed_duration && index > 1 && Clock::now() + delay > end_time) break;
    std::this_thread::sleep_until(next_sample_time);
    next_sample_time = Clock::now() + options.interval;
    progress.show_text(fmt::format("reading sample {} of {}", index + 1, options.sample_count));
    auto result = tools::read_report(file);
    if (!result) return forward_error(result);
    merger.add_sample(tools::read_omitted_members(session, std::move(*result), make_path));
    if (!observer || !*observer) continue;
    if (const Status status = (*observer)->take_sample(); !status) observer = forward_error(status);
  }
  Report report = merger.take_report();
  report.job = options.job;
  if (needs_working_threads(options, report)) {
    if (!options.needs_class_ranks()) {
      Options with_ranks = options;
      with_ranks.format = "text";
      return open_stacks(session, with_ranks).and_then([&](client::File&& stacks) {
        return sample_job(session, with_ranks, stacks);
      });
    }
    append_working_threads(session, options, report);
  }
  prune_function_ids(report.classes);
  if (!observer) return report;
  // The stacks are a result by themselves.
  const auto diagnosis = observer->and_then(
      [&](JobObserver& value) { return finish_diagnosis(value, options, report.rank_names); });
  report.diagnosis =
      diagnosis ? *diagnosis
                : JobDiagnosis{{.summary = "The evidence could not be read: " + diagnosis.error().message}};
  if (diagnosis && !options.evidence_path.empty()) {
    if (const Status status = write_output_file(options.evidence_path, (*observer)->get_recording()); !status)
      return make_error(status.error().code, "--save-evidence: {}", status.error().message);
  }
  return report;
}

RangeSet find_stopped_ranks(client::Session& session, const Options& options, Report& report) {
  auto file = session.open_file(
      options.format_selection(options.ranks) + ":filter=grep:pattern=^state%3A stopped:format=json/status",
      O_RDONLY | TGFS_O_READ_AT_OPEN);
  const auto classes = file.and_then(tools::read_report).map(&tools::GroupReport::get_classes);
  if (!classes || classes->empty()) return {};
  return report.rank_names.parse_set(classes->front().members) & report.sampled_ranks;
}

void complete_report(client::Session& session, const Options& options, client::File& file, Report& report) {
  name_rank_candidates(session, options, report);
  print_julia_hint(report);
  if (report.diagnosis) add_failed_devices(session, options, report);
  if (options.format != "folded") {
    const std::optional<std::string> stopped = file.get_survey().value_or(JobSurvey()).stopped_members;
    report.stopped_ranks = stopped ? report.rank_names.parse_set(*stopped) & report.sampled_ranks
                                   : find_stopped_ranks(session, options, report);
  }
  if (options.format != "dot" && options.format != "folded")
    find_representatives(session, options, file, report);
  if (report.diagnosis) complete_suspects(session, options, file, report);
}

}  // namespace tgfs::stacks
