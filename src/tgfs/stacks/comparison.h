// The differences between two reports.
#pragma once

#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// Lists each stack whose ranks differ. `format` is `text`, `json` or `folded`.
Result<std::string> render_comparison(const Report& earlier, Report later, const std::string& format);

}  // namespace tgfs::stacks
