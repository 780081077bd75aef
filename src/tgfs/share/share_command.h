// `tgfs share`: creates, lists and revokes the credentials of guests.
#pragma once

#include "tgfs/command/command.h"

namespace tgfs {

void add_share_command(CommandLine& command_line);

}  // namespace tgfs
