#include "provider/unwind/frame_entry.h"

#include <dwarf.h>
#include <libelf.h>

#include <cstring>
#include <memory>

namespace tgfs::unwind {
namespace {

constexpr uint32_t kMaxRecordBytes = 4 << 20;

// The start of `.eh_frame_hdr`, in the only encoding that linkers emit.
struct TableHeader {
  uint8_t version = 1;
  uint8_t section_encoding = DW_EH_PE_pcrel | DW_EH_PE_sdata4;
  uint8_t count_encoding = DW_EH_PE_udata4;
  uint8_t entry_encoding = DW_EH_PE_datarel | DW_EH_PE_sdata4;
  int32_t section_offset = 0;
  uint32_t entry_count = 0;
};

// Both are offsets from the header.
struct TableEntry {
  int32_t function_offset;
  int32_t record_offset;
};

// Returns the last entry whose function starts at or below `address`.
std::optional<TableEntry> find_table_entry(Memory& memory, uint64_t table_address, uint64_t address) {
  const auto header = memory.read_value<TableHeader>(table_address);
  if (!header || std::memcmp(&*header, &static_cast<const TableHeader&>(TableHeader()), 4) != 0)
    return std::nullopt;
  std::optional<TableEntry> found;
  for (uint64_t low = 0, high = header->entry_count; low < high;) {
    const uint64_t middle = (low + high) / 2;
    const auto entry =
        memory.read_value<TableEntry>(table_address + sizeof(*header) + middle * sizeof(TableEntry));
    if (!entry) return std::nullopt;
    if (table_address + entry->function_offset <= address) {
      found = entry;
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return found;
}

// Returns a CIE or an FDE with its length field, or an empty string.
std::string read_record(Memory& memory, uint64_t address) {
  const uint32_t length = memory.read_value<uint32_t>(address).value_or(0);
  if (length < sizeof(uint32_t) || length > kMaxRecordBytes) return {};
  std::string record(sizeof(length) + length, '\0');
  return memory.read_bytes(address, std::as_writable_bytes(std::span(record))) == record.size() ? record : "";
}

// libdw reads call frame information only from an ELF object, and reads the whole section. This object has
// only `records`, which keep their link-time `address`, because their pointers are relative to that.
std::string make_object(const Elf64_Ehdr& header, std::string_view records, uint64_t address) {
  struct {
    Elf64_Ehdr header;
    Elf64_Phdr segment;
    TableHeader table;
  } prefix{header};
  prefix.header.e_phoff = sizeof(prefix.header);
  prefix.header.e_phnum = 1;
  prefix.header.e_shoff = prefix.header.e_shnum = prefix.header.e_shstrndx = 0;
  constexpr uint64_t kTableOffset = sizeof(prefix.header) + sizeof(prefix.segment);
  constexpr uint64_t kTableBytes = sizeof(prefix) - kTableOffset;
  prefix.segment = {.p_type = PT_GNU_EH_FRAME,
                    .p_offset = kTableOffset,
                    .p_vaddr = address - kTableBytes,
                    .p_filesz = kTableBytes};
  prefix.table.section_offset = kTableBytes - offsetof(TableHeader, section_offset);
  prefix.table.count_encoding = prefix.table.entry_encoding = DW_EH_PE_omit;
  return std::string(reinterpret_cast<const char*>(&prefix), sizeof(prefix)).append(records) +
         std::string(sizeof(uint32_t), '\0');
}

// libdw shows only the bounds of one row of rules, so this walks from row to row.
uint64_t find_function_end(Dwarf_CFI* frame_information, uint64_t address) {
  while (const auto end = find_row_end(frame_information, address)) address = *end;
  return address;
}

}  // namespace

std::optional<FrameRules> read_frame_rules(Memory& memory, const ElfImage& image, uint64_t load_bias,
                                           uint64_t address) {
  const Elf64_Phdr* table = image.find_segment(PT_GNU_EH_FRAME);
  const auto entry = table != nullptr
                         ? find_table_entry(memory, load_bias + table->p_vaddr, load_bias + address)
                         : std::nullopt;
  if (!entry) return std::nullopt;
  const uint64_t record_address = table->p_vaddr + entry->record_offset;
  const uint64_t pointer_address = load_bias + record_address + sizeof(uint32_t);
  std::string record = read_record(memory, load_bias + record_address);
  const std::string common_record =
      read_record(memory, pointer_address - memory.read_value<uint32_t>(pointer_address).value_or(0));
  if (record.empty() || common_record.empty()) return std::nullopt;
  const auto common_distance = static_cast<uint32_t>(common_record.size() + sizeof(uint32_t));
  std::memcpy(&record[sizeof(uint32_t)], &common_distance, sizeof(common_distance));
  auto rules = decode_frame_rules(image.header, common_record + record, record_address - common_record.size(),
                                  address);
  if (rules) rules->function_start = table->p_vaddr + entry->function_offset;
  return rules;
}

std::optional<FrameRules> decode_frame_rules(const Elf64_Ehdr& header, std::string_view records,
                                             uint64_t records_address, uint64_t address) {
  [[maybe_unused]] static const unsigned version = elf_version(EV_CURRENT);
  std::string object = make_object(header, records, records_address);
  const std::unique_ptr<Elf, decltype(&elf_end)> elf(elf_memory(object.data(), object.size()), elf_end);
  const std::unique_ptr<Dwarf_CFI, decltype(&dwarf_cfi_end)> frame_information(dwarf_getcfi_elf(elf.get()),
                                                                               dwarf_cfi_end);
  auto rules = find_frame_rules(frame_information.get(), address);
  if (rules) rules->function_end = find_function_end(frame_information.get(), address);
  return rules;
}

}  // namespace tgfs::unwind
