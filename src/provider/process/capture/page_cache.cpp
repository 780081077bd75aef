#include "provider/process/capture/page_cache.h"

namespace tgfs::process {

constexpr uint64_t kPageBytes = RemoteMemory::kPageBytes;
constexpr size_t kMaxPageCount = 256;

PageCache::PageCache(RemoteMemory& source, std::span<const uint64_t> expected_pages) : source_(&source) {
  const std::string bytes = expected_pages.empty() ? "" : source.read_pages(expected_pages);
  for (size_t index = 0; index < bytes.size() / kPageBytes; ++index)
    pages_[expected_pages[index]] = {bytes.substr(index * kPageBytes, kPageBytes)};
}

size_t PageCache::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  for (size_t done = 0; done < buffer.size();) {
    const uint64_t offset = (address + done) % kPageBytes;
    if (pages_.size() >= kMaxPageCount) pages_.clear();
    const auto [position, is_new] = pages_.try_emplace(address + done - offset);
    Page& page = position->second;
    if (is_new) page.bytes = source_->read_with_timeout(position->first, kPageBytes);
    miss_count_ += is_new ? 1 : 0;
    if (page.bytes.size() != kPageBytes) {
      ++failed_read_count_;
      return done;
    }
    page.is_used = true;
    done += page.bytes.copy(reinterpret_cast<char*>(&buffer[done]), buffer.size() - done, offset);
  }
  return buffer.size();
}

std::vector<uint64_t> PageCache::list_used_pages() const {
  std::vector<uint64_t> addresses;
  for (const auto& [address, page] : pages_) {
    if (page.is_used) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace tgfs::process
