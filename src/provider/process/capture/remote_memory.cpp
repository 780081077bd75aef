#include "provider/process/capture/remote_memory.h"

#include <sys/uio.h>

#include <algorithm>

namespace tgfs::process {
namespace {

// Of an entry of /proc/PID/pagemap.
constexpr uint64_t kPresentFlag = uint64_t{1} << 63;
constexpr uint64_t kSwappedFlag = uint64_t{1} << 62;

struct PageReaders {
  // A hung file system can block one thread for each file of each process.
  ThreadPool threads{{.burst_thread_count = 16, .max_thread_count = 512}};
  BlockingCalls<std::pair<uint64_t, uint64_t>, std::string> calls{threads};  // By process key and address.
};

}  // namespace

bool is_address_space_released(const FileDescriptor& file) {
  // Otherwise `mem` rejects this address, and `pagemap` this size.
  char byte = 0;
  return pread(file.get(), &byte, 1, 0) == 0;
}

Result<RemoteMemory> RemoteMemory::open(const Process& process, pid_t thread_id) {
  // It comes first, so that `is_released` shows an execve between the two calls.
  auto page_map = process.open_file(fmt::format("task/{}/pagemap", thread_id));
  if (!page_map && page_map.error().code == EMFILE) return forward_error(page_map);
  return process.open_file(fmt::format("task/{}/mem", thread_id)).map([&](FileDescriptor&& file) {
    RemoteMemory memory;
    memory.files_ = std::make_shared<Files>(
        Files{process.get_key(), thread_id, std::move(file), std::move(page_map).value_or(FileDescriptor())});
    return memory;
  });
}

bool RemoteMemory::is_released() const {
  return is_address_space_released(files_->page_map ? files_->page_map : files_->memory);
}

size_t RemoteMemory::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  return std::max<ssize_t>(
      0, pread(files_->memory.get(), buffer.data(), buffer.size(), static_cast<off_t>(address)));
}

// Unlike /proc/PID/mem, process_vm_readv releases the target's mmap lock while it waits for the file system.
size_t RemoteMemory::read_ranges(std::span<const Range> ranges, std::span<std::byte> buffer) const {
  std::vector<iovec> remote;
  remote.reserve(ranges.size());
  for (const Range& range : ranges) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    remote.push_back({reinterpret_cast<void*>(range.begin), range.end - range.begin});
  }
  const iovec local{buffer.data(), buffer.size()};
  return std::max<ssize_t>(0, process_vm_readv(get_thread_id(), &local, 1, remote.data(), remote.size(), 0));
}

std::string RemoteMemory::read_ranges(std::span<const Range> ranges) const {
  size_t size = 0;
  for (const Range& range : ranges) size += range.end - range.begin;
  std::string bytes(size, '\0');
  bytes.resize(read_ranges(ranges, std::as_writable_bytes(std::span(bytes))));
  return bytes;
}

std::string RemoteMemory::read_with_timeout(uint64_t address, size_t size) {
  static auto* const readers = new PageReaders();  // Blocked threads may outlive static destructors.
  const uint64_t offset = address % kPageBytes;
  size = std::min(size, kPageBytes - offset);
  if (count_resident_bytes(address, size) != 0) {
    std::string bytes(size, '\0');
    bytes.resize(read_bytes(address, std::as_writable_bytes(std::span(bytes))));
    return bytes;
  }
  const uint64_t start = address - offset;
  const std::string page =
      wait_for_file_system(readers->calls.start_call({files_->process_key, start}, [*this, start] {
        return read_ranges(std::array{Range{start, start + kPageBytes}});
      }));
  // process_vm_readv follows an execve.
  return page.empty() || is_released() ? "" : page.substr(offset, size);
}

size_t RemoteMemory::count_matching_bytes(uint64_t address, size_t size, uint64_t flags,
                                          bool has_flag) const {
  static const auto page_size = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
  std::array<uint64_t, 32> entries{};
  const uint64_t page_offset = address % page_size;
  const size_t page_count = std::min(entries.size(), (page_offset + size + page_size - 1) / page_size);
  if (pread(files_->page_map.get(), entries.data(), page_count * sizeof(uint64_t),
            static_cast<off_t>(address / page_size * sizeof(uint64_t))) < 0)
    return 0;
  const size_t count =
      std::ranges::find_if(entries, [&](uint64_t entry) { return ((entry & flags) != 0) != has_flag; }) -
      entries.begin();
  return count == 0 ? 0 : std::min(size, count * page_size - page_offset);
}

size_t RemoteMemory::count_resident_bytes(uint64_t address, size_t size) const {
  return count_matching_bytes(address, size, kPresentFlag, true);
}

size_t RemoteMemory::count_untouched_bytes(uint64_t address, size_t size) const {
  return count_matching_bytes(address, size, kPresentFlag | kSwappedFlag, false);
}

}  // namespace tgfs::process
