// Launches a simulated cluster's state machines in one process, in virtual time (docs/benchmarks.md). Only
// the front end's steps take time, as much as they take CPU time. The daemons start as `tgfsd --role
// simulation` starts them.
#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>
#include <filesystem>
#include <list>
#include <map>
#include <random>

#include "protocol/overlay/child_daemon.h"
#include "protocol/roles/roles.h"
#include "provider/simulated/workload.h"
#include "tgfsd/session_record.h"
#include "tgfsd/simulation_plan.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMachineCount = 32;
constexpr size_t kBatchNodeCount = 256;
constexpr size_t kMaxStartingDaemonCount = 32;
constexpr Duration kLatency = 1ms;
constexpr Duration kSyncTime = 5ms;
constexpr Duration kHandshakeTime = 300us;
constexpr Duration kStartInterval = 400us;  // On one machine.
constexpr Duration kMaxMachineDelay = 500ms;

struct Options {
  uint32_t node_count = 160'000;
  uint32_t seed = 1;
  uint32_t slowdown = 1;
  bool has_no_preferred_parents = false;
};

Duration measure_cpu_time(const std::function<void()>& work) {
  const auto get_cpu_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  const Duration start_time = get_cpu_time();
  work();
  return get_cpu_time() - start_time;
}

double to_ms(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

struct Daemon;

struct Network {
  void schedule_event(TimePoint time, std::function<void()> event) { events.emplace(time, std::move(event)); }

  Options options;
  TimePoint now{1s};
  std::multimap<TimePoint, std::function<void()>> events;
  std::deque<Daemon> daemons;         // The address of each ends with its index. The first is the front end.
  std::vector<Daemon*> link_ends{2};  // By LinkId. The two ends of a link differ in the lowest bit.
  uint64_t message_count = 0;
};

struct Daemon final : Environment {
  explicit Daemon(Network& shared_network) : network(shared_network) {}

  TimePoint get_time() override { return network.now; }
  void set_wakeup(TimePoint time) override {
    if (std::exchange(wakeup_time, time) == time || time == kNever) return;
    schedule_step(time, [this, time] {
      if (wakeup_time != time) return;
      wakeup_time = kNever;
      machine->advance_time();
    });
  }
  LinkId open_link(const std::string& address) override {
    Daemon& peer = network.daemons[std::stoul(address.substr(address.rfind(':') + 1))];
    ++link_count;
    ++new_link_count;
    ++peer.link_count;
    network.link_ends.insert(network.link_ends.end(), {this, &peer});
    return network.link_ends.size() - 2;
  }
  void send_message(LinkId link, std::string_view message) override {
    ++network.message_count;
    notify_peer(link, [link, bytes = std::string(message)](Daemon& peer) {
      peer.machine->handle_message(link ^ 1, bytes);
    });
  }
  void close_link(LinkId link) override {
    notify_peer(link, [link](Daemon& peer) {
      peer.network.link_ends[link ^ 1] = nullptr;
      peer.machine->handle_link_closed(link ^ 1, {ECONNRESET, "connection closed by the peer"});
    });
    network.link_ends[link] = nullptr;
  }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    network.schedule_event(network.now, [this, work = std::move(work), on_done = std::move(on_done)] {
      const Duration duration = measure_cpu_time(work) * network.options.slowdown;
      worker_time += duration;
      ++job_count;
      schedule_step(network.now + duration + kSyncTime, on_done);
    });
  }
  void request_exit(Status /*status*/) override { throw std::runtime_error("a daemon has exited"); }

  void notify_peer(LinkId link, std::function<void(Daemon&)> notify) {
    Daemon* peer = network.link_ends[link ^ 1];
    if (network.link_ends[link] == nullptr || peer == nullptr) return;
    peer->schedule_step(network.now + kLatency, [peer, link, notify = std::move(notify)] {
      if (peer->network.link_ends[link ^ 1] != nullptr) notify(*peer);
    });
  }

  void schedule_step(TimePoint time, std::function<void()> step) {
    if (this != &network.daemons.front()) return network.schedule_event(time, std::move(step));
    network.schedule_event(time, [this, step = std::move(step)] {
      steps.push_back(step);
      if (steps.size() == 1) run_next_step();
    });
  }

  [[gnu::noinline]] void run_next_step() {
    const Duration cpu_time = measure_cpu_time(steps.front());
    const Duration duration =
        (cpu_time + kHandshakeTime * std::exchange(new_link_count, 0)) * network.options.slowdown;
    loop_time += duration;
    max_step_time = std::max(max_step_time, duration);
    network.schedule_event(network.now + duration, [this] {
      steps.pop_front();
      if (!steps.empty()) run_next_step();
    });
  }

  Network& network;
  std::unique_ptr<StateMachine> machine;
  TimePoint wakeup_time = kNever;
  uint64_t link_count = 0;
  std::list<std::function<void()>> steps;  // The rest is for the front end.
  int64_t new_link_count = 0;              // In the current step.
  Duration loop_time{};
  Duration max_step_time{};
  Duration worker_time{};
  uint64_t job_count = 0;
};

// A node server without files.
class IdleNode final : public ChildDaemon {
 public:
  using ChildDaemon::ChildDaemon;

 private:
  void handle_request(LinkId /*link*/, Request& /*request*/, Operation& /*operation*/) override {}
  void handle_heartbeat(LinkId link, const Heartbeat& /*heartbeat*/) override {
    send_message(get_environment(), link, HealthReport{});
  }
  void handle_answers(LinkId /*link*/, const QueryReply& /*reply*/) override {}
  void reconcile_session() override {}
  void prepare_exit(const Exit* /*request*/) override {}
  void run_timers() override {}
  TimePoint finish_event() override { return kNever; }
};

struct Machine {
  std::string host;
  TimePoint free_time;
};

// Starts one batch: its relays, then the `later_batches`, and then its nodes.
struct Supervisor {
  void start_daemons() {
    if (std::ssize(relays) == started_count && starting_count == 0) {
      for (Supervisor& other : std::exchange(later_batches, {})) {
        other.relay_addresses = relay_addresses;
        other.start_daemons();
      }
      std::ranges::copy(std::exchange(nodes, {}), std::back_inserter(relays));
      join_relays = relay_addresses;
    }
    if (started_count == 0) join_relays = relay_addresses;
    while (started_count < std::ssize(relays) && starting_count < kMaxStartingDaemonCount)
      start_daemon(relays[started_count++]);
  }

  void start_daemon(const PlannedDaemon& planned) {
    ++starting_count;
    const size_t index = network->daemons.size();
    Daemon& daemon = network->daemons.emplace_back(*network);
    const std::string address = fmt::format("{}:{}", machine->host, index);
    DaemonConfig config{
        .identity = {planned.name, planned.role, machine->host, 1, address, compute_digest(address).low,
                     network->options.has_no_preferred_parents ? "" : planned.preferred_parent},
        .join_address = "10.0.0.0:0",
        .on_join = [this, planned, address](uint64_t /*replaced_incarnation*/) {
          --starting_count;
          if (planned.role == Role::kRelay) relay_addresses[planned.name] = address;
          network->schedule_event(network->now, [this] { start_daemons(); });
        }};
    if (const auto relay = join_relays.lower_bound(planned.preferred_parent); !join_relays.empty())
      config.join_relay_address = (relay != join_relays.end() ? relay : join_relays.begin())->second;
    daemon.machine = planned.role == Role::kRelay ? create_relay(daemon, std::move(config))
                                                  : std::make_unique<IdleNode>(daemon, std::move(config));
    machine->free_time =
        std::max(machine->free_time, network->now) + kStartInterval * network->options.slowdown;
    daemon.set_wakeup(machine->free_time);
  }

  Network* network = nullptr;
  Machine* machine = nullptr;
  std::vector<PlannedDaemon> relays;
  std::vector<PlannedDaemon> nodes;
  std::span<Supervisor> later_batches;
  std::map<std::string, std::string> relay_addresses;
  std::map<std::string, std::string> join_relays;
  ptrdiff_t started_count = 0;
  size_t starting_count = 0;
};

// Gives each machine a contiguous share of each level of the tree.
std::vector<std::vector<Supervisor>> split_daemons(const std::vector<PlannedDaemon>& daemons) {
  std::map<std::string, size_t> depths;
  std::vector<std::vector<const PlannedDaemon*>> levels;
  for (const PlannedDaemon& daemon : daemons) {
    const size_t depth = daemon.preferred_parent.empty() ? 0 : depths[daemon.preferred_parent] + 1;
    if (daemon.role == Role::kRelay) depths[daemon.name] = depth;
    levels.resize(depth + 1);
    levels[depth].push_back(&daemon);
  }
  std::ranges::reverse(levels);
  std::vector<std::vector<Supervisor>> machines(kMachineCount);
  for (size_t index = 0; index < kMachineCount; ++index) {
    std::vector<Supervisor>& batches = machines[index];
    std::map<std::string, size_t> batch_indexes;
    for (const auto& level : levels) {
      for (size_t position = level.size() * index / kMachineCount;
           position < level.size() * (index + 1) / kMachineCount; ++position) {
        const PlannedDaemon& daemon = *level[position];
        if (daemon.role == Role::kRelay) {
          batches[batch_indexes[daemon.name]].relays.push_back(daemon);
          continue;
        }
        const bool is_new_parent = !batch_indexes.contains(daemon.preferred_parent);
        if (batches.empty() || (is_new_parent && batches.back().nodes.size() >= kBatchNodeCount))
          batches.emplace_back();
        batch_indexes[daemon.preferred_parent] = batches.size() - 1;
        batches.back().nodes.push_back(daemon);
      }
    }
    batches.front().later_batches = std::span(batches).subspan(1);
  }
  return machines;
}

void run_launch(const Options& options) {
  const uint32_t node_count = options.node_count;
  Network network{options};
  Daemon& root = network.daemons.emplace_back(network);
  SessionRecord record(std::filesystem::temp_directory_path() / "tgfs_joins", {}, std::to_string(getpid()));
  FrontEndConfig config{.start_time_us = 1, .save_roster = [&](const RosterUpdate& update) {
                          return update.record ? record.save_record(*update.record) : Status();
                        }};
  for (uint32_t index = 0; index < node_count; ++index)
    config.expected_nodes.push_back(get_simulated_node_name(index));
  auto created =
      create_front_end(root, {.identity = {.name = "front_end", .incarnation = 1}}, config).value();
  FrontEnd& front_end = *created;
  root.machine = std::move(created);
  root.set_wakeup(network.now);

  const std::vector<PlannedDaemon> daemons = plan_simulation({node_count, node_count}, {}).value();
  std::vector<std::vector<Supervisor>> batches = split_daemons(daemons);
  std::vector<Machine> machines(kMachineCount);
  std::mt19937 random(options.seed);
  const TimePoint start_time = network.now;
  for (size_t index = 0; index < kMachineCount; ++index) {
    machines[index].host = fmt::format("10.0.0.{}", index + 1);
    for (Supervisor& batch : batches[index])
      std::tie(batch.network, batch.machine) = std::pair(&network, &machines[index]);
    network.schedule_event(start_time + kMaxMachineDelay * (random() % 100) / 100,
                           [&first = batches[index].front()] { first.start_daemons(); });
  }

  // As `tgfs status --wait`.
  std::map<std::string, uint64_t> counters;
  const std::function<void()> poll_counters = [&] {
    for (const auto& [name, count] : front_end.get_counters()) counters[name] = count;
    root.schedule_step(network.now + 5ms, poll_counters);
  };
  poll_counters();
  while (counters["nodes_up"] + counters["relays_up"] < daemons.size()) {
    auto event = network.events.extract(network.events.begin());
    network.now = std::max(network.now, event.key());
    event.mapped()();
  }
  record.remove_record();
  fmt::print(
      "launch_ms={:.0f} floor_ms={:.0f} loop_ms={:.0f} max_step_ms={:.1f} worker_ms={:.0f} saves={} plans={} "
      "front_end_links={} links={} messages={}\n",
      to_ms(network.now - start_time),
      to_ms(kMaxMachineDelay +
            kStartInterval * options.slowdown * std::ssize(daemons) / int64_t{kMachineCount}),
      to_ms(root.loop_time), to_ms(root.max_step_time), to_ms(root.worker_time), root.job_count,
      counters["tree_plans"], root.link_count, network.link_ends.size() / 2 - 1, network.message_count);
  std::fflush(stdout);
  _exit(EXIT_SUCCESS);  // The state machines would use the destroyed network.
}

}  // namespace
}  // namespace tgfs

int main(int argument_count, char** arguments) try {
  tgfs::Options options;
  CLI::App parser("Times the front end's part of a launch.");
  parser.add_option("--nodes", options.node_count)->check(CLI::Range(1024U, tgfs::kMaxSimulatedNodeCount));
  parser.add_option("--seed", options.seed, "Chooses the start time of each machine.");
  parser.add_option("--slowdown", options.slowdown, "Multiplies all CPU times.");
  parser.add_flag("--no-preferred-parents", options.has_no_preferred_parents, "As with ssh and srun.");
  CLI11_PARSE(parser, argument_count, arguments);
  tgfs::run_launch(options);
} catch (const std::exception& error) {
  std::fputs(fmt::format("{}\n", error.what()).c_str(), stderr);
  return EXIT_FAILURE;
}
