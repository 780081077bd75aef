#include "provider/process/polled_file.h"

#include <algorithm>
#include <array>

namespace tgfs::process {
namespace {

// Each holds a page of kernel memory.
constexpr int64_t kMaxKeptFileCount = 1024;

std::atomic<int64_t> kept_file_count = 0;

}  // namespace

PolledFile::~PolledFile() {
  if (const FileDescriptor file(descriptor_.load()); file) --kept_file_count;
}

void PolledFile::keep_file(FileDescriptor file) {
  const bool is_within_limit = ++kept_file_count <= std::min(kMaxKeptFileCount, sysconf(_SC_OPEN_MAX) / 4);
  if (int previous = -1; is_within_limit && descriptor_.compare_exchange_strong(previous, file.get())) {
    file.release();
  } else {
    --kept_file_count;
  }
}

Result<std::string> PolledFile::read_content(const char* path, int directory_descriptor) {
  FileDescriptor opened;
  int descriptor = descriptor_;
  if (descriptor < 0) {
    opened.reset(descriptor = openat(directory_descriptor, path, O_RDONLY | O_CLOEXEC));
    if (!opened) return make_system_error(path);
  }
  std::array<char, 4096> buffer;
  const ssize_t size = pread(descriptor, buffer.data(), buffer.size(), 0);
  if (size < 0) return make_system_error(path);
  // `status` lists all groups of its user.
  if (static_cast<size_t>(size) == buffer.size()) return read_file(path, directory_descriptor);
  if (opened) keep_file(std::move(opened));
  return std::string(buffer.data(), size);
}

}  // namespace tgfs::process
