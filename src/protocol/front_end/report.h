// Renders the envelope of a result: its status, the outcome of every member, and the causes.
#pragma once

#include <optional>
#include <string>

#include "protocol/front_end/accounting.h"
#include "protocol/front_end/group_service.h"

namespace tgfs {

struct FilterOutput {
  std::string filter_name;
  ContentParts parts;
  SharedReservation memory;  // Counts the report from here on.
};

Report render_write_report(uint64_t operation, const Accounting& accounting, Format format);
Result<Report> render_read_report(uint64_t operation, const Accounting& accounting, Format format,
                                  FilterOutput output);

}  // namespace tgfs
