#include "provider/process/evidence/clock_scan.h"

#include <re2/re2.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "provider/arch/instruction.h"
#include "provider/process/capture/memory_map.h"
#include "provider/process/evidence/thread_sampler.h"

namespace tgfs::process {
namespace {

using Kind = arch::InstructionKind;

// These read the cycle counter for their own timers.
const re2::LazyRE2 kMpiLibraryPath{"/(lib(mpi|open-pal|uc[mpst])|mca_\\w+_\\w+\\.so)[^/]*$"};
const re2::LazyRE2 kClockLibraryPath{R"(/lib(c[.-]|mpi|gomp|gfortran|stdc\+\+)[^/]*$|^\[vdso)"};
constexpr size_t kMaxInstructionCount = 16384;
constexpr size_t kMaxClockCallCount = 6;            // Their breakpoints take two rounds.
constexpr uint64_t kMaxCodeBytes = 16 << 20;        // Of one segment.
constexpr size_t kMaxWrapperInstructionCount = 64;  // Of a function that only reads a clock.
constexpr size_t kMaxObjectCount = 512;             // At one depth.
constexpr int kMaxObjectDepth = 3;
constexpr uint64_t kObjectBytes = 128;
constexpr auto kClockCallNumbers = std::to_array<uint64_t>({
#ifdef SYS_time
    SYS_time,
#endif
    SYS_clock_gettime, SYS_gettimeofday, SYS_times, SYS_getrusage, SYS_getitimer, SYS_timer_gettime,
    SYS_timerfd_gettime, SYS_sysinfo});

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

// Returns the addresses of code in the objects that `pointers` lead to, and in their virtual tables.
std::set<uint64_t> list_object_functions(const Process& process, AddressSpace& address_space,
                                         std::vector<uint64_t> pointers) {
  RangeSet private_addresses;
  for (const Mapping& mapping :
       parse_mappings(process.read_file(find_memory_directory(process) + "maps").value_or(""))) {
    if (!mapping.is_shared && !mapping.path.starts_with("/dev/"))
      private_addresses.insert_range(mapping.start, mapping.end);
  }
  std::set<uint64_t> functions;
  std::set<uint64_t> visited;
  for (int depth = 0; depth <= kMaxObjectDepth; ++depth) {
    size_t object_count = 0;
    for (const uint64_t pointer : std::exchange(pointers, {})) {
      if (!visited.insert(pointer).second) continue;
      if (address_space.is_code(pointer)) {
        if (is_program_code(address_space, pointer)) functions.insert(pointer);
      } else if (depth < kMaxObjectDepth && object_count < kMaxObjectCount &&
                 pointer % sizeof(pointer) == 0 && private_addresses.contains(pointer)) {
        ++object_count;
        std::ranges::copy(read_resident_words(address_space.get_memory(), pointer, pointer + kObjectBytes),
                          std::back_inserter(pointers));
      }
    }
  }
  return functions;
}

bool has_function_at(const Functions& functions, std::optional<uint64_t> address) {
  return address && std::ranges::count(functions, *address, &Functions::value_type::second) > 0;
}

class ClockScanner {
 public:
  explicit ClockScanner(AddressSpace& address_space) : address_space_(address_space) {}

  // Returns whether one of the instructions nearest to those in `queue` reads a clock.
  bool scan_paths(std::vector<uint64_t> queue, size_t max_instruction_count = kMaxInstructionCount) {
    visited_.insert(queue.begin(), queue.end());
    const auto add_address = [&](uint64_t address) {
      if (visited_.insert(address).second) queue.push_back(address);
    };
    for (size_t index = 0; index < std::min(queue.size(), max_instruction_count); ++index) {
      const uint64_t address = queue[index];
      const Code code = read_code(address_space_, address);
      if (arch::is_cycle_counter_read(code)) return true;
      if (const auto number = arch::decode_call_number(code);
          number && std::ranges::count(kClockCallNumbers, *number) > 0 && leads_to_system_call(address))
        return true;
      const auto instruction = arch::decode_instruction(code, address);
      if (!instruction) continue;
      const Kind kind = instruction->kind;
      const bool is_jump = kind == Kind::kJump || kind == Kind::kJumpSlot;
      if (instruction->is_call() || kind == Kind::kJumpSlot) {
        const auto target = find_target(*instruction);
        if (has_function_at(clocks_, target)) return true;
        has_transfer_ |= has_function_at(transfers_, target);
        if (clock_call_addresses_.size() < kMaxClockCallCount && has_function_at(counted_clocks_, target))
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

  bool has_transfer() const { return has_transfer_; }
  const std::vector<uint64_t>& get_clock_call_addresses() const { return clock_call_addresses_; }
  const std::set<unwind::LoadedFilePointer>& get_files_with_computed_calls() const {
    return files_with_computed_calls_;
  }

 private:
  std::optional<uint64_t> find_target(arch::Instruction instruction) {
    if (instruction.kind == Kind::kJumpSlot) instruction.kind = Kind::kCallSlot;
    if (instruction.kind == Kind::kJump) instruction.kind = Kind::kCall;
    return address_space_.find_call_target(instruction);
  }

  // Whether the code at `address` makes a system call before any branch or return, itself or through
  // `syscall`.
  bool leads_to_system_call(uint64_t address) {
    // A static C library is scanned with the program, and has such instructions for a kernel without a vDSO.
    bool may_be_c_library = system_calls_.empty();
    for (size_t count = 0; count < kMaxWrapperInstructionCount; ++count) {
      const Code code = read_code(address_space_, address);
      if (arch::is_system_call(code)) return !may_be_c_library;
      const auto instruction = arch::decode_instruction(code, address);
      if (!instruction || instruction->kind == Kind::kBranch || instruction->kind > Kind::kJumpSlot)
        return false;
      address += instruction->size;
      if (instruction->kind < Kind::kCall) continue;
      const auto target = find_target(*instruction);
      if (!target || !is_program_code(address_space_, *target)) return has_function_at(system_calls_, target);
      address = *target;
      may_be_c_library = false;
    }
    return false;
  }

  AddressSpace& address_space_;
  const Functions system_calls_ = find_functions(address_space_, is_c_library, "syscall");
  const Functions transfers_ = find_functions(
      address_space_, is_c_library,
      "splice tee vmsplice semop semtimedop msgrcv msgsnd mq_receive mq_send mq_timedreceive mq_timedsend");
  const Functions clocks_ = find_functions(address_space_, is_c_library,
                                           "times getrusage getitimer timer_gettime timerfd_gettime sysinfo");
  const Functions counted_clocks_ = find_functions(
      address_space_,
      [](std::string_view path) { return RE2::PartialMatch(std::string(path), *kClockLibraryPath); },
      "clock clock_gettime timespec_get MPI_Wtime mpi_wtime_ omp_get_wtime omp_get_wtime_ "
      "_gfortran_system_clock_4 "
      "_gfortran_system_clock_8 _ZNSt6chrono3_V212steady_clock3nowEv _ZNSt6chrono3_V212system_clock3nowEv "
      "__vdso_gettimeofday __vdso_time");
  std::vector<uint64_t> clock_call_addresses_;
  bool has_transfer_ = false;
  std::set<uint64_t> visited_;
  std::set<unwind::LoadedFilePointer> files_with_computed_calls_;
};

bool can_reach_clock_read(const Process& process, AddressSpace& address_space, const ThreadSample& sample,
                          ClockScanner& scanner) {
  if (scanner.scan_paths(list_program_addresses(sample))) return true;
  std::vector<uint64_t> pointers = sample.registers;
  pointers.insert(pointers.end(), sample.stack_words.begin(), sample.stack_words.end());
  const auto& files = scanner.get_files_with_computed_calls();
  if (files.empty()) return false;
  for (const auto& file : files) {
    if (has_resident_cycle_counter_read(address_space, file)) return true;
    std::ranges::copy(read_variable_words(address_space.get_memory(), *file), std::back_inserter(pointers));
  }
  std::set<uint64_t> functions(pointers.begin(), pointers.end());
  std::erase_if(functions, [&](uint64_t pointer) { return !is_program_code(address_space, pointer); });
  return scanner.scan_paths({functions.begin(), functions.end()}) ||
         std::ranges::any_of(list_object_functions(process, address_space, std::move(pointers)),
                             [wrapper_scanner = ClockScanner(address_space)](uint64_t function) mutable {
                               return wrapper_scanner.scan_paths({function}, kMaxWrapperInstructionCount);
                             });
}

}  // namespace

ClockReads find_clock_reads(const Process& process, AddressSpace& address_space, const ThreadSample& sample) {
  ClockScanner scanner(address_space);
  const bool has_uncounted_read = can_reach_clock_read(process, address_space, sample, scanner);
  return {has_uncounted_read, scanner.get_clock_call_addresses(), scanner.has_transfer()};
}

}  // namespace tgfs::process
