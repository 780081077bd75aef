// Follows one run of one job for `tgfs watch`, and decides its first failure.
#pragma once

#include "tgfs/stacks/exit_reader.h"
#include "tgfs/stacks/watch_outcome.h"

namespace tgfs::stacks {

class JobEvents {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // Returns false to end `run`. With `is_idle`, only a node's return can change `result`.
    virtual bool update_result(const RunResult& result, bool is_idle) = 0;
    // Follows each listing of the ranks, until a failure.
    virtual void prepare_ranks(uint64_t pending_count, bool has_job_started) = 0;
    virtual void report_failure(const RankEvent& failure) = 0;
    virtual void print_message(const std::string& message) = 0;
  };

  // The arguments outlive it.
  JobEvents(client::Session& session, const Options& options, Listener& listener);

  // Returns once no further exit can be seen.
  RunResult run();

 private:
  // Returns whether no rank is missing.
  bool refresh_ranks();
  void add_event(const RankEvent& event, const RangeSet& command_ranks);
  // Whether the next program of a script is awaited at short intervals, since it may be brief.
  bool is_polling_script() const;
  bool is_finished() const;
  void decide_failure();
  void collect_exits();
  // Whether a script may yet run the program of the ranks of `failure`.
  bool may_script_continue(const RankEvent& failure);
  RunResult build_result() const;
  bool publish_result();

  Listener& listener_;
  const TimePoint start_time_ = Clock::now();
  TimePoint refresh_time_;
  RankNames names_;
  FailureTracker tracker_{names_};
  ExitReader reader_;
  RankStates listed_states_;  // Of the last listing that has had a result.
  int listing_error_code_ = 0;
  bool has_restarted_ = false;  // A rank has had a further process since a termination.
  RangeSet failed_command_ranks_;
  TimePoint command_exit_time_;
  TimePoint command_time_;  // When a failure's script last had a command.
  int absence_count_ = 0;   // Of successive decisions without a sign of that script.
  bool is_undecided_ = false;
  bool has_reported_ = false;
  bool has_printed_termination_ = false;
};

}  // namespace tgfs::stacks
