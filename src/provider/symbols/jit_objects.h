// The ELF objects in which a JIT compiler describes its code to debuggers (the GDB JIT interface).
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "provider/unwind/code_map.h"

namespace tgfs::symbols {

// The variable that heads a compiler's list of objects.
inline constexpr std::string_view kJitDescriptorName = "__jit_debug_descriptor";

// The list entries in which earlier reads of a process have found code. Reading them first saves a walk over
// thousands of objects.
struct JitHints {
  std::mutex mutex;
  std::vector<uint64_t> entries;
};

// Serves one snapshot of one process: a compiler can replace its code at any time.
class JitObjects {
 public:
  // `descriptors` are the addresses of kJitDescriptorName.
  JitObjects(unwind::Memory& memory, std::span<const uint64_t> descriptors, std::shared_ptr<JitHints> hints);

  // The result is empty unless an object has the code at `address`.
  unwind::GeneratedFunction describe_function(unwind::Memory& memory, uint64_t address);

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
  static std::optional<unwind::FrameRules> find_rules(unwind::Memory& memory, const Object& object,
                                                      uint64_t address);

  std::shared_ptr<JitHints> hints_;
  std::map<uint64_t, unwind::GeneratedFunction> functions_;
  std::deque<Object> objects_;            // Those that were read so far.
  std::vector<uint64_t> hinted_entries_;  // Unread.
  std::vector<uint64_t> list_positions_;  // The next unread entry of each list.
  std::set<uint64_t> walked_entries_;
  size_t section_count_ = 0;
};

}  // namespace tgfs::symbols
