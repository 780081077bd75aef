// One read or one write of a group's members.
#pragma once

#include <memory>

#include "base/common/content_cache.h"
#include "protocol/front_end/accounting.h"
#include "protocol/front_end/group_service.h"
#include "protocol/front_end/membership.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

struct ReadParameters {
  std::shared_ptr<const Membership> membership;
  std::shared_ptr<Filter> filter;
  ReadOperation operation;
  Deadlines deadlines;
  uint64_t max_bytes = 0;
};

// The arguments are valid during the call.
using ReadHandler =
    std::function<void(uint64_t operation, const Accounting& accounting, Collector& collector)>;
using WriteHandler = std::function<void(uint64_t operation, const Accounting& accounting)>;

void start_read(Coordinator& coordinator, ContentCache& cache, ReadParameters parameters,
                ReadHandler on_done);
void start_write(Coordinator& coordinator, const std::shared_ptr<const Membership>& membership,
                 WriteOperation operation, const Deadlines& deadlines, WriteHandler on_done);

}  // namespace tgfs
