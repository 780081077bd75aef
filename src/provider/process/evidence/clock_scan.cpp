#include "provider/process/evidence/clock_scan.h"

#include <algorithm>
#include <set>

#include "provider/arch/instruction.h"
#include "provider/process/evidence/loop_probe.h"

namespace tgfs::process {

bool can_reach_clock_read(AddressSpace& address_space, const std::vector<uint64_t>& addresses) {
  using Kind = arch::InstructionKind;
  constexpr size_t kMaxInstructionCount = 16384;  // The nearest ones.
  const Functions clocks = find_functions(
      address_space,
      [](std::string_view path) {
        return path.find("/libc.so") != path.npos || path.find("/libc-") != path.npos;
      },
      "times getrusage getitimer timer_gettime timerfd_gettime sysinfo");
  std::set<unwind::LoadedFilePointer> files;
  for (const uint64_t address : addresses) files.insert(address_space.find_file(address));
  std::vector<uint64_t> queue = addresses;
  std::set<uint64_t> visited(queue.begin(), queue.end());
  const auto add_address = [&](uint64_t address) {
    if (visited.insert(address).second) queue.push_back(address);
  };
  for (size_t index = 0; index < std::min(queue.size(), kMaxInstructionCount); ++index) {
    const uint64_t address = queue[index];
    std::array<uint8_t, arch::kMaxInstructionBytes> code{};
    address_space.get_code_memory().read_bytes(address, std::as_writable_bytes(std::span(code)));
    if (arch::is_cycle_counter_read(code)) return true;
    const auto instruction = arch::decode_instruction(code, address);
    if (!instruction) continue;
    const Kind kind = instruction->kind;
    const bool is_jump = kind == Kind::kJump || kind == Kind::kJumpSlot;
    if (instruction->is_call() || kind == Kind::kJumpSlot) {
      const auto target = address_space.find_call_target(
          {is_jump ? Kind::kCallSlot : kind, instruction->size, instruction->value});
      if (target && std::ranges::count(clocks, *target, &Functions::value_type::second) > 0) return true;
      if (target && files.contains(address_space.find_file(*target))) add_address(*target);
    }
    if (kind == Kind::kJump || kind == Kind::kBranch) add_address(instruction->value);
    if (!is_jump && kind != Kind::kJumpIndirect && kind != Kind::kReturn && kind != Kind::kTrap)
      add_address(address + instruction->size);
  }
  return false;
}

}  // namespace tgfs::process
