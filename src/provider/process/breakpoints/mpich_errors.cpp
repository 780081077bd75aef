#include "provider/process/breakpoints/mpich_errors.h"

#include <array>
#include <cstring>
#include <set>

#include "provider/arch/abi.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::process {
namespace {

constexpr auto kMessage = std::to_array("Fatal error in %s: ");
constexpr uint64_t kMaxCallerBytes = 4096;
// From the handler's entry to the load of its message.
constexpr uint64_t kMaxPrologueBytes = 128;

// Returns, for each match of `is_opcode` in the code, its address and the target of the 32-bit displacement
// that follows its `opcode_size` bytes. Not every match is an instruction.
std::vector<std::pair<uint64_t, uint64_t>> list_relative_targets(unwind::Memory& memory, uint64_t start,
                                                                 uint64_t size, size_t opcode_size,
                                                                 bool (*is_opcode)(const uint8_t*)) {
  std::vector<uint8_t> code(size);
  code.resize(memory.read_bytes(start, std::as_writable_bytes(std::span(code))));
  std::vector<std::pair<uint64_t, uint64_t>> targets;
  for (size_t offset = 0; offset + opcode_size + sizeof(int32_t) <= code.size(); ++offset) {
    if (!is_opcode(&code[offset])) continue;
    int32_t displacement = 0;
    std::memcpy(&displacement, &code[offset + opcode_size], sizeof displacement);
    targets.emplace_back(start + offset, start + offset + opcode_size + sizeof displacement + displacement);
  }
  return targets;
}

bool is_call(const uint8_t* code) { return code[0] == 0xe8; }
// `lea DISPLACEMENT(%rip), REGISTER`
bool is_address_load(const uint8_t* code) {
  return (code[0] & 0xfbU) == 0x48 && code[1] == 0x8d && (code[2] & 0xc7U) == 0x05;
}

}  // namespace

std::optional<uint64_t> find_mpich_fatal_error_handler(unwind::Memory& memory,
                                                       const unwind::LoadedFile& file) {
  const auto caller = unwind::describe_dynamic_symbol(memory, file, "MPIR_Err_return_comm");
  if (arch::kHasLinkRegister || !caller) return std::nullopt;
  std::set<uint64_t, std::greater<>> callees;  // A short one's prologue can extend into the next.
  for (const auto& [address, callee] :
       list_relative_targets(memory, caller->address, std::min(caller->size, kMaxCallerBytes), 1, is_call)) {
    // The handler is in the caller's source file.
    if (callee + 16 * kMaxCallerBytes > address && callee < address + 16 * kMaxCallerBytes)
      callees.insert(callee);
  }
  for (const uint64_t callee : callees) {
    for (const auto& [address, text] :
         list_relative_targets(memory, callee, kMaxPrologueBytes, 3, is_address_load)) {
      if (memory.read_value<std::array<char, kMessage.size()>>(text) == kMessage) return callee;
    }
  }
  return std::nullopt;
}

}  // namespace tgfs::process
