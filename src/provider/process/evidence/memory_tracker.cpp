#include "provider/process/evidence/memory_tracker.h"

#include <re2/re2.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "provider/process/capture/memory_map.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

using Owner = MemoryBlock::Owner;

constexpr uint64_t kPageBytes = 4096;  // Divides every page size.
constexpr uint64_t kChunkBytes = 128 << 10;
constexpr uint64_t kUnusedStackBytes = 256 << 10;
constexpr size_t kSampledPageCount = 1024;
constexpr uint64_t kMaxLibraryBssBytes = 4 << 20;
constexpr uint64_t kPartCount = 512;  // Into which a region, or a block that has changed, is split.
constexpr uint64_t kMaxBlockBytes = 64 << 20;
constexpr size_t kMaxVolatilePageCount = 8;
constexpr size_t kMaxVolatilePoolCount = 48;  // An interpreter uses several for each size of object.
constexpr size_t kMaxVolatileWordCount = 8192;
constexpr uint32_t kMaxEpochCount = 8;

const re2::LazyRE2 kRuntimePath{
    "/(lib(mpi|mpich|mpi_\\w+|open-pal|uc[mpst]|fabric)\\.so|mca_\\w+_\\w+\\.so|(lib)?python3\\.)[^/]*$"};
// A read of a device's mapping can have an effect.
const re2::LazyRE2 kMemoryDevicePath{"^/dev/(shm/|zero|hugepages/)"};
// Communication libraries leave most of these untouched.
const re2::LazyRE2 kSharedMemoryPath{"^$|^/(dev/|SYSV|memfd:)|^\\[|/(vader|sm)_segment| \\(deleted\\)$"};

// Whether the range has a page with data that is not resident.
bool has_hidden_page(RemoteMemory& memory, uint64_t start, uint64_t end, bool is_file_content) {
  while (start < end) {
    size_t size = memory.count_resident_bytes(start, end - start);
    if (size == 0 && !is_file_content) size = memory.count_untouched_bytes(start, end - start);
    if (size == 0) return true;
    start += size;
  }
  return false;
}

uint64_t digest_page(RemoteMemory& memory, const MemoryBlock& page) {
  const std::vector<uint64_t> words = read_resident_words(memory, page.start, page.end);
  return digest_values(std::span(words));
}

// A class of Open MPI starts with the address of its name. For other addresses, the result is empty or
// arbitrary.
std::string read_class_name(RemoteMemory& memory, uint64_t class_address) {
  const auto is_resident = [&](uint64_t address, size_t size) {
    return address >= kPageBytes && address < INT64_MAX && memory.count_resident_bytes(address, size) == size;
  };
  if (!is_resident(class_address, sizeof(uint64_t))) return "";
  const uint64_t address = memory.read_value<uint64_t>(class_address).value_or(0);
  std::array<char, 24> name{};
  if (is_resident(address, name.size()))
    memory.read_bytes(address, std::as_writable_bytes(std::span(name).first(name.size() - 1)));
  return name.data();
}

// Returns the words of `block` that each probe of Open MPI changes: the reference counts of its communicator
// and datatype, and its sequence number. An object starts with the address of its class and its reference
// count.
std::set<uint64_t> find_probe_counters(RemoteMemory& memory, const MemoryBlock& block) {
  const uint64_t start = block.start - 2 * sizeof(uint64_t);
  const std::vector<uint64_t> words = read_resident_words(memory, start, block.end);
  std::set<uint64_t> addresses;
  for (size_t index = 0; index + 1 < words.size(); ++index) {
    const auto reference_count = static_cast<uint32_t>(words[index + 1]);
    if (reference_count == 0 || reference_count > UINT16_MAX) continue;
    const std::string name = read_class_name(memory, words[index]);
    if (name == "ompi_communicator_t" || name == "ompi_datatype_t")
      addresses.insert(start + (index + 1) * sizeof(uint64_t));
    if (name == "mca_pml_ob1_comm_t") addresses.insert(start + (index + 2) * sizeof(uint64_t));
  }
  return addresses;
}

}  // namespace

std::vector<MemoryBlock> list_writable_memory(const Process& process, const ThreadMemory& thread_memory) {
  const std::string directory = find_memory_directory(process);
  const std::string executable_path = process.read_link(directory + "exe");
  std::vector<MemoryBlock> regions;
  Mapping previous;
  for (const Mapping& mapping : parse_mappings(process.read_file(directory + "maps").value_or(""))) {
    // Zero-initialized variables follow their file, and the kernel merges them with the next anonymous
    // mapping.
    const bool is_bss =
        mapping.path.empty() && mapping.start == previous.end && !previous.is_shared &&
        (previous.path == executable_path || mapping.end - mapping.start <= kMaxLibraryBssBytes);
    const std::string path = is_bss ? previous.path : mapping.path;
    previous = mapping;
    if (!mapping.is_writable || RE2::PartialMatch(path, *kRuntimePath) ||
        (path.starts_with("/dev/") && !RE2::PartialMatch(path, *kMemoryDevicePath))) {
      continue;
    }
    Owner owner =
        path != executable_path && path.find(".so") != std::string::npos ? Owner::kLibrary : Owner::kProgram;
    if (mapping.is_shared) owner = Owner::kShared;
    RangeSet addresses = RangeSet::from_range(mapping.start, mapping.end) - thread_memory.addresses;
    const auto pointer = thread_memory.stack_pointers.lower_bound(mapping.start);
    if (pointer != thread_memory.stack_pointers.end() && *pointer < mapping.end)
      addresses -= RangeSet::from_range(*pointer - std::min(*pointer, kUnusedStackBytes), *pointer);
    const bool is_file_content = mapping.is_shared && !RE2::PartialMatch(path, *kSharedMemoryPath);
    for (const Range& range : addresses.get_ranges())
      regions.push_back({range.begin, range.end, owner, 0, is_file_content});
  }
  return regions;
}

std::vector<uint64_t> read_resident_words(RemoteMemory& memory, uint64_t start, uint64_t end) {
  std::vector<uint64_t> words((end - start) / sizeof(uint64_t));
  for (auto remainder = std::as_writable_bytes(std::span(words)); !remainder.empty();) {
    size_t size = memory.count_resident_bytes(start, remainder.size());
    if (size > 0) memory.read_bytes(start, remainder.first(size));
    if (size == 0) size = memory.count_untouched_bytes(start, remainder.size());
    if (size == 0) size = std::min(remainder.size(), kPageBytes - start % kPageBytes);  // It is swapped out.
    start += size;
    remainder = remainder.subspan(size);
  }
  return words;
}

std::vector<uint64_t> read_variable_words(RemoteMemory& memory, const unwind::LoadedFile& file) {
  constexpr uint64_t kMaxSegmentBytes = 1 << 20;
  std::vector<uint64_t> words;
  for (const Elf64_Phdr& segment : file.code->get_image().segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
    const uint64_t start = (file.load_bias + segment.p_vaddr) & -8;
    std::ranges::copy(read_resident_words(memory, start, start + std::min(segment.p_memsz, kMaxSegmentBytes)),
                      std::back_inserter(words));
  }
  return words;
}

PageSample::PageSample(RemoteMemory& memory, std::vector<MemoryBlock> regions) {
  std::erase_if(regions, [](const MemoryBlock& region) { return region.owner == Owner::kLibrary; });
  // Small regions, such as the program's variables, are taken whole, and large ones share what remains.
  std::ranges::stable_sort(regions, {}, [](const MemoryBlock& region) { return region.end - region.start; });
  add_pages(memory, regions, kSampledPageCount);
  std::ranges::copy_if(regions, std::back_inserter(shared_regions_),
                       [](const MemoryBlock& region) { return region.owner == Owner::kShared; });
}

void PageSample::add_pages(RemoteMemory& memory, std::span<const MemoryBlock> regions, size_t max_count) {
  std::set<uint64_t> sampled_addresses;
  for (const Page& page : pages_) sampled_addresses.insert(page.start);
  for (size_t index = 0; index < regions.size(); ++index) {
    const MemoryBlock& region = regions[index];
    const uint64_t stride = (1 + (region.end - region.start) / kChunkBytes / 64) * kChunkBytes;
    std::vector<uint64_t> addresses;
    for (uint64_t chunk = region.start; chunk < region.end; chunk += stride) {
      const uint64_t end = std::min(chunk + kChunkBytes, region.end);
      for (uint64_t address = chunk; address < end;) {
        const uint64_t resident_end = address + memory.count_resident_bytes(address, end - address);
        for (; address < resident_end; address += kPageBytes) addresses.push_back(address);
        if (address < end)
          address += std::max(kPageBytes, memory.count_untouched_bytes(address, end - address));
      }
    }
    std::erase_if(addresses, [&](uint64_t address) { return sampled_addresses.contains(address); });
    const size_t count = std::min(addresses.size(), (max_count - pages_.size()) / (regions.size() - index));
    for (size_t number = 0; number < count; ++number) {
      const uint64_t address = addresses[number * addresses.size() / count];
      Page& page =
          pages_.emplace_back(Page{{address, std::min(address + kPageBytes, region.end), region.owner}});
      page.digest = page.first_digest = digest_page(memory, page);
    }
  }
}

void PageSample::add_round(RemoteMemory& memory) {
  size_t private_count = 0;
  size_t shared_count = 0;
  for (Page& page : pages_) {
    const uint64_t previous_digest = std::exchange(page.digest, digest_page(memory, page));
    if (page.digest == previous_digest) continue;
    has_shared_change |= page.owner == Owner::kShared;
    if (previous_digest != page.first_digest && page.digest != page.first_digest)
      ++(page.owner == Owner::kShared ? shared_count : private_count);
  }
  computed_page_count = std::max(computed_page_count, private_count);
  changed_page_count = std::ranges::count_if(pages_, [](const Page& page) {
    return page.owner != Owner::kShared && page.digest != page.first_digest;
  });
  if (shared_count > 0) ++shared_round_count;
  // After its first messages to a peer, Open MPI sends through pages that were not resident before.
  if (has_shared_change && shared_round_count <= 1) add_pages(memory, shared_regions_, 2 * kSampledPageCount);
}

uint64_t MemoryVerifier::get_min_block_bytes() const {
  return digester_ ? python::HeapDigester::kAlignmentBytes : kPageBytes;
}

uint64_t MemoryVerifier::digest_block(RemoteMemory& memory, const MemoryBlock& block) {
  uint64_t sum = 1;
  for (uint64_t start = block.start, end = 0; start < block.end; start = end) {
    end = std::min((start / kChunkBytes + 1) * kChunkBytes, block.end);
    const bool is_untouched = memory.count_untouched_bytes(start, end - start) == end - start;
    if (!has_hidden_page_ && (!is_untouched || block.is_file_content))
      has_hidden_page_ = has_hidden_page(memory, start, end, block.is_file_content);
    if (is_untouched) continue;
    auto words =
        read_resident_words(memory, start - (digester_ ? python::HeapDigester::kPrefixBytes : 0), end);
    // Zeros must equal untouched memory, because khugepaged populates it without an action of the process.
    if (std::ranges::all_of(std::span(words).last((end - start) / sizeof(uint64_t)), std::logical_not()))
      continue;
    sum += digester_ ? digester_->digest_range(words, start) : digest_values(std::span(words)) * (start | 1);
  }
  return sum;
}

void MemoryVerifier::append_parts(const MemoryBlock& block) {
  const uint64_t unit = get_min_block_bytes();
  const uint64_t size =
      std::clamp((block.end - block.start) / kPartCount / unit * unit, unit, kMaxBlockBytes);
  for (uint64_t start = block.start; start < block.end; start = blocks_.back().end)
    blocks_.push_back(
        {start, std::min((start / size + 1) * size, block.end), block.owner, 0, block.is_file_content});
}

void MemoryVerifier::continue_pass(RemoteMemory& memory, std::vector<MemoryBlock> regions, uint32_t round,
                                   TimePoint deadline) {
  has_overflowed_ |= !memory.has_page_map();
  if (has_overflowed_) return;
  if (regions != regions_) {
    regions_ = std::move(regions);
    blocks_ = volatile_blocks_ = {};
    poll_counter_addresses_.clear();
    next_index_ = 0;
    epoch_.reset();
    for (const MemoryBlock& region : regions_) append_parts(region);
  }
  if (next_index_ == 0) pass_round_ = round;
  size_t changed_count = volatile_blocks_.size();
  for (; next_index_ < blocks_.size() && !has_overflowed_; ++next_index_) {
    if (Clock::now() >= deadline) return;
    const MemoryBlock block = blocks_[next_index_];
    blocks_[next_index_].digest = digest_block(memory, block);
    if (block.digest == 0 || block == blocks_[next_index_]) continue;
    epoch_.reset();
    blocks_[next_index_] = {};
    has_overflowed_ = ++changed_count > (digester_ ? kMaxVolatilePoolCount : kMaxVolatilePageCount);
    if (block.end - block.start > get_min_block_bytes()) {
      append_parts(block);
    } else {
      volatile_blocks_.push_back(block);
      if (!digester_) poll_counter_addresses_.merge(find_probe_counters(memory, block));
    }
  }
  next_index_ = 0;
  verified_round_ = pass_round_;
  if (!epoch_) has_overflowed_ |= regions_.empty() || ++epoch_count_ > kMaxEpochCount;
  if (!epoch_ && !has_overflowed_) epoch_ = round;
}

std::vector<StateWord> MemoryVerifier::read_volatile_words(RemoteMemory& memory) const {
  std::vector<StateWord> words;
  if (!epoch_) return words;
  if (digester_) words.push_back({kPageBytes, false, 0});
  for (const MemoryBlock& block : volatile_blocks_) {
    const uint64_t prefix_bytes = digester_ ? python::HeapDigester::kPrefixBytes : 0;
    std::vector<uint64_t> buffer = read_resident_words(memory, block.start - prefix_bytes, block.end);
    const std::span values = std::span(buffer).subspan(prefix_bytes / sizeof(uint64_t));
    // An interpreter's small objects move between its pools, so only the sum of their digests recurs.
    if (const uint64_t digest = digester_ ? digester_->digest_range(buffer, block.start) : 0;
        digester_ && (digest != digest_values(values) || words.size() > kMaxVolatileWordCount)) {
      words.front().value += digest;
      continue;
    }
    uint64_t address = block.start;
    for (const uint64_t value : values)
      words.push_back({std::exchange(address, address + sizeof(value)), true, value});
  }
  if (!poll_counter_addresses_.empty())
    std::erase_if(words, [&](const StateWord& word) { return poll_counter_addresses_.contains(word.key); });
  return words;
}

}  // namespace tgfs::process
