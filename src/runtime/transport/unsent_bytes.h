// The copies in the send queues of links, which count toward the process's budget, except for
// the first few MiB of bulk messages.
#pragma once

#include <list>

#include "base/common/bytes.h"

namespace tgfs {

// Appends a copy of `data`. Shares a long suffix with a copy that this thread has made for another queue, as
// the requests of one large write to many links have.
void append_unsent_bytes(std::list<Bytes>& queue, std::string_view data, bool is_bulk);

}  // namespace tgfs
