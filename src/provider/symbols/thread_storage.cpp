#include "provider/symbols/thread_storage.h"

#include <link.h>

#include <algorithm>

#include "provider/arch/thread_pointer.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::symbols {
namespace {

// Ends the walk of a corrupt list.
constexpr size_t kMaxListLength = 4096;

// Reads the loader's structures with the layouts that glibc publishes for libthread_db. After a failure, each
// method returns 0.
class LoaderReader {
 public:
  explicit LoaderReader(const ThreadStorage& storage) : storage_(storage) {}

  std::optional<uint64_t> find_block(const unwind::LoadedFile& file) {
    const uint64_t map = find_link_map(file);
    const uint64_t static_offset = read_field(map, "link_map_l_tls_offset");
    if (has_failed_) return std::nullopt;
    // Other values mean that each thread allocates the block at its first use.
    if (static_offset > 0 && static_offset <= INT32_MAX)
      return arch::get_static_block_address(storage_.thread_pointer, static_offset);
    // An entry has two words. The first is the generation of the table, and the one before it the length.
    constexpr uint64_t kEntryBytes = 16;
    const uint64_t module_id = read_field(map, "link_map_l_tls_modid");
    const uint64_t table = read_word(storage_.thread_pointer + arch::get_block_table_offset());
    // An older table may still have the block of an unloaded library with the same ID.
    if (module_id == 0 || module_id > read_word(table - kEntryBytes) ||
        read_word(table) < read_generation(module_id))
      return std::nullopt;
    const uint64_t block = read_word(table + module_id * kEntryBytes);
    return has_failed_ || block == 0 || block == UINT64_MAX ? std::nullopt : std::optional(block);
  }

 private:
  template <typename Value>
  Value require(std::optional<Value> value) {
    has_failed_ |= !value;
    return has_failed_ ? Value() : value.value_or(Value());
  }

  uint64_t read_word(uint64_t address) { return require(storage_.memory.read_value<uint64_t>(address)); }

  uint64_t find_symbol(std::string_view name) {
    std::optional<uint64_t> address;
    for (const unwind::LoadedFilePointer& file : storage_.files) {
      if (!address && (file->get_name().starts_with("libc.so") || file->get_name().starts_with("ld-")))
        address = unwind::find_dynamic_symbol(storage_.file_memory, *file, name);
    }
    return require(address);
  }

  // The descriptor of a field has its size, its count and its offset. That of a type has only its size.
  uint64_t read_descriptor(std::string_view name, uint64_t index) {
    const uint64_t address = find_symbol(fmt::format("_thread_db_{}", name));
    return require(storage_.file_memory.read_value<uint32_t>(address + index * sizeof(uint32_t)));
  }

  uint64_t read_field(uint64_t object, std::string_view name) {
    return read_word(object + read_descriptor(name, 2));
  }

  uint64_t find_link_map(const unwind::LoadedFile& file) {
    const Elf64_Phdr* dynamic = file.code->get_image().find_segment(PT_DYNAMIC);
    uint64_t map = read_word(find_symbol("_r_debug") + offsetof(r_debug, r_map));
    for (size_t count = 0; dynamic != nullptr && map != 0 && count < kMaxListLength; ++count) {
      if (read_word(map + offsetof(link_map, l_ld)) == file.load_bias + dynamic->p_vaddr) return map;
      map = read_word(map + offsetof(link_map, l_next));
    }
    return require<uint64_t>(std::nullopt);
  }

  uint64_t read_generation(uint64_t module_id) {
    uint64_t list = read_field(find_symbol("_rtld_global"), "rtld_global__dl_tls_dtv_slotinfo_list");
    for (size_t count = 0; list != 0 && count < kMaxListLength; ++count) {
      const uint64_t length = read_field(list, "dtv_slotinfo_list_len");
      if (module_id < length) {
        const uint64_t slots = list + read_descriptor("dtv_slotinfo_list_slotinfo", 2);
        return read_field(slots + module_id * read_descriptor("sizeof_dtv_slotinfo", 0), "dtv_slotinfo_gen");
      }
      module_id -= length;
      list = read_field(list, "dtv_slotinfo_list_next");
    }
    return require<uint64_t>(std::nullopt);
  }

  const ThreadStorage& storage_;
  bool has_failed_ = false;
};

}  // namespace

std::optional<uint64_t> ThreadStorage::find_block(const unwind::LoadedFile& file) const {
  const Elf64_Phdr* segment = file.code->get_image().find_segment(PT_TLS);
  if (segment == nullptr) return std::nullopt;
  // A program that the loader has started by its path is not the process's executable, and has a link map.
  if (file.path != program_path) return LoaderReader(*this).find_block(file);
  return arch::get_static_block_address(thread_pointer, arch::get_program_block_offset(*segment));
}

}  // namespace tgfs::symbols
