#include "provider/process/capture/code_memory.h"

#include <sys/uio.h>

#include <algorithm>
#include <cstring>

namespace tgfs::process {
namespace {

// Divides every page size.
constexpr uint64_t kPageBytes = 4096;
constexpr size_t kMaxPageCount = 256;
constexpr size_t kMaxSnapshotPageCount = 128;  // Further pages are not kept.
// Of an entry of /proc/PID/pagemap.
constexpr uint64_t kPresentFlag = uint64_t{1} << 63;
constexpr uint64_t kSwappedFlag = uint64_t{1} << 62;

// Unlike /proc/PID/mem, process_vm_readv releases the target's mmap lock while it waits for the file system.
// Returns the pages before the first unreadable one.
std::string read_pages(pid_t thread_id, std::span<const uint64_t> addresses) {
  std::string bytes(addresses.size() * kPageBytes, '\0');
  const iovec local{bytes.data(), bytes.size()};
  std::vector<iovec> remote;
  for (const uint64_t address : addresses)
    remote.push_back({reinterpret_cast<void*>(address), kPageBytes});  // NOLINT(performance-no-int-to-ptr)
  bytes.resize(std::max<ssize_t>(0, process_vm_readv(thread_id, &local, 1, remote.data(), remote.size(), 0)));
  return bytes;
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
  const auto page =
      timeout_.wait_for_result(page_reads_.start_call({process_.get_key(), start}, [id = thread_id_, start] {
        return read_pages(id, {&start, 1});
      }));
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

SnapshotPages::SnapshotPages(CodeMemory& source, pid_t thread_id, std::span<const uint64_t> expected_pages)
    : source_(source), bytes_(read_pages(thread_id, expected_pages)) {
  for (const uint64_t address : expected_pages.first(bytes_.size() / kPageBytes)) pages_.push_back({address});
}

size_t SnapshotPages::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  const uint64_t offset = address % kPageBytes;
  const size_t index = std::ranges::find(pages_, address - offset, &Page::address) - pages_.begin();
  std::string new_page;
  if (index < pages_.size()) {
    pages_[index].is_used = true;
  } else if (new_page = source_.read_uncached(address - offset, kPageBytes); new_page.size() != kPageBytes) {
    return 0;
  } else if (index < kMaxSnapshotPageCount) {
    pages_.push_back({address - offset, true});
    bytes_ += new_page;
  }
  const size_t size = std::min(buffer.size(), kPageBytes - offset);
  std::memcpy(buffer.data(), new_page.empty() ? &bytes_[index * kPageBytes + offset] : &new_page[offset],
              size);
  return size == buffer.size() ? size : size + read_bytes(address + size, buffer.subspan(size));
}

std::vector<uint64_t> SnapshotPages::list_used_pages() const {
  std::vector<uint64_t> addresses;
  for (const Page& page : pages_) {
    if (page.is_used) addresses.push_back(page.address);
  }
  return addresses;
}

}  // namespace tgfs::process
