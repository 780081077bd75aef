// Checks each result and each effect against the promises, using the model as the ground truth.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "simulator/history.h"

namespace tgfs::simulation {

// Violations go to Scheduler::check. Their messages start with "promise N" or "liveness".
class Checker {
 public:
  Checker(Scheduler& scheduler, const Model& model, const History& history)
      : scheduler_(scheduler), model_(model), history_(history) {}

  // Each records the result in `operation` or its group, and checks it.
  void check_open(const Operation& operation, const Result<std::string>& folded_members,
                  const Undecided& undecided);
  void check_subgroup(Group& subgroup, const Group& parent, const Result<std::string>& folded_members);
  void check_report(Operation& operation, const Result<Report>& report);

  // Checks that `write` may take effect on `process` now.
  void check_effect(const ModelProcess& process, const Operation& write);

 private:
  // Expands a printed set, and reports a name that it prints twice.
  std::vector<std::string> expand_names(const std::string& text);
  void check_accounting(Operation& operation, const nlohmann::json& report, bool is_complete);
  void check_write_outcomes(const Operation& write);
  void check_classes(const Operation& read, const nlohmann::json& classes);
  void check_content(const Operation& read, const std::string& member, const std::string& content);
  void check_sum(const Operation& read, int64_t sum);
  void check_healthy_members(const Operation& operation);
  // Returns the ranks that `open` rightly leaves undecided because of an earlier ambiguity.
  std::set<uint32_t> update_ambiguous_ranks(const Operation& open, const Undecided& undecided);

  bool is_ordered(const Operation& read, const ModelProcess& process, Step read_step) const;
  // Whether `operation` is an open or read that has waited so long, beside so many others, that it may be
  // refused.
  bool is_overloaded(const Operation& operation) const;
  bool has_time_to_complete(const Operation& operation) const;
  // Whether a pause began while `node` awaited a slow member, and lasted until the deadline of `operation`.
  bool is_reply_held_by_pause(uint32_t node, const Operation& operation) const;
  bool is_node_healthy(uint32_t node, const Operation& operation) const;

  Scheduler& scheduler_;
  const Model& model_;
  const History& history_;
  // By rank: the nodes of the last open that reported it as ambiguous.
  std::map<uint32_t, std::set<uint32_t>> claiming_nodes_;
};

}  // namespace tgfs::simulation
