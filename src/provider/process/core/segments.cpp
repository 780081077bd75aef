#include "provider/process/core/segments.h"

#include <elf.h>

#include <algorithm>

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

// A shorter run of untouched private pages stays within its segment.
constexpr uint64_t kMinGapBytes = uint64_t{256} << 10;
// The header counts the segments in 16 bits.
constexpr size_t kMaxSegmentCount = PN_XNUM - 2;

// An entry of /proc/PID/smaps.
struct Region : Mapping {
  uint64_t resident_bytes = 0;
  uint64_t written_bytes = 0;  // Anonymous, or swapped out.
  std::string flags;

  bool has_flag(std::string_view flag) const { return flags.find(flag) != std::string::npos; }
  // No other host has the file.
  bool is_in_memory() const {
    return inode == 0 || path.ends_with(" (deleted)") || path.starts_with("/dev/");
  }
};

std::vector<Region> parse_regions(std::string_view text) {
  std::vector<Region> regions;
  while (!text.empty()) {
    const std::string_view line = take_line(text);
    const std::string_view name = line.substr(0, line.find(' '));
    const std::string_view value = trim_text(line.substr(name.size()));
    if (!name.ends_with(':')) regions.push_back({parse_mappings(line).at(0)});
    if (regions.empty()) continue;
    if (name == "Rss:") regions.back().resident_bytes = parse_leading_number(value) << 10U;
    if (name == "Anonymous:" || name == "Swap:" || name == "Private_Hugetlb:")
      regions.back().written_bytes += parse_leading_number(value) << 10U;
    if (name == "VmFlags:") regions.back().flags = value;
  }
  return regions;
}

class SegmentSelector {
 public:
  SegmentSelector(const RemoteMemory& memory, TimePoint deadline) : memory_(memory), deadline_(deadline) {}

  Status add_region(const Region& region) {
    if (!region.has_flag("rd") || region.has_flag("io") || region.has_flag("pf")) return {};
    const bool is_dumped = !region.has_flag("dd") || region.path == "[vdso]";
    // The process can change such a file, which a debugger would read later.
    const bool is_shared_state = region.is_shared && (region.is_in_memory() || region.has_flag("mw"));
    // The file lacks the process's own changes.
    if (region.inode != 0 && (region.is_shared ? !is_shared_state : is_dumped || region.written_bytes == 0))
      result.file_mappings.push_back(region);
    if (!is_dumped || (region.is_shared && !is_shared_state)) return {};
    permissions_ = PF_R | (region.is_writable ? PF_W : 0) | (region.is_executable ? PF_X : 0);
    const uint64_t size = region.end - region.start;
    if (region.inode != 0 && !region.is_shared) {
      if (region.written_bytes != 0) return add_segment({region.start, region.end});
      return region.file_offset == 0 ? add_segment({region.start, region.start + getpagesize()}) : Status();
    }
    if (region.path == "[vdso]" || region.resident_bytes == size)
      return add_segment({region.start, region.end});
    if (region.is_shared) return add_touched_pages(region);
    if (region.written_bytes == 0) return add_segment({region.start, region.end}, /*has_content=*/false);
    return size - region.written_bytes < kMinGapBytes ? add_segment({region.start, region.end})
                                                      : add_touched_pages(region);
  }

  CoreMemory result;

 private:
  Status add_segment(Range addresses, bool has_content = true) {
    if (result.segments.size() == kMaxSegmentCount)
      return make_error(E2BIG, "the process's memory has more than {} segments", kMaxSegmentCount);
    if (addresses.begin < addresses.end) result.segments.push_back({addresses, permissions_, has_content});
    return {};
  }

  // Returns the end of the run of untouched or other pages at `address`.
  Result<uint64_t> find_run_end(uint64_t address, uint64_t end, bool is_untouched) const {
    while (address < end) {
      if (Clock::now() >= deadline_)
        return make_error(ETIMEDOUT, "the process's page tables were not read by the deadline");
      const size_t untouched_size = memory_.count_untouched_bytes(address, end - address);
      if (is_untouched != (untouched_size != 0)) break;
      address += is_untouched
                     ? untouched_size
                     : std::max<size_t>(memory_.count_resident_bytes(address, end - address), getpagesize());
    }
    return address;
  }

  // A read of an untouched shared page would allocate it, and another process may have written it.
  Status add_touched_pages(const Region& region) {
    uint64_t start = region.start;  // Of the next segment with content.
    for (uint64_t address = start; address < region.end;) {
      const auto gap_start = find_run_end(address, region.end, false);
      const auto gap_end =
          gap_start.and_then([&](uint64_t first) { return find_run_end(first, region.end, true); });
      if (!gap_end) return forward_error(gap_end);
      address = *gap_end;
      const bool has_room = result.segments.size() < kMaxSegmentCount / 2;
      // The sparse use of a large file must not exhaust the segments.
      if (region.is_shared && !region.is_in_memory() && !has_room) return {};
      if (!region.is_shared && (*gap_end - *gap_start < kMinGapBytes || !has_room)) continue;
      Status status = add_segment({std::exchange(start, address), *gap_start});
      if (status && !region.is_shared) status = add_segment({*gap_start, *gap_end}, /*has_content=*/false);
      if (!status) return status;
    }
    return add_segment({start, region.end});
  }

  const RemoteMemory& memory_;
  const TimePoint deadline_;
  uint32_t permissions_ = 0;
};

}  // namespace

Result<CoreMemory> select_core_memory(const Process& process, const RemoteMemory& memory,
                                      TimePoint deadline) {
  const auto text = process.read_file(find_memory_directory(process) + "smaps");
  if (!text) return forward_error(text);
  SegmentSelector selector(memory, deadline);
  for (const Region& region : parse_regions(*text)) {
    if (const Status status = selector.add_region(region); !status) return forward_error(status);
  }
  if (selector.result.segments.empty()) return make_exited_error();
  if (selector.result.segments.back().addresses.end <= UINT32_MAX)
    return make_error(ENOTSUP, "a 32-bit process has no core file");
  return std::move(selector.result);
}

}  // namespace tgfs::process
