#include "provider/process/polled_file.h"

#include <algorithm>
#include <array>

namespace tgfs::process {
namespace {

// Each holds a page of kernel memory.
constexpr int64_t kMaxKeptFileCount = 1024;

std::atomic<int64_t> kept_file_count = 0;
std::atomic<int64_t> reserved_count = 0;

}  // namespace

PolledFile::~PolledFile() {
  if (const FileDescriptor file(descriptor_.load()); file) --kept_file_count;
}

void PolledFile::set_reserved_count(size_t count) { reserved_count = static_cast<int64_t>(count); }

void PolledFile::keep_file(FileDescriptor file) {
  const bool is_within_limit =
      ++kept_file_count <= std::min(kMaxKeptFileCount, sysconf(_SC_OPEN_MAX) / 4 - reserved_count);
  if (int previous = -1; is_within_limit && descriptor_.compare_exchange_strong(previous, file.get())) {
    file.release();
  } else {
    --kept_file_count;
  }
}

Result<std::string> PolledFile::read_content(const char* path, int directory_descriptor) {
  FileDescriptor file(descriptor_.exchange(-1));
  if (file) --kept_file_count;
  if (!file) file.reset(openat(directory_descriptor, path, O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error(path);
  std::array<char, 4096> buffer;
  const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), 0);
  if (size < 0) return make_system_error(path);
  // `status` lists all groups of its user.
  if (static_cast<size_t>(size) == buffer.size()) return read_file(path, directory_descriptor);
  keep_file(std::move(file));
  return std::string(buffer.data(), size);
}

}  // namespace tgfs::process
