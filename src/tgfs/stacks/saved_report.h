// Reports that `--format json` has saved.
#pragma once

#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// A report of release 0.1.0 has no `version`, which means 1.
inline constexpr uint64_t kReportVersion = 2;
// Only a report with the verdict `stalled` has it, which a reader of version 2 would show as `undetermined`.
inline constexpr uint64_t kStallReportVersion = 3;

Result<Report> load_report(const std::string& path);

}  // namespace tgfs::stacks
