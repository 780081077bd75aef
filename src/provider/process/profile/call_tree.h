// The samples of one thread, merged by their callers. The frames have no names yet.
#pragma once

#include <map>

#include "base/common/memory_budget.h"
#include "base/common/time.h"
#include "base/evidence/time_shares.h"
#include "provider/entry/file_query.h"
#include "provider/unwind/stack.h"

namespace tgfs::process {

enum class ThreadState : uint8_t {
  kRunning,
  kBlocked,
  // A second series of kRunning, by CPU time and with only the inner frames. It decides the shares, and is
  // not shown.
  kRunningInnerFrames,
  kAwaitingHelper,  // A part of kBlocked: see HelperObservation::is_awaited.
};
inline constexpr size_t kThreadStateCount = 4;

// How a thread has spent one interval, by the scheduler's counters. A counter can lag, so a single value may
// be negative.
struct IntervalTimes {
  Duration running{};
  Duration blocked{};
  Duration cpu_wait{};
  Duration unsampled{};
  Duration helper_work{};   // Of other threads and processes, so it is no part of the interval.
  Duration helper_sleep{};  // Likewise, and weighted.
  // The parts of `running` for which the ring has no sample: it has none of the kernel, or it was full.
  Duration kernel{};
  Duration dropped{};
};

// The samples of each state share the part of that state's time which samples could show, in each period of
// evidence::TimeShares. The rest goes to a named remainder.
class CallTree {
 public:
  // Adds a sample to the next interval. `weight` is the time for which it stands.
  void add_sample(ThreadState state, const unwind::Stack& stack, Duration weight);
  // Declares that the samples of kRunning are taken at random instants, and not by CPU time.
  void mark_as_sampled_by_wall_time() { is_sampled_by_wall_time_ = true; }
  void finish_interval(const IntervalTimes& times);

  // The copy serves only `format_profile`. Returns ENOMEM if the process's budget lacks room for it.
  Result<CallTree> copy_samples() const;
  // Returns the content of `profile`.
  std::string format_profile(QueryContext& queries) const;

 private:
  // When the slots are full, pairs of them merge, so a period has at least two.
  static constexpr size_t kSlotCount = 4 * evidence::kPeriodCount;
  using Weights = std::array<float, kThreadStateCount>;  // In seconds, by ThreadState.

  struct Node {
    uint32_t parent = 0;
    unwind::Frame frame;
    std::vector<Weights> weights;  // Of the stacks that end here, by slot. Empty without any.
  };
  // In seconds.
  struct Period {
    std::array<std::vector<double>, kThreadStateCount>
        node_times;  // By ThreadState. Of each node's own stack.
    double cpu_wait_time = 0;
    double kernel_time = 0;
    double running_time = 0;  // With and without samples.
    double helper_work_time = 0;
    double helper_sleep_time = 0;
    double total_time = 0;  // Includes the time without a sample.
  };
  using NodeUse = std::optional<evidence::TimeUse>;  // Empty for a node without a known stack.
  // The parent, and the function's file and address, or else its text. The innermost frame of Python has its
  // line.
  using Key = std::tuple<uint32_t, const unwind::CodeFile*, uint64_t, std::string>;

  // Returns false if the budget of all trees, or that of the process, is exhausted.
  bool reserve_bytes(size_t byte_count);
  // Returns 0 beyond a limit. `node_count` is that of the series, each of which has its own.
  uint32_t add_frame(uint32_t parent, const unwind::Frame& frame, size_t& node_count, bool has_line = false);
  // Returns a node that has weights.
  uint32_t add_stack(const unwind::Stack& stack, size_t& node_count);
  size_t get_slot_index() const { return elapsed_time_ / slot_duration_; }
  void merge_slots();
  Period summarize_period(size_t begin_slot, size_t end_slot) const;
  // `uses` are those of the nodes, with kHelperWait for the work that can be such a wait.
  // `polling_nodes` are the result of find_polling_nodes.
  evidence::TimeShares::value_type compute_shares(const Period& period, std::span<const NodeUse> uses,
                                                  std::span<const uint32_t> polling_nodes) const;
  // Returns the nodes outside a call whose innermost line of Python also tests for a message.
  std::vector<uint32_t> find_polling_nodes(std::span<const std::string> names,
                                           std::span<const NodeUse> uses) const;

  // Of the process's budget, and of the part of it that all trees share.
  std::unique_ptr<MemoryReservation> memory_;
  std::unique_ptr<MemoryReservation> shared_memory_;
  std::vector<Node> nodes_{1};  // The root has no frame. A parent precedes its children.
  std::map<Key, uint32_t> indexes_;
  std::array<IntervalTimes, kSlotCount> slots_{};
  Duration slot_duration_ = std::chrono::milliseconds(75);
  Duration elapsed_time_{};
  uint64_t sample_count_ = 0;
  size_t shown_node_count_ = 0;
  size_t inner_node_count_ = 0;
  bool is_sampled_by_wall_time_ = false;
};

}  // namespace tgfs::process
