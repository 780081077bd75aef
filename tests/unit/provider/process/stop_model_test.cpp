// Explores every interleaving of two sessions, their crashes, another program and a debugger on one process,
// and of the hits of two threads, reads, and pauses and deaths of the helper processes.
// tests/cases/leases and control_test.cpp check what `Kernel` assumes of Linux.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "provider/process/breakpoints/hit_state.h"
#include "provider/process/stop_transition.h"

namespace tgfs::process {
namespace {

using Kind = StopEvent::Kind;
using enum StopPolicy;

constexpr TimePoint kNow = TimePoint(std::chrono::seconds(10));
constexpr TimePoint kLeaseExpiry = kNow + std::chrono::seconds(1);
constexpr std::array<uint64_t, 2> kSessions = {1, 2};

struct Kernel {
  enum class Debugger : uint8_t { kAbsent, kHolding, kContinuing };

  bool is_in_group_stop = false;
  bool has_thread_stop = false;
  bool has_process_stop = false;
  bool has_pending_resume = false;
  bool is_uninterruptible = false;
  Debugger debugger = Debugger::kAbsent;

  auto operator<=>(const Kernel&) const = default;

  void send_stop(bool& queue) {
    queue = true;
    has_pending_resume = false;
  }
  void send_resume() {
    is_in_group_stop = has_thread_stop = has_process_stop = false;
    has_pending_resume = debugger == Debugger::kHolding;
  }
  bool can_run() const {
    return debugger == Debugger::kContinuing || (debugger == Debugger::kAbsent && !is_in_group_stop);
  }
  // The thread's queue comes first. A debugger passes the signal on, and then holds the process.
  void deliver_signal() {
    if (is_uninterruptible || !can_run()) return;
    has_pending_resume = false;
    if (!has_thread_stop && !has_process_stop) return;
    (has_thread_stop ? has_thread_stop : has_process_stop) = false;
    is_in_group_stop = true;
    if (debugger == Debugger::kContinuing) debugger = Debugger::kHolding;
  }
  StopState get_state() const {
    if (debugger == Debugger::kHolding) return StopState::kDebugged;
    if (!can_run()) return StopState::kStopped;
    return has_process_stop ? StopState::kStopping : StopState::kRunning;
  }
};

struct World {
  Kernel kernel;
  StopEntry entry;
  uint64_t sender = 0;  // The session that has last sent SIGSTOP, while its node server lives.
  // What the test knows and tgfs does not. Each SIGCONT resets all of it.
  bool is_held_by_other = false;
  bool was_run_by_debugger = false;  // Or has come between a signal of tgfs and its effect.
  bool is_proof_void = false;        // One of the limits in docs/control.md applies.
  std::vector<StopHolder> promises;  // The holders whose command was `ok` on a stop of tgfs.

  auto operator<=>(const World&) const = default;

  bool has_unconfirmed_entry() const { return !entry.holders.empty() && !entry.is_confirmed(); }
  bool has_holder(uint64_t session) const {
    return std::ranges::count(entry.holders, session, &StopHolder::session) > 0;
  }

  void send_resume() {
    kernel.send_resume();
    is_held_by_other = was_run_by_debugger = false;
    promises.clear();
  }

  void deliver_signal() {
    const bool had_process_stop = kernel.has_process_stop;
    was_run_by_debugger |= kernel.debugger == Kernel::Debugger::kContinuing;
    kernel.deliver_signal();
    // Before the marker, the delivered SIGSTOP of another program cannot be told from that of tgfs.
    is_proof_void |= had_process_stop && !kernel.has_process_stop && has_unconfirmed_entry() &&
                     (sender != 0 || std::ranges::any_of(entry.holders, &StopHolder::is_lease));
  }

  // A watchdog does not read the state. With `is_cut_short`, the caller dies between its two effects.
  StopTransition apply_event(const StopEvent& event, bool has_state = true, bool is_cut_short = false) {
    const StopObservation observation{.state = has_state ? std::optional(kernel.get_state()) : std::nullopt,
                                      .is_traced = kernel.debugger != Kernel::Debugger::kAbsent,
                                      .has_own_signal = kernel.has_thread_stop,
                                      .has_foreign_stop = kernel.has_process_stop,
                                      .has_pending_resume = kernel.has_pending_resume,
                                      .is_sender_alive = sender != 0};
    StopTransition transition = compute_stop_transition(entry, observation, event, kNow);
    if (transition.signal == StopSignal::kContinue && event.kind != Kind::kResume && !is_proof_void) {
      if (event.policy != kResumeUnproven && is_held_by_other) violation = "ends another program's stop";
      if (!promises.empty()) violation = "ends the stop of another holder";
    }
    if (transition.signal == StopSignal::kContinue) send_resume();
    was_run_by_debugger |= transition.signal == StopSignal::kStopThread &&
                           kernel.debugger == Kernel::Debugger::kHolding && !kernel.is_in_group_stop;
    if (transition.signal == StopSignal::kStopProcess) kernel.send_stop(kernel.has_process_stop);
    if (transition.signal == StopSignal::kStopThread) sender = event.caller.session;
    if (transition.signal == StopSignal::kStopThread && !is_cut_short)
      kernel.send_stop(kernel.has_thread_stop);
    if (!is_cut_short || transition.signal == StopSignal::kStopThread) entry = transition.entry;
    entry.confirmation_time = {};  // Only a hit depends on it.
    if (entry.holders.empty() && !kernel.is_in_group_stop && !is_held_by_other) is_proof_void = false;
    if (entry.is_confirmed() || entry.holders.empty()) sender = 0;
    return transition;
  }

  void end_session(uint64_t session, StopPolicy policy, bool has_state = true, bool is_cut_short = false) {
    std::erase_if(promises, [&](const StopHolder& holder) {
      return holder.session == session && (holder.is_lease() || policy != kKeepHolders);
    });
    // The lease of an unproven stop counts as a `stop`.
    const StopEntry current = World(*this).apply_event({Kind::kExpire}).entry;
    const bool had_stop = std::ranges::count(current.holders, StopHolder{session, session}) > 0;
    const StopTransition transition = apply_event(
        {.kind = Kind::kEndSession, .caller = {session, session}, .policy = policy}, has_state, is_cut_short);
    // The user now holds it.
    if (policy == kLeaveStopped && had_stop && transition.signal != StopSignal::kContinue)
      is_held_by_other |= kernel.is_in_group_stop || kernel.has_thread_stop || kernel.has_process_stop;
    if (policy != kKeepHolders && !is_cut_short && has_holder(session) != transition.is_unresolved)
      violation = "keeps a holder without naming the process";
    if (policy == kResumeUnproven && transition.is_unresolved)
      violation = "--resume leaves a stop unresolved";
    if (policy == kResumeUnproven && has_unconfirmed_entry()) is_proof_void = true;
  }

  // Its watchdog then ends its leases.
  void kill_server(uint64_t session) {
    if (sender == session) sender = 0;
    end_session(session, kKeepHolders, /*has_state=*/false);
  }

  void hold_process(const StopHolder& holder, bool is_cut_short) {
    apply_event({Kind::kHold, holder}, /*has_state=*/true, is_cut_short);
    if (is_cut_short) return kill_server(holder.session);
    if (entry.phase == StopPhase::kMarked && std::ranges::count(promises, holder) == 0)
      promises.insert(std::ranges::upper_bound(promises, holder), holder);
  }

  void expire_leases() {
    std::erase_if(promises, [](const StopHolder& holder) { return holder.is_lease(); });
    for (StopHolder& holder : entry.holders) {
      if (holder.is_lease()) holder.expiry = kNow;
    }
    apply_event({Kind::kExpire}, /*has_state=*/false);
  }

  static inline std::string_view violation;
};

using Action = std::pair<std::string, std::function<void(World&)>>;

void add_session_actions(uint64_t session, std::vector<Action>& actions) {
  const auto add_action = [&](std::string_view name, std::function<void(World&)> action) {
    actions.emplace_back(fmt::format("{} by session {}", name, session), std::move(action));
  };
  const StopHolder lease{session, session, /*owner=*/1, kLeaseExpiry};
  for (const bool is_cut_short : {false, true}) {
    const std::string suffix = is_cut_short ? " with a crash" : "";
    add_action("stop" + suffix, [=](World& world) { world.hold_process({session, session}, is_cut_short); });
    add_action("stop_for" + suffix, [=](World& world) { world.hold_process(lease, is_cut_short); });
    add_action("release" + suffix, [=](World& world) {
      std::erase(world.promises, lease);
      world.apply_event({Kind::kRelease, lease}, /*has_state=*/true, is_cut_short);
      if (is_cut_short) world.kill_server(session);
    });
    add_action("down" + suffix, [=](World& world) {
      world.end_session(session, kResumeProven, /*has_state=*/true, is_cut_short);
    });
  }
  add_action("renew", [=](World& world) {
    const bool is_ok = world.apply_event({Kind::kRenew, lease}).status.has_value();
    if (is_ok && world.entry.phase == StopPhase::kMarked && !world.is_proof_void &&
        !world.kernel.is_in_group_stop && !world.kernel.has_thread_stop)
      World::violation = "renews the lease of a running process";
    if (!is_ok && std::ranges::count(world.promises, lease) > 0 && !world.was_run_by_debugger)
      World::violation = "loses a lease";
  });
  add_action("poll", [=](World& world) {
    if (world.has_holder(session)) world.apply_event({Kind::kPoll, {session, session}});
  });
  add_action("crash", [=](World& world) { world.kill_server(session); });
  add_action("down --resume", [=](World& world) { world.end_session(session, kResumeUnproven); });
  add_action("down --leave-stopped", [=](World& world) { world.end_session(session, kLeaveStopped); });
}

std::vector<Action> list_actions() {
  using enum Kernel::Debugger;
  std::vector<Action> actions = {
      {"delivery", &World::deliver_signal},
      {"expiry", &World::expire_leases},
      {"resume", [](World& world) { world.apply_event({Kind::kResume}); }},
      {"SIGSTOP",
       [](World& world) {
         world.is_held_by_other = true;
         world.kernel.send_stop(world.kernel.has_process_stop);
       }},
      {"SIGCONT", &World::send_resume},
      {"state D",
       [](World& world) {
         if (world.kernel.debugger == kAbsent && !world.kernel.is_in_group_stop)
           world.kernel.is_uninterruptible = !world.kernel.is_uninterruptible;
       }},
      {"attach",
       [](World& world) {
         Kernel& kernel = world.kernel;
         if (kernel.debugger != kAbsent || kernel.is_uninterruptible) return;
         // The SIGSTOP of PTRACE_ATTACH stays pending in a stopped thread, and looks like the marker.
         world.is_proof_void |= kernel.is_in_group_stop && !kernel.has_thread_stop &&
                                !world.entry.holders.empty() && world.is_held_by_other;
         kernel.has_thread_stop = kernel.is_in_group_stop;
         kernel.debugger = kHolding;
         // In a running process, the debugger takes a pending SIGSTOP for that of its attach.
         world.was_run_by_debugger |= !kernel.is_in_group_stop;
         if (!kernel.is_in_group_stop) world.promises.clear();
       }},
      {"continue or interrupt",
       [](World& world) {
         if (world.kernel.debugger != kAbsent)
           world.kernel.debugger = world.kernel.debugger == kHolding ? kContinuing : kHolding;
         if (world.kernel.debugger == kContinuing) world.kernel.has_pending_resume = false;
       }},
      {"detach", [](World& world) {
         world.kernel.debugger = kAbsent;
         world.kernel.has_pending_resume = false;
       }}};
  for (const uint64_t session : kSessions) add_session_actions(session, actions);
  return actions;
}

// Lets every lease expire, and then ends the sessions.
void check_final_states(World world) {
  const auto settle = [&] {
    world.kernel.debugger = Kernel::Debugger::kAbsent;
    world.kernel.is_uninterruptible = false;
    world.deliver_signal();
    return world.kernel.is_in_group_stop && !world.is_held_by_other && !world.is_proof_void;
  };
  const bool has_stop = !std::ranges::all_of(world.entry.holders, &StopHolder::is_lease);
  world.expire_leases();
  if (settle() && !has_stop && !world.was_run_by_debugger)
    World::violation = "a lease leaves the process stopped";
  for (const uint64_t session : kSessions) world.end_session(session, kResumeProven);
  if (settle() && world.entry.holders.empty())
    World::violation = "`down` neither resumes nor names the process";
  for (const uint64_t session : kSessions) world.end_session(session, kResumeUnproven);
  if (settle() || !world.entry.holders.empty())
    World::violation = "`down --resume` leaves the process stopped";
}

TEST(StopModelTest, KeepsTheContractInEveryReachableState) {
  const std::vector<Action> actions = list_actions();
  std::map<World, std::string> histories = {{World(), ""}};
  std::map<StopPhase, int> phase_counts;
  for (std::deque queue = {histories.begin()}; !queue.empty(); queue.pop_front()) {
    const auto& [world, history] = *queue.front();
    if (!world.is_proof_void && !world.entry.holders.empty()) ++phase_counts[world.entry.phase];
    check_final_states(world);
    ASSERT_EQ(World::violation, "") << history;
    for (const auto& [name, apply_action] : actions) {
      World next = world;
      apply_action(next);
      // Linux does not show that a process which a debugger runs has another program's stop.
      next.is_proof_void |= next.is_held_by_other && next.kernel.debugger == Kernel::Debugger::kContinuing;
      ASSERT_EQ(World::violation, "") << history << name;
      const auto [position, is_new] = histories.try_emplace(std::move(next));
      if (!is_new) continue;
      position->second = history + name + '\n';
      queue.push_back(position);
    }
  }
  EXPECT_EQ(phase_counts.size(), 5);
  RecordProperty("state_count", static_cast<int>(histories.size()));
}

// One session with a breakpoint. A pause of the holder of breakpoints, the node server or a tracer is an
// interleaving in which it takes no step.
struct HitWorld {
  enum class Mode : uint8_t { kRunning, kStopped, kTraced };
  struct Thread {
    Mode mode = Mode::kRunning;
    bool has_stop = false;           // SIGSTOP is pending.
    bool has_dequeued_stop = false;  // A tracer has intercepted it, and passes it on.
    bool is_at_address = false;
    bool has_hit = false;  // That the holder has not dealt with.

    auto operator<=>(const Thread&) const = default;
  };

  static constexpr StopHolder kHitLease{1, 1, /*owner=*/1, kLeaseExpiry};
  static constexpr StopHolder kStop{1, 1};
  static constexpr TimePoint kHitTime = kNow - std::chrono::seconds(1);

  std::array<Thread, 2> threads;
  bool is_in_group_stop = false;
  bool has_process_stop = false;
  StopEntry entry;
  size_t signaled_index = 0;
  bool has_breakpoint = true;
  bool is_holder_alive = true;
  // What the test knows and tgfs does not.
  bool is_held_by_other = false;
  bool is_stop_promised = false;
  bool is_proof_void = false;

  auto operator<=>(const HitWorld&) const = default;

  bool has_hit() const { return threads[0].has_hit || threads[1].has_hit; }
  bool has_stop_holder() const { return !std::ranges::all_of(entry.holders, &StopHolder::is_lease); }

  void send_resume() {
    is_in_group_stop = has_process_stop = is_held_by_other = is_stop_promised = false;
    for (Thread& thread : threads) {
      thread.has_stop = thread.has_dequeued_stop = false;
      if (thread.mode == Mode::kStopped) thread.mode = Mode::kRunning;
    }
  }

  // Returns whether the thread has executed an instruction.
  bool run_thread(size_t index) {
    Thread& thread = threads[index];
    if (thread.mode != Mode::kRunning) return false;
    if (!std::exchange(thread.has_dequeued_stop, false) && !is_in_group_stop &&
        !std::exchange(thread.has_stop, false)) {
      if (!std::exchange(has_process_stop, false)) {
        thread.is_at_address = false;
        return true;
      }
      // It comes before the marker.
      is_proof_void |= (!entry.holders.empty() && !entry.is_confirmed()) ||
                       std::ranges::any_of(
                           threads, [](const Thread& other) { return other.has_hit && other.is_at_address; });
    }
    is_in_group_stop = true;
    thread.mode = Mode::kStopped;
    return false;
  }

  void hit_breakpoint(size_t index) {
    if (!has_breakpoint || !run_thread(index)) return;
    threads[index].has_stop = threads[index].is_at_address = threads[index].has_hit = true;
    entry.confirmation_time = {};
  }

  void toggle_read(size_t index) {
    Thread& thread = threads[index];
    if (thread.mode == Mode::kTraced) {
      thread.mode = Mode::kRunning;
      return;
    }
    thread.mode = Mode::kTraced;
    if (!is_in_group_stop && !thread.has_dequeued_stop)
      thread.has_dequeued_stop = std::exchange(thread.has_stop, false);
  }

  // A read hides the signal that it has intercepted.
  StopState get_state() const {
    if (!is_in_group_stop) return has_process_stop ? StopState::kStopping : StopState::kRunning;
    return std::ranges::all_of(threads, [](const Thread& thread) { return thread.mode == Mode::kStopped; })
               ? StopState::kStopped
               : StopState::kStopping;
  }

  void apply_event(const StopEvent& event, bool has_state, size_t thread_index = 0) {
    const StopObservation observation{
        .state = has_state ? std::optional(get_state()) : std::nullopt,
        .has_own_signal = !entry.holders.empty() && threads[signaled_index].has_stop,
        .has_foreign_stop = has_process_stop};
    const StopTransition transition = compute_stop_transition(entry, observation, event, kNow);
    if (transition.signal == StopSignal::kContinue && event.kind != Kind::kResume && !is_proof_void) {
      if (is_held_by_other) World::violation = "ends another program's stop";
      if (is_stop_promised) World::violation = "ends a `stop`";
    }
    if (transition.signal == StopSignal::kContinue) send_resume();
    if (transition.signal == StopSignal::kStopThread) threads[signaled_index = thread_index].has_stop = true;
    entry = transition.entry;
    if (std::ranges::count(entry.holders, kHitLease.owner, &StopHolder::owner) > 1)
      World::violation = "a hit has several leases";
  }

  void record_hit(size_t index) {
    Thread& thread = threads[index];
    if (!is_holder_alive || !thread.has_hit) return;
    const HitState state =
        classify_hit({.state = "RTt"[static_cast<int>(thread.mode)],
                      .has_pending_stop = thread.has_stop,
                      .is_at_address = thread.is_at_address && thread.mode != Mode::kRunning,
                      .cpu_time = std::chrono::seconds(thread.is_at_address ? 0 : 1)});
    if (state == HitState::kResumed) thread.has_hit = false;
    if (state != HitState::kStopped) return;
    // The marker stops a resumed thread that a read has kept at the address, and is then not yet placed.
    is_proof_void |= !is_in_group_stop && !thread.has_dequeued_stop;
    StopHolder holder = has_breakpoint ? kHitLease : StopHolder{1, 1, kNoLeaseOwner, kNow};
    // Each hit has another expiry.
    if (has_breakpoint) holder.expiry += std::chrono::seconds(index);
    apply_event({.kind = Kind::kHit, .caller = holder, .hit_time = kHitTime}, /*has_state=*/false, index);
    thread.has_hit = false;
    if (has_breakpoint) threads[1 - index].has_hit = false;
  }

  // Nothing else happens until the command has ended.
  void stop_process() {
    if (threads[0].mode == Mode::kTraced || threads[1].mode == Mode::kTraced) return;
    for (int repetition = 0; repetition < 4; ++repetition) {
      apply_event({Kind::kHold, kStop}, /*has_state=*/true);
      run_thread(0);
      run_thread(1);
    }
    is_stop_promised = get_state() == StopState::kStopped && !is_held_by_other;
  }

  void expire_leases() {
    for (StopHolder& holder : entry.holders) {
      if (holder.is_lease()) holder.expiry = kNow;
    }
    apply_event({Kind::kExpire}, /*has_state=*/false);
  }

  // Its pipes resume the process unless another holder or program has it.
  void kill_holder() {
    if (!std::exchange(is_holder_alive, false)) return;
    if (!is_held_by_other && !has_stop_holder()) send_resume();
    // Nobody records the hit, whose signal can then pass for a marker.
    is_proof_void |= has_hit() && (has_stop_holder() || is_held_by_other);
    has_breakpoint = threads[0].has_hit = threads[1].has_hit = false;
  }

  // Ends the reads, the pauses, the breakpoint and the leases.
  void check_final_state() {
    has_breakpoint = false;
    for (int round = 0; round < 3; ++round) {
      for (const size_t index : {0, 1}) {
        if (threads[index].mode == Mode::kTraced) toggle_read(index);
        run_thread(index);
        record_hit(index);
      }
      expire_leases();
    }
    if (has_hit()) World::violation = "a hit stays undecided";
    if (is_in_group_stop && !is_held_by_other && !has_stop_holder() && !is_proof_void)
      World::violation = "a hit leaves the process stopped without a holder";
  }
};

TEST(StopModelTest, HoldsEachHitOnceAndConfusesItWithNoOtherStop) {
  std::vector<std::pair<std::string, std::function<void(HitWorld&)>>> actions = {
      {"stop", &HitWorld::stop_process},
      {"expiry", &HitWorld::expire_leases},
      {"death of the holder", &HitWorld::kill_holder},
      {"SIGCONT", &HitWorld::send_resume},
      {"SIGSTOP", [](HitWorld& world) { world.is_held_by_other = world.has_process_stop = true; }},
      {"clear", [](HitWorld& world) { world.has_breakpoint = false; }},
      {"resume", [](HitWorld& world) { world.apply_event({Kind::kResume}, /*has_state=*/false); }},
      {"release",
       [](HitWorld& world) {
         world.apply_event({Kind::kRelease, HitWorld::kHitLease}, /*has_state=*/true);
       }},
      {"poll",
       [](HitWorld& world) {
         world.apply_event({Kind::kPoll, HitWorld::kStop}, /*has_state=*/true);
       }},
      {"death of the node server", [](HitWorld& world) {
         world.has_breakpoint = false;
         world.apply_event({Kind::kEndSession, HitWorld::kStop}, /*has_state=*/false);
       }}};
  for (const size_t index : {0, 1}) {
    actions.emplace_back(fmt::format("step of {}", index), [=](HitWorld& world) { world.run_thread(index); });
    actions.emplace_back(fmt::format("hit of {}", index),
                         [=](HitWorld& world) { world.hit_breakpoint(index); });
    actions.emplace_back(fmt::format("record of {}", index),
                         [=](HitWorld& world) { world.record_hit(index); });
    // The death of a tracer is a detach.
    actions.emplace_back(fmt::format("attach or detach of {}", index),
                         [=](HitWorld& world) { world.toggle_read(index); });
  }
  std::map<HitWorld, std::string> histories = {{HitWorld(), ""}};
  int shared_stop_count = 0;
  World::violation = "";
  for (std::deque queue = {histories.begin()}; !queue.empty(); queue.pop_front()) {
    const auto& [world, history] = *queue.front();
    if (world.is_stop_promised && world.entry.holders.size() == 2) ++shared_stop_count;
    HitWorld(world).check_final_state();
    ASSERT_EQ(World::violation, "") << history;
    for (const auto& [name, apply_action] : actions) {
      HitWorld next = world;
      apply_action(next);
      ASSERT_EQ(World::violation, "") << history << name;
      if (next.is_proof_void) continue;
      const auto [position, is_new] = histories.try_emplace(std::move(next), history + name + '\n');
      if (is_new) queue.push_back(position);
    }
  }
  EXPECT_GT(shared_stop_count, 0);
  RecordProperty("state_count", static_cast<int>(histories.size()));
}

TEST(StopModelTest, PassesStopsToTheSuccessorAndEndsLeases) {
  const StopEntry entry{StopPhase::kMarked, {{1, 10}, {1, 10, 7, kLeaseExpiry}, {2, 20, 7, kLeaseExpiry}}};
  const StopTransition transition =
      compute_stop_transition(entry, {.has_own_signal = true},
                              {.kind = Kind::kAdopt, .caller = {3, 30}, .previous_session = 1}, kNow);
  EXPECT_EQ(transition.signal, StopSignal::kNone);
  EXPECT_EQ(transition.entry.holders, (std::vector<StopHolder>{{2, 20, 7, kLeaseExpiry}, {3, 30}}));
}

TEST(StopModelTest, StopThatJoinsAnotherTablesStopIsNamedUntilItIsResumed) {
  const StopHolder holder{1, 10};
  const StopTransition joined =
      compute_stop_transition({}, {.state = StopState::kStopped, .has_other_marker = true},
                              {.kind = Kind::kHold, .caller = holder}, kNow);
  EXPECT_EQ(joined.signal, StopSignal::kStopProcess);
  const StopObservation stopped{.state = StopState::kStopped, .has_foreign_stop = true};
  // The signal of a second thread's unrecorded hit looks like a marker.
  const StopEntry hit_entry =
      compute_stop_transition(joined.entry, stopped, {.kind = Kind::kHit, .caller = {1, 10, 7, kLeaseExpiry}},
                              kNow)
          .entry;
  for (const StopEntry& entry : {joined.entry, hit_entry}) {
    const auto end_session = [&](StopPolicy policy) {
      return compute_stop_transition(entry, stopped,
                                     {.kind = Kind::kEndSession, .caller = holder, .policy = policy}, kNow);
    };
    EXPECT_TRUE(end_session(StopPolicy::kResumeProven).is_unresolved);
    EXPECT_EQ(end_session(StopPolicy::kResumeProven).signal, StopSignal::kNone);
    EXPECT_EQ(end_session(StopPolicy::kResumeUnproven).signal, StopSignal::kContinue);
    EXPECT_EQ(end_session(StopPolicy::kLeaveStopped).signal, StopSignal::kNone);
  }
  EXPECT_TRUE(compute_stop_transition(joined.entry, {.state = StopState::kRunning},
                                      {.kind = Kind::kPoll, .caller = holder}, kNow)
                  .entry.holders.empty());
}

TEST(StopModelTest, RestartsLeaseUntilTheStopIsConfirmed) {
  constexpr Duration kDuration = std::chrono::seconds(5);
  struct Row {
    TimePoint expiry;
    bool is_recorded;
    StopObservation observation;
    std::optional<TimePoint> new_expiry;
  };
  const StopObservation starved{.state = StopState::kRunning, .has_own_signal = true};
  StopObservation blocked = starved;
  blocked.has_uninterruptible_thread = true;
  for (const Row& row : std::vector<Row>{{kLeaseExpiry, true, starved, kLeaseExpiry},
                                         {kLeaseExpiry, true, {StopState::kStopped}, kNow + kDuration},
                                         {kNow, true, {StopState::kStopped}, kNow + kDuration},
                                         {kNow, true, starved, kNow + kDuration},
                                         {kNow, true, blocked, std::nullopt},
                                         {kNow, false, {StopState::kRunning}, std::nullopt}}) {
    const StopHolder lease{1, 1, 7, row.expiry};
    const StopTransition transition = compute_stop_transition(
        {StopPhase::kSignaled, std::vector(row.is_recorded ? 1 : 0, lease)}, row.observation,
        {.kind = Kind::kHold, .caller = lease, .lease_duration = kDuration, .is_repeated = true}, kNow);
    EXPECT_EQ(transition.entry.holders,
              std::vector(row.new_expiry ? 1 : 0, StopHolder{1, 1, 7, row.new_expiry.value_or(kNever)}));
    EXPECT_EQ(transition.caller_expiry, row.new_expiry.value_or(row.expiry));
    EXPECT_EQ(transition.signal == StopSignal::kContinue, row.is_recorded && !row.new_expiry);
  }
}

TEST(StopModelTest, ReleasesOnlyTheLeaseThatTheCallerIdentifies) {
  const LeaseOwner named = get_lease_owner("name", 5);
  constexpr std::array<LeaseOwner, 1> kOpenOwners = {5};
  struct Row {
    std::vector<LeaseOwner> owners;  // Of the leases of the caller's session.
    LeaseOwner caller;
    int error_code;
    std::vector<LeaseOwner> remaining_owners;
  };
  for (const Row& row : std::vector<Row>{{{6}, kNoLeaseOwner, 0, {}},
                                         {{5, 6, named}, kNoLeaseOwner, 0, {5, named}},
                                         {{6, 7}, kNoLeaseOwner, ENOTUNIQ, {6, 7}},
                                         {{5, named}, kNoLeaseOwner, ENOLCK, {5, named}},
                                         {{5, 5, 6}, 5, 0, {5, 6}},
                                         {{6}, 5, ENOLCK, {6}},
                                         {{5, named}, named, 0, {5}},
                                         {{6}, named, ENOLCK, {6}}}) {
    // Neither an expired lease nor that of another session counts.
    StopEntry entry{StopPhase::kMarked, {{1, 1, row.caller, kNow}, {2, 2, row.caller, kLeaseExpiry}}};
    for (const LeaseOwner owner : row.owners) entry.holders.push_back({1, 1, owner, kLeaseExpiry});
    const StopTransition transition = compute_stop_transition(
        entry, {.has_own_signal = true}, {Kind::kRelease, {1, 1, row.caller}, kOpenOwners}, kNow);
    std::vector<LeaseOwner> owners;
    for (const StopHolder& holder : transition.entry.holders) {
      if (holder.session == 1) owners.push_back(holder.owner);
    }
    EXPECT_EQ(transition.status ? 0 : transition.status.error().code, row.error_code);
    EXPECT_EQ(owners, row.remaining_owners);
    EXPECT_EQ(transition.signal, StopSignal::kNone);
  }
}

}  // namespace
}  // namespace tgfs::process
