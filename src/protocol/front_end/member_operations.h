// One read or one write of a group's members.
#pragma once

#include <memory>

#include "protocol/front_end/accounting.h"
#include "protocol/front_end/first_read.h"
#include "protocol/front_end/group_service.h"
#include "protocol/front_end/membership.h"
#include "protocol/front_end/read_result.h"
#include "protocol/front_end/write_fence.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

struct ReadParameters {
  std::shared_ptr<const Membership> membership;
  std::shared_ptr<Filter> filter;
  ReadOperation operation;
  Deadlines deadlines;
  uint64_t max_bytes = 0;
  Digest key;  // Equal for reads of one path with equal options.
  bool will_render = true;
  Format format = Format::kText;
  std::shared_ptr<FirstRead> first_read;  // If set, this read completes that one.
  std::function<bool()> is_abandoned;     // If set, returns whether no client awaits the result any longer.
  std::vector<PartialResult> known_results;  // From a batch. Their nodes get no request.
  std::optional<Error> refusal;              // If set, no node gets a request, and the others fail with it.

  RangeSet get_unknown_nodes() const {
    RangeSet nodes = membership->nodes;
    for (const PartialResult& result : known_results) nodes -= result.covered;
    return nodes;
  }
};

// An error is ENOMEM beyond the front end's budget, or a violated invariant.
using ReadHandler = Callback<ReadResult>;
// `accounting` is valid during the call.
using WriteHandler = std::function<void(uint64_t operation, const Accounting& accounting)>;

void start_read(Coordinator& coordinator, ReadResources& resources, ReadParameters parameters,
                ReadHandler on_done);
void start_write(Coordinator& coordinator, WriteFence& fence,
                 const std::shared_ptr<const Membership>& membership, WriteOperation operation,
                 const Deadlines& deadlines, WriteCall call, WriteHandler on_done);

}  // namespace tgfs
