// The first failure among the events of a job's ranks. It does no I/O and reads no clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tgfs/stacks/rank_names.h"

namespace tgfs::stacks {

// An element of the JSON result of `events`.
struct RankEvent {
  std::string kind;
  std::string detail;
  std::string members;
  std::string first_member;
  double first_time = 0;    // By the clock of its host, when the node server noticed it.
  std::string host;         // Of `first_member`, or empty.
  bool is_ordered = false;  // All members are on `host`, whose kernel has ordered their exits.
  // Of a failure: the other ends that may be the first one or its cause, as a clause.
  std::string remark;

  bool is_exit() const { return kind == "exited" || kind == "killed"; }
  // Whether `break @crash` holds the members.
  bool is_held() const { return kind == "crash"; }
  bool is_abnormal_end() const { return (is_exit() || is_held()) && !detail.empty() && detail != "0"; }
  // Whether a script can cause or expect this end of its command: a status, or the signal of `timeout`.
  bool may_be_handled() const;
};

// Returns a predicate such as `was killed by SIGKILL`.
std::string describe_event(const RankEvent& event);

// Invariant: one end precedes another only if one kernel has ordered them, or if the second rank was seen
// alive after the first end had been received. Neither the clocks of two hosts nor the order of arrival
// count.
class FailureTracker {
 public:
  // `names` outlives it.
  explicit FailureTracker(RankNames& names) : names_(names) {}

  void add_event(const RankEvent& event);
  // `ranks` have been alive since the last `add_event`.
  void add_live_ranks(const RangeSet& ranks);
  // Forgets the ends of `ranks` that `may_be_handled`, which were those of a script's earlier commands.
  void remove_exit_statuses(const RangeSet& ranks);
  bool has_abnormal_end() const { return !ends_.empty(); }
  // Those that have outlived the first abnormal ends.
  const RangeSet& get_late_ranks() const { return late_ranks_; }
  // Returns the earliest crash, death by a signal, or exit with a status other than 0. A launcher that was
  // told to end the job first signals its ranks and then kills them, so nothing after such a signal is a
  // failure. `first_member` is empty if nothing tells several ranks apart, unless each has had a fault.
  // `silent_ranks` may have ended without an event.
  std::optional<RankEvent> get_failure(const RangeSet& silent_ranks = {}) const;
  // An earliest end by SIGTERM, SIGINT or SIGHUP.
  std::optional<RankEvent> get_termination() const;
  // Whether the failure is a rank's own, whichever events may still arrive. A launcher can notice a rank's
  // end, and kill the others, before the node server notices it.
  bool has_certain_failure() const;
  const RangeSet& get_ranks_without_status() const { return ranks_without_status_; }

 private:
  // Each of kEarly precedes each of kLate.
  enum class Phase : uint8_t { kEarly, kUnknown, kLate };

  struct RankEnd : RankEvent {
    RangeSet ranks;
    Phase phase = Phase::kEarly;

    // Whether its first rank precedes all ranks of `other`.
    bool is_before(const RankEnd& other) const;
  };
  using RankEnds = std::vector<const RankEnd*>;

  // Returns those of `ends` that none of them precedes.
  static RankEnds select_earliest(const RankEnds& ends);
  // Returns a clause for the ranks of `rivals` that are not in `failure`, or an empty string.
  std::string describe_rivals(const RankEnd& failure, const RankEnds& rivals) const;
  std::string describe_earlier_success(const RankEvent& event) const;

  RankNames& names_;
  std::vector<RankEnd> ends_;  // The abnormal ones.
  bool has_early_phase_ended_ = false;
  RangeSet late_ranks_;
  std::optional<RankEvent> first_success_;
  RangeSet ranks_without_status_;
};

// Returns `rank 3`, or `ranks 0-2`.
std::string format_ranks(const std::string& members);

}  // namespace tgfs::stacks
