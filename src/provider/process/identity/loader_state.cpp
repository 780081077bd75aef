#include "provider/process/identity/loader_state.h"

#include <link.h>

#include <algorithm>
#include <cstring>

#include "provider/unwind/dynamic_symbols.h"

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

struct Executable {
  unwind::ElfImage image;
  uint64_t load_bias = 0;
};

std::optional<Executable> read_executable(unwind::Memory& memory, std::string_view auxiliary_vector) {
  for (Elf64_auxv_t entry{}; auxiliary_vector.size() >= sizeof entry;
       auxiliary_vector.remove_prefix(sizeof entry)) {
    std::memcpy(&entry, auxiliary_vector.data(), sizeof entry);
    if (entry.a_type != AT_PHDR) continue;
    // The program headers follow the ELF header in its page.
    const uint64_t base_address = entry.a_un.a_val - entry.a_un.a_val % getpagesize();
    auto image = unwind::read_elf_image(memory, base_address);
    if (!image) break;
    const uint64_t load_bias = base_address - image->get_header_address();
    return Executable{std::move(*image), load_bias};
  }
  return std::nullopt;
}

// Calls `visit(file_name, load_bias)` for each library in the order of loading, until it returns true.
template <typename Visitor>
void visit_libraries(unwind::Memory& memory, const Executable& executable, Visitor visit) {
  const Elf64_Phdr* segment = executable.image.find_segment(PT_DYNAMIC);
  if (segment == nullptr) return;
  std::vector<Elf64_Dyn> tags(std::min(segment->p_filesz / sizeof(Elf64_Dyn), kMaxTagCount));
  memory.read_bytes(executable.load_bias + segment->p_vaddr, std::as_writable_bytes(std::span(tags)));
  const auto tag = std::ranges::find(tags, DT_DEBUG, &Elf64_Dyn::d_tag);
  if (tag == tags.end()) return;
  const link_map* next = memory.read_value<r_debug>(tag->d_un.d_ptr).value_or(r_debug{}).r_map;
  for (size_t count = 0; next != nullptr && count < kMaxLibraryCount; ++count) {
    const link_map library =
        memory.read_value<link_map>(reinterpret_cast<uint64_t>(next)).value_or(link_map{});
    const std::string path = read_string(memory, reinterpret_cast<uint64_t>(library.l_name));
    if (visit(std::string_view(path).substr(path.rfind('/') + 1), library.l_addr)) return;
    next = library.l_next;
  }
}

CommunicationLibrary classify_library(std::string_view name) {
  constexpr auto kOtherPrefixes =
      std::to_array<std::string_view>({"libtorch", "libnccl", "librccl", "libgloo"});
  if (name.starts_with("libmpi")) return CommunicationLibrary::kMpi;
  const auto is_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
  return std::ranges::any_of(kOtherPrefixes, is_prefix) ? CommunicationLibrary::kOther
                                                        : CommunicationLibrary::kNone;
}

}  // namespace

uint64_t find_environ_address(unwind::Memory& memory, std::string_view auxiliary_vector) {
  constexpr std::string_view kSymbol = "__environ";
  const auto executable = read_executable(memory, auxiliary_vector);
  if (!executable) return 0;
  // An executable that uses the variable may have its own copy, which libc then uses too.
  auto address = unwind::find_dynamic_symbol(memory, executable->image, executable->load_bias, kSymbol);
  if (address) return *address;
  visit_libraries(memory, *executable, [&](std::string_view name, uint64_t load_bias) {
    if (!name.starts_with("libc.") && !name.starts_with("ld-musl")) return false;
    if (const auto image = unwind::read_elf_image(memory, load_bias))
      address = unwind::find_dynamic_symbol(memory, *image, load_bias, kSymbol);
    return true;
  });
  return address.value_or(0);
}

CommunicationLibrary find_communication_library(unwind::Memory& memory, std::string_view auxiliary_vector) {
  CommunicationLibrary library = CommunicationLibrary::kNone;
  const auto executable = read_executable(memory, auxiliary_vector);
  if (!executable) return library;
  visit_libraries(memory, *executable, [&](std::string_view name, uint64_t /*load_bias*/) {
    library = classify_library(name);
    return library != CommunicationLibrary::kNone;
  });
  return library;
}

CommunicationLibrary find_mapped_communication_library(std::string_view maps) {
  for (const std::string_view line : split_fields(maps, '\n')) {
    const CommunicationLibrary library = classify_library(line.substr(line.rfind('/') + 1));
    if (library != CommunicationLibrary::kNone) return library;
  }
  return CommunicationLibrary::kNone;
}

std::optional<std::vector<uint64_t>> read_variable_addresses(unwind::Memory& memory,
                                                             uint64_t environ_address) {
  const auto array_address = memory.read_value<uint64_t>(environ_address);
  if (!array_address) return std::nullopt;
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
  if (memory.read_value<uint64_t>(environ_address) != array_address) return std::nullopt;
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
