#include "tgfs/stacks/job_events.h"

#include <thread>

#include "tgfs/stacks/crash_report.h"

namespace tgfs::stacks {
namespace {

using namespace std::chrono_literals;

// Of the search for new ranks and libraries, and of the sample that is kept for a rank that cannot be held.
constexpr Duration kRefreshInterval = 10s;
// At the start, and while ranks exit or are lost.
constexpr Duration kShortRefreshInterval = 1s;
// Ranks start, and load their libraries, within about this time of the first.
constexpr Duration kStartDuration = 10s;
constexpr Duration kMaxStartWait = 3s;
constexpr Duration kRetryInterval = 100ms;
// For the ends that a launcher's reaction may have overtaken.
constexpr Duration kFailureDelay = 300ms;
// Between two commands of a script. The orphan of a rank looks like its script, and may never exit.
constexpr Duration kMaxCommandDelay = 30s;
// A rank can be absent for other causes at the moment in which its script starts a command.
constexpr int kMinAbsenceCount = 4;

}  // namespace

JobEvents::JobEvents(client::Session& session, const Options& options, Listener& listener)
    : listener_(listener),
      reader_(
          names_, [&session, &options, this] { return open_rank_group(session, options, names_); },
          std::bind_front(&JobEvents::add_event, this)) {}

RunResult JobEvents::run() {
  // No event is read meanwhile, but none is lost. Any dead node makes a job that has ended unreachable.
  while (!refresh_ranks() && publish_result() &&
         (Clock::now() < start_time_ + kMaxStartWait ||
          (!reader_.has_opened_group() && is_transient_failure(listing_error_code_) &&
           listing_error_code_ != EHOSTUNREACH)))
    std::this_thread::sleep_for(kRetryInterval);
  for (decide_failure(); !is_finished() && publish_result(); decide_failure()) {
    const RangeSet lost_ranks = reader_.get_lost_ranks();
    if (reader_.get_pending_ranks().empty() || is_polling_script()) {
      std::this_thread::sleep_for(is_polling_script() ? kRetryInterval : kShortRefreshInterval);
      refresh_ranks();
      continue;
    }
    if (!reader_.read_events()) std::this_thread::sleep_for(kRetryInterval);
    decide_failure();
    if (!has_reported_ && (Clock::now() >= refresh_time_ || reader_.get_lost_ranks() != lost_ranks))
      refresh_ranks();
  }
  const RunResult result = build_result();
  if (has_reported_ || !reader_.has_opened_group()) return result;
  if (const RangeSet ranks = reader_.get_unseen_ranks(); !ranks.empty()) {
    listener_.print_message(
        fmt::format("{} had exited before the watch found the job, with an unknown status",
                    format_ranks(names_.format_set(ranks))));
  }
  if (const RangeSet& ranks = tracker_.get_ranks_without_status(); !ranks.empty()) {
    listener_.print_message(
        fmt::format("the exit status of some ranks is unknown: {}. Linux withholds it if a rank is not "
                    "dumpable, and before 6.15 if its launcher takes it first",
                    names_.format_set(ranks)));
  }
  return result;
}

bool JobEvents::refresh_ranks() {
  const RangeSet exited_ranks = reader_.get_exited_ranks();
  // The listing may still have the process whose exit this call delivers.
  const RangeSet failed_command_ranks = failed_command_ranks_;
  const bool was_terminated =
      has_printed_termination_ && reader_.get_pending_ranks() == reader_.get_unreachable_ranks();
  const Result<RankStates> states = reader_.refresh_ranks();
  listing_error_code_ = states ? 0 : states.error().code;
  reader_.read_found_exits();
  if (states) {
    listed_states_ = *states;
    has_restarted_ |= was_terminated && !(states->live_ranks & exited_ranks).empty();
    const RangeSet program_ranks = states->program_ranks & failed_command_ranks;
    tracker_.remove_exit_statuses(program_ranks);
    failed_command_ranks_ -= program_ranks;
    has_printed_termination_ &= tracker_.get_termination().has_value();
  } else if (!is_transient_failure(listing_error_code_)) {
    listed_states_ = {.has_remainder = describes_remainder(states.error().message)};
  }
  if (states && !states->live_ranks.empty() && !has_reported_ && !is_polling_script())
    listener_.prepare_ranks(reader_.get_pending_ranks().size(), Clock::now() > start_time_ + kMaxStartWait);
  const bool is_changing = Clock::now() < start_time_ + kStartDuration || !failed_command_ranks_.empty() ||
                           listed_states_.has_remainder ||
                           (!states && is_transient_failure(listing_error_code_));
  refresh_time_ = Clock::now() + (is_changing ? kShortRefreshInterval : kRefreshInterval);
  return states ? states->is_complete || states->live_ranks.empty() : listing_error_code_ == ENOENT;
}

void JobEvents::add_event(const RankEvent& event, const RangeSet& command_ranks) {
  tracker_.add_event(event);
  if (!event.is_exit()) return;
  refresh_time_ = std::min(refresh_time_, Clock::now() + kShortRefreshInterval);
  const RangeSet ranks = names_.parse_set(event.members);
  if (event.may_be_handled()) {
    failed_command_ranks_ |= ranks & command_ranks;
    command_exit_time_ = command_time_ = Clock::now();
  }
}

bool JobEvents::is_polling_script() const {
  return !has_reported_ && !has_printed_termination_ && !failed_command_ranks_.empty() &&
         Clock::now() < command_exit_time_ + kMaxStartWait;
}

bool JobEvents::is_finished() const {
  const RangeSet pending_ranks = reader_.get_pending_ranks();
  if (has_reported_) return pending_ranks == reader_.get_unreachable_ranks();
  if (has_restarted_) return true;
  // A lost rank may still run.
  const bool may_find_ranks =
      is_transient_failure(listing_error_code_) || !listed_states_.unreachable_ranks.empty();
  return pending_ranks.empty() && !is_undecided_ && (reader_.get_lost_ranks().empty() || !may_find_ranks);
}

void JobEvents::decide_failure() {
  const bool was_undecided = std::exchange(is_undecided_, false);
  if (has_reported_ || !tracker_.has_abnormal_end()) return;
  if (!tracker_.has_certain_failure() && !tracker_.get_late_ranks().includes(reader_.get_pending_ranks()))
    collect_exits();
  if (has_printed_termination_ && !tracker_.get_failure()) return;
  if (!tracker_.has_certain_failure() && !was_undecided && !reader_.get_pending_ranks().empty()) {
    std::this_thread::sleep_for(kFailureDelay);
    collect_exits();
  }
  if (!was_undecided && !failed_command_ranks_.empty() && !tracker_.has_certain_failure()) {
    refresh_ranks();
    collect_exits();
  }
  const RangeSet silent_ranks =
      (reader_.get_pending_ranks() - tracker_.get_late_ranks()) | reader_.get_lost_ranks();
  if (const auto failure = tracker_.get_failure(silent_ranks)) {
    is_undecided_ = !tracker_.has_certain_failure() && may_script_continue(*failure);
    has_reported_ = !is_undecided_;
    if (has_reported_) listener_.report_failure(*failure);
  } else if (const auto termination = tracker_.get_termination();
             termination && !std::exchange(has_printed_termination_, true)) {
    listener_.print_message(format_failure(*termination));
  }
}

void JobEvents::collect_exits() {
  reader_.read_states();
  tracker_.add_live_ranks(reader_.get_live_ranks());
  reader_.read_found_exits();
}

bool JobEvents::may_script_continue(const RankEvent& failure) {
  const RangeSet ranks = names_.parse_set(failure.members);
  if (!failed_command_ranks_.includes(ranks)) return false;
  const bool has_command = listed_states_.live_ranks.includes(ranks);
  if (has_command) command_time_ = Clock::now();
  absence_count_ = has_command || listed_states_.has_remainder ? 0 : absence_count_ + 1;
  return absence_count_ < kMinAbsenceCount && Clock::now() < command_time_ + kMaxCommandDelay;
}

RunResult JobEvents::build_result() const {
  const bool has_all_statuses =
      !reader_.get_exited_ranks().empty() && tracker_.get_ranks_without_status().empty();
  RunResult result{
      .has_failed = has_reported_,
      .has_succeeded = has_all_statuses && !tracker_.has_abnormal_end(),
      .has_opened_events = reader_.has_opened_group(),
      .was_unreachable = !reader_.has_opened_group() && is_transient_failure(listing_error_code_)};
  if (has_reported_ || !reader_.has_opened_group()) return result;
  result.lost_ranks = names_.format_set(reader_.get_lost_ranks());
  result.unreachable_ranks = names_.format_set(reader_.get_unreachable_ranks());
  return result;
}

bool JobEvents::publish_result() {
  // A process that is no longer listed, such as the wrapper of a rank, does not prolong the job.
  const RangeSet running_ranks = reader_.get_pending_ranks() - reader_.get_unreachable_ranks() -
                                 (reader_.get_live_ranks() - listed_states_.live_ranks);
  const bool is_idle = has_reported_ || (running_ranks.empty() && !is_undecided_);
  return listener_.update_result(build_result(), is_idle);
}

}  // namespace tgfs::stacks
