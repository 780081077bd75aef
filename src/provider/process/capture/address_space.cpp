#include "provider/process/capture/address_space.h"

#include <algorithm>
#include <filesystem>

#include "base/common/stack_formats.h"
#include "provider/process/capture/trace_refusal.h"

namespace tgfs::process {
namespace {

// Of a file without a build ID: its headers, which have the size of every segment.
constexpr size_t kMaxFingerprintBytes = 1024;
constexpr size_t kMinPageBytes = 4096;  // A fingerprint lies within one page.
// The header of remapped code is in the mapping itself, or in one of the few before it.
constexpr ptrdiff_t kMaxHeaderDistance = 4;
constexpr size_t kScanBytes = 64 << 10;
// Of the largest user address space. It rules out most floating-point data without a search.
constexpr int kAddressBitCount = 56;

// Reading a device's memory could have side effects.
bool is_device(const Mapping& mapping) {
  const std::string_view path = mapping.path;
  return path.starts_with("/dev/") && !path.starts_with("/dev/shm/") && !path.starts_with("/dev/hugepages");
}

// Whether `mapping` holds a part of the object's file where the loader would put it.
bool is_segment_of(const Mapping& mapping, const unwind::ElfImage& image, uint64_t load_bias) {
  return mapping.inode != 0 && std::ranges::any_of(image.segments, [&](const Elf64_Phdr& segment) {
           const uint64_t start = load_bias + segment.p_vaddr;
           return segment.p_type == PT_LOAD && mapping.start < start + segment.p_filesz &&
                  start < mapping.end && mapping.start - mapping.file_offset == start - segment.p_offset;
         });
}

}  // namespace

Result<AddressSpace> open_address_space(const Process& process, ModuleCache& modules) {
  const auto open_through_thread = [&](pid_t thread_id) -> Result<AddressSpace> {
    auto memory_file = process.open_file(fmt::format("task/{}/mem", thread_id));
    if (!memory_file) return tl::unexpected(explain_trace_error(process, thread_id, memory_file.error()));
    return AddressSpace(process, thread_id, modules, std::move(*memory_file));
  };
  // A main thread that has exited has no memory. Depending on the kernel, the open fails or gives an empty
  // file.
  auto address_space = open_through_thread(process.get_pid());
  if (address_space && !address_space->get_code_memory().get_direct_memory().is_released())
    return address_space;
  const auto thread_ids = process.list_threads();
  if (!thread_ids || thread_ids->size() < 2) return address_space;
  return open_through_thread((*thread_ids)[1]);
}

AddressSpace::AddressSpace(const Process& process, pid_t thread_id, ModuleCache& modules,
                           FileDescriptor memory_file, FileDescriptor maps_file)
    : process_(process),
      thread_id_(thread_id),
      modules_(modules),
      target_(modules.get_target(process)),
      memory_(process, thread_id, RemoteMemory(std::move(memory_file)), modules.page_reads),
      maps_file_(std::move(maps_file)) {}

CodeLayout& AddressSpace::get_layout() {
  if (layout_) return *layout_;
  if (const std::lock_guard lock(target_->mutex); target_->layout && target_->layout->thread_id == thread_id_)
    layout_ = target_->layout;
  if (!layout_) refresh_layout();
  return *layout_;
}

uint64_t AddressSpace::get_fixed_page_count() {
  if (fixed_page_count_) return *fixed_page_count_;
  // `statm` has the pages in all mappings first, and those in data and stack sixth.
  const std::string sizes = process_.read_thread_file(thread_id_, ThreadFile::kMemorySizes).value_or("");
  const auto fields = split_fields(sizes, ' ');
  return fixed_page_count_.emplace(
      fields.size() > 5 ? parse_leading_number(fields[0]) - parse_leading_number(fields[5]) : 0);
}

CodeLayout& AddressSpace::get_complete_layout() {
  if (get_layout().fixed_page_count != get_fixed_page_count()) refresh_layout();
  return *layout_;
}

bool AddressSpace::is_code(uint64_t address) {
  get_complete_layout();
  return find_mapping_index(address).has_value();
}

void AddressSpace::refresh_layout() {
  auto layout = std::make_shared<CodeLayout>();
  layout->fixed_page_count = get_fixed_page_count();
  layout->thread_id = thread_id_;
  const ProcessStat stat = process_.read_stat().value_or(ProcessStat());
  layout->is_forked = stat.is_forked;
  layout->page_fault_count = stat.page_fault_count;
  page_fault_time_ = layout->page_fault_time = layout->read_time = Clock::now();
  all_mappings_.clear();
  if (auto queried = query_code_mappings(get_maps_file())) {
    layout->mappings = std::move(*queried);
    layout->has_mapping_query = true;
  } else {
    std::ranges::copy_if(get_all_mappings(), std::back_inserter(layout->mappings), &Mapping::is_executable);
  }
  for (const Mapping& mapping : layout->mappings) {
    CodeLayout::FileSlot& slot = layout->files.emplace_back();
    const auto index = layout_ ? find_mapping_index(mapping.start) : std::nullopt;
    if (!index || layout_->mappings[*index] != mapping) continue;
    const std::lock_guard lock(layout_->mutex);
    if (layout_->files[*index].value_or(nullptr)) slot = layout_->files[*index];
  }
  layout_ = std::move(layout);
  is_layout_fresh_ = true;
  const std::lock_guard lock(target_->mutex);
  target_->layout = layout_;
}

const FileDescriptor& AddressSpace::get_maps_file() {
  if (!maps_file_)
    maps_file_ = process_.open_file(fmt::format("task/{}/maps", thread_id_)).value_or(FileDescriptor());
  return maps_file_;
}

const std::vector<Mapping>& AddressSpace::get_all_mappings() {
  if (all_mappings_.empty())
    all_mappings_ = parse_mappings(process_.read_thread_file(thread_id_, "maps").value_or(""));
  return all_mappings_;
}

std::optional<Mapping> AddressSpace::find_mapping(uint64_t address) {
  if (auto queried = query_mapping(get_maps_file(), address)) return std::move(*queried);
  const auto& mappings = get_all_mappings();
  const auto found = std::ranges::upper_bound(mappings, address, {}, &Mapping::end);
  return found != mappings.end() && found->contains_address(address) ? std::optional(*found) : std::nullopt;
}

void AddressSpace::visit_code_pointers(uint64_t start, uint64_t size,
                                       const std::function<bool(uint64_t)>& visit) {
  const auto mapping = find_mapping(start);
  if (!mapping || mapping->inode != 0 || get_code_mappings().empty()) return;
  const uint64_t end = std::min(mapping->end, start + size);
  const uint64_t code_start = get_code_mappings().front().start;
  std::vector<uint64_t> words(kScanBytes / sizeof(uint64_t));
  for (uint64_t address = start; end - address >= sizeof(uint64_t);) {
    const size_t chunk_size = std::min(kScanBytes, end - address);
    if (const size_t untouched_size = memory_.count_untouched_bytes(address, chunk_size)) {
      address += untouched_size;
      continue;
    }
    // Reading one word brings in a page that is swapped out.
    const size_t used_size = std::max(memory_.count_resident_bytes(address, chunk_size), sizeof(uint64_t));
    const auto chunk = std::span(words).first(used_size / sizeof(uint64_t));
    if (get_memory().read_bytes(address, std::as_writable_bytes(chunk)) != chunk.size_bytes()) return;
    for (uint64_t word : chunk) {
      word = arch::strip_signature(word);
      if (word >= code_start && word >> kAddressBitCount == 0 && is_code(word - 1) && visit(address)) return;
      address += sizeof(word);
    }
  }
}

std::optional<size_t> AddressSpace::find_mapping_index(uint64_t address) {
  const std::vector<Mapping>& mappings = get_layout().mappings;
  const auto found = std::ranges::upper_bound(mappings, address, {}, &Mapping::end);
  if (found == mappings.end() || !found->contains_address(address)) return std::nullopt;
  return found - mappings.begin();
}

std::optional<unwind::CodeRegion> AddressSpace::find_region(uint64_t address) {
  for (const VerifiedRegion& region : regions_) {
    if (region.start <= address && address < region.end) return unwind::CodeRegion{region.file};
  }
  const auto index = find_mapping_index(address);
  CodeLayout::FileSlot slot;
  if (index) {
    const std::lock_guard lock(layout_->mutex);
    slot = layout_->files[*index];
  }
  if (slot && !is_current(layout_->mappings[*index], slot->get())) {
    if (*slot) target_->replaces_code = true;
    slot.reset();
  }
  // A file is only ever loaded from mappings of this read.
  if (!slot && !is_layout_fresh_) {
    refresh_layout();
    return find_region(address);
  }
  if (!index) return std::nullopt;

  const Mapping& mapping = layout_->mappings[*index];
  if (!slot) {
    const size_t failed_read_count = get_failed_read_count();
    slot = load_file(mapping);
    if (!*slot && mapping.inode != 0 && get_failed_read_count() != failed_read_count) {
      const std::string name = std::filesystem::path(get_file_path(mapping)).filename();
      return unwind::CodeRegion{nullptr,
                                format_unnamed_frame(name, address - mapping.start + mapping.file_offset)};
    }
    if (!*slot && memory_.get_direct_memory().is_released()) return std::nullopt;
    const std::lock_guard lock(layout_->mutex);
    if (*slot || mapping.path != "[vdso]") layout_->files[*index] = slot;
  }
  if (!*slot) return unwind::CodeRegion{nullptr, std::string(kGeneratedCodeFrame)};
  if (snapshot_fault_count_ != 0 &&
      (*slot)->verified_fault_count->exchange(snapshot_fault_count_) != snapshot_fault_count_)
    ++unproven_file_count_;
  regions_.push_back({mapping.start, mapping.end, *slot});
  return unwind::CodeRegion{*slot};
}

void AddressSpace::begin_unwinding() {
  const uint64_t previous_count = std::exchange(snapshot_fault_count_, process_.read_page_fault_count());
  if (previous_count == snapshot_fault_count_) return;
  regions_.clear();
  page_fault_time_.reset();
  is_layout_fresh_ = false;
  if (previous_count != 0 || target_->replaces_code) start_time_ = Clock::now();
  memory_.clear_pages();
}

std::vector<unwind::LoadedFilePointer> AddressSpace::list_files(
    const std::function<bool(std::string_view)>& is_selected) {
  std::vector<uint64_t> addresses;
  for (const Mapping& mapping : get_code_mappings()) {
    if (is_selected(mapping.path)) addresses.push_back(mapping.start);
  }
  const bool was_layout_fresh = is_layout_fresh_;
  std::vector<unwind::LoadedFilePointer> files;
  for (const uint64_t address : addresses) {
    auto file = find_file(address);
    if (file && (files.empty() || files.back()->base_address != file->base_address))
      files.push_back(std::move(file));
  }
  // The addresses came from a layout that has turned out to be stale, as after an execve of the same program.
  return was_layout_fresh == is_layout_fresh_ ? files : list_files(is_selected);
}

const std::vector<Mapping>& AddressSpace::read_code_mappings() {
  get_layout();
  if (!is_layout_fresh_) refresh_layout();
  return layout_->mappings;
}

bool AddressSpace::is_still_loaded(const unwind::LoadedFile& file) {
  const auto& mapped_file = static_cast<const MappedFile&>(file);
  return memory_.read_uncached(mapped_file.fingerprint_address, mapped_file.fingerprint.size()) ==
         mapped_file.fingerprint;
}

TimePoint AddressSpace::get_page_fault_time() {
  if (page_fault_time_) return *page_fault_time_;
  const uint64_t count = process_.read_page_fault_count();
  const std::lock_guard lock(layout_->mutex);
  if (std::exchange(layout_->page_fault_count, count) != count || count == 0)
    layout_->page_fault_time = Clock::now();
  return page_fault_time_.emplace(layout_->page_fault_time);
}

bool AddressSpace::has_mapping(const Mapping& mapping) {
  if (is_layout_fresh_) return true;
  if (layout_->has_mapping_query) return query_mapping(get_maps_file(), mapping.start) == mapping;
  // Only a mapping of a file has a link, and only with exactly these bounds.
  return process_.read_link(fmt::format("map_files/{:x}-{:x}", mapping.start, mapping.end)) ==
         (mapping.inode != 0 ? mapping.path : "");
}

// `file` is null for generated code.
bool AddressSpace::is_current(const Mapping& mapping, const MappedFile* file) {
  if (!has_mapping(mapping)) return false;
  if (file == nullptr)
    return (layout_->has_mapping_query && mapping.inode == 0) || layout_->read_time >= get_page_fault_time();
  FileCheckTimes& times = *file->check_times;
  // Many files can have the path of a deleted one.
  const bool is_shared = has_linked_file(mapping) && mapping.inode == file->get_mapping().inode;
  if (!is_shared || times.fingerprint.load() < start_time_) {
    const TimePoint check_time = Clock::now();
    if (!is_still_loaded(*file)) return false;
    if (is_shared) times.fingerprint = check_time;
  }
  // Nothing in memory identifies a file without a build ID.
  return !file->code->get_image().build_id.empty() || (is_shared && times.attributes.load() >= start_time_) ||
         times.attributes.load() >= get_page_fault_time() ||
         modules_.files.has_same_attributes(*file, memory_.get_timeout());
}

// Returns the object whose ELF header starts `header`, if `mapping` holds some of its code.
std::optional<unwind::ElfImage> AddressSpace::read_image(const Mapping& header, const Mapping& mapping) {
  if (header.file_offset != 0 || is_device(header)) return std::nullopt;
  auto image = unwind::read_elf_image(memory_, header.start);
  if (!image) return std::nullopt;
  const uint64_t load_bias = header.start - image->get_header_address();
  const bool has_code = std::ranges::any_of(image->segments, [&](const Elf64_Phdr& segment) {
    const uint64_t start = load_bias + segment.p_vaddr;
    return segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0 && start < mapping.end &&
           mapping.start < start + segment.p_memsz;
  });
  return has_code ? image : std::nullopt;
}

AddressSpace::FilePointer AddressSpace::load_file(const Mapping& mapping) {
  if (mapping.path == "[vdso]") {
    auto image = read_image(mapping, mapping);
    return image ? make_file(mapping, mapping.start, std::move(*image)) : nullptr;
  }
  // A file of huge pages may also start with a header, but it is only a copy.
  if (mapping.inode == 0 || mapping.path.find("huge") != std::string::npos) {
    if (auto file = load_remapped_file(mapping); file || mapping.inode == 0) return file;
  }
  const auto try_header = [&](const Mapping& header) -> FilePointer {
    auto image = header.inode == mapping.inode && header.path == mapping.path ? read_image(header, mapping)
                                                                              : std::nullopt;
    if (!image || !is_segment_of(mapping, *image, header.start - image->get_header_address())) return nullptr;
    return make_file(mapping, header.start, std::move(*image));
  };
  if (all_mappings_.empty()) {
    // GNU ld keeps the distances of the file in memory. lld adds a page for each segment.
    const auto header = query_mapping(get_maps_file(), mapping.start - mapping.file_offset);
    if (auto file = header ? try_header(*header) : nullptr) return file;
  }
  const auto& mappings = get_all_mappings();
  for (size_t index = mappings.size(); index-- > 0;) {
    if (auto file = mappings[index].start <= mapping.start ? try_header(mappings[index]) : nullptr)
      return file;
  }
  return load_remapped_file(mapping);
}

// A copy has replaced the code, for example on huge pages. The object's other segments still name its file.
AddressSpace::FilePointer AddressSpace::load_remapped_file(const Mapping& mapping) {
  const auto& mappings = get_all_mappings();
  const auto end = std::ranges::upper_bound(mappings, mapping.start, {}, &Mapping::start);
  if (end == mappings.begin() || end[-1].inode != mapping.inode) return nullptr;  // It was just unmapped.
  for (auto header = end; header != mappings.begin() && end - header < kMaxHeaderDistance;) {
    --header;
    auto image = header->inode != 0 || header->is_executable ? read_image(*header, mapping) : std::nullopt;
    if (!image) continue;
    const auto source = std::find_if(mappings.rbegin(), mappings.rend(), [&](const Mapping& other) {
      return is_segment_of(other, *image, header->start - image->get_header_address());
    });
    if (source != mappings.rend()) return make_file(*source, header->start, std::move(*image));
  }
  return nullptr;
}

AddressSpace::FilePointer AddressSpace::make_file(const Mapping& mapping, uint64_t header_address,
                                                  unwind::ElfImage image) {
  auto file = std::make_shared<MappedFile>(thread_id_, mapping, header_address, image);
  const bool has_build_id = !image.build_id.empty();
  file->fingerprint_address = has_build_id ? file->load_bias + image.build_id_address : header_address;
  // From the same copy of the page as `image`, because another file may have taken its place since.
  file->fingerprint.resize(std::min<size_t>(has_build_id ? image.build_id.size() / 2 : kMaxFingerprintBytes,
                                            kMinPageBytes - file->fingerprint_address % kMinPageBytes));
  if (memory_.read_bytes(file->fingerprint_address, std::as_writable_bytes(std::span(file->fingerprint))) ==
      0)
    return nullptr;
  if (mount_namespace_.empty())
    mount_namespace_ = process_.read_link(fmt::format("task/{}/ns/mnt", thread_id_));
  file->location = compute_digest(mount_namespace_ + file->path);
  file->code = modules_.files.identify_file(*file, std::move(image), memory_.get_timeout());
  return file;
}

}  // namespace tgfs::process
