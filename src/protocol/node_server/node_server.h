// The node server's state machine: runs each operation at most once, and answers repeats from its ledger.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/node_server/claim_scans.h"
#include "protocol/node_server/operation_runner.h"
#include "protocol/node_server/query_client.h"
#include "protocol/node_server/write_expiry.h"
#include "protocol/node_server/write_outcomes.h"
#include "protocol/node_server/write_record.h"
#include "protocol/overlay/child_daemon.h"

namespace tgfs {

class NodeServer final : public ChildDaemon, private NodeResultHandler {
 public:
  NodeServer(Environment& environment, DaemonConfig config, EntryPointer root,
             std::function<Result<std::vector<std::string>>(StopPolicy)> end_stops);

 private:
  // The epoch and the number of an operation.
  using OperationId = std::pair<uint64_t, uint64_t>;

  // Kept until the operation is no longer pending; from then on its requests are refused.
  struct LedgerEntry {
    NodeId node = kNoNode;
    std::optional<NodeResult> result;         // Empty while the operation runs.
    std::optional<MemoryReservation> memory;  // Counts the state of `result`.
    absl::InlinedVector<std::pair<LinkId, AttemptId>, 1> waiting_attempts;
    // These two link an open and its first read, whose epochs are equal.
    uint64_t first_read_number = 0;
    uint64_t open_number = 0;
    uint32_t max_attached_bytes = 0;         // Of a first read.
    std::optional<TimePoint> hold_deadline;  // Set while an open's reply waits for its first read.
    std::optional<FirstReadRequest> first_read;
    bool has_sorted_contents = false;
  };

  void handle_request(LinkId link, Request& request, Operation& operation) override;
  void handle_heartbeat(LinkId link, const Heartbeat& heartbeat) override;
  void handle_answers(LinkId link, const QueryReply& reply) override { queries_.handle_reply(link, reply); }
  void reconcile_session() override;
  void prepare_exit(const Exit* request) override;
  void run_timers() override;
  TimePoint finish_event() override;

  void start_operation(const OperationContext& context, OperationBody& body);
  void start_first_read(const OperationContext& open_context, LedgerEntry& open, FirstReadRequest& request);
  void finish_operation(const OperationContext& context, Result<NodeResult>&& result) override;
  static const RetainedContent* find_content(LedgerEntry& entry, const Digest& digest);
  Result<NodeResult> fetch_contents(OperationId id, std::string_view requests);
  void reply_to_waiting_attempts(OperationId id);
  const LedgerEntry* find_entry(OperationId id) const;
  std::vector<QuerySource> list_parents(uint64_t operation_number) const;
  Result<NodeResult> shut_down(StopPolicy stop_policy);

  std::map<OperationId, LedgerEntry> ledger_;
  // Of the pending writes that have no result. A renewal can overtake its write.
  std::map<OperationId, WriteExpiry> write_expiries_;
  WriteRecord write_record_;
  WriteOutcomes write_outcomes_;
  uint32_t group_lineage_id_ = 0;  // Of the front ends that opened the groups of `runner_`.
  bool has_shut_down_ = false;
  CallScheduler scheduler_;
  QueryResolver resolver_;
  QueryClient queries_;
  ClaimScanner claims_;
  OperationRunner runner_;
  EventServer events_;
  std::function<Result<std::vector<std::string>>(StopPolicy)> end_stops_;
};

}  // namespace tgfs
