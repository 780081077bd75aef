// The processes of a simulated job, with a log of everything that node servers do to them.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "provider/entry/entry.h"
#include "provider/entry/event_queue.h"
#include "simulator/scheduler.h"
#include "simulator/symbol_model.h"

namespace tgfs::simulation {

// Identifies an operation of a client. A write sends it as the command `mark ID`.
using OperationIndex = size_t;

struct ProcessRead {
  Step step = 0;
  std::shared_ptr<const std::string> content;
};

struct ModelProcess {
  uint32_t id = 0;
  uint32_t node = 0;
  uint32_t rank = 0;
  Step start_step = 0;
  Step exit_step = kNoStep;
  bool needs_worker = false;  // Refuses Blocking::kForbidden, as a real process does.
  Duration delay{};
  TimePoint stuck_until;  // A call on a worker thread does not return before this time.
  TimePoint slow_until;   // The end of the last call that `delay` or `stuck_until` can have delayed.
  std::map<OperationIndex, Step> writes;
  std::vector<ProcessRead> reads;
  std::vector<std::weak_ptr<EventQueue>> event_queues;  // Each write is the event `mark ID`.

  // The `weight` field of `status`. Different multisets of processes have different sums in practice.
  int64_t get_weight() const;
};

struct ModelOptions {
  uint32_t node_count = 4;
  uint32_t rank_count = 8;
  bool is_cyclic = false;
  uint32_t class_count = 3;
  size_t stack_bytes = 1000;
  bool should_log_reads = true;
  bool has_symbols = false;  // A stack ends with a frame that a resolver names.
  bool is_shuffled = false;  // The nodes have their ranks in a random order of the nodes.
};

std::string get_node_name(uint32_t node);
// Whether `node` has `views/data/file`.
inline bool has_data_file(uint32_t node) { return node % 5 == 0; }

class Model {
 public:
  Model(Scheduler& scheduler, const ModelOptions& options);

  // Returns the tree of a new node server: `jobs/sim/RANK/{stack,status,ctl}`, also below `nodes/NAME/` and
  // as `views/job/`, and `nodes/NAME/upload/file`.
  EntryPointer create_root(uint32_t node);

  // Ends the process of `rank`, if it has one, and starts a new one on `node`.
  ModelProcess& spawn_process(uint32_t node, uint32_t rank);
  void end_process(uint32_t rank);
  // Gives every process another stack.
  void change_stacks() { ++stack_version_; }
  // Cancels the writes that are stuck on the worker threads of a node server that has crashed.
  void cancel_stuck_writes(uint32_t node) { ++nodes_[node].crash_count; }

  const ModelOptions& get_options() const { return options_; }
  SymbolModel& get_symbols() { return symbols_; }
  // Returns every process that `rank` has had, oldest first.
  const std::vector<ModelProcess*>& get_processes(uint32_t rank) const { return processes_by_rank_.at(rank); }
  ModelProcess& get_latest_process(uint32_t rank) const { return *get_processes(rank).back(); }
  // Returns the number of entries of processes that node servers hold.
  size_t get_pin_count() const { return pin_count_; }

  // What every node reports about the job.
  JobRanks job_ranks;
  std::map<uint32_t, std::vector<AbsentRank>> extra_claims;  // By node: replaces `job_ranks.absent_ranks`.
  // Called before a write takes effect.
  std::function<void(const ModelProcess&, OperationIndex)> on_write = [](const ModelProcess&,
                                                                         OperationIndex) {};
  std::function<void(uint32_t node, const std::string& data)> on_upload;

 private:
  class JobDirectory;
  class ProcessEntry;
  class UploadEntry;

  struct Node {
    std::map<uint32_t, ModelProcess*> live_processes;  // By rank.
    uint32_t crash_count = 0;
  };

  Bytes read_file(ModelProcess& process, bool is_status);
  void write_mark(ModelProcess& process, OperationIndex operation);
  std::shared_ptr<const std::string> get_stack(const ModelProcess& process);

  Scheduler& scheduler_;
  ModelOptions options_;
  SymbolModel symbols_;
  std::deque<ModelProcess> processes_;
  std::vector<std::vector<ModelProcess*>> processes_by_rank_;
  std::vector<Node> nodes_;
  std::map<uint64_t, std::shared_ptr<const std::string>> stacks_;  // By class.
  uint64_t stack_version_ = 0;
  size_t pin_count_ = 0;
};

}  // namespace tgfs::simulation
