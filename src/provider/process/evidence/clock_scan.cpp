#include "provider/process/evidence/clock_scan.h"

#include <re2/re2.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "provider/arch/instruction.h"
#include "provider/process/evidence/thread_sampler.h"

namespace tgfs::process {
namespace {

using Kind = arch::InstructionKind;

// These read the cycle counter for their own timers.
const re2::LazyRE2 kMpiLibraryPath{"/(lib(mpi|open-pal|uc[mpst])|mca_\\w+_\\w+\\.so)[^/]*$"};
const re2::LazyRE2 kClockLibraryPath{R"(/lib(c[.-]|mpi|gomp|gfortran|stdc\+\+)[^/]*$|^\[vdso)"};
constexpr size_t kMaxInstructionCount = 16384;
constexpr size_t kMaxClockCallCount = 6;      // Their breakpoints take two rounds.
constexpr uint64_t kMaxCodeBytes = 16 << 20;  // Of one segment.

using Code = std::array<uint8_t, arch::kMaxInstructionBytes>;

Code read_code(AddressSpace& address_space, uint64_t address) {
  Code code{};
  address_space.get_code_memory().read_bytes(address, std::as_writable_bytes(std::span(code)));
  return code;
}

// Returns the next instruction of each native frame outside the system's libraries and a communication call.
std::vector<uint64_t> list_program_addresses(const ThreadSample& sample) {
  const auto call = evidence::find_waiting_call(sample.lines);
  std::vector<uint64_t> addresses;
  for (const FrameSample& frame :
       std::span(sample.frames)
           .first(call ? sample.frame_indexes[call->frame_index] : sample.frames.size())) {
    if (!frame.is_interpreted && frame.origin < CodeOrigin::kSystem) addresses.push_back(frame.instruction);
  }
  return addresses;
}

bool is_instruction_start(AddressSpace& address_space, const unwind::LoadedFilePointer& file,
                          uint64_t address) {
  const auto function_start = address_space.find_rules(file, address)->function_start;
  if (!function_start) return false;
  uint64_t position = file->load_bias + *function_start;
  for (size_t count = 0; position < address && count < kMaxInstructionCount; ++count) {
    const auto instruction = arch::decode_instruction(read_code(address_space, position), position);
    if (!instruction) return false;
    position += instruction->size;
  }
  return position == address;
}

// The code that a loop executes is resident.
bool has_resident_cycle_counter_read(AddressSpace& address_space, const unwind::LoadedFilePointer& file) {
  for (const Elf64_Phdr& segment : file->code->get_image().segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    const uint64_t start = file->load_bias + segment.p_vaddr;
    const std::vector<uint64_t> words = read_resident_words(
        address_space.get_memory(), start, start + std::min(segment.p_memsz + sizeof(Code), kMaxCodeBytes));
    const auto bytes = std::as_bytes(std::span(words));
    for (size_t offset = 0; offset + sizeof(Code) <= bytes.size(); ++offset) {
      Code code;
      std::memcpy(code.data(), &bytes[offset], sizeof(code));
      if (arch::is_cycle_counter_read(code) && is_instruction_start(address_space, file, start + offset))
        return true;
    }
  }
  return false;
}

bool is_program_code(AddressSpace& address_space, uint64_t address) {
  const auto file = address_space.is_code(address) ? address_space.find_file(address) : nullptr;
  return file && classify_native_file(*file) < CodeOrigin::kSystem &&
         !RE2::PartialMatch(file->path, *kMpiLibraryPath);
}

class ClockScanner {
 public:
  explicit ClockScanner(AddressSpace& address_space) : address_space_(address_space) {}

  // Returns whether one of the instructions nearest to those in `queue` reads a clock.
  bool scan_paths(std::vector<uint64_t> queue) {
    visited_.insert(queue.begin(), queue.end());
    const auto add_address = [&](uint64_t address) {
      if (visited_.insert(address).second) queue.push_back(address);
    };
    for (size_t index = 0; index < std::min(queue.size(), kMaxInstructionCount); ++index) {
      const uint64_t address = queue[index];
      const Code code = read_code(address_space_, address);
      if (arch::is_cycle_counter_read(code)) return true;
      const auto instruction = arch::decode_instruction(code, address);
      if (!instruction) continue;
      const Kind kind = instruction->kind;
      const bool is_jump = kind == Kind::kJump || kind == Kind::kJumpSlot;
      if (instruction->is_call() || kind == Kind::kJumpSlot) {
        const auto target = address_space_.find_call_target(
            {is_jump ? Kind::kCallSlot : kind, instruction->size, instruction->value});
        if (target && std::ranges::count(clocks_, *target, &Functions::value_type::second) > 0) return true;
        if (target && clock_call_addresses_.size() < kMaxClockCallCount &&
            std::ranges::count(counted_clocks_, *target, &Functions::value_type::second) > 0)
          clock_call_addresses_.push_back(address);
        if (target && !visited_.contains(*target) && is_program_code(address_space_, *target))
          add_address(*target);
      }
      if (kind == Kind::kCallIndirect || kind == Kind::kJumpIndirect) {
        if (auto file = address_space_.find_file(address)) files_with_computed_calls_.insert(std::move(file));
      }
      if (kind == Kind::kJump || kind == Kind::kBranch) add_address(instruction->value);
      if (!is_jump && kind != Kind::kJumpIndirect && kind != Kind::kReturn && kind != Kind::kTrap)
        add_address(address + instruction->size);
    }
    return false;
  }

  const std::vector<uint64_t>& get_clock_call_addresses() const { return clock_call_addresses_; }
  const std::set<unwind::LoadedFilePointer>& get_files_with_computed_calls() const {
    return files_with_computed_calls_;
  }

 private:
  AddressSpace& address_space_;
  const Functions clocks_ = find_functions(
      address_space_,
      [](std::string_view path) {
        return path.find("/libc.so") != path.npos || path.find("/libc-") != path.npos;
      },
      "times getrusage getitimer timer_gettime timerfd_gettime sysinfo");
  const Functions counted_clocks_ = find_functions(
      address_space_,
      [](std::string_view path) { return RE2::PartialMatch(std::string(path), *kClockLibraryPath); },
      "clock clock_gettime timespec_get MPI_Wtime mpi_wtime_ omp_get_wtime omp_get_wtime_ "
      "_gfortran_system_clock_4 "
      "_gfortran_system_clock_8 _ZNSt6chrono3_V212steady_clock3nowEv _ZNSt6chrono3_V212system_clock3nowEv "
      "__vdso_gettimeofday __vdso_time");
  std::vector<uint64_t> clock_call_addresses_;
  std::set<uint64_t> visited_;
  std::set<unwind::LoadedFilePointer> files_with_computed_calls_;
};

bool can_reach_clock_read(AddressSpace& address_space, const ThreadSample& sample, ClockScanner& scanner) {
  if (scanner.scan_paths(list_program_addresses(sample))) return true;
  std::set<uint64_t> pointers(sample.registers.begin(), sample.registers.end());
  pointers.insert(sample.stack_words.begin(), sample.stack_words.end());
  const auto& files = scanner.get_files_with_computed_calls();
  if (files.empty()) return false;
  for (const auto& file : files) {
    if (has_resident_cycle_counter_read(address_space, file)) return true;
    for (const uint64_t word : read_variable_words(address_space.get_memory(), *file)) pointers.insert(word);
  }
  std::erase_if(pointers, [&](uint64_t pointer) { return !is_program_code(address_space, pointer); });
  return scanner.scan_paths({pointers.begin(), pointers.end()});
}

}  // namespace

ClockReads find_clock_reads(AddressSpace& address_space, const ThreadSample& sample) {
  ClockScanner scanner(address_space);
  const bool has_uncounted_read = can_reach_clock_read(address_space, sample, scanner);
  return {has_uncounted_read, scanner.get_clock_call_addresses()};
}

}  // namespace tgfs::process
