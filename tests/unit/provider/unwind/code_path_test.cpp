// Compares the analysis of machine code with the call frame information of every library in this process.
#include "provider/unwind/code_path.h"

#include <dwarf.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <link.h>
#include <sys/uio.h>
#include <unistd.h>

#include "provider/unwind/frame_entry.h"

namespace tgfs::unwind {
namespace {

class OwnMemory : public Memory {
 public:
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override {
    const iovec local{buffer.data(), buffer.size()};
    const iovec remote{reinterpret_cast<void*>(address), buffer.size()};  // NOLINT(performance-no-int-to-ptr)
    return std::max<ssize_t>(0, process_vm_readv(pid_, &local, 1, &remote, 1, 0));
  }

 private:
  pid_t pid_ = getpid();
};

struct Tally {
  size_t function_count = 0;
  size_t undecoded_count = 0;
  size_t equal_count = 0;
  size_t unknown_count = 0;
  std::vector<std::string> differences;
};

// Returns the height that `rules` state, if they are relative to the stack pointer.
std::optional<int64_t> get_height(const std::optional<FrameRules>& rules) {
  if (!rules || rules->frame_address.size() != 1) return std::nullopt;
  const Dwarf_Op& operation = rules->frame_address[0];
  if (operation.atom != DW_OP_bregx || operation.number != kStackPointer) return std::nullopt;
  return static_cast<int64_t>(operation.number2 - kCallStackBytes);
}

// Checks the height at the last call of the function that starts at the link-time address `start`.
void check_function(const dl_phdr_info& library, const ElfImage& image, uint64_t start, Tally& tally) {
  OwnMemory memory;
  const uint64_t bias = library.dlpi_addr;
  const auto rules = read_frame_rules(memory, image, bias, start);
  if (get_height(rules) != 0) return;  // The cold part of a function, or a PLT.
  ASSERT_EQ(rules->function_start, start);
  std::vector<uint8_t> code(rules->function_end.value() - start);
  memory.read_bytes(bias + start, std::as_writable_bytes(std::span(code)));
  ++tally.function_count;
  uint64_t call_address = 0;
  for (size_t offset = 0; offset < code.size();) {
    const auto instruction = decode_instruction(std::span(code).subspan(offset), start + offset);
    tally.undecoded_count += instruction ? 0 : 1;
    if (!instruction) return;
    if (instruction->kind == InstructionKind::kCall) call_address = start + offset;
    offset += instruction->size;
  }
  const auto expected = get_height(read_frame_rules(memory, image, bias, call_address));
  if (!expected) return;
  const auto state =
      trace_code_path(memory, bias + start, bias + start + code.size(), bias + call_address).state;
  if (!state || state->is_dynamic) {
    ++tally.unknown_count;
  } else if (state->height == expected) {
    ++tally.equal_count;
  } else {
    tally.differences.push_back(
        fmt::format("{} {:#x}: {}, not {}", library.dlpi_name, call_address, state->height, *expected));
  }
}

int check_library(dl_phdr_info* library, size_t /*size*/, void* tally) {
  OwnMemory memory;
  const auto image = read_elf_image(memory, library->dlpi_addr);
  const Elf64_Phdr* table = image ? image->find_segment(PT_GNU_EH_FRAME) : nullptr;
  if (table == nullptr) return 0;
  const uint64_t table_address = library->dlpi_addr + table->p_vaddr;
  const uint64_t entry_count = memory.read_value<uint32_t>(table_address + 8).value();
  for (uint64_t index = 0; index < entry_count; index += 1 + entry_count / 8192) {
    const int32_t offset = memory.read_value<int32_t>(table_address + 12 + 8 * index).value();
    check_function(*library, *image, table->p_vaddr + offset, *static_cast<Tally*>(tally));
  }
  return 0;
}

TEST(CodePath, AgreesWithCallFrameInformation) {
  Tally tally;
  dl_iterate_phdr(check_library, &tally);
  fmt::print("{} functions, {} not decoded; heights: {} equal, {} unknown, {} different\n",
             tally.function_count, tally.undecoded_count, tally.equal_count, tally.unknown_count,
             tally.differences.size());
  for (const std::string& difference : tally.differences) fmt::print("{}\n", difference);
  EXPECT_GT(tally.equal_count, 1000);
  EXPECT_LT(tally.undecoded_count, tally.function_count / 1000);
  // Exception handlers are not reachable from the entry.
  EXPECT_LT(tally.unknown_count, tally.equal_count / 4);
  // Assembly code may have wrong call frame information.
  EXPECT_LE(tally.differences.size(), tally.equal_count / 1000);
}

TEST(Instruction, RejectsTruncatedCode) {
  // sub sp, sp, #256 and sub $256, %rsp
  const auto code = kHasLinkRegister ? std::vector<uint8_t>{0xff, 0x03, 0x04, 0xd1}
                                     : std::vector<uint8_t>{0x48, 0x81, 0xec, 0x00, 0x01, 0x00, 0x00};
  for (size_t size = 0; size < code.size(); ++size)
    EXPECT_FALSE(decode_instruction(std::span(code).first(size), 0));
  const Instruction instruction = decode_instruction(code, 0).value();
  EXPECT_EQ(instruction.kind, InstructionKind::kGrowStack);
  EXPECT_EQ(instruction.value, 256);
}

}  // namespace
}  // namespace tgfs::unwind
