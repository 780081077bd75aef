#include "protocol/node_server/job_watcher.h"

#include "protocol/overlay/layout.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

// A scan that takes longer counts as a change.
constexpr Duration kScanTimeout = kJobScanInterval / 2;

Result<std::vector<JobClaims>> list_claims(Entry& directory, const std::string& name, Blocking blocking) {
  const auto job = directory.describe_job(blocking);
  if (!job) return forward_error(job);
  const auto children = directory.list_children(blocking);
  if (!children) return forward_error(children);
  ClaimBuilder claims;
  for (const DirectoryEntry& child : *children) {
    if (const auto rank = parse_numeric_name(child.name)) claims.add_claim({name, *rank});
  }
  for (const AbsentRank& absent : job->value_or(JobRanks()).absent_ranks) {
    if (!absent.rank) return std::vector<JobClaims>{{name, {{.rank_count = UINT32_MAX}}}};
    claims.add_claim({name, *absent.rank});
  }
  return claims.build_claims(/*base=*/0);
}

class ClaimScan final : public CallBatch {
 public:
  ClaimScan(EntryPointer root, NodeId node) : root_(std::move(root)), node_(node) {}

  size_t get_count() const override { return 1; }
  uint64_t get_ordering_key(size_t /*index*/) const override { return compute_digest("job watch").low; }

  Result<Bytes> run_call(size_t /*index*/, Blocking blocking) override {
    const auto jobs = root_->find_child(kJobsDirectory, blocking);
    const auto names = jobs ? (*jobs)->list_children(blocking) : forward_error(jobs);
    if (!names) return forward_error(names);
    NodeClaims record{node_};
    for (const DirectoryEntry& entry : *names) {
      auto claims = (*jobs)->find_child(entry.name, blocking).and_then([&](const EntryPointer& directory) {
        return list_claims(*directory, entry.name, blocking);
      });
      if (!claims) return forward_error(claims);
      std::ranges::move(*claims, std::back_inserter(record.jobs));
    }
    return make_bytes(encode_value(record));
  }

 private:
  EntryPointer root_;
  NodeId node_;
};

}  // namespace

void JobWatcher::scan_claims(TimePoint deadline, std::function<void(Result<Bytes>)> on_done) {
  scheduler_.run_batch(std::make_shared<ClaimScan>(root_, node_), deadline,
                       [on_done = std::move(on_done)](CallScheduler::Results results) {
                         on_done(std::move(results.front()));
                       });
}

// The previous watch continues until this one has its claims.
void JobWatcher::start_watch(const OperationContext& context, TimePoint now, NodeResultHandler& handler) {
  node_ = context.node;
  scan_claims(context.deadline, [this, context, now, &handler](const Result<Bytes>& claims) {
    ++watch_count_;
    reported_claims_ = claims ? std::optional(compute_digest(claims->view)) : std::nullopt;
    scan_time_ = now + kJobScanInterval;
    end_time_ = now + kJobWatchDuration;
    handler.finish_operation(
        context, claims.map([](const Bytes& state) { return NodeResult{.state = std::string(state.view)}; }));
  });
}

void JobWatcher::advance_time(TimePoint now) {
  if (now < scan_time_) return;
  scan_time_ = now < end_time_ ? now + kJobScanInterval : kNever;
  if (!reported_claims_) return send_notice_(node_);
  scan_claims(now + kScanTimeout, [this, watch_count = watch_count_](const Result<Bytes>& claims) {
    if (watch_count != watch_count_ || (claims && compute_digest(claims->view) == reported_claims_)) return;
    reported_claims_.reset();
    send_notice_(node_);
  });
}

}  // namespace tgfs
