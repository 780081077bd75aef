// The ELF objects in which a JIT compiler describes its code to debuggers (the GDB JIT interface).
#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "provider/unwind/elf_image.h"
#include "provider/unwind/frame_rules.h"

namespace tgfs::symbols {

// The variable that heads a compiler's list of objects.
inline constexpr std::string_view kJitDescriptorName = "__jit_debug_descriptor";

// Serves one read of one process: a compiler can replace its code at any time.
class JitObjects {
 public:
  // `descriptors` are the addresses of kJitDescriptorName. The entries at `hints` are read first if they are
  // still in a list, which saves a walk over thousands of objects.
  JitObjects(unwind::Memory& memory, std::span<const uint64_t> descriptors, std::span<const uint64_t> hints);

  // Returns the address of the list entry whose object has the code at `address`.
  std::optional<uint64_t> find_entry(unwind::Memory& memory, uint64_t address);
  // Returns the demangled name of the function at `address`, or an empty string.
  std::string find_name(unwind::Memory& memory, uint64_t address);
  std::optional<unwind::FrameRules> find_rules(unwind::Memory& memory, uint64_t address);

 private:
  struct Object {
    uint64_t entry_address = 0;
    uint64_t address = 0;
    Elf64_Ehdr header{};
    std::vector<Elf64_Shdr> sections;
    std::optional<std::vector<Elf64_Sym>> functions;  // With run-time addresses.
    Elf64_Shdr strings{};
  };

  Object* find_object(unwind::Memory& memory, uint64_t address);
  static const Elf64_Sym* find_function(unwind::Memory& memory, Object& object, uint64_t address);

  std::deque<Object> objects_;            // Those that were read so far.
  std::vector<uint64_t> hinted_entries_;  // Unread.
  std::vector<uint64_t> list_positions_;  // The next unread entry of each list.
  std::set<uint64_t> walked_entries_;
  size_t section_count_ = 0;
};

}  // namespace tgfs::symbols
