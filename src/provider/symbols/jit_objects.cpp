#include "provider/symbols/jit_objects.h"

#include <algorithm>
#include <cstring>

#include "base/common/function_ids.h"
#include "provider/symbols/demangle.h"
#include "provider/unwind/frame_entry.h"

namespace tgfs::symbols {
namespace {

// These bound the time and memory that a corrupt list can take.
constexpr size_t kMaxEntryCount = 65536;
constexpr size_t kMaxSectionCount = size_t{1} << 18;
constexpr size_t kMaxTableBytes = size_t{4} << 20;
constexpr size_t kMaxNameBytes = 4096;
constexpr size_t kMaxComparedCodeBytes = size_t{64} << 10;
constexpr size_t kMaxHintCount = 32;

struct Descriptor {
  uint32_t version;
  uint32_t action;
  uint64_t relevant_entry;
  uint64_t first_entry;
};

struct ListEntry {
  uint64_t next_entry;
  uint64_t previous_entry;
  uint64_t object_address;
  uint64_t object_size;
};

template <typename Element>
std::vector<Element> read_table(unwind::Memory& memory, uint64_t address, uint64_t size) {
  std::vector<Element> elements(std::min(size, kMaxTableBytes) / sizeof(Element));
  elements.resize(memory.read_bytes(address, std::as_writable_bytes(std::span(elements))) / sizeof(Element));
  return elements;
}

std::string read_string(unwind::Memory& memory, uint64_t object_address, const Elf64_Shdr& strings,
                        uint64_t offset) {
  if (offset >= strings.sh_size) return {};
  const auto bytes = read_table<char>(memory, object_address + strings.sh_offset + offset,
                                      std::min(kMaxNameBytes, strings.sh_size - offset));
  return {bytes.begin(), std::ranges::find(bytes, '\0')};
}

bool contains_code(std::span<const Elf64_Shdr> sections, uint64_t address) {
  return std::ranges::any_of(sections, [address](const Elf64_Shdr& section) {
    return (section.sh_flags & SHF_EXECINSTR) != 0 && address - section.sh_addr < section.sh_size;
  });
}

// Numba's tags count the functions that it has compiled, which can differ between ranks.
std::string erase_abi_tags(std::string name) {
  for (size_t start = 0; (start = name.find("[abi:")) != std::string::npos;)
    name.erase(start, std::min(name.find(']', start), name.size()) + 1 - start);
  return name;
}

// Takes the code from the object, because the loaded code has the addresses of one process.
std::string compute_function_id(unwind::Memory& memory, uint64_t object_address,
                                std::span<const Elf64_Shdr> sections, const Elf64_Sym& symbol) {
  std::string content = std::to_string(symbol.st_size);
  if (symbol.st_shndx < sections.size() && sections[symbol.st_shndx].sh_type == SHT_PROGBITS) {
    const Elf64_Shdr& text = sections[symbol.st_shndx];
    const auto code =
        read_table<char>(memory, object_address + text.sh_offset + (symbol.st_value - text.sh_addr),
                         std::min<uint64_t>(symbol.st_size, kMaxComparedCodeBytes));
    content.append(code.begin(), code.end());
  }
  return format_function_id(compute_digest(content));
}

}  // namespace

JitObjects::JitObjects(unwind::Memory& memory, std::span<const uint64_t> descriptors,
                       std::shared_ptr<JitHints> hints)
    : hints_(std::move(hints)) {
  for (const uint64_t address : descriptors) {
    const auto descriptor = memory.read_value<Descriptor>(address);
    if (descriptor && descriptor->version == 1) list_positions_.push_back(descriptor->first_entry);
  }
  std::unique_lock lock(hints_->mutex);
  const std::vector<uint64_t> entries = hints_->entries;
  lock.unlock();
  std::ranges::copy_if(entries, std::back_inserter(hinted_entries_), [&](uint64_t address) {
    const auto entry = memory.read_value<ListEntry>(address);
    return entry &&
           (entry->previous_entry == 0 ? std::ranges::count(list_positions_, address) > 0
                                       : memory.read_value<uint64_t>(entry->previous_entry) == address);
  });
}

JitObjects::Object* JitObjects::find_object(unwind::Memory& memory, uint64_t address) {
  for (Object& object : objects_) {
    if (contains_code(object.sections, address)) return &object;
  }
  while (!list_positions_.empty() && walked_entries_.size() < kMaxEntryCount &&
         section_count_ < kMaxSectionCount) {
    const bool is_hint = !hinted_entries_.empty();
    std::vector<uint64_t>& entries = is_hint ? hinted_entries_ : list_positions_;
    const uint64_t entry_address = entries.back();
    entries.pop_back();
    const auto entry = entry_address != 0 ? memory.read_value<ListEntry>(entry_address) : std::nullopt;
    if (!entry || (!is_hint && !walked_entries_.insert(entry_address).second)) continue;
    if (!is_hint) entries.push_back(entry->next_entry);
    const auto header = memory.read_value<Elf64_Ehdr>(entry->object_address);
    if (!header || std::memcmp(header->e_ident, ELFMAG, SELFMAG) != 0 ||
        header->e_ident[EI_CLASS] != ELFCLASS64)
      continue;
    Object& object = objects_.emplace_back(Object{entry_address, entry->object_address, *header});
    object.sections = read_table<Elf64_Shdr>(memory, object.address + header->e_shoff,
                                             header->e_shnum * sizeof(Elf64_Shdr));
    section_count_ += object.sections.size();
    if (contains_code(object.sections, address)) return &object;
  }
  return nullptr;
}

const Elf64_Sym* JitObjects::find_function(unwind::Memory& memory, Object& object, uint64_t address) {
  const auto table = std::ranges::find(object.sections, SHT_SYMTAB, &Elf64_Shdr::sh_type);
  if (table == object.sections.end() || table->sh_link >= object.sections.size()) return nullptr;
  if (!object.functions) {
    object.strings = object.sections[table->sh_link];
    object.functions.emplace();
    for (Elf64_Sym symbol :
         read_table<Elf64_Sym>(memory, object.address + table->sh_offset, table->sh_size)) {
      if (ELF64_ST_TYPE(symbol.st_info) != STT_FUNC || symbol.st_shndx == SHN_UNDEF) continue;
      if (object.header.e_type == ET_REL && symbol.st_shndx < object.sections.size())
        symbol.st_value += object.sections[symbol.st_shndx].sh_addr;
      object.functions->push_back(symbol);
    }
  }
  const auto function = std::ranges::find_if(*object.functions, [address](const Elf64_Sym& symbol) {
    return address - symbol.st_value < symbol.st_size;
  });
  return function != object.functions->end() ? &*function : nullptr;
}

unwind::GeneratedFunction JitObjects::describe_function(unwind::Memory& memory, uint64_t address) {
  const auto [position, is_new] = functions_.try_emplace(address);
  unwind::GeneratedFunction& function = position->second;
  Object* object = is_new ? find_object(memory, address) : nullptr;
  const Elf64_Sym* symbol = object != nullptr ? find_function(memory, *object, address) : nullptr;
  if (symbol == nullptr) return function;
  function.name =
      erase_abi_tags(demangle_symbol(read_string(memory, object->address, object->strings, symbol->st_name)));
  if (!function.name.empty())
    function.name += compute_function_id(memory, object->address, object->sections, *symbol);
  if (auto rules = find_rules(memory, *object, address)) {
    rules->function_start = symbol->st_value;
    function.rules = std::make_shared<const unwind::FrameRules>(std::move(*rules));
  }
  const std::lock_guard lock(hints_->mutex);
  std::vector<uint64_t>& entries = hints_->entries;
  std::erase(entries, object->entry_address);
  if (entries.size() == kMaxHintCount) entries.erase(entries.begin());
  entries.push_back(object->entry_address);
  return function;
}

std::optional<unwind::FrameRules> JitObjects::find_rules(unwind::Memory& memory, const Object& object,
                                                         uint64_t address) {
  if (object.header.e_shstrndx >= object.sections.size()) return std::nullopt;
  // The object's own copy of the section is not relocated, so this takes the loaded one.
  const auto section = std::ranges::find_if(object.sections, [&](const Elf64_Shdr& other) {
    return other.sh_addr != 0 && (other.sh_flags & SHF_EXECINSTR) == 0 &&
           read_string(memory, object.address, object.sections[object.header.e_shstrndx], other.sh_name) ==
               ".eh_frame";
  });
  if (section == object.sections.end()) return std::nullopt;
  const auto records = read_table<char>(memory, section->sh_addr, section->sh_size);
  return unwind::decode_frame_rules(object.header, {records.data(), records.size()}, section->sh_addr,
                                    address);
}

}  // namespace tgfs::symbols
