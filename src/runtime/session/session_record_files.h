// The files in which a front end records its nodes. See tgfsd/session_record.h.
#pragma once

#include <string>
#include <vector>

#include "base/common/thread_pool.h"
#include "runtime/session/session_key.h"

namespace tgfs {

// Returns them in the order of preference. `key_file` may be empty.
std::vector<std::string> list_session_record_paths(const std::string& key_file, const SessionKey& key,
                                                   const std::string& address);

// Waits for at most a second, because a path may be on a file system that hangs.
void remove_session_record(ThreadPool& threads, const std::vector<std::string>& paths);

}  // namespace tgfs
