#include "provider/process/capture/code_memory.h"

#include <sys/uio.h>

#include <algorithm>
#include <cstring>

namespace tgfs::process {
namespace {

// Divides every page size.
constexpr uint64_t kPageBytes = 4096;
constexpr size_t kMaxPageCount = 256;
// Of an entry of /proc/PID/pagemap.
constexpr uint64_t kPresentFlag = uint64_t{1} << 63;
constexpr uint64_t kSwappedFlag = uint64_t{1} << 62;

// Unlike /proc/PID/mem, process_vm_readv releases the target's mmap lock while it waits for the file system.
std::string read_page(pid_t thread_id, uint64_t address) {
  std::string page(kPageBytes, '\0');
  const iovec local{page.data(), page.size()};
  const iovec remote{reinterpret_cast<void*>(address), page.size()};  // NOLINT(performance-no-int-to-ptr)
  return process_vm_readv(thread_id, &local, 1, &remote, 1, 0) == kPageBytes ? page : "";
}

}  // namespace

size_t CodeMemory::count_matching_bytes(uint64_t address, size_t size, uint64_t flags, bool has_flag) {
  static const auto page_size = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
  if (!page_map_)
    page_map_ = process_.open_file(fmt::format("task/{}/pagemap", thread_id_)).value_or(FileDescriptor());
  std::array<uint64_t, 32> entries{};
  const uint64_t page_offset = address % page_size;
  const size_t page_count = std::min(entries.size(), (page_offset + size + page_size - 1) / page_size);
  std::ignore = pread(page_map_->get(), entries.data(), page_count * sizeof(uint64_t),
                      static_cast<off_t>(address / page_size * sizeof(uint64_t)));
  const size_t count =
      std::ranges::find_if(entries, [&](uint64_t entry) { return ((entry & flags) != 0) != has_flag; }) -
      entries.begin();
  return count == 0 ? 0 : std::min(size, count * page_size - page_offset);
}

size_t CodeMemory::count_resident_bytes(uint64_t address, size_t size) {
  return count_matching_bytes(address, size, kPresentFlag, true);
}

size_t CodeMemory::count_untouched_bytes(uint64_t address, size_t size) {
  const size_t count = count_matching_bytes(address, size, kPresentFlag | kSwappedFlag, false);
  return *page_map_ ? count : 0;
}

std::string CodeMemory::read_uncached(uint64_t address, size_t size) {
  const uint64_t offset = address % kPageBytes;
  size = std::min(size, kPageBytes - offset);
  if (count_resident_bytes(address, size) != 0) {
    std::string bytes(size, '\0');
    bytes.resize(memory_.read_bytes(address, std::as_writable_bytes(std::span(bytes))));
    return bytes;
  }
  const uint64_t start = address - offset;
  const auto page = timeout_.wait_for_result(page_reads_.start_call(
      {process_.get_key(), start}, [id = thread_id_, start] { return read_page(id, start); }));
  return page && !page->empty() ? page->substr(offset, size) : "";
}

size_t CodeMemory::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  for (size_t done = 0; done < buffer.size();) {
    const uint64_t offset = (address + done) % kPageBytes;
    if (pages_.size() == kMaxPageCount) pages_.clear();
    const auto [position, is_new] = pages_.try_emplace(address + done - offset);
    if (is_new) position->second = read_uncached(position->first, kPageBytes);
    if (position->second.size() != kPageBytes) {
      ++failed_read_count_;
      return done;
    }
    const size_t size = std::min(buffer.size() - done, kPageBytes - offset);
    std::memcpy(&buffer[done], &position->second[offset], size);
    done += size;
  }
  return buffer.size();
}

}  // namespace tgfs::process
