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
#include "provider/simulated/workload_table.h"

namespace tgfs {

// The lines of `status` that precede the workload's fields.
inline constexpr std::array<std::string_view, 6> kStatusFieldNames{"job", "rank",  "node",
                                                                   "pid", "state", "step_count"};

// What the processes of one job on one node have in common.
struct JobContext {
  const WorkloadTable* table = nullptr;
  const JobRow* job = nullptr;
  uint32_t node_index = 0;
  mutable std::atomic<uint32_t> exited_process_count = 0;
  // Processes in equal states share one text while a read holds it. The key is the stack in the table,
  // whether the process is stopped, and whether it has stepped.
  mutable std::map<std::tuple<const char*, bool, std::optional<bool>>, std::weak_ptr<const std::string>>
      evidence_texts;
  mutable std::mutex mutex;
};

// Only `has_exited` may run concurrently with `apply_command`.
class SimulatedProcess {
 public:
  // `context` outlives the process.
  SimulatedProcess(const JobContext& context, uint32_t rank, uint32_t pid);

  const JobContext& get_context() const { return *context_; }
  uint32_t get_rank() const { return rank_; }
  uint32_t get_pid() const { return pid_; }
  Duration get_delay() const { return std::chrono::milliseconds(delay_ms_); }
  bool has_exited() const { return state_ == State::kExited; }

  Status apply_command(const ControlCommand& command, LeaseOwner owner,
                       std::span<const LeaseOwner> open_owners);

  Bytes read_stack() const;
  Bytes read_stack_source() const;
  Bytes read_thread_stacks() const;
  Bytes read_thread_stacks_source() const;
  Bytes read_status() const;
  Bytes read_registers() const;
  Bytes read_command_line() const;
  Bytes read_history() const;
  Bytes read_communication() const;
  Bytes read_wait() const;
  Bytes read_progress() const;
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
  };

  std::string format_evidence(std::string_view stack, std::optional<bool> has_stepped) const;
  void apply_signal(int signal_number);
  bool is_stopped() const;
  evidence::Wait get_wait() const;
  // Without the expired leases.
  std::vector<StopHolder>& get_holders();
  void record_command(std::string_view line);

  const JobContext* context_;
  uint32_t rank_;
  uint32_t pid_;
  uint32_t delay_ms_;
  std::atomic<State> state_ = State::kAlive;
  // Whether there was a step since the last read of `progress`. Empty before the first.
  mutable std::optional<bool> has_new_step_;
  uint64_t step_count_ = 0;
  std::unique_ptr<History> history_;
};

}  // namespace tgfs
