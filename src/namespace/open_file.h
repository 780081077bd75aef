// The state behind one descriptor.
#pragma once

#include <memory>
#include <string>

#include "group/group_service.h"

namespace tgfs {

// Dropping the last reference closes the file. A pending operation holds a reference.
class OpenFile : public std::enable_shared_from_this<OpenFile> {
 public:
  virtual ~OpenFile() = default;

  // Returns at most `size` bytes, and none only at the end.
  virtual void read(uint64_t offset, uint64_t size, Callback<Chunks> on_done) = 0;
  // Applies all of `data` or fails.
  virtual void write(uint64_t offset, std::string data, Callback<void> on_done) = 0;
};

using OpenFilePointer = std::shared_ptr<OpenFile>;

}  // namespace tgfs
