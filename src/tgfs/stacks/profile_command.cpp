// `tgfs profile`, which shows where a job's ranks spend their time, and which of them the others wait for.
#include <thread>

#include "base/common/text.h"
#include "base/evidence/time_shares.h"
#include "runtime/session/private_file.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/stacks/flame_graph.h"
#include "tgfs/stacks/job_selection.h"
#include "tgfs/stacks/options.h"
#include "tgfs/stacks/stacks_command.h"
#include "tgfs/stacks/temporary_session.h"

namespace tgfs::stacks {
namespace {

using Json = nlohmann::json;

// The text shows the frames that have this share of some rank's time.
constexpr double kMinShownShare = 0.02;
constexpr size_t kMaxFrameBytes = 120;
// They precede the function of a thread of C, C++, Python or a pool of Python.
constexpr auto kThreadStartFrames =
    std::to_array<std::string_view>({"start_thread", "execute_native_thread_routine", "Thread._bootstrap",
                                     "Thread._bootstrap_inner", "Thread.run", "_worker", "_WorkItem.run"});

struct ProfileOptions : Options {
  Duration duration = std::chrono::seconds(10);
  bool shows_library_frames = false;
  std::string folded_path;
  std::string flame_graph_path;
};

// Returns the outermost frame in which one of `stragglers` spends about the most time beyond the other ranks'
// mean.
std::string find_excess_frame(const Json& profile, uint64_t rank_count, const std::string& stragglers) {
  RankNames names;
  const RangeSet straggler_ranks = names.parse_set(stragglers);
  using Candidate = std::pair<double, std::string>;
  std::vector<Candidate> candidates;  // Callers precede their callees.
  double max_excess = 0;
  // An empty text stands for the ranks that lack a frame.
  const auto is_straggler = [&](const Json& rank) { return straggler_ranks.includes(names.parse_set(rank)); };
  // Returns the share of a straggler, or an estimate of it, and the mean share of the other ranks.
  const auto compare_shares = [&](const Json& node) {
    const double mean_share = node.at("sum_us").get<double>() / profile.at("sum_us").get<double>();
    double share = mean_share;
    if (is_straggler(node.at("min_share_member"))) share = node.at("min_share");
    if (is_straggler(node.at("max_share_member"))) share = node.at("max_share");
    return std::pair(share,
                     std::max(mean_share - (share - mean_share) / static_cast<double>(rank_count - 1), 0.0));
  };
  const Json& frames = profile.at("frames");
  const auto kernel = std::ranges::find_if(
      frames, [](const Json& node) { return node.at("frame") == evidence::kKernelFrame; });
  const auto [kernel_share, other_kernel_share] =
      kernel == frames.end() ? std::pair(0.0, 0.0) : compare_shares(*kernel);
  double scale = 1;  // Makes up for the other ranks' waits for a CPU, which are outside the outermost frame.
  for (const Json& node : frames) {
    // Another marker, such as the wait for a CPU, is no work.
    const bool is_marker = node.at("depth") == 0 && node.at("own_us") == node.at("sum_us") &&
                           node.at("frame").get<std::string>().starts_with('[');
    if (node.at("depth") == 0) scale = 1;
    if (is_marker && node.at("frame") != evidence::kKernelFrame) continue;
    const auto [share, other_share] = compare_shares(node);
    if (!is_marker && node.at("depth") == 0 && node.at("count") == rank_count)
      scale = (share + kernel_share) / std::max(other_share + other_kernel_share, 1e-6);
    if (!is_straggler(node.at("max_share_member"))) continue;
    const double excess = share - scale * other_share;
    max_excess = std::max(max_excess, excess);
    candidates.emplace_back(excess, node.at("frame"));
  }
  std::erase_if(candidates,
                [max_excess](const auto& candidate) { return candidate.first <= 0.9 * max_excess; });
  // The function of an awaited thread says more than the wait for it.
  const auto thread_start = std::ranges::find(candidates, "start_thread", &Candidate::second);
  for (const auto first : {thread_start, candidates.begin()}) {
    const auto function = std::find_if(first, candidates.end(), [](const Candidate& candidate) {
      return !candidate.second.starts_with('[') &&
             std::ranges::count(kThreadStartFrames, candidate.second) == 0;
    });
    if (function != candidates.end()) return function->second;
  }
  return candidates.empty() ? "" : candidates.front().second;
}

// `outliers` is `stragglers` or `cpu_waiters`.
std::string describe_ranks(const Json& outliers) {
  const std::string ranks = outliers.at("members");
  const std::string nodes = outliers.at("nodes");
  return fmt::format("rank{} {} on {}", ranks.find_first_of(",-") == std::string::npos ? "" : "s", ranks,
                     nodes.empty() ? "an unknown host" : nodes);
}

std::string summarize_profile(const Json& profile, uint64_t rank_count) {
  const auto get_percent = [](const Json& share) {
    return fmt::format("{:.0f}%", 100 * share.get<double>());
  };
  const Json& stragglers = profile.at("stragglers");
  const Json& cpu_waiters = profile.at("cpu_waiters");
  const std::string min_wait = get_percent(stragglers.at("wait_share"));
  const std::string median_wait = get_percent(stragglers.at("median_wait_share"));
  if (stragglers.at("tested_count") < 2) return "No rank is named: that needs the samples of at least two.";
  if (cpu_waiters.value("are_awaited", false)) {
    return fmt::format(
        "The others wait for {}: up to {} of the time is a wait for a CPU there, and {} in the median rank. "
        "The cause is a lack of CPUs, so check the CPU binding and the host's load.",
        describe_ranks(cpu_waiters), get_percent(cpu_waiters.at("share")),
        get_percent(cpu_waiters.at("median_share")));
  }
  if (stragglers.value("has_equal_helpers", false)) {
    return "No rank stands out: some wait longer for their own threads or child processes, such as data "
           "loaders, but those have no more work than the other ranks'.";
  }
  if (!cpu_waiters.value("members", "").empty()) {
    return fmt::format(
        "No rank has provably more work than the others. The wait for a CPU takes up to {} of the time of "
        "{}, and "
        "{} in the median rank.",
        get_percent(cpu_waiters.at("share")), describe_ranks(cpu_waiters),
        get_percent(cpu_waiters.at("median_share")));
  }
  if (stragglers.value("members", "").empty()) {
    return fmt::format(
        "No rank stands out beyond the variation over time: the median rank spends {} of its time in "
        "communication, and none less than {}. These shares exclude waits for a CPU and unsampled time.",
        median_wait, min_wait);
  }
  const std::string frame = find_excess_frame(profile, rank_count, stragglers.at("members"));
  return fmt::format(
      "The others wait for {}: {} of the time is communication{} there, and {} in the median rank, excluding "
      "waits for a CPU.{}",
      describe_ranks(stragglers), min_wait, stragglers.at("counts_sleep") ? " or sleep" : "", median_wait,
      frame.empty()
          ? ""
          : fmt::format(" The extra time is in {}.",
                        frame == evidence::kKernelFrame
                            ? "system calls or page faults, whose callers only a privileged user can sample"
                            : frame));
}

std::string render_table(const Json& profile) {
  const auto format_extreme = [](const Json& share, const std::string& rank) {
    return fmt::format("{:4.0f}%{}", 100 * share.get<double>(), rank.empty() ? "" : " (" + rank + ")");
  };
  std::string text = fmt::format("{:>6}  {:<15}{:<15}frame\n", "mean", "  min (rank)", "  max (rank)");
  for (const Json& node : profile.at("frames")) {
    if (node.at("max_share").get<double>() < kMinShownShare) continue;
    const std::string frame = node.at("frame");
    text += fmt::format("{:5.1f}%  {:<14} {:<14} {}{}\n",
                        100 * node.at("sum_us").get<double>() / profile.at("sum_us").get<double>(),
                        format_extreme(node.at("min_share"), node.at("min_share_member")),
                        format_extreme(node.at("max_share"), node.at("max_share_member")),
                        std::string(node.at("depth").get<size_t>(), ' '),
                        escape_control_characters(
                            frame.size() > kMaxFrameBytes ? frame.substr(0, kMaxFrameBytes) + "..." : frame));
  }
  return text;
}

std::string fold_profile(const Json& profile) {
  std::vector<std::string> frames;
  std::string text;
  for (const Json& node : profile.at("frames")) {
    frames.resize(node.at("depth"));
    frames.push_back(escape_control_characters(node.at("frame").get<std::string>()));
    if (const uint64_t time = node.at("own_us"); time > 0)
      text += fmt::format("{} {}\n", fmt::join(frames, ";"), time);
  }
  return text;
}

Result<ExitStatus> profile_job(client::Session& session, ProfileOptions options) {
  const auto job = select_job(session, options.job);
  if (!job) return forward_error(job);
  options.job = *job;
  auto file =
      session.open_file(fmt::format("{}:filter=profile:library_frames={}:format=json/profile",
                                    options.format_selection(options.ranks), options.shows_library_frames));
  if (!file) return forward_error(file);
  // A node can name the frames only while a process has their files, and the job may end before the profile.
  Result<tools::GroupReport> report;
  const TimePoint start_time = Clock::now();
  const TimePoint end_time = start_time + options.duration;
  for (const Duration time : {options.duration / 8, options.duration / 2, options.duration}) {
    // After a slow first read, the second would only delay the last.
    if (time == options.duration / 2 && Clock::now() > end_time - options.duration / 4) continue;
    std::this_thread::sleep_until(start_time + time);
    if (report = tools::read_report(*file); !report) return forward_error(report);
  }
  tools::print_problems(report->problems);
  Json& profile = report->document.at("result");
  uint64_t rank_count = 0;
  for (const NameRun& run : tools::parse_runs(report->get_members("ok"))) rank_count += run.count;
  if (profile.at("frames").empty()) return make_error(ENODATA, "no rank of the job {} has a sample", *job);
  for (const char* key : {"stragglers", "cpu_waiters"}) {
    const std::string ranks = profile.at(key).at("members");
    profile[key]["nodes"] = ranks.empty() ? "" : file->find_nodes(ranks).value_or("");
  }
  const std::string summary = summarize_profile(profile, rank_count);
  report->document["job"] = *job;
  report->document["summary"] = summary;
  Status status = write_output(options.format == "json" ? report->document.dump(2) + '\n'
                               : options.format == "folded"
                                   ? fold_profile(profile)
                                   : escape_control_characters(summary) + "\n\n" + render_table(profile));
  if (status && !options.folded_path.empty())
    status = write_output_file(options.folded_path, fold_profile(profile));
  if (status && !options.flame_graph_path.empty())
    status = write_output_file(options.flame_graph_path, render_flame_graph(profile, summary));
  return status.map([&] { return get_exit_status(report->problems.empty()); });
}

Result<ExitStatus> run_profile(const CommandContext& context, const ProfileOptions& options) {
  for (const std::string& path : {options.folded_path, options.flame_graph_path}) {
    if (const Status status = path.empty() ? Status() : check_output_file(path); !status)
      return forward_error(status);
  }
  if (options.duration < std::chrono::seconds(1))
    return make_error(EINVAL, "--duration must be at least 1s, got {}", format_duration(options.duration));
  return run_in_session(context, options.launch_arguments,
                        [&](client::Session& session, const std::string& /*session_directory*/) {
                          return profile_job(session, options);
                        });
}

}  // namespace
}  // namespace tgfs::stacks

void tgfs::add_profile_command(CommandLine& command_line) {
  const auto options = std::make_shared<stacks::ProfileOptions>();
  CLI::App& command = command_line.add_command(
      "profile",
      "Samples a job, and shows where its ranks spend their time and which of them the others wait for.",
      [options](const CommandContext& context) { return stacks::run_profile(context, *options); });
  command.add_option("JOB", options->job, "A job's name. Default: the only job.");
  add_duration_option(command, "-d,--duration", options->duration, "The time to sample (default: 10s).");
  add_text_option(command, "--ranks", "SET", options->ranks, "The ranks (default: all).");
  command.add_flag("--no-cut", options->shows_library_frames, "Shows the frames inside communication calls.");
  command.add_option("--format", options->format, "text, json or folded.")
      ->type_name("FORMAT")
      ->check(CLI::IsMember({"text", "json", "folded"}).description(""));
  add_text_option(command, "--folded", "FILE", options->folded_path, "Also saves the folded stacks.");
  add_text_option(command, "--flame-graph", "FILE", options->flame_graph_path,
                  "Also saves a flame graph as SVG.");
  add_timeout_option(command, options->timeout);
  stacks::add_launch_options(command, options->launch_arguments);
}
