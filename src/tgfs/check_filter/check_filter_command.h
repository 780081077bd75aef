// `tgfs check-filter`: tests that a plug-in's result depends on neither the grouping nor the order of merges.
#pragma once

#include "tgfs/command/command.h"

namespace tgfs {

void add_check_filter_command(CommandLine& command_line);

}  // namespace tgfs
