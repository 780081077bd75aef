#include "tgfs/stacks/crash_report.h"

#include <re2/re2.h>

#include <ranges>

#include "tgfs/stacks/sampling.h"

namespace tgfs::stacks {
namespace {

Result<Report> read_stacks(client::Session& session, const Options& options) {
  auto file = open_stacks(session, options);
  if (!file) return forward_error(file);
  auto report = sample_job(session, options, *file);
  if (report) complete_report(session, options, *file, *report);
  return report;
}

// Returns the stack of the thread that is at a breakpoint of `@crash`, which need not be the main thread.
std::optional<StackClass> read_held_stack(client::Session& session, Options options,
                                          const std::string& member) {
  static const re2::LazyRE2 held_function{
      R"((__GI_)?(abort|raise|gsignal|tgfs_announce_fatal_signal|ompi_mpi_abort|P?MPI_Abort)\b.*)"};
  options.ranks = member;
  options.cut.clear();
  options.shows_threads = true;
  for (StackClass& stack_class : read_stacks(session, options).value_or(Report()).classes) {
    if (RE2::FullMatch(stack_class.frames.back(), *held_function)) return std::move(stack_class);
  }
  return std::nullopt;
}

std::string explain_last_sample(const RankEvent& failure, const TimedSample& sample) {
  const std::chrono::duration<double> age = Clock::now() - sample.time;
  std::string text = fmt::format(
      "It could not be held, so the stacks are the last sample, from {:.1f} s earlier.", age.count());
  if (failure.detail == "SIGSEGV" || failure.detail == "SIGBUS" || failure.detail == "SIGFPE" ||
      failure.detail == "SIGILL") {
    text += fmt::format(
        " A hold needs a thread that is 50 ms old, and a handler of {} that calls abort or raise: start "
        "Python with PYTHONFAULTHANDLER=1, and others with LD_PRELOAD=libtgfs-crash.so.",
        failure.detail);
  }
  return text;
}

// Has the keys of a result without members.
Report make_empty_report(const Options& options) {
  Report report{.job = options.job};
  report.accounting = tools::make_report(
      {{"status", "partial"},
       {"member_count", 0},
       {"members", {{"ok", ""}, {"failed", ""}, {"timed_out", ""}, {"unknown", ""}, {"omitted", ""}}},
       {"errors", nlohmann::json::array()},
       {"missing_nodes", ""},
       {"missing_members", ""}});
  return report;
}

}  // namespace

std::string format_failure(const RankEvent& failure) {
  const std::string remark = failure.remark.empty() ? "" : "; " + failure.remark;
  if (failure.first_member.empty())
    return fmt::format("{} {}{}", format_ranks(failure.members), describe_event(failure), remark);
  const std::string others =
      failure.members == failure.first_member
          ? ""
          : (failure.is_ordered ? ", as the first of " : ", as one of ") + failure.members;
  return fmt::format("rank {}{}{} {}{}{}", failure.first_member, failure.host.empty() ? "" : " on ",
                     failure.host, describe_event(failure), others, remark);
}

Report build_crash_report(client::Session& session, const Options& options, const RankEvent& failure,
                          std::optional<TimedSample> last_sample) {
  Crash crash{.summary = format_failure(failure) + '.',
              .kind = failure.kind,
              .detail = failure.detail,
              .member = failure.first_member,
              .host = failure.host};
  const bool uses_last_sample = !failure.is_held() && last_sample;
  if (uses_last_sample) crash.summary += ' ' + explain_last_sample(failure, *last_sample);
  Result<Report> report = uses_last_sample ? std::move(last_sample->report) : read_stacks(session, options);
  if (!report) {
    crash.summary += " The stacks could not be read: " + report.error().message;
    report = make_empty_report(options);
  } else if (failure.is_held()) {
    crash.summary += " The stacks were read while it was held.";
  } else if (!uses_last_sample) {
    crash.summary += " The stacks were read after its end.";
  }
  const RangeSet rank = report->rank_names.parse_set(failure.first_member);
  const auto has_rank = [&](const StackClass& stack_class) {
    return !rank.empty() && stack_class.ranks.get_values().includes(rank);
  };
  if (const auto held =
          failure.is_held() ? read_held_stack(session, options, failure.first_member) : std::nullopt) {
    crash.frames = held->frames;
  } else if (const auto own = std::ranges::find_if(report->classes, has_rank); own != report->classes.end()) {
    crash.frames = own->frames;
  }
  report->crash = std::move(crash);
  return std::move(*report);
}

}  // namespace tgfs::stacks
