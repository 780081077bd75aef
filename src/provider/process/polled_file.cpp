#include "provider/process/polled_file.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <unordered_set>

#include "base/common/descriptor_shortage.h"

namespace tgfs::process {
namespace {

// Each holds a page of kernel memory.
constexpr int64_t kMaxKeptFileCount = 4096;

std::atomic<int64_t> kept_file_count = 0;

struct Registry {
  std::mutex mutex;
  std::unordered_set<PolledFile*> files;
};

Registry& get_registry() {
  static auto* const registry = new Registry();  // Blocked threads may outlive static destructors.
  return *registry;
}

}  // namespace

PolledFile::~PolledFile() {
  take_file();
  if (!is_registered_) return;
  const std::lock_guard lock(get_registry().mutex);
  get_registry().files.erase(this);
}

void PolledFile::close_all_files() {
  const std::lock_guard lock(get_registry().mutex);
  for (PolledFile* file : get_registry().files) file->take_file();
}

FileDescriptor PolledFile::take_file() {
  FileDescriptor file(descriptor_.exchange(-1));
  if (file) --kept_file_count;
  return file;
}

void PolledFile::keep_file(FileDescriptor file, bool is_new) {
  // Getting the limit is a system call.
  const bool is_within_limit =
      ++kept_file_count <=
      (is_new ? std::min(kMaxKeptFileCount, sysconf(_SC_OPEN_MAX) / 8) : kMaxKeptFileCount);
  if (int previous = -1; is_within_limit && descriptor_.compare_exchange_strong(previous, file.get())) {
    file.release();
  } else {
    --kept_file_count;
  }
}

ssize_t PolledFile::read_prefix(const char* path, int directory_descriptor, std::span<char> buffer) {
  // SIGKILL can end a helper process during the read. The next call of its thread closes that descriptor.
  thread_local int descriptor = -1;
  if (descriptor >= 0) close(std::exchange(descriptor, -1));
  descriptor = take_file().release();
  const bool is_new = descriptor < 0;
  if (is_new) descriptor = openat(directory_descriptor, path, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) count_descriptor_shortage(errno);
  if (descriptor < 0) return -1;
  const ssize_t size = pread(descriptor, buffer.data(), buffer.size(), 0);
  FileDescriptor file(std::exchange(descriptor, -1));
  if (size >= 0 && static_cast<size_t>(size) < buffer.size() && is_registered_)
    keep_file(std::move(file), is_new);
  return size;
}

Result<std::string> PolledFile::read_content(const char* path, int directory_descriptor) {
  if (!is_registered_.exchange(true)) {
    const std::lock_guard lock(get_registry().mutex);
    get_registry().files.insert(this);
  }
  std::array<char, 4096> buffer;
  const ssize_t size = read_prefix(path, directory_descriptor, buffer);
  if (size < 0) return make_system_error(path);
  // `status` lists all groups of its user.
  if (static_cast<size_t>(size) == buffer.size()) return read_file(path, directory_descriptor);
  return std::string(buffer.data(), size);
}

}  // namespace tgfs::process
