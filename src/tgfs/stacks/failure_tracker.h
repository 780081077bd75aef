// The first failure among the events of a job's ranks. It does no I/O and reads no clock.
#pragma once

#include <optional>
#include <string>

namespace tgfs::stacks {

// An element of the JSON result of `events`.
struct RankEvent {
  std::string kind;
  std::string detail;
  std::string members;
  std::string first_member;
  double first_time = 0;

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
  // failure.
  std::optional<RankEvent> get_failure() const;
  // The earliest end by SIGTERM, SIGINT or SIGHUP.
  const std::optional<RankEvent>& get_termination() const { return termination_; }
  bool has_unknown_status() const { return has_unknown_status_; }

 private:
  std::optional<RankEvent> failure_;
  std::optional<RankEvent> termination_;
  bool has_unknown_status_ = false;
};

}  // namespace tgfs::stacks
