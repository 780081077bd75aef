#include "provider/process/capture/page_cache.h"

#include <algorithm>

namespace tgfs::process {

constexpr uint64_t kPageBytes = RemoteMemory::kPageBytes;
constexpr size_t kMaxPageCount = 512;
constexpr size_t kMaxExpectedRangeCount = 256;

void PageCache::prefetch_ranges(std::span<const Range> ranges) {
  if (ranges.empty()) return;
  std::string_view bytes = buffers_.emplace_front(source_->read_ranges(ranges, PageAccess::kDirect));
  pages_.reserve(ranges.size());
  for (const Range& range : ranges) {
    if (bytes.size() < range.end - range.begin) break;
    pages_.try_emplace(range.begin - range.begin % kPageBytes,
                       Page{range, bytes.substr(0, range.end - range.begin)});
    bytes.remove_prefix(range.end - range.begin);
  }
}

size_t PageCache::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  for (size_t done = 0; done < buffer.size();) {
    const uint64_t start = (address + done) / kPageBytes * kPageBytes;
    const Range range{address + done, std::min(address + buffer.size(), start + kPageBytes)};
    if (pages_.size() == kMaxPageCount) clear_pages();
    Page& page = pages_[start];
    // A thread's next snapshot is likely to need what the earlier ones have needed.
    if (page.used_range.end == 0 && !page.bytes.empty()) page.used_range = page.copied_range;
    if (range.begin < page.copied_range.begin || range.end > page.copied_range.end) {
      ++miss_count_;
      page.copied_range = {start, start + kPageBytes};
      page.bytes = buffers_.emplace_front(source_->read_with_timeout(start, kPageBytes, access_));
    }
    if (page.bytes.empty()) {
      ++failed_read_count_;
      return done;
    }
    page.used_range = {std::min(page.used_range.begin, range.begin),
                       std::max(page.used_range.end, range.end)};
    done += page.bytes.copy(reinterpret_cast<char*>(&buffer[done]), range.end - range.begin,
                            range.begin - page.copied_range.begin);
  }
  return buffer.size();
}

void PageCache::clear_pages() {
  pages_.clear();
  buffers_.clear();
  was_cleared_ = true;
}

bool PageCache::is_unchanged() const {
  return !was_cleared_ && std::ranges::all_of(pages_, [this](const auto& entry) {
    const auto& [copied_range, bytes, used_range] = entry.second;
    if (used_range.end == 0 || bytes.empty()) return true;
    const size_t size = used_range.end - used_range.begin;
    return source_->read_with_timeout(used_range.begin, size, access_) ==
           bytes.substr(used_range.begin - copied_range.begin, size);
  });
}

std::vector<Range> PageCache::list_used_ranges() const {
  std::vector<Range> ranges;
  for (const auto& [address, page] : pages_) {
    if (page.used_range.end != 0 && ranges.size() < kMaxExpectedRangeCount) ranges.push_back(page.used_range);
  }
  return ranges;
}

}  // namespace tgfs::process
