#include "provider/process/evidence/memory_tracker.h"

#include <algorithm>

#include "base/common/digest.h"

namespace tgfs::process {
namespace {

constexpr size_t kMaxPageCount = 1024;
constexpr size_t kSampledBytesPerPage = 4096;
// A mapping's residency is read in so many evenly spaced runs of pages.
constexpr uint64_t kRunCount = 8;
constexpr uint64_t kRunPageCount = 512;
constexpr uint64_t kPresentBit = uint64_t{1} << 63;  // Of an entry of /proc/PID/pagemap.

uint64_t get_page_size() { return static_cast<uint64_t>(sysconf(_SC_PAGESIZE)); }

std::vector<uint64_t> list_resident_pages(const FileDescriptor& page_map, const Mapping& mapping) {
  const uint64_t page_size = get_page_size();
  const uint64_t end = mapping.end / page_size;
  const uint64_t stride = std::max(kRunPageCount, (mapping.end - mapping.start) / page_size / kRunCount);
  std::vector<uint64_t> addresses;
  for (uint64_t first = mapping.start / page_size; first < end; first += stride) {
    std::vector<uint64_t> entries(std::min(kRunPageCount, end - first));
    if (pread(page_map.get(), entries.data(), entries.size() * sizeof(uint64_t),
              static_cast<off_t>(first * sizeof(uint64_t))) < 0) {
      break;
    }
    for (size_t index = 0; index < entries.size(); ++index) {
      if ((entries[index] & kPresentBit) != 0) addresses.push_back((first + index) * page_size);
    }
  }
  return addresses;
}

}  // namespace

void MemoryTracker::add_round(const Process& process, unwind::Memory& memory,
                              std::span<const uint64_t> stack_pointers) {
  novel_page_count_ = 0;
  const auto page_map = process.open_file("pagemap");
  if (!page_map) return;
  const bool is_first_round = round_count_++ == 0;
  if (is_first_round) select_pages(process, *page_map, stack_pointers);
  std::array<char, kSampledBytesPerPage> content{};
  for (Page& page : pages_) {
    // The kernel may have evicted a file's page. Its read would hold the process's mmap lock during the I/O.
    const Mapping range{.start = page.address, .end = page.address + get_page_size()};
    if (!is_first_round && list_resident_pages(*page_map, range).empty()) continue;
    const size_t size = memory.read_bytes(page.address, std::as_writable_bytes(std::span(content)));
    const auto digest = static_cast<uint32_t>(compute_digest({content.data(), size}).low);
    if (digest == page.digests.front()) continue;
    has_change_ |= !is_first_round;
    if (!is_first_round && std::ranges::count(page.digests, digest) == 0) ++novel_page_count_;
    std::shift_right(page.digests.begin(), page.digests.end(), 1);
    page.digests.front() = digest;
  }
}

void MemoryTracker::select_pages(const Process& process, const FileDescriptor& page_map,
                                 std::span<const uint64_t> stack_pointers) {
  std::vector<std::vector<uint64_t>> candidates;
  std::string previous_path;
  for (Mapping& mapping : parse_mappings(process.read_file("maps").value_or(""))) {
    // A library's zero-initialized variables follow its file's last mapping, without a name.
    if (scope_ == Scope::kLibrary && mapping.path.empty()) {
      mapping.path = std::exchange(previous_path, "");
    } else {
      previous_path = mapping.path;
    }
    const bool is_stack = std::ranges::any_of(
        stack_pointers, [&](uint64_t address) { return address >= mapping.start && address < mapping.end; });
    if (!is_stack && is_in_scope(mapping)) candidates.push_back(list_resident_pages(page_map, mapping));
  }
  // Small mappings, such as the program's variables, are taken whole, and large ones share what remains.
  std::ranges::stable_sort(candidates, {}, [](const auto& addresses) { return addresses.size(); });
  for (size_t index = 0; index < candidates.size(); ++index) {
    const size_t count =
        std::min(candidates[index].size(), (kMaxPageCount - pages_.size()) / (candidates.size() - index));
    for (size_t page = 0; page < count; ++page)
      pages_.push_back({candidates[index][page * candidates[index].size() / count]});
  }
}

bool MemoryTracker::is_in_scope(const Mapping& mapping) const {
  if (!mapping.is_writable) return false;
  const std::string& path = mapping.path;
  // A read of a device's mapping can have an effect.
  if (path.starts_with("/dev/") && !path.starts_with("/dev/shm/") && !path.starts_with("/dev/zero"))
    return false;
  if (scope_ == Scope::kShared) return mapping.is_shared;
  const auto has_name = [&](std::string_view name) { return path.find(name) != std::string::npos; };
  if (scope_ == Scope::kLibrary) return has_name("/libmpi") || has_name("/libopen-pal") || has_name("/mca_");
  // The variables of libraries are mostly their allocators' and progress engines' own state.
  return !mapping.is_shared && !has_name(".so") && path != "[stack]";
}

}  // namespace tgfs::process
