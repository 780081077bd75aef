// A read that has ended, and its rendering.
#pragma once

#include <memory>

#include "protocol/front_end/accounting.h"
#include "protocol/front_end/group_service.h"
#include "protocol/front_end/read_resources.h"

namespace tgfs {

// Each member refers to earlier ones.
struct ReadResult {
  uint64_t operation = 0;
  std::shared_ptr<MemoryReservation> memory;  // Counts the collector and its contents.
  std::shared_ptr<const Membership> membership;
  std::shared_ptr<Filter> filter;
  Accounting accounting;
  std::shared_ptr<Collector> collector;  // Null if a trial rendering still has it at the deadline.
};

// Returns whether the event loop may render the contents so far.
bool is_quick_to_render(Collector& collector);
// Returns the part of the margin between a read's deadline and its caller's `timeout` that a rendering may
// use.
Duration get_grace_period(Duration timeout);

// Renders on a worker thread if the output is large or the filter may block. At `deadline`, the latter fails.
// The former then has a little longer, after which its members have timed out. The report counts toward the
// budget until all its chunks are destroyed.
void render_read_result(Coordinator& coordinator, FilterJobs& jobs, ReadResult result,
                        const GroupOptions& options, TimePoint deadline, Callback<Report> on_done);

}  // namespace tgfs
