// The node's side of the operations in claim_operations.h.
#pragma once

#include "protocol/node_server/node_result.h"
#include "protocol/overlay/claim_operations.h"

namespace tgfs {

class ClaimScanner {
 public:
  ClaimScanner(CallScheduler& scheduler, EntryPointer root, NodeResultHandler& handler)
      : scheduler_(scheduler), root_(std::move(root)), handler_(handler) {}

  void survey_claims(const OperationContext& context);
  void check_claims(const OperationContext& context, ClaimCheckOperation operation);

 private:
  // `scan` gets the directory `jobs`, and returns the operation's state.
  void run_scan(const OperationContext& context, std::function<Result<std::string>(Entry&, Blocking)> scan);

  CallScheduler& scheduler_;
  EntryPointer root_;
  NodeResultHandler& handler_;
};

}  // namespace tgfs
