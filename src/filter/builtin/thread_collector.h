// The front end's part of the filter `threads`.
#pragma once

#include "filter/builtin/class_state.h"
#include "filter/filter.h"

namespace tgfs {

std::unique_ptr<Collector> create_thread_collector(const MemberTable& members, uint64_t max_bytes,
                                                   FunctionIdMode id_mode);

}  // namespace tgfs
