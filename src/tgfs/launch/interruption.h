// Turns termination signals into errors, so that an interrupted launch can undo its work.
#pragma once

#include "base/common/error.h"

namespace tgfs {

// Catches SIGINT, SIGTERM, SIGHUP and SIGPIPE, except those that the caller ignores, as under `nohup`.
void catch_interruptions();

// Treats the end of standard input, on which no more data is expected, as SIGHUP. Without a terminal, sshd
// sends no signal when the connection ends.
void catch_end_of_input();

// Returns EINTR, once, after a signal was caught.
Status check_interruption();

}  // namespace tgfs
