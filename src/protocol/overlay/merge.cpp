#include "protocol/overlay/merge.h"

#include <algorithm>
#include <unordered_set>
#include "protocol/overlay/content_parts.h"
#include "protocol/overlay/event_messages.h"
#include "protocol/overlay/invariant.h"
#include "protocol/overlay/listing_merge.h"
#include "protocol/overlay/open_state.h"

namespace tgfs {
namespace {

Result<std::string> merge_states(const OperationBody& operation, std::span<const std::string_view> states,
                                 const Result<std::shared_ptr<Filter>>& filter) {
  if (!filter) return forward_error(filter);
  if (*filter) return (*filter)->merge_states(states);
  if (std::holds_alternative<LookupOperation>(operation)) {
    return merge_listings(states).map(encode_value<std::vector<ListingEntry>>);
  }
  if (std::holds_alternative<OpenOperation>(operation)) return merge_open_states(states);
  if (std::holds_alternative<FetchOperation>(operation)) return merge_content_parts(states);
  if (std::holds_alternative<EventsOperation>(operation)) return merge_event_states(states);
  std::string records;
  for (const std::string_view state : states) records += state;
  return records;
}

PartialResult merge_own_results(const OperationBody& operation, std::vector<PartialResult> results,
                                const Result<std::shared_ptr<Filter>>& filter) {
  if (results.size() == 1) return std::move(results.front());
  std::vector<std::pair<uint64_t, PartialResult*>> by_lowest_node;
  by_lowest_node.reserve(results.size());
  for (PartialResult& result : results) {
    by_lowest_node.emplace_back(result.covered.empty() ? 0 : result.covered.front(), &result);
  }
  std::ranges::sort(by_lowest_node);

  PartialResult merged;
  std::vector<std::string_view> states;
  states.reserve(results.size());
  for (const auto& [lowest_node, result] : by_lowest_node) {
    // Invariant: the covered sets are disjoint, so no member is merged twice. The router discards overlapping
    // replies; an overlap here fails the operation.
    if (const Status status = add_covered_nodes(merged.covered, *result); !status) {
      add_failure(merged.failures, make_violation_failure(status.error()));
    }
    merged.unreachable |= result->unreachable;
    for (Failure& failure : result->failures) add_failure(merged.failures, std::move(failure));
    if (result->state) states.emplace_back(*result->state);
  }
  if (states.empty()) return merged;
  if (auto state = merge_states(operation, states, filter)) {
    merged.state = std::move(*state);
  } else {
    // Invariant: the data comes from exactly the `ok` members. Without a state, every covered node fails.
    add_failure(merged.failures, {.error = state.error(), .nodes = merged.covered});
  }
  return merged;
}

// The front end fetches a content that does not fit.
std::vector<std::string> merge_attached_contents(std::span<const PartialResult> results) {
  std::vector<std::string> contents;
  std::unordered_set<std::string_view> seen;
  size_t byte_count = 0;
  for (const PartialResult& result : results) {
    if (!result.first_read) continue;
    for (const std::string& content : result.first_read->contents) {
      if (byte_count + content.size() > kMaxAttachedBytes || !seen.insert(content).second) continue;
      byte_count += content.size();
      contents.push_back(content);
    }
  }
  return contents;
}

}  // namespace

const FilterSpec* find_filter(const OperationBody& operation) {
  if (const auto* read = std::get_if<ReadOperation>(&operation)) return &read->filter;
  const auto* open = std::get_if<OpenOperation>(&operation);
  return open != nullptr && open->first_read ? &open->first_read->filter : nullptr;
}

PartialResult merge_results(const OperationBody& operation, std::vector<PartialResult> results,
                            const Result<std::shared_ptr<Filter>>& filter) {
  if (!std::holds_alternative<OpenOperation>(operation))
    return merge_own_results(operation, std::move(results), filter);
  std::vector<std::string> contents = merge_attached_contents(results);
  // A first read has its own covered set: a node whose read is slow answers only the open.
  std::vector<PartialResult> first_reads;
  first_reads.reserve(results.size());
  for (PartialResult& result : results) {
    if (result.first_read) first_reads.push_back(widen_result(std::move(*result.first_read)));
  }
  PartialResult merged = merge_own_results(operation, std::move(results), nullptr);
  if (first_reads.empty()) return merged;
  PartialResult read = merge_own_results(operation, std::move(first_reads), filter);
  merged.first_read = {std::move(read.covered), std::move(read.failures), std::move(read.state),
                       std::move(contents)};
  return merged;
}

}  // namespace tgfs
