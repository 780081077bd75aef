// A tool that opens, reads, writes and closes groups at random, sometimes without waiting for a result.
#pragma once

#include "simulator/recorder.h"

namespace tgfs::simulation {

class RandomClient {
 public:
  RandomClient(Scheduler& scheduler, Cluster& cluster, Recorder& recorder, bool has_bursts)
      : scheduler_(scheduler), cluster_(cluster), recorder_(recorder), has_bursts_(has_bursts) {}

  // Acts at random intervals until `end_time`, and calls `on_action` after each action.
  void schedule_actions(TimePoint end_time, const std::function<void()>& on_action);

 private:
  void run_action();
  void read_after_open(Operation& open);
  void schedule_read(Group& group, Duration max_delay = 20ms);
  // Opens and reads different ranks at nearly the same time.
  void open_burst();
  // These two issue equal calls at nearly the same time, which can share a trip.
  void repeat_open(const GroupSpec& spec);
  void read_similar_groups(const GroupSpec& spec);
  GroupSpec draw_spec();

  Scheduler& scheduler_;
  Cluster& cluster_;
  Recorder& recorder_;
  bool has_bursts_;
  std::vector<Group*> groups_;
  const Operation* last_operation_ = nullptr;
};

}  // namespace tgfs::simulation
