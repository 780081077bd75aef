// What the handlers of opens, reads and lookups need for files that are open for writing.
#pragma once

#include "vfs/fuse/request.h"

namespace tgfs::fuse {

// Passes the settings with which a file that may be real is opened for writing.
void choose_open_settings(fuse_req_t request, const std::string& path, const OpenSettings& settings,
                          const std::function<void(const OpenSettings&)>& on_done);
void record_found_group(fuse_req_t request, const Inode& inode);
void reply_group_size(fuse_req_t request, uint64_t key, bool is_seek);
void reply_writer_read(fuse_req_t request, uint64_t key, uint64_t offset, const ChunkedContent& content,
                       bool is_report);

}  // namespace tgfs::fuse
