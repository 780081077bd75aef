#include "simulator/checker.h"

#include <nlohmann/json.hpp>

namespace tgfs::simulation {
namespace {

// An operation with less time than this, after its predecessors in the group, may be partial.
constexpr Duration kMinTimeToComplete = 4s;

// `member` is RANK or NODE/RANK.
uint32_t parse_rank(const std::string& member) { return std::stoul(member.substr(member.rfind('/') + 1)); }

bool has_name(const ModelProcess& process, const std::string& member) {
  return member == std::to_string(process.rank) ||
         member == fmt::format("{}/{}", get_node_name(process.node), process.rank);
}

// Returns whether the caller of `first` had its result, or had lost its front end, before `second` was
// issued.
bool has_ended_before(const Operation& first, const Operation& second) {
  return first.return_step < second.issue_step || first.epoch < second.epoch;
}

// Returns the operation after whose issue the members must have been sampled for `read`: itself, or the open.
const Operation& get_sampling_operation(const History& history, const Operation& read) {
  const std::vector<OperationIndex>& operations = read.group->membership->operations;
  const Operation& open = history.operations[operations.front()];
  if (operations.at(1) != read.index || open.group != read.group) return read;
  const GroupSpec& spec = read.group->spec;
  const Duration delay = read.issue_time - open.return_time;
  if (spec.is_read_at_open) return delay <= spec.timeout ? open : read;
  const bool has_write = std::ranges::any_of(history.operations, [&](const Operation& other) {
    return other.kind == OperationKind::kWrite && other.issue_step < read.issue_step &&
           !has_ended_before(other, open);
  });
  return spec.file == "stack" && delay <= 10ms && !has_write ? open : read;
}

std::multiset<std::string> get_ok_members(const Operation& operation) {
  std::multiset<std::string> members;
  for (const auto& [member, outcome] : operation.outcomes) {
    if (outcome == "ok") members.insert(member);
  }
  return members;
}

nlohmann::json convert_tree_to_classes(const nlohmann::json& nodes, bool has_role_frames) {
  std::vector<std::string> contents;
  std::vector<uint64_t> ending_counts;
  for (const nlohmann::json& node : nodes) {
    const nlohmann::json& parent = node.at("parent");
    const std::string frame = node.value("frame", "") + '\n';
    contents.push_back(parent.is_null() ? (has_role_frames ? "" : frame) : contents.at(parent) + frame);
    ending_counts.push_back(node.at("count"));
    if (!parent.is_null()) ending_counts.at(parent) -= ending_counts.back();
  }
  nlohmann::json classes = nlohmann::json::array();
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string members = nodes.at(index).at("members");
    if (ending_counts[index] != 0 || !members.empty())
      classes.push_back(
          {{"count", ending_counts[index]}, {"members", members}, {"content", contents[index]}});
  }
  return classes;
}

}  // namespace

void Checker::check_open(const Operation& operation, const Result<std::string>& folded_members,
                         const Undecided& undecided) {
  Group& group = *operation.group;
  std::set<const ModelProcess*> included;
  for (const std::string& member : expand_names(folded_members.value_or(""))) {
    group.members.insert(member);
    auto& candidates = group.membership->candidates[member];
    for (const ModelProcess* process : model_.get_processes(parse_rank(member))) {
      if (process->exit_step > operation.issue_step && has_name(*process, member))
        candidates.push_back(process);
    }
    included.insert(candidates.begin(), candidates.end());
    scheduler_.check(!candidates.empty() && group.spec.selects_rank(parse_rank(member)),
                     "promise 3: member {} of open {} is not a selected process", member, operation.index);
  }
  const std::set<uint32_t> unresolved_ranks = update_ambiguous_ranks(operation, undecided);
  if (!folded_members && folded_members.error().code == EBUSY && is_overloaded(operation)) return;
  for (uint32_t rank = 0; rank < model_.get_options().rank_count; ++rank) {
    const ModelProcess& process = model_.get_latest_process(rank);
    const bool is_live = group.spec.selects_rank(rank) && process.start_step < operation.issue_step &&
                         process.exit_step == kNoStep;
    scheduler_.check(
        !is_live || folded_members || folded_members.error().code != ENOENT || history_.has_lost_record,
        "undecided: open {} has not found the live rank {}", operation.index, rank);
    const bool is_expected =
        is_live && has_time_to_complete(operation) && is_node_healthy(process.node, operation);
    scheduler_.check(!is_expected || included.contains(&process) || unresolved_ranks.contains(rank),
                     "liveness: open {} lacks healthy rank {}", operation.index, rank);
  }
}

void Checker::check_subgroup(Group& subgroup, const Group& parent,
                             const Result<std::string>& folded_members) {
  for (const std::string& member : parent.members) {
    const bool is_selected =
        subgroup.spec.ranks.end == UINT64_MAX ||
        (member.find('/') == std::string::npos && subgroup.spec.selects_rank(parse_rank(member)));
    if (is_selected) subgroup.members.insert(member);
  }
  const auto members = expand_names(folded_members.value_or(""));
  scheduler_.check(std::set(members.begin(), members.end()) == subgroup.members,
                   "promise 3: a subgroup has the members '{}', not {}", folded_members.value_or(""),
                   fmt::join(subgroup.members, ","));
}

void Checker::check_report(Operation& operation, const Result<Report>& report) {
  if (!report) {
    scheduler_.check(false, "promise 5: operation {} has no result: {}", operation.index,
                     report.error().message);
    return;
  }
  auto json = nlohmann::json::parse(join_chunks(report->content.render_chunks()));
  if (const std::string filter = json.value("filter", ""); filter == "tree" || filter == "threads")
    json["result"] = convert_tree_to_classes(json.at("result"), /*has_role_frames=*/filter == "threads");
  if (scheduler_.is_tracing())
    scheduler_.print_trace("{} {}", json.at("members").dump(), json.at("errors").dump());
  check_accounting(operation, json, report->is_complete());
  if (scheduler_.get_violation()) return;
  if (operation.kind == OperationKind::kWrite) {
    check_write_outcomes(operation);
  } else if (operation.group->spec.filter == "sum") {
    check_sum(operation, json.at("result").at("value"));
  } else {
    check_classes(operation, json.at("result"));
  }
  const bool is_refused =
      std::ranges::any_of(json.at("errors"), [](const auto& cause) { return cause.at("error") == "EBUSY"; });
  if (!is_refused || !is_overloaded(operation)) check_healthy_members(operation);
}

void Checker::check_effect(const ModelProcess& process, const Operation& write) {
  scheduler_.check(!process.writes.contains(write.index), "promise 2: rank {} applied write {} twice",
                   process.rank, write.index);
  const auto member =
      std::ranges::find_if(write.group->members, [&](const auto& name) { return has_name(process, name); });
  auto* candidates =
      member == write.group->members.end() ? nullptr : &write.group->membership->candidates.at(*member);
  if (!scheduler_.check(candidates && std::ranges::count(*candidates, &process) > 0,
                        "promise 3: write {} reached a process of rank {} that is not a member", write.index,
                        process.rank)) {
    return;
  }
  *candidates = {&process};
  const auto outcome = write.outcomes.find(*member);
  scheduler_.check(outcome == write.outcomes.end() || outcome->second != "failed",
                   "promise 2: member {} applied write {} after it was reported as failed", *member,
                   write.index);
  for (const auto& [applied_index, step] : process.writes) {
    const Operation& applied = history_.operations[applied_index];
    const bool is_same_group = applied.group->membership == write.group->membership;
    scheduler_.check(!(is_same_group && write.index < applied.index) && !has_ended_before(write, applied),
                     "promise 4: member {} applied write {} after write {}", *member, write.index,
                     applied.index);
  }
  const auto read = write.group->membership->last_reads.find(*member);
  scheduler_.check(read == write.group->membership->last_reads.end() || read->second < write.index,
                   "promise 4: member {} applied write {} after a later read of the group", *member,
                   write.index);
}

std::vector<std::string> Checker::expand_names(const std::string& text) {
  std::vector<std::string> names = NameSet::parse(text).value().expand();
  scheduler_.check(fold_names(names).size() == text.size(), "promise 1: set '{}' repeats a name", text);
  return names;
}

void Checker::check_accounting(Operation& operation, const nlohmann::json& report, bool is_complete) {
  const Group& group = *operation.group;
  std::set<uint32_t> named_ranks;
  for (const auto& [outcome, members] : report.at("members").items()) {
    for (const std::string& member : expand_names(members)) {
      scheduler_.check(operation.outcomes.emplace(member, outcome).second,
                       "promise 1: member {} has two outcomes in operation {}", member, operation.index);
      scheduler_.check(group.members.contains(member), "promise 3: operation {} has the new member {}",
                       operation.index, member);
      named_ranks.insert(parse_rank(member));
    }
  }
  scheduler_.check(
      operation.outcomes.size() == group.members.size() && report.at("member_count") == group.members.size(),
      "promise 1: operation {} accounts for {} of {} members", operation.index, operation.outcomes.size(),
      group.members.size());
  const auto missing_members = expand_names(report.at("missing_members"));
  const bool is_subgroup = history_.operations[group.membership->operations.front()].group != &group;
  if (!group.spec.selects_nodes && !is_subgroup) {
    for (const std::string& name : missing_members) {
      scheduler_.check(named_ranks.insert(parse_rank(name)).second,
                       "promise 1: {} is both a member and missing in operation {}", name, operation.index);
    }
    for (uint32_t rank = 0; rank < model_.get_options().rank_count; ++rank) {
      scheduler_.check(named_ranks.contains(rank) == group.spec.selects_rank(rank),
                       "promise 1: the members and missing members of operation {} are wrong about rank {}",
                       operation.index, rank);
    }
  }
  const bool has_error = !report.at("errors").empty();
  const bool is_nothing_absent = get_ok_members(operation).size() == group.members.size() &&
                                 missing_members.empty() &&
                                 report.at("missing_nodes").get<std::string>().empty();
  scheduler_.check(is_complete == (is_nothing_absent && !(has_error && model_.get_options().has_symbols)) &&
                       report.at("status") == (is_complete ? "complete" : "partial"),
                   "promise 5: operation {} has the wrong status", operation.index);
  if (!is_complete || !report.contains("result") || !report.at("result").is_array()) return;
  for (const auto& content_class : report.at("result")) {
    scheduler_.check(!content_class.value("content", "").ends_with(SymbolModel::kUnnamedFrame),
                     "promise 5: read {} is complete without the name of a frame", operation.index);
  }
}

void Checker::check_write_outcomes(const Operation& write) {
  for (const auto& [member, outcome] : write.outcomes) {
    const bool is_applied =
        std::ranges::any_of(write.group->membership->candidates.at(member),
                            [&](const auto* process) { return process->writes.contains(write.index); });
    scheduler_.check(outcome == "unknown" || outcome == (is_applied ? "ok" : "failed"),
                     "promise 2: write {} is '{}' for member {}, which has {} it", write.index, outcome,
                     member, is_applied ? "applied" : "not applied");
  }
}

void Checker::check_classes(const Operation& read, const nlohmann::json& classes) {
  std::multiset<std::string> contributors;
  for (const auto& content_class : classes) {
    const auto members = expand_names(content_class.at("members"));
    scheduler_.check(content_class.at("count") == members.size(),
                     "promise 1: a class of read {} has the wrong count", read.index);
    contributors.insert(members.begin(), members.end());
    for (const std::string& member : members) check_content(read, member, content_class.at("content"));
  }
  scheduler_.check(contributors == get_ok_members(read),
                   "promise 1: the classes of read {} do not partition its ok members", read.index);
}

void Checker::check_content(const Operation& read, const std::string& member, const std::string& content) {
  bool is_fresh = false;
  const Step earliest_step = get_sampling_operation(history_, read).issue_step;
  auto& candidates = read.group->membership->candidates[member];
  std::erase_if(candidates, [&](const ModelProcess* process) {
    const auto first = std::ranges::lower_bound(process->reads, earliest_step, {}, &ProcessRead::step);
    return std::none_of(first, process->reads.end(), [&](const ProcessRead& observed) {
      if (*observed.content != content) return false;
      is_fresh = true;
      return is_ordered(read, *process, observed.step);
    });
  });
  scheduler_.check(is_fresh, "promise 1: member {} did not produce its content during read {}", member,
                   read.index);
  scheduler_.check(!candidates.empty(), "promise 4: member {} ran read {} out of order", member, read.index);
  OperationIndex& last_read = read.group->membership->last_reads[member];
  last_read = std::max(last_read, read.index);
}

void Checker::check_sum(const Operation& read, int64_t sum) {
  std::set<int64_t> possible_sums{0};
  for (const std::string& member : get_ok_members(read)) {
    for (const int64_t partial_sum : std::exchange(possible_sums, {})) {
      for (const ModelProcess* process : read.group->membership->candidates.at(member)) {
        possible_sums.insert(partial_sum + process->get_weight());
      }
    }
  }
  scheduler_.check(possible_sums.contains(sum),
                   "promise 1: the sum of read {} does not count each ok member once", read.index);
}

void Checker::check_healthy_members(const Operation& operation) {
  if (!has_time_to_complete(operation)) return;
  const TimePoint sample_time = get_sampling_operation(history_, operation).issue_time;
  const auto is_healthy = [&](const ModelProcess* process) {
    return process->exit_step == kNoStep && process->slow_until < sample_time &&
           is_node_healthy(process->node, operation) && !is_reply_held_by_pause(process->node, operation);
  };
  for (const auto& [member, outcome] : operation.outcomes) {
    if (outcome == "ok" || (outcome == "omitted" && operation.group->spec.max_bytes)) continue;
    scheduler_.check(!std::ranges::all_of(operation.group->membership->candidates.at(member), is_healthy),
                     "liveness: healthy member {} is '{}' in operation {}", member, outcome, operation.index);
  }
}

// An open during which a rank moves can see it on both nodes. It stays ambiguous until the first one answers.
std::set<uint32_t> Checker::update_ambiguous_ranks(const Operation& open, const Undecided& undecided) {
  std::set<uint32_t> unresolved_ranks;
  if (!open.group->spec.selects_nodes) {
    for (const std::string& member : open.group->members) claiming_nodes_.erase(parse_rank(member));
  }
  for (const ErrorRecord& cause : undecided.causes) {
    if (cause.error.code != ENOTUNIQ) continue;
    const std::vector<std::string> node_names = expand_names(cause.nodes);
    const bool is_earlier_claim = cause.error.message.starts_with("ambiguous: a missing node");
    for (const std::string& member : expand_names(cause.members)) {
      const uint32_t rank = parse_rank(member);
      for (const ModelProcess* process : model_.get_processes(rank)) {
        if (std::ranges::count(node_names, get_node_name(process->node)) == 0) continue;
        if (!is_earlier_claim && process->exit_step > open.issue_step)
          claiming_nodes_[rank].insert(process->node);
        if (is_earlier_claim && claiming_nodes_[rank].contains(process->node) &&
            !is_node_healthy(process->node, open))
          unresolved_ranks.insert(rank);
      }
    }
  }
  return unresolved_ranks;
}

bool Checker::is_ordered(const Operation& read, const ModelProcess& process, Step read_step) const {
  return std::ranges::all_of(process.writes, [&](const auto& write) {
    return history_.operations[write.first].group->membership != read.group->membership ||
           (write.first < read.index) == (write.second < read_step);
  });
}

// With the lowest LoadLimits, operations run one at a time, and each can take 100 ms.
bool Checker::is_overloaded(const Operation& operation) const {
  constexpr ptrdiff_t kMinOverloadCount = 50;
  const Duration latency = operation.return_time - operation.issue_time;
  if (!history_.has_overload || operation.kind == OperationKind::kWrite ||
      latency < operation.group->spec.timeout * 2 / 3)
    return false;
  return std::ranges::count_if(history_.operations, [&](const Operation& other) {
           return other.return_step > operation.issue_step && other.group->epoch == operation.group->epoch;
         }) >= kMinOverloadCount;
}

bool Checker::has_time_to_complete(const Operation& operation) const {
  TimePoint start_time = operation.issue_time;
  for (const OperationIndex index : operation.group->membership->operations) {
    if (index < operation.index) start_time = std::max(start_time, history_.operations[index].return_time);
  }
  return start_time <= operation.issue_time + operation.group->spec.timeout - kMinTimeToComplete;
}

bool Checker::is_reply_held_by_pause(uint32_t node, const Operation& operation) const {
  const NodeFaults& faults = history_.node_faults[node];
  const auto is_slow = [&](const ModelProcess* process) {
    return process->node == node && process->slow_until >= faults.pause_start;
  };
  const bool has_expired =
      operation.return_time >= operation.issue_time + operation.group->spec.timeout * 9 / 10;
  return has_expired && faults.pause_end >= operation.return_time &&
         std::ranges::any_of(operation.outcomes, [&](const auto& entry) {
           return std::ranges::any_of(operation.group->membership->candidates.at(entry.first), is_slow);
         });
}

bool Checker::is_node_healthy(uint32_t node, const Operation& operation) const {
  const NodeFaults& faults = history_.node_faults[node];
  const Operation& open = history_.operations[operation.group->membership->operations.front()];
  if (operation.group->spec.skips_stragglers && faults.straggling_until >= operation.issue_time) return false;
  return std::max(faults.impaired_until, history_.impaired_until) < operation.issue_time &&
         faults.last_crash_time < open.issue_time;
}

}  // namespace tgfs::simulation
