// An owned file descriptor, and the basic calls on descriptors.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <string>
#include <utility>

#include "base/common/error.h"

namespace tgfs {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~FileDescriptor() { reset(); }

  explicit operator bool() const { return descriptor_ >= 0; }
  int get() const { return descriptor_; }
  int release() { return std::exchange(descriptor_, -1); }
  void reset(int descriptor = -1) {
    if (descriptor_ >= 0) ::close(descriptor_);
    descriptor_ = descriptor;
  }

 private:
  int descriptor_ = -1;
};

// Reads the whole file at `path`, which may be relative to `directory_descriptor`.
Result<std::string> read_file(const std::string& path, int directory_descriptor = AT_FDCWD);

// Writes all of `data`. After an error, `data` is the part that was not written.
Status write_all(int descriptor, std::string_view& data);

// Returns the path under /proc that resolves to `file`.
std::string get_descriptor_path(const FileDescriptor& file);

// Both ends are close-on-exec. The first end of a pipe is its read end.
using DescriptorPair = std::pair<FileDescriptor, FileDescriptor>;
Result<DescriptorPair> create_pipe();
// `type` is that of socketpair(2), such as SOCK_STREAM.
Result<DescriptorPair> create_socket_pair(int type);

}  // namespace tgfs
