// Nothing that a front end has confirmed is lost, whichever front end serves later. Both front ends share
// their hosts with daemons. TGFS_TAKEOVER_SEEDS="FIRST COUNT" selects the seeds, and a single one is traced.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <sstream>

#include "roaming_client.h"

namespace tgfs::simulation {
namespace {

constexpr uint64_t kDefaultSeedCount = 40;
constexpr int kRoundCount = 5;
constexpr uint32_t kGroupCount = 3;
constexpr uint32_t kLateNodeCount = 3;
constexpr std::string_view kAbsent = "absent";

class TakeoverRun {
 public:
  // With `has_excess_faults`, more replicas lose their state than the protocol tolerates. A group may then be
  // lost, but never returns to earlier members.
  TakeoverRun(uint64_t seed, bool is_tracing, bool has_excess_faults)
      : scheduler(seed, is_tracing),
        cluster(scheduler, draw_options(scheduler)),
        has_excess_faults_(has_excess_faults) {
    cluster.get_model().on_write = [this](const ModelProcess& process, OperationIndex index) {
      history.check_effect(scheduler, process, index);
    };
    for (HostIndex host = 1; host < cluster.get_host_count(); ++host) {
      const bool is_late = host > cluster.get_node_host(0) && late_hosts_.size() < kLateNodeCount &&
                           scheduler.draw_percent(30);
      is_late ? late_hosts_.push_back(host) : cluster.start_daemon(host);
    }
    wait_until_protected();
    pair.copy_directories();
  }
  ~TakeoverRun() { scheduler.discard_events(); }

  void run_round();
  // Returns the term of the primary.
  uint64_t check_final_state();

  Scheduler scheduler;
  Cluster cluster;
  FrontEndPair pair{scheduler, cluster, /*shares_machines=*/true};
  RoamingHistory history;

 private:
  static ClusterOptions draw_options(Scheduler& scheduler) {
    const uint32_t node_count = 8 + scheduler.draw_below(5);
    return {.model = {.node_count = node_count, .rank_count = node_count},
            .relay_count = scheduler.draw_below(4),
            .fan_out = scheduler.draw_one({3U, 32U}),
            .max_latency = scheduler.draw_one<Duration>({100us, 2ms, 20ms}),
            .machine_count = scheduler.draw_one({2U, 3U, 5U, 8U})};
  }

  Incumbent* wait_until_protected();
  std::set<HostIndex> get_hosts_of_side(size_t side) const;
  void reboot_side(size_t side, DirectoryState directory);
  void inject_transient_fault();
  // Returns kAbsent, or the members.
  static std::string read_group_state(const Incumbent& incumbent, const std::string& path);
  void check_groups(const Incumbent& incumbent);
  void change_group(Incumbent& incumbent);
  void record_admissions(const Incumbent& incumbent);

  bool has_excess_faults_;
  std::vector<HostIndex> late_hosts_;
  TimePoint fault_end_;
  std::deque<RoamingClient> clients_;
  // By path: the confirmed state, and those of the later changes whose outcome is unknown.
  std::map<std::string, std::set<std::string>> possible_states_;
  std::set<std::string> admitted_names_;
  uint64_t confirmed_term_ = 0;  // The highest in which a change was confirmed.
  bool is_changing_ = false;
};

Incumbent* TakeoverRun::wait_until_protected() {
  scheduler.run_for(std::max(fault_end_ - scheduler.get_time(), Duration()) + 10s);
  if (has_excess_faults_ && pair.has_only_new_standbys()) reboot_side(0, DirectoryState::kEmpty);
  scheduler.run_until([this] { return pair.find_protected_primary() != nullptr; }, 90s);
  Incumbent* const primary = pair.find_protected_primary();
  scheduler.check(primary != nullptr, "liveness: no primary has a standby");
  return primary;
}

std::set<HostIndex> TakeoverRun::get_hosts_of_side(size_t side) const {
  std::set<HostIndex> hosts = cluster.get_machine_hosts({static_cast<uint32_t>(side)});
  hosts.insert(pair.get_host(side));
  return hosts;
}

void TakeoverRun::reboot_side(size_t side, DirectoryState directory) {
  const Duration duration = scheduler.draw_duration(200ms, 20s);
  scheduler.print_trace("side {} reboots for {} s with directory {}", side, to_seconds(duration),
                        static_cast<int>(directory));
  fault_end_ = std::max(fault_end_, scheduler.get_time() + duration);
  pair.reboot_host(side, duration, directory);
}

void TakeoverRun::inject_transient_fault() {
  const size_t side = scheduler.draw_below(2);
  const Duration duration = scheduler.draw_duration(200ms, 15s);
  const uint32_t kind = scheduler.draw_below(has_excess_faults_ ? 9 : 7);
  scheduler.print_trace("fault {} at side {} for {} s", kind, side, to_seconds(duration));
  fault_end_ = std::max(fault_end_, scheduler.get_time() + duration);
  Network& network = cluster.get_network();
  std::set<HostIndex> hosts = get_hosts_of_side(side);
  switch (kind) {
    case 0:
      return pair.crash_process(side);
    case 1:
      return pair.fill_disk(side, duration);
    case 2:
      if (DaemonProcess& process = pair.get_incumbent(side).process; process.is_running()) {
        process.pause();
        scheduler.schedule_after(duration, [&process] { process.resume(); });
      }
      return;
    case 3:
      network.block_route(pair.get_host(side), pair.get_host(1 - side));
      return scheduler.schedule_after(
          duration, [&, side] { network.unblock_route(pair.get_host(side), pair.get_host(1 - side)); });
    case 4:
      for (uint32_t machine = 2; machine < cluster.get_options().machine_count; ++machine) {
        if (scheduler.draw_percent(50)) hosts.merge(cluster.get_machine_hosts({machine}));
      }
      [[fallthrough]];
    case 5:
    case 6:
      if (!late_hosts_.empty()) {
        cluster.start_daemon(late_hosts_.back());
        late_hosts_.pop_back();
      }
      return network.isolate_hosts(std::move(hosts), duration);
    case 7:
      return reboot_side(side, DirectoryState::kCurrent);
    default:
      for (const HostIndex host :
           cluster.get_machine_hosts({scheduler.draw_below(cluster.get_options().machine_count)})) {
        if (host != cluster.get_node_host(0) && scheduler.draw_percent(50)) cluster.replace_daemon(host);
      }
  }
}

std::string TakeoverRun::read_group_state(const Incumbent& incumbent, const std::string& path) {
  std::string state(kAbsent);
  incumbent.file_system->open_file(path + "/select", O_RDONLY, [&state](const Result<OpenFilePointer>& file) {
    if (!file) return;
    (*file)->read(0, 4096, [&state](const Result<ChunkedContent>& content) {
      state = join_chunks(content.value().render_chunks());
    });
  });
  return state;
}

void TakeoverRun::check_groups(const Incumbent& incumbent) {
  for (const auto& [path, states] : possible_states_) {
    const std::string state = read_group_state(incumbent, path);
    scheduler.check(states.contains(state) || (has_excess_faults_ && state == kAbsent),
                    "{} is '{}' in term {}, expected one of '{}'", path, state, incumbent.term,
                    fmt::join(states, "', '"));
  }
}

void TakeoverRun::change_group(Incumbent& incumbent) {
  const std::string path = fmt::format("groups/{}", scheduler.draw_below(kGroupCount));
  std::set<std::string>& states =
      possible_states_.try_emplace(path, std::set{std::string(kAbsent)}).first->second;
  const std::string old_state = read_group_state(incumbent, path);
  // The timeout makes each selection unique.
  const std::string line =
      fmt::format("nodes/@all:timeout={}ms/jobs/sim/@all\n", 1000 + ++history.counts["changes"]);
  const std::string new_state = old_state == kAbsent ? "" : old_state.empty() ? line : std::string(kAbsent);
  const bool was_possible = states.contains(old_state) || (has_excess_faults_ && old_state == kAbsent);
  states.insert(new_state);
  scheduler.print_trace("host {} changes {} from '{}' to '{}'", incumbent.process.get_host(), path, old_state,
                        new_state);
  const auto has_ended = std::make_shared<bool>(false);
  const auto on_done = [=, this, &states, &incumbent](const Status& status) {
    scheduler.print_trace("the change of {} has ended: {}", path, status ? "ok" : status.error().message);
    if (incumbent.has_exited || std::exchange(*has_ended, true)) return;
    is_changing_ = false;
    ++history.counts[status ? "confirmed" : "refused"];
    if (!status) return;
    history.counts["confirmed_without_standby"] +=
        incumbent.front_end->get_replicator().has_standby() ? 0 : 1;
    scheduler.check(was_possible, "term {} has confirmed a change of the outdated {}", incumbent.term, path);
    states = {new_state};
    confirmed_term_ = std::max(confirmed_term_, incumbent.term);
  };
  is_changing_ = true;
  // As a client that gives up. A paused front end could still apply the change, so the client outlasts it.
  const auto check_end = [this, has_ended, &incumbent](const auto& self) -> void {
    if (*has_ended) return;
    if (incumbent.process.is_alive()) return scheduler.schedule_after(100ms, [self] { self(self); });
    *has_ended = true;
    is_changing_ = false;
  };
  check_end(check_end);
  FileSystem& file_system = *incumbent.file_system;
  if (old_state == kAbsent) return file_system.make_directory(path, on_done);
  if (!old_state.empty()) return file_system.remove_directory(path, on_done);
  file_system.open_file(path + "/select", O_WRONLY,
                        [&](const Result<OpenFilePointer>& file) { file.value()->write(0, line, on_done); });
}

// A daemon is in the topology from its admission on. A successor can also have one that was not admitted.
void TakeoverRun::record_admissions(const Incumbent& incumbent) {
  std::set<std::string> names;
  for (const DaemonStatus& daemon : incumbent.front_end->get_topology()) names.insert(daemon.identity.name);
  if (names.contains(kUnknownNodesName)) return;
  scheduler.check(
      has_excess_faults_ || incumbent.term < confirmed_term_ || std::ranges::includes(names, admitted_names_),
      "term {} lacks an admitted daemon", incumbent.term);
  if (!std::ranges::includes(admitted_names_, names))
    confirmed_term_ = std::max(confirmed_term_, incumbent.term);
  admitted_names_.merge(names);
}

// At most one replica loses its state in a round, unless there are excess faults.
void TakeoverRun::run_round() {
  while (clients_.size() < 2) clients_.emplace_back(scheduler, pair, cluster.get_model(), history);
  const auto directory = scheduler.draw_one(
      {DirectoryState::kCurrent, DirectoryState::kCurrent, DirectoryState::kOld, DirectoryState::kEmpty});
  const int step_count = 80;
  // A directory that lacks the other front end's address depends on an answer from the network. Of two hosts,
  // the survivor of a takeover is the only copy.
  const bool allows_other_faults = directory != DirectoryState::kEmpty;
  const Incumbent* const first_primary = pair.find_protected_primary();
  const bool has_witness =
      first_primary != nullptr && !load_replica_state(first_primary->front_end->get_replicator())
                                       .marker.configuration.current.witnesses.empty();
  const int reboot_step = !has_witness ? 0 : static_cast<int>(scheduler.draw_below(2 * step_count));
  for (int step = 0; step < step_count && !scheduler.get_violation(); ++step) {
    if (step == reboot_step) {
      reboot_side(scheduler.draw_below(2), directory);
    } else if (allows_other_faults && scheduler.draw_percent(5)) {
      inject_transient_fault();
    }
    if (!has_excess_faults_) clients_[scheduler.draw_below(clients_.size())].run_action();
    if (Incumbent& incumbent = pair.get_incumbent(scheduler.draw_below(2)); incumbent.is_serving()) {
      record_admissions(incumbent);
      if (incumbent.term >= confirmed_term_) check_groups(incumbent);
      if (!is_changing_) change_group(incumbent);
    }
    // Often between a request and its reply.
    scheduler.run_for(scheduler.draw_percent(30) ? scheduler.draw_duration(50us, 10ms)
                                                 : scheduler.draw_duration(50ms, 800ms));
  }
  if (const Incumbent* const primary = wait_until_protected()) check_groups(*primary);
}

uint64_t TakeoverRun::check_final_state() {
  Incumbent* const primary = wait_until_protected();
  if (primary == nullptr) return 0;
  record_admissions(*primary);
  const uint64_t confirmed_count = history.counts["confirmed"];
  for (int count = 0; count < 3; ++count) {
    change_group(*primary);
    scheduler.run_for(5s);
  }
  scheduler.check(history.counts["confirmed"] > confirmed_count, "liveness: no change is confirmed");
  return primary->term;
}

void run_seeds(bool has_excess_faults) {
  uint64_t first_seed = 0;
  uint64_t seed_count = kDefaultSeedCount;
  if (const char* text = std::getenv("TGFS_TAKEOVER_SEEDS"))
    std::istringstream(text) >> first_seed >> seed_count;
  std::map<std::string, uint64_t> counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    TakeoverRun run(seed, /*is_tracing=*/seed_count == 1, has_excess_faults);
    for (int round = 0; round < kRoundCount && !run.scheduler.get_violation(); ++round) run.run_round();
    counts["takeovers"] += run.check_final_state();
    EXPECT_EQ(run.scheduler.get_violation().value_or(""), "")
        << "seed " << seed << ", " << run.cluster.get_options().machine_count << " hosts";
    for (const auto& [name, count] : run.history.counts) counts[name] += count;
  }
  for (const char* name : {"takeovers", "confirmed", "confirmed_without_standby", "refused"}) {
    fmt::print("{}: {}\n", name, counts[name]);
    EXPECT_TRUE(counts[name] > 0 || seed_count < kDefaultSeedCount) << name;
  }
}

TEST(TakeoverTest, NothingConfirmedIsLost) { run_seeds(/*has_excess_faults=*/false); }

TEST(TakeoverTest, GroupNeverReturnsToEarlierMembersAfterExcessFaults) {
  run_seeds(/*has_excess_faults=*/true);
}

TEST(TakeoverTest, GroupThatARebootedSuccessorHasRemovedDoesNotReturn) {
  std::optional<TakeoverRun> run;
  for (uint64_t seed = 0; !run || run->cluster.get_options().machine_count != 2; ++seed)
    run.emplace(seed, /*is_tracing=*/false, /*has_excess_faults=*/false);
  FrontEndPair& pair = run->pair;
  int confirmed_count = 0;
  const auto count_success = [&](const Status& status) { confirmed_count += status ? 1 : 0; };
  pair.get_incumbent(0).file_system->make_directory("groups/a", count_success);
  run->scheduler.run_for(1s);
  // Neither a daemon nor the primary learns of the takeover.
  Network& network = run->cluster.get_network();
  for (HostIndex host = 1; host < run->cluster.get_host_count(); ++host)
    network.block_route(pair.get_host(1), host);
  network.isolate_hosts({pair.get_host(1)}, 5s);
  DaemonProcess& old_primary = pair.get_incumbent(0).process;
  run->scheduler.run_for(4s);
  ASSERT_TRUE(pair.get_incumbent(1).is_serving());
  pair.get_incumbent(1).file_system->remove_directory("groups/a", count_success);
  ASSERT_EQ(confirmed_count, 2);
  pair.reboot_host(1, 2s);
  // The simulated network still has the successor's connections, which a refusal ends.
  DaemonProcess closed_port(run->scheduler, network, pair.get_host(0));
  network.register_listener("machine0:0", closed_port);
  run->scheduler.schedule_after(2200ms, [&] { network.register_listener("machine0:0", old_primary); });
  run->scheduler.run_for(20s);
  ASSERT_TRUE(pair.get_incumbent(0).is_serving());
  EXPECT_FALSE(pair.get_incumbent(0)
                   .front_end->get_replicator()
                   .load_records(JournalTable::kNamedGroups)
                   .contains("a"));
}

TEST(TakeoverTest, AnyTwoQuorumsIntersect) {
  for (const size_t witness_count : {0, 1, 3, 5}) {
    VoterSet voters{.front_ends = {{1}, {2}}};
    while (voters.witnesses.size() < witness_count) voters.witnesses.push_back({3 + voters.witnesses.size()});
    const uint32_t voter_count = 2 + witness_count;
    for (uint32_t mask = 0; mask < 1U << voter_count; ++mask) {
      std::array<ReplicaIds, 2> halves;
      for (uint32_t index = 0; index < voter_count; ++index) halves.at(mask >> index & 1).insert(index + 1);
      EXPECT_FALSE(voters.is_quorum(halves[0]) && voters.is_quorum(halves[1]))
          << witness_count << " " << mask;
    }
  }
}

}  // namespace
}  // namespace tgfs::simulation
