#include "provider/process/capture/address_space.h"

#include <algorithm>

#include "provider/process/capture/mapped_file.h"

namespace tgfs::process {
namespace {

bool contains_address(const Mapping& mapping, uint64_t address) {
  return mapping.start <= address && address < mapping.end;
}

}  // namespace

Result<AddressSpace> AddressSpace::open(const Process& process, pid_t thread_id, ModuleCache& modules) {
  auto memory_file = process.open_file(fmt::format("task/{}/mem", thread_id));
  if (!memory_file) return forward_error(memory_file);
  auto maps_file = process.open_file(fmt::format("task/{}/maps", thread_id));
  if (!maps_file) return forward_error(maps_file);
  return AddressSpace(process, thread_id, modules, std::move(*memory_file), std::move(*maps_file));
}

AddressSpace::AddressSpace(const Process& process, pid_t thread_id, ModuleCache& modules,
                           FileDescriptor memory_file, FileDescriptor maps_file)
    : process_(process),
      thread_id_(thread_id),
      modules_(modules),
      memory_(std::move(memory_file)),
      maps_file_(std::move(maps_file)) {}

std::optional<unwind::CodeLocation> AddressSpace::find_code(uint64_t address) {
  auto region = std::find_if(regions_.begin(), regions_.end(), [&](const CodeRegion& known) {
    return contains_address(known.mapping, address);
  });
  if (region == regions_.end()) {
    auto mapping = find_mapping(address);
    if (!mapping || !mapping->is_executable) return std::nullopt;
    auto file = find_file(*mapping);
    region = regions_.insert(regions_.end(), {std::move(*mapping), std::move(file)});
  }
  return unwind::CodeLocation{region->file, find_rules(region->file, address)};
}

std::vector<unwind::LoadedFilePointer> AddressSpace::list_files(
    const std::function<bool(std::string_view)>& is_selected) {
  std::vector<unwind::LoadedFilePointer> files;
  for (const Mapping& mapping : get_all_mappings()) {
    if (!mapping.is_executable || !is_selected(mapping.path)) continue;
    auto file = find_file(mapping);
    if (file && (files.empty() || files.back()->base_address != file->base_address))
      files.push_back(std::move(file));
  }
  return files;
}

const std::vector<Mapping>& AddressSpace::get_all_mappings() {
  if (all_mappings_.empty())
    all_mappings_ = parse_mappings(process_.read_thread_file(thread_id_, "maps").value_or(""));
  return all_mappings_;
}

std::optional<Mapping> AddressSpace::find_mapping(uint64_t address) {
  auto queried = query_mapping(maps_file_, address);
  if (queried) return std::move(*queried);
  if (queried.error().code == ENOENT) return std::nullopt;
  for (const Mapping& mapping : get_all_mappings()) {
    if (contains_address(mapping, address)) return mapping;
  }
  return std::nullopt;
}

unwind::LoadedFilePointer AddressSpace::find_file(const Mapping& mapping) {
  const auto& mappings = get_all_mappings();
  for (auto header = mappings.rbegin(); header != mappings.rend(); ++header) {
    if (header->start > mapping.start || header->file_offset != 0 || header->path != mapping.path) continue;
    if (header->inode == 0 && header->path != "[vdso]") break;
    auto file = load_mapped_file(thread_id_, *header, memory_, modules_);
    if (!file) break;
    const auto* segment = file->code->get_image().find_loaded_segment(mapping.start - file->load_bias);
    if (header->start != mapping.start || (segment != nullptr && (segment->p_flags & PF_X) != 0)) return file;
  }
  return nullptr;
}

std::shared_ptr<const unwind::FrameRules> AddressSpace::find_rules(const unwind::LoadedFilePointer& file,
                                                                   uint64_t address) {
  if (file) {
    address -= file->load_bias;
    if (auto cached = file->code->find_cached_rules(address)) return cached;
    if (auto rules = modules_.symbolizer.find_rules(file, address)) {
      return file->code->cache_rules(address, rules->value_or(unwind::make_frame_pointer_rules()));
    }
  }
  return std::make_shared<const unwind::FrameRules>(unwind::make_frame_pointer_rules());
}

}  // namespace tgfs::process
