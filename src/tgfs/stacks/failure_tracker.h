// The first failure among the events of a job's ranks. It does no I/O and reads no clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace tgfs::stacks {

// An element of the JSON result of `events`.
struct RankEvent {
  std::string kind;
  std::string detail;
  std::string members;
  std::string first_member;
  double first_time = 0;      // By the clock of its host, when the node server noticed it.
  uint64_t result_index = 0;  // Of the read of `events` that has returned it.
  // Of a failure: the other ends that may be the first one or its cause, as a clause.
  std::string remark;

  bool is_exit() const { return kind == "exited" || kind == "killed"; }
  // Whether `break @crash` holds the members.
  bool is_held() const { return kind == "crash"; }
};

// Returns a predicate such as `was killed by SIGKILL`.
std::string describe_event(const RankEvent& event);

class FailureTracker {
 public:
  void add_event(const RankEvent& event);
  // Returns the earliest crash, death by a signal, or exit with a status other than 0. A launcher that was
  // told to end the job first signals its ranks and then kills them, so nothing after such a signal is a
  // failure. `first_member` is empty if several ranks were killed and nothing tells them apart.
  std::optional<RankEvent> get_failure() const;
  // The earliest end by SIGTERM, SIGINT or SIGHUP.
  std::optional<RankEvent> get_termination() const;
  // Whether the failure is a rank's own, whichever events may still arrive. A launcher can notice a rank's
  // end, and kill the others, before the node server notices it.
  bool has_certain_failure() const;
  const std::vector<std::string>& get_members_without_status() const { return members_without_status_; }

 private:
  std::string describe_earlier_success(const RankEvent& event) const;

  std::vector<RankEvent> failures_;
  std::optional<RankEvent> termination_;
  std::optional<RankEvent> first_success_;
  std::vector<std::string> members_without_status_;
};

// Returns `rank 3`, or `ranks 0-2`.
std::string format_ranks(const std::string& members);

}  // namespace tgfs::stacks
