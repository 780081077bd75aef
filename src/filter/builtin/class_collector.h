// Collects the states of a ClassStateFilter. A subclass renders the classes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/function_ids.h"
#include "filter/builtin/class_state.h"
#include "filter/builtin/digest_index.h"
#include "filter/builtin/partition.h"
#include "filter/filter.h"
#include "filter/output.h"

namespace tgfs {

struct ContentClass {
  std::string_view content;
  uint32_t member_count = 0;
  FoldedMembers members;
  std::shared_ptr<const void> content_owner;
};

class ClassCollector : public Collector {
 public:
  explicit ClassCollector(const MemberTable& members, FunctionIdMode id_mode = FunctionIdMode::kNone)
      : members_(members), id_mode_(id_mode), partition_(members) {}

  Status add_state(std::string_view state) final { return add_states({&state, 1}); }
  bool try_add_states(std::span<const std::string_view> states) final {
    return add_states(states).has_value();
  }
  std::span<ContentSlot> get_contents() final { return slots_; }
  void reassign_holders(const RangeSet& excluded_nodes) final;
  RangeSet find_members(ContentState state) override;
  uint64_t count_overhead_bytes() const override;
  std::optional<uint64_t> count_members() const final;
  void set_parallel_runner(ParallelRunner run_tasks) final { partition_.set_parallel_runner(run_tasks); }
  Result<Chunks> render(Format format) final;
  Result<ContentParts> render_within(Format format, MemoryReservation& memory) final;
  void run_trial_rendering(Format format, MemoryReservation& memory,
                           const std::atomic<bool>& is_canceled) final;

 protected:
  virtual void render_classes(Format format, Output& output) = 0;
  // Visits the classes whose content is available, largest first, and equal ones in member table order. Each
  // takes its content out of its slot, except in a trial, so that contents are freed while the output grows.
  void take_classes(Output& output, const std::function<void(ContentClass)>& visit, bool with_members = true);
  // Returns the members of each slot, or empty sets without `with_members`.
  std::vector<FoldedMembers> format_members(Output& output, bool with_members);
  // Label `n` of the partition is slot `n - 1`.
  Partition& get_partition() { return partition_; }
  const MemberTable& get_members() const { return members_; }

 private:
  Status add_states(std::span<const std::string_view> states);
  // Returns the translation of the labels of `entries`.
  std::vector<uint32_t> add_classes(std::span<const ClassEntry> entries,
                                    std::span<const LabelSummary> summaries);
  FunctionIdPruner build_pruner(Output& output) const;
  // Removes kFunctionIdHeader, and the IDs that `id_mode_` does not select.
  Bytes prune_function_ids(const FunctionIdPruner& pruner, Bytes content) const;

  const MemberTable& members_;
  FunctionIdMode id_mode_;
  Partition partition_;
  DigestIndex digest_index_;
  std::vector<ContentSlot> slots_;
};

}  // namespace tgfs
