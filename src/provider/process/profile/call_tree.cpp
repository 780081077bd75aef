#include "provider/process/profile/call_tree.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/common/lines.h"
#include "base/evidence/calls.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {
namespace {

using evidence::kCpuWaitFrame;
using evidence::kUnsampledFrame;

// Beyond either, a stack ends at a known caller with kOmittedFrame. They bound a process's tree to about 6
// MB.
constexpr size_t kMaxNodeCount = 4096;
constexpr size_t kMaxDepth = 256;
// All trees share this part of the budget, which leaves room for their copies and for the merged result.
constexpr uint64_t kBudgetDivisor = 3;
constexpr uint64_t kGuaranteedBytes = 32 << 10;  // Of each tree, so that a late one has its outer frames.
constexpr size_t kIndexBytes = 112;              // Of an entry of CallTree::indexes_.
constexpr std::string_view kOmittedFrame = "[omitted frames]";
// A hypervisor's pauses count as blocked time, and must not all go to the stack of one stray sample.
constexpr double kMaxBlockedTimePerWeight = 2;

double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

Duration get_total_time(const IntervalTimes& times) {
  return times.running + times.blocked + times.cpu_wait + times.unsampled;
}

IntervalTimes add_times(const IntervalTimes& first, const IntervalTimes& second) {
  return {first.running + second.running,         first.blocked + second.blocked,
          first.cpu_wait + second.cpu_wait,       first.unsampled + second.unsampled,
          first.helper_work + second.helper_work, first.helper_sleep + second.helper_sleep,
          first.kernel + second.kernel,           first.dropped + second.dropped};
}

}  // namespace

bool CallTree::reserve_bytes(size_t byte_count) {
  static const auto shared_budget = std::make_shared<MemoryBudget>(
      "the profiles", get_process_budget()->get_limit_bytes() / kBudgetDivisor);
  if (!memory_) {
    memory_ = std::make_unique<MemoryReservation>(get_process_budget(), MemoryUse::kRead);
    shared_memory_ = std::make_unique<MemoryReservation>(shared_budget);
  }
  const uint64_t size = memory_->size() + byte_count;
  if (size > kGuaranteedBytes) return shared_memory_->resize(size) && memory_->resize(size);
  memory_->force_size(size);
  return true;
}

uint32_t CallTree::add_frame(uint32_t parent, const unwind::Frame& frame, size_t& node_count, bool has_line) {
  Key key{parent, frame.file ? frame.file->code.get() : nullptr,
          frame.file ? frame.function_start.value_or(frame.address) : 0,
          has_line ? frame.source_text : frame.text};
  if (const auto position = indexes_.find(key); position != indexes_.end()) return position->second;
  // The markers below the root are few, and must not lose their time.
  const bool is_marker = parent == 0 && !frame.file && frame.text.starts_with('[');
  if (!is_marker &&
      ((node_count >= kMaxNodeCount && frame.text != kOmittedFrame) ||
       !reserve_bytes(2 * sizeof(Node) + kIndexBytes + 2 * (frame.text.size() + frame.source_text.size()))))
    return 0;
  ++node_count;
  nodes_.push_back({parent, frame});
  return indexes_[std::move(key)] = nodes_.size() - 1;
}

uint32_t CallTree::add_stack(const unwind::Stack& stack, size_t& node_count) {
  const unwind::Frame omitted_frame{.text = std::string(kOmittedFrame)};
  uint32_t index =
      stack.is_complete && !stack.frames.empty() ? 0 : add_frame(0, {.text = "[truncated]"}, node_count);
  const size_t python_frame_end =
      stack.frames.rend() -
      std::find_if(stack.frames.rbegin(), stack.frames.rend(),
                   [](const unwind::Frame& frame) { return !frame.source_text.empty(); });
  uint32_t leaf = index;
  for (size_t depth = 0; depth < stack.frames.size(); ++depth, index = leaf) {
    leaf = depth < kMaxDepth
               ? add_frame(index, stack.frames[depth], node_count, depth + 1 == python_frame_end)
               : 0;
    if (leaf != 0) continue;
    leaf = add_frame(index, omitted_frame, node_count);
    break;
  }
  // Without memory, the sample goes to the innermost caller that has omitted frames already.
  const auto has_weights = [&] {
    return leaf != 0 && (nodes_[leaf].parent == 0 || !nodes_[leaf].weights.empty() ||
                         reserve_bytes(kSlotCount * sizeof(Weights)));
  };
  while (!has_weights()) leaf = add_frame(index = nodes_[index].parent, omitted_frame, node_count);
  nodes_[leaf].weights.resize(kSlotCount);
  return leaf;
}

Result<CallTree> CallTree::copy_samples() const {
  CallTree copy;
  copy.memory_ = std::make_unique<MemoryReservation>(get_process_budget(), MemoryUse::kRead);
  // It lacks the indexes, and the names take their memory.
  if (const Status status = copy.memory_->resize(memory_ ? memory_->size() : 0); !status)
    return forward_error(status);
  copy.nodes_ = nodes_;
  copy.slots_ = slots_;
  copy.slot_duration_ = slot_duration_;
  copy.elapsed_time_ = elapsed_time_;
  copy.sample_count_ = sample_count_;
  copy.is_sampled_by_wall_time_ = is_sampled_by_wall_time_;
  return copy;
}

void CallTree::add_sample(ThreadState state, const unwind::Stack& stack, Duration weight) {
  const bool is_shown = state != ThreadState::kRunningInnerFrames;
  std::vector<Weights>& weights =
      nodes_[add_stack(stack, is_shown ? shown_node_count_ : inner_node_count_)].weights;
  weights[get_slot_index()][static_cast<size_t>(state)] += static_cast<float>(to_seconds(weight));
  if (state == ThreadState::kAwaitingHelper)
    weights[get_slot_index()][static_cast<size_t>(ThreadState::kBlocked)] +=
        static_cast<float>(to_seconds(weight));
  sample_count_ += is_shown ? 1 : 0;
}

void CallTree::finish_interval(const IntervalTimes& times) {
  slots_[get_slot_index()] = add_times(slots_[get_slot_index()], times);
  elapsed_time_ += get_total_time(times);
  while (get_slot_index() >= kSlotCount) merge_slots();
}

void CallTree::merge_slots() {
  slot_duration_ *= 2;
  const auto merge_pairs = [](auto& slots, auto add) {
    for (size_t index = 0; index < slots.size(); ++index)
      slots[index] = 2 * index < slots.size() ? add(slots[2 * index], slots[2 * index + 1])
                                              : std::decay_t<decltype(slots[0])>();
  };
  merge_pairs(slots_, add_times);
  for (Node& node : nodes_) {
    merge_pairs(node.weights, [](Weights first, const Weights& second) {
      std::ranges::transform(first, second, first.begin(), std::plus());
      return first;
    });
  }
}

CallTree::Period CallTree::summarize_period(size_t begin_slot, size_t end_slot) const {
  const IntervalTimes times =
      std::accumulate(slots_.begin() + begin_slot, slots_.begin() + end_slot, IntervalTimes(), add_times);
  Period period{.cpu_wait_time = std::max(to_seconds(times.cpu_wait), 0.0),
                .helper_work_time = to_seconds(times.helper_work),
                .helper_sleep_time = to_seconds(times.helper_sleep)};
  for (size_t state = 0; state < kThreadStateCount; ++state) {
    std::vector<double>& weights = period.node_times[state];
    weights.resize(nodes_.size());
    for (size_t index = 0; index < nodes_.size(); ++index) {
      for (size_t slot = begin_slot; slot < std::min(end_slot, nodes_[index].weights.size()); ++slot)
        weights[index] += nodes_[index].weights[slot][state];
    }
  }
  period.running_time = std::max(to_seconds(times.running), 0.0);
  period.kernel_time = std::clamp(to_seconds(times.kernel), 0.0, period.running_time);
  const double sampled_time =
      std::max(period.running_time - period.kernel_time - std::max(to_seconds(times.dropped), 0.0), 0.0);
  double assigned_time = period.cpu_wait_time + period.kernel_time;
  for (const ThreadState state :
       {ThreadState::kRunning, ThreadState::kBlocked, ThreadState::kRunningInnerFrames}) {
    std::vector<double>& weights = period.node_times[static_cast<size_t>(state)];
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
    if (total_weight <= 0) continue;
    const double time = state != ThreadState::kBlocked ? sampled_time
                                                       : std::clamp(to_seconds(times.blocked), 0.0,
                                                                    kMaxBlockedTimePerWeight * total_weight);
    for (double& weight : weights) weight *= time / total_weight;
    if (state == ThreadState::kBlocked) {
      for (double& weight : period.node_times[static_cast<size_t>(ThreadState::kAwaitingHelper)])
        weight *= time / total_weight;
    }
    if (state != ThreadState::kRunningInnerFrames) assigned_time += time;
  }
  period.total_time = std::max(to_seconds(get_total_time(times)), assigned_time);
  return period;
}

// Samples at random instants do not tell which stacks lacked the CPU, so all lose the same share. But a wait
// that yields the CPU gets almost none, and the work then had more than its share.
evidence::TimeShares::value_type CallTree::compute_shares(const Period& period, std::span<const NodeUse> uses,
                                                          std::span<const uint32_t> polling_nodes) const {
  using enum evidence::TimeUse;
  std::map<evidence::TimeUse, double> totals{{kCpuWait, period.cpu_wait_time},
                                             {kHelperWork, period.helper_work_time},
                                             {kHelperSleep, period.helper_sleep_time}};
  for (size_t node = 1; node < nodes_.size(); ++node) {
    if (uses[node] == kHelperWait)
      totals[kHelperWait] += period.node_times[static_cast<size_t>(ThreadState::kAwaitingHelper)][node];
  }
  // The inner frames lack Python's, so the part of the work that is a polling loop comes from the whole
  // stacks.
  const std::vector<double>& running_times = period.node_times[static_cast<size_t>(ThreadState::kRunning)];
  double work_time = 0;
  double polling_time = 0;
  for (size_t node = 1; node < nodes_.size(); ++node)
    work_time += uses[node] == kHelperWait ? running_times[node] : 0;
  for (const uint32_t node : polling_nodes) polling_time += running_times[node];
  const double polling_share = work_time > 0 ? polling_time / work_time : 0;
  const bool has_inner_frames =
      std::ranges::any_of(period.node_times[static_cast<size_t>(ThreadState::kRunningInnerFrames)],
                          [](double time) { return time > 0; });
  for (const ThreadState state :
       {has_inner_frames ? ThreadState::kRunningInnerFrames : ThreadState::kRunning, ThreadState::kBlocked}) {
    std::map<evidence::TimeUse, double> times;
    double sampled_time = 0;
    for (size_t node = 1; node < nodes_.size(); ++node) {
      const double time = period.node_times[static_cast<size_t>(state)][node];
      if (uses[node]) times[uses[node] == kHelperWait ? kWork : *uses[node]] += time;
      sampled_time += time;
    }
    if (state != ThreadState::kBlocked) {
      // A call that spins enters the kernel as work does, so the test for stragglers needs no frames of that
      // time.
      for (auto& [use, time] : times) time *= sampled_time > 0 ? period.running_time / sampled_time : 0;
      times[kCommunication] += polling_share * times[kWork];
      times[kWork] *= 1 - polling_share;
    }
    for (const auto& [use, time] : times) totals[use] += time;
    // The blocked state has the CPU waits of the threads that the main thread awaits.
    const double cpu_wait = state == ThreadState::kBlocked                  ? times[kCpuWait]
                            : is_sampled_by_wall_time_ && !has_inner_frames ? period.cpu_wait_time
                                                                            : 0;
    if (const double wait = times[kSleep] + times[kCommunication]; wait > 0)
      totals[kHiddenWork] += std::min(wait, cpu_wait * times[kWork] / (times[kWork] + wait));
  }
  evidence::TimeShares::value_type shares{};
  for (const auto& [use, time] : totals) {
    shares[static_cast<size_t>(use)] =
        static_cast<uint16_t>(time > 0 && period.total_time > 0
                                  ? std::min<double>(evidence::kWholePermille * time / period.total_time,
                                                     evidence::get_max_permille(use))
                                  : 0);
  }
  return shares;
}

std::vector<uint32_t> CallTree::find_polling_nodes(std::span<const std::string> names,
                                                   std::span<const NodeUse> uses) const {
  std::vector<uint32_t> line_nodes(nodes_.size());  // The innermost frame of Python, or else the root.
  std::set<uint32_t> polling_lines;
  for (uint32_t index = 1; index < nodes_.size(); ++index) {
    line_nodes[index] = nodes_[index].frame.source_text.empty() ? line_nodes[nodes_[index].parent] : index;
    const auto call =
        line_nodes[index] == 0 ? std::nullopt : evidence::find_waiting_call(names.subspan(index, 1));
    if (call && call->kind == evidence::CallKind::kPoll && !call->awaits_device)
      polling_lines.insert(line_nodes[index]);
  }
  std::vector<uint32_t> polling_nodes;
  for (uint32_t index = 1; index < nodes_.size(); ++index) {
    if (uses[index] == evidence::TimeUse::kHelperWait && polling_lines.contains(line_nodes[index]))
      polling_nodes.push_back(index);
  }
  return polling_nodes;
}

std::string CallTree::format_profile(QueryContext& queries) const {
  std::vector<std::string> names(nodes_.size());
  std::vector<NodeUse> uses(nodes_.size());
  const Period whole = summarize_period(0, kSlotCount);
  // Functions that differ only in their addresses share a line.
  std::map<std::string, double> times{{std::string(kCpuWaitFrame), whole.cpu_wait_time},
                                      {std::string(evidence::kKernelFrame), whole.kernel_time}};
  double unsampled_time = whole.total_time - whole.cpu_wait_time - whole.kernel_time;
  for (size_t index = 1; index < nodes_.size(); ++index) {
    symbols::append_frame(names[index], nodes_[index].frame, symbols::FrameStyle::kFunction, "", queries);
    names[index] = trim_text(names[index]);
    std::ranges::replace(names[index], ';', ':');
    if (nodes_[index].weights.empty() || names[index] == kUnsampledFrame) continue;
    std::vector<std::string> frames;
    for (size_t caller = index; caller != 0; caller = nodes_[caller].parent) frames.push_back(names[caller]);
    std::ranges::reverse(frames);
    uses[index] = names[index] == kCpuWaitFrame
                      ? evidence::TimeUse::kCpuWait
                      : evidence::classify_time_use(frames, evidence::TimeUse::kHelperWait);
    const double time = whole.node_times[0][index] + whole.node_times[1][index];
    times[fmt::to_string(fmt::join(frames, ";"))] += time;
    unsampled_time -= time;
  }
  times[std::string(kUnsampledFrame)] = unsampled_time;

  std::string text = fmt::format("# {} samples.\n", sample_count_);
  if (const size_t slot_count = get_slot_index(); slot_count >= evidence::kPeriodCount) {
    evidence::TimeShares shares{};
    const std::vector<uint32_t> polling_nodes = find_polling_nodes(names, uses);
    for (size_t index = 0; index < shares.size(); ++index) {
      shares[index] = compute_shares(
          summarize_period(index * slot_count / shares.size(), (index + 1) * slot_count / shares.size()),
          uses, polling_nodes);
    }
    text += evidence::format_time_shares(shares);
  }
  for (const auto& [stack, time] : times) {
    if (const auto microseconds = static_cast<int64_t>(time * 1e6); microseconds > 0)
      text += fmt::format("{} {}\n", stack, microseconds);
  }
  return text;
}

}  // namespace tgfs::process
