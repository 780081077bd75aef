#include "provider/process/identity/spawned_group.h"

#include <re2/re2.h>

#include <algorithm>
#include <set>

#include "provider/process/capture/memory_map.h"
#include "provider/process/procfs.h"

namespace tgfs::process {
namespace {

constexpr uint64_t kMaxDataBytes = 16 << 20;
const re2::LazyRE2 kLibraryName{R"(libmpi(ch|_abi)?\.so.*)"};
// The key-value space of a group is named after the PID of mpiexec and the group's number.
const re2::LazyRE2 kSpaceName{R"(^kvs_\d+_(\d+)_\d+_)"};
// A rank accesses only its own group's space.
const re2::LazyRE2 kSpaceCommand{R"(cmd=(?:get|put) kvsname=kvs_\d+_(\d+)_\d+_)", RE2::Latin1};
constexpr uint64_t kMaxCommandBytes = 64;

struct StaticData {
  std::set<uint64_t> heap_pointers;
  uint32_t command_group_number = 0;  // From the buffer of the last command to the launcher.
};

StaticData scan_static_data(unwind::Memory& memory, uint64_t load_bias, std::string_view maps) {
  const auto image = unwind::read_elf_image(memory, load_bias);
  if (!image) return {};
  std::vector<Mapping> heaps = parse_mappings(maps);
  std::erase_if(heaps,
                [](const Mapping& mapping) { return !mapping.path.empty() && mapping.path != "[heap]"; });
  StaticData data;
  std::vector<uint64_t> words(8192);
  for (const Elf64_Phdr& segment : image->segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
    const uint64_t start = (load_bias + segment.p_vaddr) & -sizeof(uint64_t);
    const uint64_t size = std::min(segment.p_memsz, kMaxDataBytes);
    const auto buffer = std::as_writable_bytes(std::span(words));
    for (uint64_t offset = 0; offset < size; offset += buffer.size() - kMaxCommandBytes) {
      const size_t read_size =
          memory.read_bytes(start + offset, buffer.first(std::min(buffer.size(), size - offset)));
      RE2::PartialMatch({reinterpret_cast<const char*>(buffer.data()), read_size}, *kSpaceCommand,
                        &data.command_group_number);
      for (const uint64_t word : std::span(words).first(read_size / sizeof(uint64_t))) {
        const auto heap = word == 0 ? heaps.end() : std::ranges::upper_bound(heaps, word, {}, &Mapping::end);
        if (heap != heaps.end() && heap->start <= word &&
            image->find_loaded_segment(word - load_bias) == nullptr)
          data.heap_pointers.insert(word);
      }
    }
  }
  return data;
}

}  // namespace

// A stripped library has no symbol for its pointer to the name. Other groups' names are in its static data
// itself. MPI_Finalize clears the pointer.
uint32_t read_spawned_group_number(unwind::Memory& memory, const LoaderState& loader_state,
                                   std::string_view maps) {
  const auto load_bias = loader_state.find_library(
      [](std::string_view path) { return RE2::FullMatch(get_file_name(path), *kLibraryName); });
  if (!load_bias) return 0;
  std::set<uint32_t> numbers;
  const StaticData data = scan_static_data(memory, *load_bias, maps);
  for (const uint64_t pointer : data.heap_pointers) {
    std::string text(40, '\0');
    memory.read_bytes(pointer, std::as_writable_bytes(std::span(text)));
    if (uint32_t number = 0; RE2::PartialMatch(text, *kSpaceName, &number)) numbers.insert(number);
  }
  return numbers.size() == 1 ? *numbers.begin() : data.command_group_number;
}

}  // namespace tgfs::process
