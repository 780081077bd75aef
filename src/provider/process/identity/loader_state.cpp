#include "provider/process/identity/loader_state.h"

#include <link.h>

#include <algorithm>
#include <cstring>

#include "provider/process/procfs.h"

namespace tgfs::process {
namespace {

// These end the walk of a corrupt list.
constexpr size_t kMaxLibraryCount = 4096;
constexpr size_t kMaxTagCount = 1024;
constexpr size_t kMaxVariableCount = 16384;

// Returns at most the first 512 bytes, which hold any library's path and any launcher's variable.
std::string read_string(unwind::Memory& memory, uint64_t address) {
  std::array<char, 512> text{};
  const size_t size = memory.read_bytes(address, std::as_writable_bytes(std::span(text)));
  return {text.data(), strnlen(text.data(), size)};
}

}  // namespace

LoaderState::LoaderState(unwind::Memory& memory, std::string_view auxiliary_vector) : memory_(memory) {
  for (Elf64_auxv_t entry{}; auxiliary_vector.size() >= sizeof entry;
       auxiliary_vector.remove_prefix(sizeof entry)) {
    std::memcpy(&entry, auxiliary_vector.data(), sizeof entry);
    if (entry.a_type != AT_PHDR) continue;
    // The program headers follow the ELF header in its page.
    const uint64_t base_address = entry.a_un.a_val - entry.a_un.a_val % getpagesize();
    executable_ = unwind::read_elf_image(memory, base_address);
    if (executable_) load_bias_ = base_address - executable_->get_header_address();
  }
}

std::optional<uint64_t> LoaderState::find_library(
    absl::FunctionRef<bool(std::string_view)> is_selected) const {
  return find_object([&](std::string_view path, uint64_t /*load_bias*/) { return is_selected(path); });
}

void LoaderState::find_image(absl::FunctionRef<bool(std::string_view)> is_selected,
                             absl::FunctionRef<bool(const unwind::ElfImage&, uint64_t)> visit) const {
  find_object([&](std::string_view path, uint64_t load_bias) {
    if (!path.empty() && !is_selected(path)) return false;
    const auto image = path.empty() ? executable_ : unwind::read_elf_image(memory_, load_bias);
    return image && visit(*image, load_bias);
  });
}

bool LoaderState::may_import(std::span<const std::string_view> names) const {
  bool has_loader = false;
  const auto has_import = [&](std::string_view path, uint64_t load_bias) {
    has_loader = true;
    if (path.starts_with("linux-vdso")) return false;
    const auto image = path.empty() ? executable_ : unwind::read_elf_image(memory_, load_bias);
    const auto tables = image ? unwind::read_dynamic_symbols(memory_, *image, load_bias) : std::nullopt;
    return !tables || std::ranges::any_of(tables->symbols, [&](const Elf64_Sym& symbol) {
      return symbol.st_shndx == SHN_UNDEF && symbol.st_name < tables->names.size() &&
             std::ranges::count(names, std::string_view(tables->names.c_str() + symbol.st_name)) > 0;
    });
  };
  return find_object(has_import) || !has_loader;
}

std::optional<uint64_t> LoaderState::find_object(
    absl::FunctionRef<bool(std::string_view, uint64_t)> is_selected) const {
  const Elf64_Phdr* segment = executable_ ? executable_->find_segment(PT_DYNAMIC) : nullptr;
  if (segment == nullptr) return std::nullopt;
  std::vector<Elf64_Dyn> tags(std::min(segment->p_filesz / sizeof(Elf64_Dyn), kMaxTagCount));
  memory_.read_bytes(load_bias_ + segment->p_vaddr, std::as_writable_bytes(std::span(tags)));
  const auto tag = std::ranges::find(tags, DT_DEBUG, &Elf64_Dyn::d_tag);
  if (tag == tags.end()) return std::nullopt;
  const link_map* next = memory_.read_value<r_debug>(tag->d_un.d_ptr).value_or(r_debug{}).r_map;
  for (size_t count = 0; next != nullptr && count < kMaxLibraryCount; ++count) {
    const auto library = memory_.read_value<link_map>(reinterpret_cast<uint64_t>(next)).value_or(link_map{});
    if (is_selected(read_string(memory_, reinterpret_cast<uint64_t>(library.l_name)), library.l_addr))
      return library.l_addr;
    next = library.l_next;
  }
  return std::nullopt;
}

uint64_t LoaderState::find_environ_address() const {
  constexpr std::string_view kSymbol = "__environ";
  if (!executable_) return 0;
  // An executable that uses the variable may have its own copy, which libc then uses too.
  if (const auto copy = unwind::find_dynamic_symbol(memory_, *executable_, load_bias_, kSymbol)) return *copy;
  const auto libc_bias = find_library([](std::string_view path) {
    return get_file_name(path).starts_with("libc.") || get_file_name(path).starts_with("ld-musl");
  });
  if (!libc_bias) return 0;
  const auto libc = unwind::read_elf_image(memory_, *libc_bias);
  return libc ? unwind::find_dynamic_symbol(memory_, *libc, *libc_bias, kSymbol).value_or(0) : 0;
}

std::vector<uint64_t> read_variable_addresses(unwind::Memory& memory, uint64_t environ_address) {
  const auto array_address = memory.read_value<uint64_t>(environ_address);
  if (!array_address) return {};
  std::vector<uint64_t> addresses;
  for (bool has_more = true; has_more && addresses.size() < kMaxVariableCount;) {
    std::array<uint64_t, 256> chunk{};
    memory.read_bytes(*array_address + addresses.size() * sizeof(uint64_t),
                      std::as_writable_bytes(std::span(chunk)));
    auto* const end = std::ranges::find(chunk, 0);
    addresses.insert(addresses.end(), chunk.begin(), end);
    has_more = end == chunk.end();
  }
  // setenv may have freed the array during the read.
  if (memory.read_value<uint64_t>(environ_address) != array_address) return {};
  return addresses;
}

std::string read_variables(unwind::Memory& memory, std::span<const uint64_t> addresses,
                           std::string_view initial_environment, uint64_t initial_address) {
  std::string environment;
  for (const uint64_t address : addresses) {
    if (const uint64_t offset = address - initial_address; offset < initial_environment.size()) {
      const std::string_view rest = initial_environment.substr(offset);
      environment += rest.substr(0, rest.find('\0'));
    } else {
      environment += read_string(memory, address);
    }
    environment += '\0';
  }
  return environment;
}

}  // namespace tgfs::process
