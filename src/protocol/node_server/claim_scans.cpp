#include "protocol/node_server/claim_scans.h"

#include <algorithm>

#include "protocol/overlay/layout.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

struct LocalClaims {
  JobRanks job;
  std::optional<RangeSet> ranks;  // Empty if a process that could not be examined may be any rank.
};

Result<LocalClaims> list_claims(Entry& jobs, std::string_view name, Blocking blocking) {
  const auto directory = jobs.find_child(name, blocking);
  if (!directory) return forward_error(directory);
  auto job = (*directory)->describe_job(blocking);
  if (!job) return forward_error(job);
  const auto children = (*directory)->list_children(blocking);
  if (!children) return forward_error(children);
  LocalClaims claims{std::move(*job).value_or(JobRanks())};
  RangeSet ranks;
  for (const DirectoryEntry& child : *children) {
    if (const auto rank = parse_numeric_name(child.name)) ranks.insert(*rank);
  }
  for (const AbsentRank& absent : claims.job.absent_ranks) {
    if (!absent.rank) return claims;
    ranks.insert(*absent.rank);
  }
  claims.ranks = std::move(ranks);
  return claims;
}

Result<std::string> encode_claims(Entry& jobs, NodeId node, Blocking blocking) {
  const auto names = jobs.list_children(blocking);
  if (!names) return forward_error(names);
  NodeClaims record{node};
  for (const DirectoryEntry& entry : *names) {
    const auto claims = list_claims(jobs, entry.name, blocking);
    if (!claims) return forward_error(claims);
    if (!claims->ranks) {
      record.jobs.push_back({{entry.name, {{.rank_count = UINT32_MAX}}}, claims->job.has_unique_name});
      continue;
    }
    ClaimBuilder builder;
    claims->ranks->for_each([&](uint64_t rank) {
      builder.add_claim({entry.name, static_cast<uint32_t>(rank)});
    });
    for (JobClaims& runs : builder.build_claims(/*base=*/0))
      record.jobs.push_back({std::move(runs), claims->job.has_unique_name});
  }
  return encode_value(record);
}

// Invariant: a query has no match only if an open of its ranks would find nothing on this node.
Result<std::string> encode_matches(Entry& jobs, NodeId node, std::span<const ClaimQuery> queries,
                                   Blocking blocking) {
  ClaimMatches matches{node};
  for (size_t index = 0; index < queries.size(); ++index) {
    const auto& [name, ranks] = queries[index];
    const auto claims = list_claims(jobs, name, blocking);
    if (!claims && claims.error().code == EWOULDBLOCK) return forward_error(claims);
    const bool is_absent = claims
                               ? claims->job.name == name && claims->ranks && (*claims->ranks & ranks).empty()
                               : claims.error().code == ENOENT;
    if (!is_absent) matches.query_indexes.insert(index);
  }
  return matches.query_indexes.empty() ? std::string() : encode_value(matches);
}

class ClaimScan final : public CallBatch {
 public:
  ClaimScan(EntryPointer root, std::function<Result<std::string>(Entry&, Blocking)> scan)
      : root_(std::move(root)), scan_(std::move(scan)) {}

  size_t get_count() const override { return 1; }
  uint64_t get_ordering_key(size_t /*index*/) const override { return compute_digest("claim scan").low; }

  Result<Bytes> run_call(size_t /*index*/, Blocking blocking) override {
    return root_->find_child(kJobsDirectory, blocking)
        .and_then([&](const EntryPointer& jobs) { return scan_(*jobs, blocking); })
        .map([](std::string state) { return make_bytes(std::move(state)); });
  }

 private:
  EntryPointer root_;
  std::function<Result<std::string>(Entry&, Blocking)> scan_;
};

}  // namespace

void ClaimScanner::survey_claims(const OperationContext& context) {
  run_scan(context, [node = context.node](Entry& jobs, Blocking blocking) {
    return encode_claims(jobs, node, blocking);
  });
}

void ClaimScanner::check_claims(const OperationContext& context, ClaimCheckOperation operation) {
  run_scan(context,
           [node = context.node, queries = std::move(operation.queries)](Entry& jobs, Blocking blocking) {
             return encode_matches(jobs, node, queries, blocking);
           });
}

void ClaimScanner::run_scan(const OperationContext& context,
                            std::function<Result<std::string>(Entry&, Blocking)> scan) {
  scheduler_.run_batch(std::make_shared<ClaimScan>(root_, std::move(scan)), context.deadline,
                       [this, context](const CallScheduler::Results& results) {
                         handler_.finish_operation(context, results.front().map([](const Bytes& state) {
                           return state.view.empty() ? NodeResult{}
                                                     : NodeResult{.state = std::string(state.view)};
                         }));
                       });
}

}  // namespace tgfs
