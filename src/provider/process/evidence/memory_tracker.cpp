#include "provider/process/evidence/memory_tracker.h"

#include <algorithm>

#include "base/common/digest.h"
#include "provider/unwind/elf_image.h"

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

bool is_resident(const FileDescriptor& page_map, uint64_t page_address) {
  return !list_resident_pages(page_map, {.start = page_address, .end = page_address + get_page_size()})
              .empty();
}

// Returns the end of the last page of the ELF object at `header_address`, or 0 if it is unknown.
uint64_t find_object_end(unwind::Memory& memory, const FileDescriptor& page_map, uint64_t header_address) {
  const auto image =
      is_resident(page_map, header_address) ? unwind::read_elf_image(memory, header_address) : std::nullopt;
  if (!image) return 0;
  uint64_t end = 0;
  for (const Elf64_Phdr& segment : image->segments) {
    if (segment.p_type == PT_LOAD) end = std::max(end, segment.p_vaddr + segment.p_memsz);
  }
  const uint64_t page_size = get_page_size();
  return (header_address + end - image->get_header_address() + page_size - 1) / page_size * page_size;
}

}  // namespace

void MemoryTracker::add_round(const Process& process, unwind::Memory& memory,
                              std::span<const uint64_t> stack_pointers) {
  novel_page_count_ = 0;
  const auto page_map = process.open_file("pagemap");
  if (!page_map) return;
  const bool is_first_round = round_count_++ == 0;
  if (is_first_round) select_pages(process, memory, *page_map, stack_pointers);
  std::array<char, kSampledBytesPerPage> content{};
  for (Page& page : pages_) {
    // The kernel may have evicted a file's page. Its read would hold the process's mmap lock during the I/O.
    if (!is_first_round && !is_resident(*page_map, page.address)) continue;
    const size_t size = memory.read_bytes(page.address, std::as_writable_bytes(std::span(content)));
    const auto digest = static_cast<uint32_t>(compute_digest({content.data(), size}).low);
    if (digest == page.digests.front()) continue;
    has_change_ |= !is_first_round;
    if (!is_first_round && std::ranges::count(page.digests, digest) == 0) ++novel_page_count_;
    std::shift_right(page.digests.begin(), page.digests.end(), 1);
    page.digests.front() = digest;
  }
}

void MemoryTracker::select_pages(const Process& process, unwind::Memory& memory,
                                 const FileDescriptor& page_map, std::span<const uint64_t> stack_pointers) {
  std::vector<std::vector<uint64_t>> candidates;
  Mapping header;  // The first mapping of the latest file.
  for (Mapping& mapping : parse_mappings(process.read_file("maps").value_or(""))) {
    if (!mapping.path.empty() && mapping.file_offset == 0) header = mapping;
    // A library's zero-initialized variables follow its file's last mapping, without a name. The kernel
    // merges them with the next anonymous mapping, which may hold a thread's own variables.
    if (scope_ == Scope::kLibrary && mapping.path.empty()) {
      mapping.path = header.path;
      if (!is_in_scope(mapping)) continue;
      mapping.end = std::clamp(find_object_end(memory, page_map, header.start), mapping.start, mapping.end);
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
