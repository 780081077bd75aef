// Workloads: the description of a simulated cluster's processes (docs/workloads.md).
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/common/error.h"
#include "provider/entry/entry.h"

namespace tgfs {

inline constexpr uint32_t kMaxSimulatedNodeCount = uint32_t{1} << 20;
// The limit for all jobs together. The table takes up to 16 bytes a rank.
inline constexpr uint32_t kMaxSimulatedRankCount = uint32_t{1} << 25;

struct WorkloadTable;

// Copies are cheap. `table` is never written after loading, so processes forked afterwards share its pages.
struct Workload {
  uint32_t node_count = 0;
  uint32_t initial_node_count = 0;
  uint32_t rank_count = 0;  // Of all jobs together.
  std::shared_ptr<const WorkloadTable> table;
};

// Reads and validates a workload file. An error names the file, the key and the value.
Result<Workload> load_workload(const std::string& path);
// The two steps of load_workload. Reading returns EFBIG for a file above 1 GiB.
Result<std::string> read_workload_file(const std::string& path);
Result<Workload> parse_workload(std::string_view json_text);
// Returns only the node counts, and does not validate the jobs.
Result<Workload> parse_workload_size(std::string_view json_text);

// The built-in hung MPI job `sim`: 40 stacks of about 4 KB, one of them the stack of the spinning rank.
Result<Workload> create_hung_job_workload(uint32_t node_count, uint32_t ranks_per_node = 32);

// Converts between a node's index and its name, `sim<index>`.
std::string get_simulated_node_name(uint32_t node_index);
std::optional<uint32_t> parse_simulated_node_name(std::string_view name);

// Returns the processes of one node in their initial state. `node_index` is below `workload.node_count`.
std::unique_ptr<ProcessProvider> create_simulated_provider(const Workload& workload, uint32_t node_index);

}  // namespace tgfs
