#include "provider/process/core/image.h"

#include <elf.h>
#include <sys/procfs.h>

#include <algorithm>

#include "base/common/core_format.h"
#include "provider/arch/core_notes.h"
#include "provider/process/status.h"
#include "provider/process/thread_variables.h"
#include "provider/values/number.h"

namespace tgfs::process {
namespace {

using values::get_bytes;

constexpr uint64_t kPageBytes = RemoteMemory::kPageBytes;
constexpr uint64_t kRedZoneBytes = 128;
constexpr size_t kMaxStackBytes = size_t{128} << 10;

void align_size(std::string& bytes, size_t alignment) {
  bytes.resize((bytes.size() + alignment - 1) / alignment * alignment);
}

void append_note(std::string& notes, const arch::CoreNote& note) {
  notes += get_bytes(Elf64_Nhdr{static_cast<Elf64_Word>(note.owner.size() + 1),
                                static_cast<Elf64_Word>(note.bytes.size()), note.type});
  notes.append(note.owner).push_back('\0');
  align_size(notes, sizeof(Elf64_Word));
  notes += note.bytes;
  align_size(notes, sizeof(Elf64_Word));
}

std::string encode_files(const std::vector<Mapping>& mappings) {
  std::string bytes(get_bytes(std::array<uint64_t, 2>{mappings.size(), kPageBytes}));
  for (const Mapping& mapping : mappings)
    bytes += get_bytes(std::array{mapping.start, mapping.end, mapping.file_offset / kPageBytes});
  for (const Mapping& mapping : mappings) bytes.append(mapping.path).push_back('\0');
  return bytes;
}

std::string encode_process(const Process& process, pid_t namespace_pid) {
  elf_prpsinfo description{};
  description.pr_pid = namespace_pid;
  process.read_stat()
      .value_or(ProcessStat())
      .command.copy(description.pr_fname, sizeof description.pr_fname - 1);
  trim_text(read_command_line(process).value_or(""))
      .copy(description.pr_psargs, sizeof description.pr_psargs - 1);
  return std::string(get_bytes(description));
}

void append_thread_notes(std::string& notes, pid_t namespace_id, const StoppedRegisters& registers) {
  elf_prstatus status{};
  status.pr_pid = namespace_id;
  static_assert(sizeof status.pr_reg == sizeof registers.general.general);
  std::memcpy(status.pr_reg, &registers.general.general, sizeof status.pr_reg);
  append_note(notes, {"CORE", NT_PRSTATUS, std::string(get_bytes(status))});
  for (const arch::CoreNote& note : arch::make_register_notes(registers.general)) append_note(notes, note);
  if (const auto& state = registers.floating_point_state)
    append_note(notes, {"CORE", NT_PRFPREG, std::string(get_bytes(*state))});
}

// Adds what a debugger needs to unwind the stack of a sleeping thread: the innermost frame pointer that the
// unwinder has derived, and the return address. If a frame below has changed either register, the debugger
// takes the value from that frame instead.
unwind::Registers add_unwound_registers(unwind::Registers registers, const unwind::Stack& stack) {
  for (size_t depth = 0; depth < stack.frames.size(); ++depth) {
    const unwind::Frame& frame = stack.frames[stack.frames.size() - 1 - depth];
    const auto& values = frame.registers;
    if (!values) continue;
    if (!registers[arch::kFramePointer]) {
      registers[arch::kFramePointer] =
          frame.derived_frame_pointer != 0 ? frame.derived_frame_pointer : (*values)[arch::kFramePointer];
    }
    if (depth > 0 && !registers[arch::kReturnAddressColumn])
      registers[arch::kReturnAddressColumn] = (*values)[arch::kProgramCounter];
  }
  return registers;
}

// Appends the names of those that Linux does not show to `unknown_names`.
StoppedRegisters derive_sleeper_registers(const CapturedThread& thread, unwind::Memory& memory,
                                          std::string& unknown_names) {
  const ThreadSnapshot& snapshot = thread.snapshot;
  const auto system_call = snapshot.blocked_context.value_or(BlockedContext()).system_call;
  const auto thread_pointer = find_thread_pointer(memory, snapshot.thread_id);
  const arch::UserRegisters registers = arch::make_user_registers(
      add_unwound_registers(snapshot.registers, thread.stack), system_call, thread_pointer.value_or(0));
  const auto known_registers = arch::name_registers(snapshot.registers, system_call);
  for (const auto& [name, value] : arch::name_registers(registers)) {
    if (value != thread_pointer && std::ranges::count(known_registers, name, &arch::NamedRegister::name) == 0)
      unknown_names += fmt::format(" {}", name);
  }
  return {registers};
}

}  // namespace

Result<std::string> CoreImage::capture_threads(AddressSpace& address_space, TimePoint deadline) {
  CaptureTarget& target = address_space.get_target();
  const auto thread_ids = target.list_threads();
  if (!thread_ids) return forward_error(thread_ids);
  PythonCapture namespace_ids(address_space);
  std::string notes;
  std::string unknown_registers;
  uint64_t byte_count = 0;
  for (size_t index = 0; index < thread_ids->size(); ++index) {
    const pid_t thread_id = (*thread_ids)[index];
    Range range;
    std::string stack;
    const SnapshotHook copy_stack = [&](const ThreadSnapshot& snapshot) {
      range.begin = snapshot.registers[unwind::kStackPointer].value_or(0);
      if (memory_.count_resident_bytes(range.begin - kRedZoneBytes, 1) != 0) range.begin -= kRedZoneBytes;
      range.end = range.begin + memory_.count_resident_bytes(range.begin, kMaxStackBytes);
      stack = memory_.read_ranges({&range, 1}, PageAccess::kDirect);
    };
    const CaptureResult captured = process::capture_threads(
        address_space, ThreadSelection::kMain, copy_stack,
        {.thread_id = thread_id, .keeps_registers = true, .interrupts_sleep = true, .deadline = deadline});
    if (!captured && captured.error().code == ESRCH) continue;
    if (!captured) return make_error(captured.error().code, "thread {}: {}", index, captured.error().message);
    const ThreadSnapshot& snapshot = captured->front().snapshot;
    const pid_t namespace_id = namespace_ids.get_namespace_thread_id(thread_id);
    if (snapshot.stopped_registers) {
      append_thread_notes(notes, namespace_id, *snapshot.stopped_registers);
      if (snapshot.blocked_context) stack.clear();  // A signal has stopped the thread.
    } else {
      unknown_registers += fmt::format("{}:", namespace_id);
      append_thread_notes(notes, namespace_id,
                          derive_sleeper_registers(captured->front(), memory_, unknown_registers));
      unknown_registers += '\n';
    }
    if (const Status reserved = reservation_.reserve(notes.size() + (byte_count += stack.size())); !reserved)
      return forward_error(reserved);
    if (!stack.empty()) stacks_[range.begin] = std::move(stack);
  }
  if (notes.empty()) return make_exited_error();
  append_note(notes, {"CORE", NT_PRPSINFO,
                      encode_process(*target.process,
                                     namespace_ids.get_namespace_thread_id(target.process->get_pid()))});
  std::string first_note;
  if (!unknown_registers.empty())
    append_note(first_note, {kProgramNoteOwner, kUnknownRegistersNoteType, unknown_registers});
  return first_note + notes;
}

void CoreImage::build_header(std::string_view notes, const std::vector<CoreSegment>& segments) {
  const size_t segment_count = segments.size() + 1;
  const uint64_t notes_offset = sizeof(Elf64_Ehdr) + segment_count * sizeof(Elf64_Phdr);
  header_ = get_bytes(
      Elf64_Ehdr{.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
                 .e_type = ET_CORE,
                 .e_machine = arch::get_elf_machine(),
                 .e_version = EV_CURRENT,
                 .e_phoff = sizeof(Elf64_Ehdr),
                 .e_ehsize = sizeof(Elf64_Ehdr),
                 .e_phentsize = sizeof(Elf64_Phdr),
                 .e_phnum = static_cast<Elf64_Half>(segment_count)});
  header_ += get_bytes(Elf64_Phdr{
      .p_type = PT_NOTE, .p_offset = notes_offset, .p_filesz = notes.size(), .p_align = sizeof(Elf64_Word)});
  offsets_ = {(notes_offset + notes.size() + kPageBytes - 1) / kPageBytes * kPageBytes};
  for (const auto& [addresses, permissions, has_content] : segments) {
    const uint64_t size = addresses.end - addresses.begin;
    header_ += get_bytes(Elf64_Phdr{PT_LOAD, permissions, offsets_.back(), addresses.begin, 0,
                                    has_content ? size : 0, size, kPageBytes});
    if (!has_content) continue;
    addresses_.push_back(addresses.begin);
    offsets_.push_back(offsets_.back() + size);
  }
  header_ += notes;
  align_size(header_, kPageBytes);
}

Result<std::unique_ptr<CoreImage>> CoreImage::capture(AddressSpace& address_space, TimePoint deadline) {
  const Process& process = *address_space.get_target().process;
  auto image = std::make_unique<CoreImage>(process.shared_from_this(), address_space.get_memory());
  const auto thread_notes = image->capture_threads(address_space, deadline);
  if (!thread_notes) return forward_error(thread_notes);
  const auto memory = select_core_memory(process, image->memory_, deadline);
  if (!memory) return forward_error(memory);
  const auto auxiliary_vector = process.read_file(find_memory_directory(process) + "auxv");
  if (!auxiliary_vector) return forward_error(auxiliary_vector);
  std::string notes;
  append_note(notes, {kProgramNoteOwner, kProgramNoteType, read_program_path(process)});
  notes += *thread_notes;
  append_note(notes, {"CORE", NT_AUXV, *auxiliary_vector});
  append_note(notes, {"CORE", NT_FILE, encode_files(memory->file_mappings)});
  image->build_header(notes, memory->segments);
  if (image->memory_.is_released()) return make_exited_error();
  if (const Status status = image->reservation_.grow(2 * image->header_.size()); !status)
    return forward_error(status);
  return image;
}

void CoreImage::read_memory(uint64_t address, std::span<std::byte> buffer) const {
  for (size_t done = 0; done < buffer.size();) {
    const Range range{address + done, address + buffer.size()};
    done += memory_.read_ranges({&range, 1}, buffer.subspan(done));
    const size_t gap_size = std::min(buffer.size() - done, kPageBytes - (address + done) % kPageBytes);
    std::ranges::fill(buffer.subspan(done, gap_size), std::byte());
    done += gap_size;
  }
  // A copy can reach into the stack above it, whose own copy comes later.
  for (const auto& [start, bytes] : stacks_) {
    const uint64_t begin = std::max(start, address);
    const uint64_t end = std::min(start + bytes.size(), address + buffer.size());
    if (begin < end) std::memcpy(&buffer[begin - address], &bytes[begin - start], end - begin);
  }
}

Status CoreImage::read_bytes(uint64_t offset, std::span<std::byte> buffer) const {
  while (!buffer.empty()) {
    const auto next = std::ranges::upper_bound(offsets_, offset);
    const std::span part = buffer.first(std::min<uint64_t>(buffer.size(), *next - offset));
    if (next == offsets_.begin()) {
      std::memcpy(part.data(), &header_[offset], part.size());
    } else {
      read_memory(addresses_[next - offsets_.begin() - 1] + (offset - next[-1]), part);
    }
    offset += part.size();
    buffer = buffer.subspan(part.size());
  }
  // The reads name the process by the ID of one thread, and follow an execve.
  if (memory_.is_released() || !process_->has_thread(memory_.get_thread_id()))
    return make_error(ESRCH, "the process has exited or called execve since the start of its core file");
  return {};
}

}  // namespace tgfs::process
