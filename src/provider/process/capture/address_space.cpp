#include "provider/process/capture/address_space.h"

#include <algorithm>

namespace tgfs::process {
namespace {

ModuleCache::ModulePointer make_module(std::unique_ptr<unwind::ElfFile> file, std::string_view path) {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  if (!file) return nullptr;
  if (path.ends_with(kDeletedSuffix)) path.remove_suffix(kDeletedSuffix.size());
  return std::make_shared<unwind::Module>(std::move(file), path == "[vdso]" ? "vdso" : path);
}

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

std::optional<unwind::CodeAddress> AddressSpace::find_code(uint64_t address) {
  auto region = std::find_if(regions_.begin(), regions_.end(), [&](const CodeRegion& known) {
    return contains_address(known.mapping, address);
  });
  if (region == regions_.end()) {
    auto mapping = find_mapping(address);
    if (!mapping || !mapping->is_executable) return std::nullopt;
    auto module = find_file_module(*mapping);
    if (!module) module = find_memory_module(*mapping);
    region = regions_.insert(regions_.end(), {std::move(*mapping), std::move(module)});
  }
  return unwind::CodeAddress{region->module, address - region->mapping.start + region->mapping.file_offset};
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

std::optional<uint64_t> AddressSpace::find_base_address(const Mapping& mapping) {
  if (mapping.file_offset == 0) return mapping.start;
  std::optional<uint64_t> base_address;
  for (const Mapping& other : get_all_mappings()) {
    if (other.start < mapping.start && other.file_offset == 0 && other.inode == mapping.inode)
      base_address = other.start;
  }
  return base_address;
}

ModuleCache::ModulePointer AddressSpace::find_file_module(const Mapping& mapping) {
  if (mapping.inode == 0) return nullptr;
  // A cached module keeps its file open, so no later file can get its inode number. The layers of an
  // overlayfs and the subvolumes of a btrfs share one device here, and repeat inode numbers.
  return modules_.find_or_load(fmt::format("{}:{}:{}", mapping.device, mapping.inode, mapping.path), [&] {
    // `exe` and `map_files` reach deleted files; `map_files` needs privileges.
    for (const std::string& name :
         {fmt::format("task/{}/root{}", thread_id_, mapping.path), fmt::format("task/{}/exe", thread_id_),
          fmt::format("map_files/{:x}-{:x}", mapping.start, mapping.end)}) {
      auto file = unwind::ElfFile::open_path(process_.get_pinned_path(name));
      // overlayfs may store a layer's number in the high bits of an inode number.
      if (file && static_cast<uint32_t>(file->get_inode()) == static_cast<uint32_t>(mapping.inode)) {
        return make_module(std::move(file), mapping.path);
      }
    }
    return ModuleCache::ModulePointer();
  });
}

ModuleCache::ModulePointer AddressSpace::find_memory_module(const Mapping& mapping) {
  const auto base_address = find_base_address(mapping);
  // The start of an object holds its program headers and its build ID.
  const auto prefix = base_address ? memory_.read_value<std::array<char, 1024>>(*base_address) : std::nullopt;
  if (!prefix) return nullptr;
  return modules_.find_or_load(mapping.path + std::string(prefix->begin(), prefix->end()), [&] {
    return make_module(unwind::ElfFile::copy_from_memory(memory_, *base_address), mapping.path);
  });
}

}  // namespace tgfs::process
