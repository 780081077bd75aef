// The state of one simulated process, and the contents of its files.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <string>

#include <map>
#include <mutex>
#include "base/common/control_command.h"
#include "base/common/lease_set.h"
#include "base/evidence/evidence.h"
#include "provider/entry/event_publisher.h"
#include "provider/simulated/workload_table.h"

namespace tgfs {

// The lines of `status` that precede the workload's fields.
inline constexpr std::array<std::string_view, 6> kStatusFieldNames{"job", "rank",  "node",
                                                                   "pid", "state", "step_count"};
// Follows those in a workload that has racks.
inline constexpr std::string_view kRackFieldName = "rack";

// What the processes of one job on one node have in common.
struct JobContext : JobLocation {
  const WorkloadTable* table = nullptr;
  // These three are copies from `table` and `job`, which are on other pages.
  StackTable stacks;
  ThreadRow main_thread;
  uint32_t rank_count = 0;
  mutable std::atomic<uint32_t> exited_process_count = 0;
  // Processes in equal states share one text while a read holds it. The key is the stack in the table,
  // whether the process is stopped, and whether it has stepped.
  mutable std::map<std::tuple<const char*, bool, std::optional<bool>>, std::weak_ptr<const std::string>>
      evidence_texts;
  mutable std::mutex mutex;
};

class SimulatedProcess;

// The pointers outlive the process.
struct ProcessIdentity {
  const JobContext* job = nullptr;
  uint32_t rank = 0;
  uint32_t pid = 0;
  const SimulatedProcess* parent = nullptr;  // Null for a rank.
  uint32_t process_index = 0;                // As in ThreadState.
};

// Only `has_exited` and the calls of its children may run concurrently with `apply_command`.
class SimulatedProcess {
 public:
  explicit SimulatedProcess(const ProcessIdentity& identity);

  const JobContext& get_context() const { return *context_; }
  uint32_t get_rank() const { return rank_; }
  uint32_t get_pid() const { return pid_; }
  bool is_rank() const { return parent_ == nullptr; }
  Duration get_delay() const { return std::chrono::milliseconds(delay_ms_); }
  bool has_exited() const { return state_ == State::kExited; }

  Status apply_command(const ControlCommand& command, LeaseOwner owner,
                       std::span<const LeaseOwner> open_owners);

  std::shared_ptr<EventQueue> create_event_queue();
  // No timer ends a lease, so its end is published only here or by the next command.
  void publish_state();

  Bytes read_stack() const { return read_main_stack(StackForm::kPlain); }
  Bytes read_stack_source() const { return read_main_stack(StackForm::kSource); }
  Bytes read_thread_stacks() const { return read_all_stacks(StackForm::kWithHeader); }
  Bytes read_thread_stacks_source() const { return read_all_stacks(StackForm::kSourceWithHeader); }
  Bytes read_status() const;
  Bytes read_registers() const;
  Bytes read_command_line() const;
  Bytes read_history() const;
  Bytes read_communication() const;
  Bytes read_wait() const;
  Bytes read_progress() const;
  // One second in its present stack.
  Bytes read_profile() const;
  // `first_step_count` is that of the first read of the open file, or empty for that read itself.
  Bytes read_evidence(std::optional<uint64_t> first_step_count) const;
  uint64_t get_step_count() const { return step_count_; }

 private:
  enum class State : uint8_t { kAlive, kExited };

  // The commands up to the last one that was not `step`.
  struct History {
    std::string lines;  // A line that is a number stands for so many `step` commands.
    uint64_t step_count = 0;
    std::vector<StopHolder> holders;
    TimePoint stop_time;  // When the first of `holders` was added.
    EventPublisher events;
  };

  const ProcessRow& get_threads() const;
  const ThreadRow& get_main_thread() const {
    return is_rank() ? context_->main_thread : get_threads().front();
  }
  // Returns the rank whose initial stacks this process has now.
  uint32_t get_stack_rank() const;
  // Returns the time that chooses the endings of stacks. It stands still during a stop.
  uint64_t get_stack_time_ms() const;
  Bytes read_main_stack(StackForm form) const;
  Bytes read_all_stacks(StackForm form) const;
  std::string format_evidence(std::string_view stack, std::optional<bool> has_stepped) const;
  void apply_signal(int signal_number);
  bool is_stopped() const;
  evidence::Wait get_wait() const;
  History& get_history();
  // Without the expired leases.
  std::vector<StopHolder>& get_holders();
  void record_command(std::string_view line);

  const JobContext* context_;
  const SimulatedProcess* parent_;
  uint32_t rank_;
  uint32_t pid_;
  uint32_t process_index_;
  uint32_t delay_ms_;
  std::atomic<State> state_ = State::kAlive;
  // Whether there was a step since the last read of `progress`. Empty before the first.
  mutable std::optional<bool> has_new_step_;
  std::atomic<uint64_t> step_count_ = 0;
  std::unique_ptr<History> history_;
};

}  // namespace tgfs
