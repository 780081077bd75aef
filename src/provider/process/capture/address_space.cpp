#include "provider/process/capture/address_space.h"

#include <algorithm>
#include <filesystem>

#include "base/common/stack_formats.h"
#include "provider/process/capture/trace_refusal.h"
#include "provider/process/command_retry.h"

namespace tgfs::process {
namespace {

// Of a file without a build ID: its headers, which have the size of every segment.
constexpr size_t kMaxFingerprintBytes = 1024;
constexpr size_t kMaxOpenInodeCount = 16;
// Beyond these counts, a read relies on the dynamic loader's data: a thread that wakes often cannot be
// paused, and the time to read the fault count grows with the thread count.
constexpr size_t kMaxUnprovenCount = 3;
constexpr size_t kMaxCountedSnapshotCount = 256;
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
bool is_segment_of(const Mapping& mapping, const unwind::ElfImage& image, uint64_t header_address) {
  return mapping.inode != 0 && std::ranges::any_of(image.segments, [&](const Elf64_Phdr& segment) {
           const uint64_t start = header_address - image.get_header_address() + segment.p_vaddr;
           return segment.p_type == PT_LOAD && mapping.start < start + segment.p_filesz &&
                  start < mapping.end && mapping.start - mapping.file_offset == start - segment.p_offset;
         });
}

// Returns the object whose ELF header starts `header`, if `mapping` holds some of its code.
std::optional<unwind::ElfImage> read_image(unwind::Memory& memory, const Mapping& header,
                                           const Mapping& mapping) {
  if (header.file_offset != 0 || is_device(header)) return std::nullopt;
  auto image = unwind::read_elf_image(memory, header.start);
  if (!image) return std::nullopt;
  const uint64_t load_bias = header.start - image->get_header_address();
  const bool has_code = std::ranges::any_of(image->segments, [&](const Elf64_Phdr& segment) {
    const uint64_t start = load_bias + segment.p_vaddr;
    return segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0 && start < mapping.end &&
           mapping.start < start + segment.p_memsz;
  });
  return has_code ? image : std::nullopt;
}

// The loader gives each segment a mapping of its own. A program that maps a file as a whole may also move it
// with mremap, which causes no page fault.
bool is_movable(const Mapping& mapping, const MappedFile& file) {
  const auto starts_in_mapping = [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD &&
           file.load_bias + segment.p_vaddr - mapping.start < mapping.end - mapping.start;
  };
  return mapping == file.mapping &&
         std::ranges::count_if(file.code->get_image().segments, starts_in_mapping) > 1;
}

// A main thread that has exited has no memory. Depending on the kernel, the open fails or gives an empty
// file.
Result<RemoteMemory> open_memory(const Process& process) {
  const auto open_through_thread = [&](pid_t thread_id) {
    return RemoteMemory::open(process, thread_id).map_error([&](const Error& error) {
      return explain_trace_error(process, thread_id, error);
    });
  };
  auto memory = open_through_thread(process.get_pid());
  if (memory && !memory->is_released()) return memory;
  const auto thread_ids = process.list_threads();
  return thread_ids && thread_ids->size() > 1 ? open_through_thread((*thread_ids)[1]) : memory;
}

// For a lack of descriptors, the process would seem to have no code.
Result<std::pair<RemoteMemory, FileDescriptor>> open_memory_and_maps(const Process& process) {
  auto memory = open_memory(process);
  if (!memory) return forward_error(memory);
  auto maps_file = process.open_file(fmt::format("task/{}/maps", memory->get_thread_id()));
  if (!maps_file && maps_file.error().code == EMFILE) return forward_error(maps_file);
  return std::pair(std::move(*memory), std::move(maps_file).value_or(FileDescriptor()));
}

}  // namespace

Result<AddressSpace> open_address_space(const Process& process, ModuleCache& modules) {
  auto target = modules.get_target(process);
  std::unique_lock lock(target->mutex);
  auto layout = target->layout;
  lock.unlock();
  if (layout && layout->memory.has_page_map() && !layout->memory.is_released() &&
      (!layout->is_forked || process.read_stat().value_or(ProcessStat()).is_forked))
    return AddressSpace(std::move(target), modules, std::move(layout));
  auto files = open_memory_and_maps(process);
  if (!files && files.error().code == EMFILE) {
    close_cached_files(modules);
    files = open_memory_and_maps(process);
  }
  if (!files) return forward_error(files);
  return AddressSpace(std::move(target), modules, files->first, std::move(files->second));
}

AddressSpace::AddressSpace(std::shared_ptr<CaptureTarget> target, ModuleCache& modules,
                           std::shared_ptr<CodeLayout> layout)
    : target_(std::move(target)), modules_(modules), layout_(std::move(layout)) {}

AddressSpace::AddressSpace(std::shared_ptr<CaptureTarget> target, ModuleCache& modules, RemoteMemory memory,
                           FileDescriptor maps_file)
    : AddressSpace(std::move(target), modules, std::make_shared<CodeLayout>()) {
  layout_->memory = *memory_ = std::move(memory);
  layout_->maps_file = std::make_shared<FileDescriptor>(std::move(maps_file));
  has_earlier_descriptors_ = false;
  if (inherit_layout()) return;
  refresh_layout();
  if (layout_->has_mapping_query) modules_.code_mappings.store_copy(layout_->fork_family, layout_->mappings);
}

// A stack uses few of the hundreds of libraries that a forked worker shares with its parent.
bool AddressSpace::inherit_layout() {
  const ProcessStat stat = process_.read_stat().value_or(ProcessStat());
  const auto mappings =
      stat.is_forked ? modules_.code_mappings.find_value(stat.environment_address) : nullptr;
  if (!mappings) return false;
  layout_->has_mapping_query = layout_->is_forked = layout_->is_inherited = true;
  layout_->fork_family = stat.environment_address;
  layout_->mappings = *mappings;
  layout_->slots.resize(mappings->size());
  const std::lock_guard lock(target_->mutex);
  target_->layout = layout_;
  return true;
}

uint64_t AddressSpace::read_fault_count() const {
  const uint64_t count = process_.read_page_fault_count();
  // An unknown count equals no other.
  return count != 0 ? count : ~static_cast<uint64_t>(Clock::now().time_since_epoch().count());
}

uint64_t AddressSpace::get_fault_count() {
  if (epoch_.fault_count == 0) epoch_.fault_count = read_fault_count();
  return epoch_.fault_count;
}

std::optional<unwind::Stack> AddressSpace::unwind_snapshot(const unwind::Registers& registers,
                                                           unwind::Memory& stack_copy,
                                                           const unwind::UnwindOptions& options,
                                                           TimePoint start_time,
                                                           absl::FunctionRef<bool()> is_thread_paused) {
  const bool has_many_threads = ++snapshot_count_ > kMaxCountedSnapshotCount;
  const bool skips_count = has_many_threads && is_loader_unchanged(start_time);
  if (const uint64_t fault_count = skips_count ? get_fault_count() : read_fault_count();
      fault_count != epoch_.fault_count) {
    epoch_ = {fault_count};
    pages_.clear_pages();
  }
  const auto is_pinned = [&] { return is_thread_paused() || is_loader_unchanged(start_time); };
  const absl::FunctionRef<bool()> is_code_pinned = is_pinned;
  is_code_pinned_ = &is_code_pinned;
  unwind::Stack stack = unwind::unwind_stack(registers, stack_copy, *this, options);
  is_code_pinned_ = nullptr;
  bool is_proven = !has_code_changed_ && ((!skips_count && epoch_.check_time < start_time) || is_pinned());
  // A JIT compiler reuses its memory without a page fault.
  if (std::exchange(epoch_.has_generated_function, false)) {
    epoch_.jit_objects = {};
    is_proven = is_proven && is_thread_paused();
  }
  // The code at an address without a mapping may have moved since the snapshot.
  const bool is_unmapped = !stack.frames.empty() && stack.frames.back().text == "[invalid address]";
  if (std::exchange(epoch_.has_movable_code, false) || is_unmapped) {
    is_proven = is_proven && is_thread_paused();
    epoch_.is_layout_fresh = false;
  }
  // The descriptors may be those of a thread that has exited, or of memory that has outlived an execve.
  if (is_proven && !stack.is_complete && has_earlier_descriptors_) {
    refresh_layout();
    is_proven = false;
  }
  const bool needs_loader_data =
      is_proven ? has_many_threads && !skips_count : ++unproven_count_ > kMaxUnprovenCount;
  if (needs_loader_data && !is_loader_unchanged(kNever)) {
    loader_data_ = read_loader_data();
    loader_read_time_ = Clock::now();
    has_code_changed_ = true;  // The checks of this epoch are older.
  }
  if (std::exchange(has_code_changed_, false)) {
    epoch_ = {};
    pages_.clear_pages();
  }
  return is_proven ? std::optional(std::move(stack)) : std::nullopt;
}

std::optional<std::string> AddressSpace::read_loader_data() const {
  std::unique_lock lock(layout_->mutex);
  auto segment = layout_->loader_segment;
  if (!segment) {
    lock.unlock();
    segment = unwind::find_loader_segment(
        *memory_, process_.read_thread_file(memory_->get_thread_id(), "auxv").value_or(""));
    if (!segment) return std::nullopt;
    lock.lock();
    layout_->loader_segment = segment;
  }
  lock.unlock();
  std::string data(segment->size, '\0');
  if (memory_->read_bytes(segment->address, std::as_writable_bytes(std::span(data)), PageAccess::kDirect) !=
      data.size())
    return std::nullopt;
  return data;
}

bool AddressSpace::is_loader_unchanged(TimePoint start_time) const {
  return loader_data_ && loader_read_time_ < start_time && read_loader_data() == loader_data_;
}

bool AddressSpace::is_still_loaded(const unwind::LoadedFile& file) {
  const std::pair pages(&file, pages_.get_miss_count());
  if (pages == epoch_.verified_pages) return true;
  const auto& mapped = static_cast<const MappedFile&>(file);
  // The fingerprint alone would accept a file that was replaced and loaded again.
  const bool is_loaded = memory_->read_with_timeout(mapped.fingerprint_address, mapped.fingerprint.size(),
                                                    PageAccess::kDirect) == mapped.fingerprint;
  if (is_code_pinned_ != nullptr && read_fault_count() != epoch_.fault_count && !(*is_code_pinned_)())
    has_code_changed_ = true;
  if (is_loaded && !has_code_changed_) epoch_.verified_pages = pages;
  return pages == epoch_.verified_pages;
}

CodeLayout& AddressSpace::get_complete_layout() {
  if (layout_->check.fault_count != get_fault_count()) refresh_layout();
  return *layout_;
}

bool AddressSpace::is_code(uint64_t address) {
  return find_mapping(get_complete_layout().mappings, address) != nullptr;
}

void AddressSpace::refresh_layout() {
  const std::shared_ptr<CodeLayout> previous = std::exchange(layout_, std::make_shared<CodeLayout>());
  layout_->memory = previous->memory;
  layout_->maps_file = previous->maps_file;
  layout_->jit_hints = previous->jit_hints;
  // After an execve during this read, the caller must start again.
  if (std::exchange(has_earlier_descriptors_, false) && !memory_->is_released()) {
    auto files = open_memory_and_maps(process_);
    layout_->memory = *memory_ = files ? files->first : previous->memory;
    if (files) layout_->maps_file = std::make_shared<FileDescriptor>(std::move(files->second));
  }
  layout_->check.fault_count = get_fault_count();
  const ProcessStat stat = process_.read_stat().value_or(ProcessStat());
  layout_->is_forked = stat.is_forked;
  layout_->fork_family = stat.environment_address;
  epoch_.all_mappings.clear();
  epoch_.is_layout_fresh = true;
  if (auto queried = query_code_mappings(*layout_->maps_file)) {
    layout_->mappings = std::move(*queried);
    layout_->has_mapping_query = true;
  } else {
    std::ranges::copy_if(get_all_mappings(), std::back_inserter(layout_->mappings), &Mapping::is_executable);
  }
  layout_->check.end_time = Clock::now();
  const std::scoped_lock lock(previous->mutex, target_->mutex);
  for (const Mapping& mapping : layout_->mappings) {
    const Mapping* earlier = find_mapping(previous->mappings, mapping.start);
    layout_->slots.push_back(earlier != nullptr && *earlier == mapping
                                 ? previous->slots[earlier - previous->mappings.data()]
                                 : CodeLayout::Slot());
  }
  if (layout_->mappings == previous->mappings) layout_->runtimes = previous->runtimes;
  target_->layout = layout_;
}

const std::vector<Mapping>& AddressSpace::get_all_mappings() {
  if (epoch_.all_mappings.empty())
    epoch_.all_mappings =
        parse_mappings(process_.read_thread_file(memory_->get_thread_id(), "maps").value_or(""));
  return epoch_.all_mappings;
}

void AddressSpace::visit_code_pointers(uint64_t start, uint64_t size,
                                       const std::function<bool(uint64_t)>& visit) {
  if (has_code_changed_ || get_complete_layout().mappings.empty()) return;
  const Result<Mapping> queried = query_mapping(*layout_->maps_file, start);
  const Mapping* mapping = queried ? &*queried : find_mapping(get_all_mappings(), start);
  if (mapping == nullptr || mapping->inode != 0) return;
  const uint64_t end = std::min(mapping->end, start + size);
  const uint64_t code_start = layout_->mappings.front().start;
  std::vector<uint64_t> words(kScanBytes / sizeof(uint64_t));
  for (uint64_t address = start; end - address >= sizeof(uint64_t);) {
    const size_t chunk_size = std::min(kScanBytes, end - address);
    if (const size_t untouched_size = memory_->count_untouched_bytes(address, chunk_size)) {
      address += untouched_size;
      continue;
    }
    // Reading one word brings in a page that is swapped out.
    const size_t used_size = std::max(memory_->count_resident_bytes(address, chunk_size), sizeof(uint64_t));
    const auto chunk = std::span(words).first(used_size / sizeof(uint64_t));
    if (get_memory().read_bytes(address, std::as_writable_bytes(chunk)) != chunk.size_bytes()) return;
    for (uint64_t word : chunk) {
      word = arch::strip_signature(word);
      if (word >= code_start && word >> kAddressBitCount == 0 && is_code(word - 1) && visit(address)) return;
      address += sizeof(word);
    }
  }
}

std::optional<unwind::CodeRegion> AddressSpace::find_region(uint64_t address) {
  if (has_code_changed_) return std::nullopt;
  for (const Epoch::Region& region : epoch_.regions) {
    if (region.start <= address && address < region.end) return unwind::CodeRegion{region.file};
  }
  const uint64_t fault_count = get_fault_count();
  const Mapping* mapping = find_mapping(layout_->mappings, address);
  CodeLayout::Slot* shared_slot = mapping ? &layout_->slots[mapping - layout_->mappings.data()] : nullptr;
  CodeLayout::Slot slot;
  if (const std::lock_guard lock(layout_->mutex); mapping != nullptr) slot = *shared_slot;
  if (slot.file && !is_current(*mapping, slot)) {
    const std::lock_guard lock(layout_->mutex);
    if (*slot.file) layout_->runtimes = {};
    *shared_slot = slot = {};
  }
  if (!slot.file) {
    // A file is only ever loaded from mappings of this epoch.
    if (!epoch_.is_layout_fresh && !(layout_->is_inherited && mapping != nullptr && has_mapping(*mapping))) {
      refresh_layout();
      return find_region(address);
    }
    epoch_.check_time = std::max(epoch_.check_time, layout_->check.end_time);
    if (mapping == nullptr) return std::nullopt;
    const size_t failed_read_count = get_failed_read_count();
    slot.file = load_file(*mapping);
    if (*slot.file) loader_data_.reset();
    epoch_.check_time = Clock::now();
    // The header may be that of a file which has taken the mapping's place.
    if (*slot.file ? read_fault_count() != fault_count && !has_mapping(*mapping) : memory_->is_released())
      return std::nullopt;
    if (!*slot.file && get_failed_read_count() != failed_read_count &&
        (mapping->inode != 0 || mapping->path == "[vdso]")) {
      const std::string name = std::filesystem::path(get_file_path(*mapping)).filename();
      return unwind::CodeRegion{nullptr,
                                format_unnamed_frame(name, address - mapping->start + mapping->file_offset)};
    }
  }
  if (slot.check.fault_count != fault_count) {
    slot.check = {fault_count, Clock::now()};
    const std::lock_guard lock(layout_->mutex);
    *shared_slot = slot;
  }
  epoch_.check_time = std::max(epoch_.check_time, slot.check.end_time);
  if (!*slot.file) return unwind::CodeRegion{nullptr, std::string(kGeneratedCodeFrame)};
  if (is_movable(*mapping, **slot.file)) {
    epoch_.has_movable_code = true;
    const MappedFile& file = **slot.file;
    if (!has_mapping(*mapping) ||
        memory_->read_with_timeout(file.fingerprint_address, file.fingerprint.size(), PageAccess::kDirect) !=
            file.fingerprint) {
      has_code_changed_ = true;
      const std::lock_guard lock(layout_->mutex);
      *shared_slot = {};
    }
  } else {
    epoch_.regions.push_back({mapping->start, mapping->end, *slot.file});
  }
  return unwind::CodeRegion{*slot.file};
}

std::vector<unwind::LoadedFilePointer> AddressSpace::list_files(
    const std::function<bool(std::string_view)>& is_selected) {
  get_complete_layout();
  return list_known_files(is_selected);
}

std::vector<unwind::LoadedFilePointer> AddressSpace::list_known_files(
    const std::function<bool(std::string_view)>& is_selected) {
  std::vector<unwind::LoadedFilePointer> files;
  for (const auto layout = layout_; const Mapping& mapping : layout->mappings) {
    auto file = is_selected(mapping.path) ? find_file(mapping.start) : nullptr;
    if (file && (files.empty() || files.back()->base_address != file->base_address))
      files.push_back(std::move(file));
  }
  return files;
}

bool AddressSpace::has_mapping(const Mapping& mapping) const {
  if (layout_->has_mapping_query) return query_mapping(*layout_->maps_file, mapping.start) == mapping;
  // Only a mapping of a file has a link, and only with exactly these bounds. `task/ID` has no such links.
  const pid_t thread_id = memory_->get_thread_id();
  const std::string directory = thread_id == process_.get_pid() ? "" : fmt::format("/proc/{}/", thread_id);
  return process_.read_link(fmt::format("{}map_files/{:x}-{:x}", directory, mapping.start, mapping.end)) ==
         (mapping.inode != 0 ? mapping.path : "");
}

bool AddressSpace::is_current(const Mapping& mapping, CodeLayout::Slot& slot) {
  if (!epoch_.is_layout_fresh && !has_mapping(mapping)) return false;
  if (slot.check.fault_count == epoch_.fault_count) return true;
  const MappedFile* file = slot.file.value_or(nullptr).get();
  if (file == nullptr) return layout_->has_mapping_query && mapping.inode == 0;
  if (memory_->read_with_timeout(file->fingerprint_address, file->fingerprint.size(), PageAccess::kDirect) !=
      file->fingerprint)
    return false;
  // Nothing in memory identifies a file without a build ID.
  return file->code->get_image().build_id.empty()
             ? file->attributes && read_attributes(*file) == file->attributes
             : has_same_version(*file, slot.loader_digest);
}

// A build ID does not cover `.symtab`, and a file that is loaded again can have the same address and inode
// number. So a file whose version has named a frame is looked up again after each change of the loader's
// data.
bool AddressSpace::has_same_version(const MappedFile& file, uint64_t& loader_digest) {
  const uint64_t version = *file.version;
  if (version == MappedFile::kUnreadVersion || version == MappedFile::kUnreachableVersion) return true;
  if (epoch_.loader_digest == 0) epoch_.loader_digest = compute_digest(read_loader_data().value_or("")).low;
  if (std::exchange(loader_digest, epoch_.loader_digest) == epoch_.loader_digest) return true;
  const auto attributes = read_attributes(file);
  return !attributes || attributes->compute_version() == version;
}

std::optional<FileAttributes> AddressSpace::read_attributes(const MappedFile& file) {
  if (inodes_.size() == kMaxOpenInodeCount) inodes_.clear();
  const auto [position, is_new] = inodes_.try_emplace({file.mapping.device, file.mapping.inode});
  if (is_new) {
    position->second = memory_->wait_for_file_system(modules_.inode_lookups.start_call(
        {position->first, file.path}, [file] { return file.find_inode(); }));
  }
  return position->second ? read_file_attributes(*position->second) : std::nullopt;
}

AddressSpace::FilePointer AddressSpace::load_file(const Mapping& mapping) {
  // A file of huge pages may also start with a header, but it is only a copy.
  const bool is_copy = mapping.inode == 0 || mapping.path.find("huge") != std::string::npos;
  // GNU ld keeps the distances of the file in memory. lld adds a page for each segment.
  const bool is_vdso = mapping.path == "[vdso]";
  const auto usual_header =
      is_vdso ? mapping : query_mapping(*layout_->maps_file, mapping.start - mapping.file_offset);
  if (is_vdso || (!is_copy && usual_header && usual_header->inode == mapping.inode)) {
    auto image = read_image(pages_, *usual_header, mapping);
    if (image && (is_vdso || is_segment_of(mapping, *image, usual_header->start)))
      return make_file(mapping, usual_header->start, std::move(*image));
  }
  const auto& mappings = get_all_mappings();
  const Mapping* last = find_mapping(mappings, mapping.start);
  if (last == nullptr || last->inode != mapping.inode) return nullptr;  // It was just unmapped.
  for (ptrdiff_t distance = 0; distance <= last - mappings.data(); ++distance) {
    const Mapping& header = last[-distance];
    const bool is_near = distance < kMaxHeaderDistance && (header.inode != 0 || header.is_executable);
    if (!is_near && (mapping.inode == 0 || header.inode != mapping.inode)) continue;
    auto image = read_image(pages_, header, mapping);
    if (!image) continue;
    const auto is_segment = [&](const Mapping& other) { return is_segment_of(other, *image, header.start); };
    if (!is_copy && is_segment(mapping)) return make_file(mapping, header.start, std::move(*image));
    // A copy has replaced the code, for example on huge pages. The other segments still name the file.
    const auto source = std::find_if(mappings.rbegin(), mappings.rend(), is_segment);
    if (source != mappings.rend()) return make_file(*source, header.start, std::move(*image));
  }
  return nullptr;
}

AddressSpace::FilePointer AddressSpace::make_file(const Mapping& mapping, uint64_t header_address,
                                                  unwind::ElfImage image) {
  auto file = std::make_shared<MappedFile>();
  file->thread_id = memory_->get_thread_id();
  file->mapping = mapping;
  file->path = get_file_path(mapping);
  file->base_address = header_address;
  file->load_bias = header_address - image.get_header_address();
  const bool has_build_id = !image.build_id.empty();
  file->fingerprint_address = has_build_id ? file->load_bias + image.build_id_address : header_address;
  // From the same copy of the page as `image`, because another file may have taken its place since.
  file->fingerprint.resize(
      std::min<size_t>(has_build_id ? image.build_id.size() / 2 : kMaxFingerprintBytes,
                       RemoteMemory::kPageBytes - file->fingerprint_address % RemoteMemory::kPageBytes));
  if (pages_.read_bytes(file->fingerprint_address, std::as_writable_bytes(std::span(file->fingerprint))) == 0)
    return nullptr;
  if (mount_namespace_.empty())
    mount_namespace_ = process_.read_link(fmt::format("task/{}/ns/mnt", file->thread_id));
  file->location = compute_digest(mount_namespace_ + file->path);

  std::string description = image.serialize_headers();
  if (!has_build_id) file->attributes = read_attributes(*file);
  if (const auto& attributes = file->attributes) {
    description += std::to_string(attributes->compute_version());
  } else if (!has_build_id) {
    // Nothing shows that another process has the same file.
    description += fmt::format("{} {} {}", read_file("/proc/sys/kernel/random/boot_id").value_or(""),
                               file->thread_id, Clock::now().time_since_epoch().count());
  }
  const Digest identity = compute_digest(description);
  file->code = modules_.files.find_or_create(
      identity, [&] { return std::make_shared<unwind::CodeFile>(identity, std::move(image)); });
  return file;
}

}  // namespace tgfs::process
