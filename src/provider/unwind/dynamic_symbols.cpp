#include "provider/unwind/dynamic_symbols.h"

#include <libelf.h>

#include <algorithm>

namespace tgfs::unwind {
namespace {

constexpr size_t kMaxTagCount = 1024;
constexpr uint64_t kMaxTableBytes = uint64_t{64} << 20;
// Ends the search of a corrupt table.
constexpr size_t kMaxChainLength = 1024;

class SymbolFinder {
 public:
  SymbolFinder(Memory& memory, const ElfImage& image, uint64_t load_bias, std::string_view name)
      : memory_(memory), image_(image), load_bias_(load_bias), name_(name) {}

  std::optional<DynamicSymbol> find_symbol() {
    read_table_addresses();
    if (symbols_ == 0 || strings_ == 0) return std::nullopt;
    if (gnu_hash_ != 0) return search_gnu_hash();
    return system_v_hash_ != 0 ? search_system_v_hash() : std::nullopt;
  }

  std::optional<DynamicSymbols> read_tables() {
    read_table_addresses();
    // No tag holds the size of the symbol table. It ends where the next table starts.
    uint64_t end = UINT64_MAX;
    for (const uint64_t start : {strings_, gnu_hash_, system_v_hash_, versions_}) {
      if (start > symbols_) end = std::min(end, start);
    }
    if (symbols_ == 0 || end - symbols_ > kMaxTableBytes || string_byte_count_ > kMaxTableBytes)
      return std::nullopt;
    DynamicSymbols tables{std::vector<Elf64_Sym>((end - symbols_) / sizeof(Elf64_Sym)),
                          std::string(string_byte_count_, '\0')};
    const auto read_all = [this](uint64_t address, std::span<std::byte> buffer) {
      return memory_.read_bytes(address, buffer) == buffer.size();
    };
    if (!read_all(symbols_, std::as_writable_bytes(std::span(tables.symbols))) ||
        !read_all(strings_, std::as_writable_bytes(std::span(tables.names)))) {
      return std::nullopt;
    }
    return tables;
  }

  std::optional<std::vector<SymbolBinding>> read_bindings() {
    read_table_addresses();
    // The relative relocations come first, and name no symbol.
    const uint64_t skipped_byte_count = relative_count_ * sizeof(Elf64_Rela);
    if (relocation_byte_count_ - skipped_byte_count > kMaxTableBytes) return std::nullopt;
    if (symbols_ == 0 && image_.find_segment(PT_DYNAMIC) != nullptr) return std::nullopt;
    std::vector<Elf64_Rela> relocations((relocation_byte_count_ - skipped_byte_count) / sizeof(Elf64_Rela));
    const auto bytes = std::as_writable_bytes(std::span(relocations));
    if (memory_.read_bytes(relocations_ + skipped_byte_count, bytes) != bytes.size()) return std::nullopt;
    const uint64_t binding_type =
        image_.header.e_machine == EM_X86_64 ? R_X86_64_GLOB_DAT : R_AARCH64_GLOB_DAT;
    std::vector<SymbolBinding> bindings;
    for (const Elf64_Rela& relocation : relocations) {
      if (ELF64_R_TYPE(relocation.r_info) != binding_type) continue;
      const auto symbol =
          memory_.read_value<Elf64_Sym>(symbols_ + ELF64_R_SYM(relocation.r_info) * sizeof(Elf64_Sym));
      const auto bound_address = memory_.read_value<uint64_t>(load_bias_ + relocation.r_offset);
      if (!symbol || !bound_address) return std::nullopt;
      bindings.push_back({*bound_address, load_bias_ + symbol->st_value,
                          symbol->st_shndx == SHN_UNDEF ? 0 : symbol->st_size});
    }
    return bindings;
  }

 private:
  void read_table_addresses() {
    const Elf64_Phdr* segment = image_.find_segment(PT_DYNAMIC);
    if (segment == nullptr) return;
    std::vector<Elf64_Dyn> tags(std::min(segment->p_filesz / sizeof(Elf64_Dyn), kMaxTagCount));
    memory_.read_bytes(load_bias_ + segment->p_vaddr, std::as_writable_bytes(std::span(tags)));
    for (const Elf64_Dyn& tag : tags) {
      if (tag.d_tag == DT_NULL) break;
      // glibc relocates these addresses in memory, except in the vDSO. musl does not.
      const bool is_relocated = image_.find_loaded_segment(tag.d_un.d_ptr - load_bias_) != nullptr;
      const uint64_t address = tag.d_un.d_ptr + (is_relocated ? 0 : load_bias_);
      if (tag.d_tag == DT_SYMTAB) symbols_ = address;
      if (tag.d_tag == DT_STRTAB) strings_ = address;
      if (tag.d_tag == DT_GNU_HASH) gnu_hash_ = address;
      if (tag.d_tag == DT_VERSYM) versions_ = address;
      if (tag.d_tag == DT_STRSZ) string_byte_count_ = tag.d_un.d_val;
      if (tag.d_tag == DT_HASH) system_v_hash_ = address;
      if (tag.d_tag == DT_RELA) relocations_ = address;
      if (tag.d_tag == DT_RELASZ) relocation_byte_count_ = tag.d_un.d_val;
      if (tag.d_tag == DT_RELACOUNT) relative_count_ = tag.d_un.d_val;
      is_symbolic_ |=
          tag.d_tag == DT_SYMBOLIC || (tag.d_tag == DT_FLAGS && (tag.d_un.d_val & DF_SYMBOLIC) != 0);
    }
  }

  uint32_t read_word(uint64_t table, uint64_t index) {
    return memory_.read_value<uint32_t>(table + index * sizeof(uint32_t)).value_or(0);
  }

  std::optional<DynamicSymbol> match_symbol(uint64_t index) {
    const auto symbol = memory_.read_value<Elf64_Sym>(symbols_ + index * sizeof(Elf64_Sym));
    if (!symbol || symbol->st_shndx == SHN_UNDEF) return std::nullopt;
    std::string text(name_.size() + 1, '?');
    memory_.read_bytes(strings_ + symbol->st_name, std::as_writable_bytes(std::span(text)));
    if (text != name_ + '\0') return std::nullopt;
    return DynamicSymbol{load_bias_ + symbol->st_value, symbol->st_size,
                         is_symbolic_ || ELF64_ST_VISIBILITY(symbol->st_other) != STV_DEFAULT};
  }

  std::optional<DynamicSymbol> search_gnu_hash() {
    const auto header = memory_.read_value<std::array<uint32_t, 4>>(gnu_hash_);
    if (!header || (*header)[0] == 0) return std::nullopt;
    const auto [bucket_count, first_index, bloom_word_count, bloom_shift] = *header;
    const uint64_t buckets = gnu_hash_ + sizeof(*header) + bloom_word_count * sizeof(uint64_t);
    const auto hash = static_cast<uint32_t>(elf_gnu_hash(name_.c_str()));
    const uint64_t start = read_word(buckets, hash % bucket_count);
    if (start == 0 || start < first_index) return std::nullopt;
    for (uint64_t index = start; index < start + kMaxChainLength; ++index) {
      const uint32_t entry = read_word(buckets, bucket_count + index - first_index);
      if (const auto symbol = (entry | 1) == (hash | 1) ? match_symbol(index) : std::nullopt) return symbol;
      if (entry == 0 || (entry & 1) != 0) break;
    }
    return std::nullopt;
  }

  std::optional<DynamicSymbol> search_system_v_hash() {
    const uint64_t bucket_count = read_word(system_v_hash_, 0);
    if (bucket_count == 0) return std::nullopt;
    uint32_t index = read_word(system_v_hash_, 2 + elf_hash(name_.c_str()) % bucket_count);
    for (size_t step = 0; index != STN_UNDEF && step < kMaxChainLength; ++step) {
      if (const auto symbol = match_symbol(index)) return symbol;
      index = read_word(system_v_hash_, 2 + bucket_count + index);
    }
    return std::nullopt;
  }

  Memory& memory_;
  const ElfImage& image_;
  const uint64_t load_bias_;
  const std::string name_;
  uint64_t symbols_ = 0;
  uint64_t strings_ = 0;
  uint64_t string_byte_count_ = 0;
  uint64_t versions_ = 0;
  uint64_t gnu_hash_ = 0;
  uint64_t system_v_hash_ = 0;
  uint64_t relocations_ = 0;
  uint64_t relocation_byte_count_ = 0;
  uint64_t relative_count_ = 0;
  bool is_symbolic_ = false;
};

}  // namespace

std::optional<uint64_t> find_dynamic_symbol(Memory& memory, const LoadedFile& file, std::string_view name) {
  return find_dynamic_symbol(memory, file.code->get_image(), file.load_bias, name);
}

std::optional<uint64_t> find_dynamic_symbol(Memory& memory, const ElfImage& image, uint64_t load_bias,
                                            std::string_view name) {
  const auto symbol = SymbolFinder(memory, image, load_bias, name).find_symbol();
  return symbol ? std::optional(symbol->address) : std::nullopt;
}

std::optional<DynamicSymbol> describe_dynamic_symbol(Memory& memory, const LoadedFile& file,
                                                     std::string_view name) {
  return SymbolFinder(memory, file.code->get_image(), file.load_bias, name).find_symbol();
}

std::optional<std::vector<SymbolBinding>> read_symbol_bindings(Memory& memory, const LoadedFile& file) {
  return SymbolFinder(memory, file.code->get_image(), file.load_bias, "").read_bindings();
}

std::optional<DynamicSymbols> read_dynamic_symbols(Memory& memory, const LoadedFile& file) {
  return read_dynamic_symbols(memory, file.code->get_image(), file.load_bias);
}

std::optional<DynamicSymbols> read_dynamic_symbols(Memory& memory, const ElfImage& image,
                                                   uint64_t load_bias) {
  return SymbolFinder(memory, image, load_bias, "").read_tables();
}

}  // namespace tgfs::unwind
