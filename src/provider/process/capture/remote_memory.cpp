#include "provider/process/capture/remote_memory.h"

#include <sys/uio.h>

#include <algorithm>

#include "provider/process/capture/untouched_pages.h"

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

// The entries of /proc/PID/pagemap around the last address.
class PageTableWindow {
 public:
  explicit PageTableWindow(const FileDescriptor& page_map) : page_map_(page_map) {}

  // Returns whether the first page of `range` is neither in memory nor swapped out, and ends `range` before
  // the first page that differs in this. The caller needs no entry beyond `last_address`.
  bool select_run(Range& range, uint64_t last_address) {
    const uint64_t first_page = range.begin / page_size_;
    const bool is_untouched = is_page_untouched(first_page, last_address);
    for (uint64_t page = first_page + 1; page <= (range.end - 1) / page_size_; ++page) {
      if (is_page_untouched(page, last_address) != is_untouched) range.end = page * page_size_;
    }
    return is_untouched;
  }

 private:
  bool is_page_untouched(uint64_t page, uint64_t last_address) {
    if (page - first_page_ >= count_) {
      first_page_ = page;
      count_ = std::min<uint64_t>(entries_.size(), std::max(page, last_address / page_size_) - page + 1);
      const ssize_t size = pread(page_map_.get(), entries_.data(), count_ * sizeof(uint64_t),
                                 static_cast<off_t>(page * sizeof(uint64_t)));
      // An address beyond the process's has no entry, and its read fails by itself.
      std::ranges::fill(
          std::span(entries_).first(count_).subspan(std::max<ssize_t>(size, 0) / sizeof(uint64_t)),
          kPresentFlag);
    }
    return (entries_[page - first_page_] & (kPresentFlag | kSwappedFlag)) == 0;
  }

  const FileDescriptor& page_map_;
  const uint64_t page_size_ = getpagesize();
  std::array<uint64_t, 512> entries_;
  uint64_t first_page_ = 0;
  uint64_t count_ = 0;
};

}  // namespace

bool is_address_space_released(const FileDescriptor& file) {
  // Otherwise `mem` rejects this address, and `pagemap` this size.
  char byte = 0;
  return pread(file.get(), &byte, 1, 0) == 0;
}

Result<RemoteMemory> RemoteMemory::open(const Process& process, pid_t thread_id, PageAccess access) {
  // It comes first, so that `is_released` shows an execve between the two calls.
  auto page_map = process.open_file(fmt::format("task/{}/pagemap", thread_id));
  if (!page_map && page_map.error().code == EMFILE) return forward_error(page_map);
  return process.open_file(fmt::format("task/{}/mem", thread_id)).map([&](FileDescriptor&& file) {
    RemoteMemory memory;
    memory.files_ = std::make_shared<Files>(Files{process.get_key(), thread_id, std::move(file),
                                                  std::move(page_map).value_or(FileDescriptor()),
                                                  process.weak_from_this(), access});
    return memory;
  });
}

bool RemoteMemory::is_released() const {
  return is_address_space_released(files_->page_map ? files_->page_map : files_->memory);
}

size_t RemoteMemory::read_guarded_ranges(std::span<const Range> ranges, std::span<std::byte> buffer,
                                         RangeReader read_directly) const {
  PageTableWindow page_table(files_->page_map);
  std::optional<UntouchedPages> untouched_pages;
  std::vector<Range> touched_ranges;  // Their bytes belong between `done` and `end`.
  size_t done = 0;
  size_t end = 0;
  const auto read_touched_ranges = [&] {
    if (done < end) done += read_directly(touched_ranges, buffer.subspan(done, end - done));
    touched_ranges.clear();
    return done == end;
  };
  const auto read_part = [&](uint64_t address, std::span<std::byte> part) {
    return read_directly(std::array{Range{address, address + part.size()}}, part);
  };
  for (const Range& range : ranges) {
    for (Range run = range; run.begin < range.end; run = {run.end, range.end}) {
      const bool is_untouched = page_table.select_run(run, std::max(range.end, ranges.back().end) - 1);
      if (is_untouched && !read_touched_ranges()) return done;
      end += run.end - run.begin;
      if (!is_untouched) {
        touched_ranges.push_back(run);
        continue;
      }
      if (!untouched_pages) {
        ProcessPointer process = files_->process.lock();
        if (!process) return done;
        untouched_pages.emplace(std::move(process), get_thread_id());
      }
      done += untouched_pages->read_bytes(run.begin, buffer.subspan(done, end - done), read_part);
      if (done < end) return done;
    }
  }
  read_touched_ranges();
  return done;
}

size_t RemoteMemory::read_bytes(uint64_t address, std::span<std::byte> buffer, PageAccess access) const {
  const auto read_range = [this](std::span<const Range> ranges, std::span<std::byte> part) -> size_t {
    return std::max<ssize_t>(
        0, pread(files_->memory.get(), part.data(), part.size(), static_cast<off_t>(ranges.front().begin)));
  };
  const std::array ranges{Range{address, address + buffer.size()}};
  return access == PageAccess::kDirect ? read_range(ranges, buffer)
                                       : read_guarded_ranges(ranges, buffer, read_range);
}

// Unlike /proc/PID/mem, process_vm_readv releases the target's mmap lock while it waits for the file system.
size_t RemoteMemory::read_ranges(std::span<const Range> ranges, std::span<std::byte> buffer,
                                 PageAccess access) const {
  const auto read_directly = [this](std::span<const Range> parts, std::span<std::byte> output) -> size_t {
    std::vector<iovec> remote;
    remote.reserve(parts.size());
    for (const Range& range : parts) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      remote.push_back({reinterpret_cast<void*>(range.begin), range.end - range.begin});
    }
    const iovec local{output.data(), output.size()};
    return std::max<ssize_t>(0,
                             process_vm_readv(get_thread_id(), &local, 1, remote.data(), remote.size(), 0));
  };
  return access == PageAccess::kDirect ? read_directly(ranges, buffer)
                                       : read_guarded_ranges(ranges, buffer, read_directly);
}

std::string RemoteMemory::read_ranges(std::span<const Range> ranges, PageAccess access) const {
  size_t size = 0;
  for (const Range& range : ranges) size += range.end - range.begin;
  std::string bytes(size, '\0');
  bytes.resize(read_ranges(ranges, std::as_writable_bytes(std::span(bytes)), access));
  return bytes;
}

std::string RemoteMemory::read_with_timeout(uint64_t address, size_t size, PageAccess access) {
  static auto* const readers = new PageReaders();  // Blocked threads may outlive static destructors.
  const uint64_t offset = address % kPageBytes;
  size = std::min(size, kPageBytes - offset);
  if (count_resident_bytes(address, size) != 0) {
    std::string bytes(size, '\0');
    bytes.resize(read_bytes(address, std::as_writable_bytes(std::span(bytes)), PageAccess::kDirect));
    return bytes;
  }
  const uint64_t start = address - offset;
  const std::string page =
      wait_for_file_system(readers->calls.start_call({files_->process_key, start}, [*this, start, access] {
        return read_ranges(std::array{Range{start, start + kPageBytes}}, access);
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
