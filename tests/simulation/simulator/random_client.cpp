#include "simulator/random_client.h"

#include "simulator/lookup_client.h"

namespace tgfs::simulation {

void RandomClient::schedule_actions(TimePoint end_time, const std::function<void()>& on_action) {
  scheduler_.schedule_after(scheduler_.draw_duration(100us, 2s), [=, this] {
    if (scheduler_.get_time() >= end_time) return;
    const bool is_waiting = last_operation_ != nullptr && recorder_.is_pending(*last_operation_) &&
                            (last_operation_->kind == OperationKind::kOpen || scheduler_.draw_percent(70));
    if (!is_waiting && cluster_.get_daemon(kFrontEndHost).is_running()) {
      run_action();
      if (has_bursts_ && scheduler_.draw_percent(50)) open_burst();
      while (scheduler_.draw_percent(30)) issue_random_lookup(scheduler_, cluster_, recorder_.get_history());
      on_action();
    }
    schedule_actions(end_time, on_action);
  });
}

void RandomClient::run_action() {
  for (Group* group : groups_) recorder_.restore_group(*group);
  std::erase_if(groups_, [this](const Group* group) { return !recorder_.is_open(*group); });
  if (groups_.empty() || scheduler_.draw_percent(10)) {
    GroupSpec spec = draw_spec();
    spec.selects_nodes = scheduler_.draw_percent(15);
    spec.is_view = scheduler_.draw_percent(20);
    if (scheduler_.draw_percent(25)) spec.file.clear();
    spec.is_read_at_open = scheduler_.draw_percent(30);
    Operation& open = recorder_.open_group(spec);
    last_operation_ = &open;
    if (!spec.file.empty() && scheduler_.draw_percent(60)) read_after_open(open);
    groups_.push_back(last_operation_->group);
    if (spec.file == "stack" || spec.file == "status") repeat_open(spec);
    return;
  }
  Group& group = *groups_[scheduler_.draw_below(groups_.size())];
  if (scheduler_.draw_percent(20)) {
    recorder_.close_group(group);
  } else if (group.spec.file.empty()) {
    groups_.push_back(&recorder_.open_subgroup(group, draw_spec()));
  } else if (group.spec.file == "ctl" && scheduler_.draw_percent(70)) {
    last_operation_ = &recorder_.write_group(group);
  } else {
    last_operation_ = &recorder_.read_group(group);
    if (group.spec.file != "ctl" && scheduler_.draw_percent(50)) read_similar_groups(group.spec);
  }
}

void RandomClient::open_burst() {
  GroupSpec common{.file = scheduler_.draw_one({"stack", "stack", "status"}),
                   .timeout = scheduler_.draw_one<Duration>({400ms, 5s, 5s}),
                   .is_read_at_open = scheduler_.draw_percent(30)};
  // These filters cannot select members from a merged state.
  if (scheduler_.draw_percent(40)) common.filter = common.file == "status" ? "sum" : "threads";
  const uint32_t rank_count = cluster_.get_options().model.rank_count;
  for (size_t count = 2 + scheduler_.draw_below(8); count > 0; --count) {
    GroupSpec spec = common;
    spec.client_id = scheduler_.draw_below(3);
    if (scheduler_.draw_percent(10)) spec.max_bytes = 2500;
    if (scheduler_.draw_percent(85)) {
      spec.ranks.begin = scheduler_.draw_below(rank_count);
      spec.ranks.end = spec.ranks.begin + 1 + scheduler_.draw_below(rank_count - spec.ranks.begin);
    }
    scheduler_.schedule_after(scheduler_.draw_duration(1us, 1ms), [this, spec] {
      if (!cluster_.get_daemon(kFrontEndHost).is_running()) return;
      Operation& open = recorder_.open_group(spec);
      open.on_return = [this, &group = *open.group] { schedule_read(group, 200us); };
      groups_.push_back(open.group);
    });
  }
}

void RandomClient::repeat_open(const GroupSpec& spec) {
  while (scheduler_.draw_percent(60)) {
    scheduler_.schedule_after(scheduler_.draw_duration(1us, 20ms), [this, spec] {
      if (!cluster_.get_daemon(kFrontEndHost).is_running()) return;
      Operation& open = recorder_.open_group(spec);
      if (scheduler_.draw_percent(80)) read_after_open(open);
      groups_.push_back(open.group);
    });
  }
}

void RandomClient::read_similar_groups(const GroupSpec& spec) {
  for (Group* group : groups_) {
    while (group->spec.file == spec.file && scheduler_.draw_percent(50)) schedule_read(*group);
  }
}

void RandomClient::read_after_open(Operation& open) {
  open.on_return = [this, &group = *open.group] { schedule_read(group); };
}

void RandomClient::schedule_read(Group& group, Duration max_delay) {
  scheduler_.schedule_after(scheduler_.draw_duration(10us, max_delay), [this, &group] {
    if (recorder_.is_open(group) && cluster_.get_daemon(kFrontEndHost).is_running())
      last_operation_ = &recorder_.read_group(group);
  });
}

GroupSpec RandomClient::draw_spec() {
  GroupSpec spec;
  spec.file = scheduler_.draw_one({"ctl", "ctl", "stack", "status"});
  spec.timeout = scheduler_.draw_one<Duration>({20ms, 400ms, 1s, 5s, 5s, 5s});
  spec.skips_stragglers = scheduler_.draw_percent(25);
  if (spec.file == "status" && scheduler_.draw_percent(75)) spec.filter = "sum";
  if (spec.filter == "classes" && scheduler_.draw_percent(10))
    spec.max_bytes = scheduler_.draw_one({10, 100, 2500});
  // These merge their contents during the fetch.
  if (spec.file == "stack" && scheduler_.draw_percent(30))
    spec.filter = scheduler_.draw_one({"tree", "threads"});
  if (scheduler_.draw_percent(30)) {
    const uint32_t rank_count = cluster_.get_options().model.rank_count;
    spec.ranks.begin = scheduler_.draw_below(rank_count);
    spec.ranks.end = rank_count - scheduler_.draw_below(rank_count - spec.ranks.begin);
  }
  return spec;
}

}  // namespace tgfs::simulation
