// Renders the envelope of a result: its status, the outcome of every member, and the causes.
#pragma once

#include <optional>
#include <string>

#include "protocol/front_end/accounting.h"
#include "protocol/front_end/group_service.h"

namespace tgfs {

struct FilterOutput {
  std::string filter_name;
  Chunks chunks;
};

// A write has no `output`.
Report render_report(uint64_t operation, const Accounting& accounting, Format format,
                     std::optional<FilterOutput> output);

}  // namespace tgfs
