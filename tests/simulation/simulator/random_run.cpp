#include "simulator/random_run.h"

#include "simulator/fault_injector.h"
#include "simulator/random_client.h"
#include "simulator/upload_client.h"

namespace tgfs::simulation {
namespace {

ClusterOptions draw_cluster_options(Scheduler& scheduler, uint64_t seed) {
  ClusterOptions options;
  options.model.node_count = 1 + scheduler.draw_below(scheduler.draw_percent(10) ? 48 : 12);
  options.model.rank_count = 1 + scheduler.draw_below(size_t{3} * options.model.node_count);
  options.model.is_cyclic = scheduler.draw_percent(50);
  options.model.class_count = scheduler.draw_one({1, 3, 50});
  options.model.stack_bytes = scheduler.draw_one({1, 600});
  options.fan_out = scheduler.draw_one({2, 2, 3, 4});
  options.relay_count = scheduler.draw_below(options.model.node_count / (options.fan_out - 1) + 2);
  options.max_latency = scheduler.draw_one<Duration>({100us, 2ms, 20ms});
  options.has_preferred_parents = scheduler.draw_percent(50);
  options.model.has_symbols = scheduler.draw_percent(50);
  options.has_relayed_joins = scheduler.draw_percent(50);
  // With a short `--join-timeout`, a join that a relay has lost must still finish within kRecoveryTime.
  if (seed % 4 == 3) options.timing.relayed_join_timeout = kRecoveryTime / 2;
  options.timing.max_bypass_link_count = scheduler.draw_one<size_t>({0, 4, Timing{}.max_bypass_link_count});
  return options;
}

void run_fault_phase(Scheduler& scheduler, Model& model, FaultInjector& injector,
                     std::span<RandomClient> clients, UploadClient* upload) {
  const auto duration = scheduler.draw_one<Duration>({1s, 4s, 10s});
  const TimePoint end_time = scheduler.get_time() + duration;
  const uint32_t fault_percent = scheduler.draw_one({3, 10, 30});
  // A fault follows an action closely, so that it is likely to hit the action's messages.
  const auto on_action = [&scheduler, &model, &injector, fault_percent, end_time] {
    if (scheduler.draw_percent(30)) model.change_stacks();
    while (scheduler.draw_percent(fault_percent)) {
      const TimePoint time = scheduler.get_time() + scheduler.draw_duration(10us, 400ms);
      scheduler.schedule_at(std::min(time, end_time), [&injector] { injector.inject_fault(); });
    }
  };
  for (RandomClient& client : clients) client.schedule_actions(end_time, on_action);
  if (upload != nullptr) upload->schedule_actions(end_time);
  scheduler.run_for(duration + kMaxFaultDuration);
}

// The checker requires every healthy member to be `ok`, in a new group and in those that are still open.
void check_recovery(Scheduler& scheduler, Cluster& cluster, Recorder& recorder) {
  History& history = recorder.get_history();
  TimePoint impaired_until = history.impaired_until;
  for (const NodeFaults& faults : history.node_faults)
    impaired_until = std::max(impaired_until, faults.impaired_until);
  scheduler.run_for(std::max(kRecoveryTime, impaired_until - scheduler.get_time()) + 1ms);
  cluster.wait_until_healthy(kRejoinTime);
  const auto wait_for_operations = [&] {
    const auto is_idle = [&] {
      return std::ranges::none_of(history.operations,
                                  [&](const auto& operation) { return recorder.is_pending(operation); });
    };
    scheduler.check(scheduler.run_until(is_idle, 6s), "promise 5: an operation never returned");
  };
  if (scheduler.get_violation()) return;
  recorder.open_group({});
  wait_for_operations();
  for (Group& group : history.groups) {
    recorder.restore_group(group);
    if (!recorder.is_open(group)) continue;
    if (group.spec.file == "ctl") recorder.write_group(group);
    if (!group.spec.file.empty()) recorder.read_group(group);
    recorder.close_group(group);
  }
  wait_for_operations();
  const bool is_released = scheduler.run_until([&] { return cluster.get_model().get_pin_count() == 0; }, 60s);
  scheduler.check(is_released, "liveness: node servers hold {} members of closed groups",
                  cluster.get_model().get_pin_count());
}

}  // namespace

RunResult run_seed(uint64_t seed, bool is_tracing, bool has_overload) {
  Scheduler scheduler(seed, is_tracing);
  ClusterOptions options = draw_cluster_options(scheduler, seed);
  if (has_overload) options.load_limits = {scheduler.draw_one<uint64_t>({1, 32}), scheduler.draw_below(3), 1};
  Cluster cluster(scheduler, options);
  JobRanks& job = cluster.get_model().job_ranks;
  job.has_unique_name = job.has_unique_ranks = has_overload && scheduler.draw_percent(50);
  Recorder recorder(scheduler, cluster);
  recorder.get_history().has_overload = has_overload;
  FaultInjector injector(scheduler, cluster, recorder.get_history());
  std::vector<RandomClient> clients(1 + scheduler.draw_below(3),
                                    RandomClient(scheduler, cluster, recorder, has_overload));
  const uint32_t worker_percent = scheduler.draw_one({0, 30, 100});
  for (uint32_t rank = 0; rank < cluster.get_options().model.rank_count; ++rank) {
    cluster.get_model().get_latest_process(rank).needs_worker = scheduler.draw_percent(worker_percent);
  }
  UploadClient upload(scheduler, cluster, recorder.get_history());
  try {
    cluster.launch();
    run_fault_phase(scheduler, cluster.get_model(), injector, clients,
                    has_overload && seed % 2 == 1 ? &upload : nullptr);
    check_recovery(scheduler, cluster, recorder);
  } catch (const std::exception& error) {
    scheduler.check(false, "exception: {}", error.what());
  }

  RunResult result{scheduler.get_violation(), {{"events", scheduler.get_event_count()}}};
  if (has_overload && cluster.get_daemon(kFrontEndHost).is_alive()) {
    for (const auto& [name, count] : cluster.get_front_end().get_counters()) {
      if (name.ends_with("_calls") || name == "pruned_opens" || name == "claim_checks")
        result.counts[name] = count;
    }
  }
  if (has_overload) result.counts["uploaded_parts"] = upload.get_ok_count();
  for (const Operation& operation : recorder.get_history().operations) {
    ++result.counts["operations"];
    for (const auto& [member, outcome] : operation.outcomes) ++result.counts[outcome];
  }
  return result;
}

}  // namespace tgfs::simulation
