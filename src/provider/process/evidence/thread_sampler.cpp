#include "provider/process/evidence/thread_sampler.h"

#include <re2/re2.h>

#include <algorithm>

#include "base/common/communication_frames.h"
#include "provider/communication/mpi.h"
#include "provider/process/evidence/page_sample.h"
#include "provider/python/exception_handlers.h"
#include "provider/python/interleaving.h"
#include "provider/python/state_leaves.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {
namespace {

constexpr uint64_t kSampledStackBytes = 32 << 10;
constexpr uint64_t kReturnedFrameBytes = 256 << 10;
constexpr uint64_t kRedZoneBytes = 128;  // A leaf function can keep variables below the stack pointer.
constexpr uint64_t kPythonStackBytes = 16 << 10;  // A chunk of interpreter frames.
// In glibc's `struct pthread`, from the list of robust mutexes to the end of the area that rseq updates.
constexpr uint64_t kThreadDescriptorBytes = 1632;
constexpr size_t kMaxPythonValueCount = 1024;
// Of an array, these many bytes are compared, and the first words one by one, so that counters are
// recognized.
constexpr uint64_t kMaxBufferBytes = 4096;
constexpr size_t kMaxBufferWordCount = 16;

const re2::LazyRE2 kThreadRuntimeName{"^lib(gomp|omp|iomp5|nvomp|tbb)[.-]"};
const re2::LazyRE2 kSystemLibraryName{
    "^(lib(c|m|pthread|rt|gcc_s|gfortran|ifcore|ffi|(std)?c\\+\\+)[.-]|libpython|ld-|vdso|(_.*|select)\\."
    "cpython-)"};
const re2::LazyRE2 kMpiLibraryName{
    "^(mca_|lib(mpi|open-(pal|rte)|pmi|prrte|mca_common|event|uc[mpst]|fabric|psm|ibverbs|rdmacm|hcoll|"
    "oshmem|sma\\.))"};
const re2::LazyRE2 kInstalledLibraryPath{"/lib(64)?/.*\\.so"};
const re2::LazyRE2 kPythonPackagePath{"/(?:site|dist)-packages/"};
const re2::LazyRE2 kPythonLibraryPath{"/python3\\.|^<frozen"};

CodeOrigin classify_python_file(const std::string& path) {
  if (RE2::PartialMatch(path, *kPythonPackagePath)) return CodeOrigin::kInstalled;
  return RE2::PartialMatch(path, *kPythonLibraryPath) ? CodeOrigin::kSystem : CodeOrigin::kProgram;
}

// Reads only resident memory, since an array can map a file.
void add_leaf(std::vector<StateWord>& words, const python::StateLeaf& leaf, uint64_t key,
              RemoteMemory& memory) {
  using Origin = python::StateLeaf::Origin;
  using enum StateWord::Role;
  if (leaf.origin != Origin::kBuffer) {
    const bool is_variable = leaf.origin == Origin::kObject && leaf.kind == python::Value::Kind::kInteger;
    const StateWord::Role role = is_variable ? kVariable : kOther;
    words.push_back({StateWord::make_key(key, leaf.origin == Origin::kText ? kText : role), leaf.value});
    return;
  }
  const size_t size = std::min(leaf.byte_count, kMaxBufferBytes);
  std::vector<uint64_t> buffer((size + sizeof(uint64_t) - 1) / sizeof(uint64_t));
  if (size == 0 || memory.count_resident_bytes(leaf.value, size) < size ||
      memory.read_bytes(leaf.value, std::as_writable_bytes(std::span(buffer)).first(size),
                        PageAccess::kDirect) < size)
    return;
  if (buffer.size() > kMaxBufferWordCount) {
    buffer[kMaxBufferWordCount] = digest_values(std::span(buffer).subspan(kMaxBufferWordCount));
    buffer.resize(kMaxBufferWordCount + 1);
  }
  for (const uint64_t word : buffer) words.push_back({StateWord::make_key(key++, kOther), word});
}

// Returns the value of StateSample::delay_seconds. `sample` has the argument of its innermost Python frame
// there.
double find_delay_seconds(const ThreadSample& sample) {
  const evidence::WaitKind kind = sample.wait.kind;
  if (!sample.wait.timeout_ms ||
      (kind != evidence::WaitKind::kSleep && kind != evidence::WaitKind::kCondition))
    return 0;
  const auto caller = std::find_if(
      sample.frames.rbegin(), sample.frames.rend(),
      [](const FrameSample& frame) { return frame.is_interpreted || frame.origin != CodeOrigin::kSystem; });
  // Python passes a deadline to the kernel, so the timeout is only the remainder of its sleep.
  return caller != sample.frames.rend() && caller->is_interpreted
             ? sample.delay_seconds
             : static_cast<double>(*sample.wait.timeout_ms) / std::milli::den;
}

std::vector<FrameSample> sample_python_frames(python::ObjectReader& reader, const python::Stack& stack,
                                              RemoteMemory& memory) {
  std::vector<FrameSample> samples(stack.frames.size());
  size_t value_count = 0;
  for (size_t index = samples.size(); index-- > 0;) {
    const python::Frame& frame = stack.frames[index];
    FrameSample& sample = samples[index];
    sample.origin = classify_python_file(frame.code->file);
    // The offset of a call changes when the interpreter specializes it.
    sample.instruction = frame.code->address + (uint64_t(frame.line.value_or(0)) << 48);
    sample.is_interpreted = true;
    sample.bytecode_offset = frame.instruction_offset;
    // The frames of packages leave room for those of the program.
    const size_t max_count = kMaxPythonValueCount * (sample.origin == CodeOrigin::kProgram ? 2 : 1);
    if (sample.origin == CodeOrigin::kSystem || value_count >= max_count) continue;
    for (const python::StateLeaf& leaf : python::read_state_leaves(reader, frame))
      add_leaf(sample.variables, leaf, leaf.key + (index << 32), memory);
    value_count += sample.variables.size() + 1;
  }
  return samples;
}

// `stack` is that of the main thread. The standard library's handlers raise KeyboardInterrupt again.
bool may_survive_interrupt(const python::Interpreter& interpreter, RemoteMemory& memory,
                           const python::Stack& stack) {
  PageCache pages(memory);
  python::ObjectReader reader(interpreter, pages);
  return std::ranges::any_of(stack.frames,
                             [&](const python::Frame& frame) {
                               return classify_python_file(frame.code->file) != CodeOrigin::kSystem &&
                                      python::may_catch_exception(reader, frame);
                             }) ||
         python::may_have_signal_handlers(reader, stack.frames.front());
}

// Adds the memory that only a sample of the thread can compare, and the number of its CPU.
void add_thread_memory(RangeSet& addresses, const ThreadSample& sample) {
  // A sample from a deeper call still includes this range.
  const uint64_t sampled_bytes =
      std::min(sample.stack_words.size() * sizeof(uint64_t), kSampledStackBytes / 2);
  addresses.insert_range(sample.stack_address - std::min(sample.stack_address, kReturnedFrameBytes),
                         sample.stack_address + sampled_bytes);
  const uint64_t head = find_robust_list(sample.thread_id).value_or(UINT64_MAX);
  if (head % sizeof(head) == 0 && head < INT64_MAX)
    addresses.insert_range(head, head + kThreadDescriptorBytes);
}

CodeOrigin classify_native_file(const unwind::LoadedFile& file) {
  const std::string name(file.get_name());
  if (RE2::PartialMatch(name, *kThreadRuntimeName)) return CodeOrigin::kThreadRuntime;
  if (RE2::PartialMatch(name, *kSystemLibraryName) &&
      !(name.starts_with('_') && RE2::PartialMatch(file.path, *kPythonPackagePath)))
    return CodeOrigin::kSystem;
  return RE2::PartialMatch(file.path, *kInstalledLibraryPath) ? CodeOrigin::kInstalled : CodeOrigin::kProgram;
}

}  // namespace

Result<std::vector<ThreadSample>> ThreadSampler::sample_threads(TimePoint deadline,
                                                                std::optional<pid_t> thread_id) {
  std::map<pid_t, ThreadSample> samples;
  python::Stack main_stack;
  const auto copy_python_values = [&](pid_t id, python::ObjectReader& reader, const python::Stack& stack) {
    samples[id].frames = sample_python_frames(reader, stack, address_space_.get_memory());
    if (stack.frames.empty()) return;
    if (!get_thread_ids().empty() && id == get_thread_ids().front()) main_stack = stack;
    samples[id].delay_seconds = python::read_numeric_argument(reader, stack.frames.back()).value_or(0);
    if (reader.get_minor_version() < 11) return;
    const uint64_t chunk =
        stack.frames.front().address / python::ObjectReader::kPageBytes * python::ObjectReader::kPageBytes;
    thread_addresses_.insert_range(chunk, chunk + kPythonStackBytes);
  };
  const auto copy_memory = [&](const ThreadSnapshot& snapshot) {
    ThreadSample& sample = samples[snapshot.thread_id];
    RemoteMemory& memory = address_space_.get_memory();
    sample.time = Clock::now();
    sample.stack_address =
        std::max(snapshot.registers[unwind::kStackPointer].value_or(0), kRedZoneBytes) - kRedZoneBytes;
    sample.stack_words =
        read_resident_words(memory, sample.stack_address, sample.stack_address + kSampledStackBytes);
  };
  auto captured_threads =
      python_.capture_threads(ThreadSelection::kAll, copy_python_values, copy_memory,
                              {.thread_id = thread_id, .keeps_registers = true, .deadline = deadline});
  if (!captured_threads) return forward_error(captured_threads);

  // The interpreter's counters. Without address randomization, `maps` can show them as a part of the heap.
  if (const auto& installation = python_.get_installation(); installation && !installation->is_embedded) {
    for (const Elf64_Phdr& segment : installation->file->code->get_image().segments) {
      const uint64_t start = installation->file->load_bias + segment.p_vaddr;
      if (segment.p_type == PT_LOAD)
        thread_addresses_.insert_range(start & -8, (start + segment.p_memsz) & -8);
    }
  }

  if (!has_mpi_library_) has_mpi_library_ = !address_space_.list_files(communication::is_mpi_library).empty();
  std::vector<ThreadSample> threads;
  for (CapturedThread& captured : *captured_threads) {
    const ThreadSnapshot& snapshot = captured.snapshot;
    const size_t index = std::ranges::find(get_thread_ids(), snapshot.thread_id) - get_thread_ids().begin();
    if (index == get_thread_ids().size()) continue;  // It started during this read.
    ThreadSample& sample = threads.emplace_back(std::move(samples[snapshot.thread_id]));
    sample.thread_id = snapshot.thread_id;
    sample.thread_index = index;
    sample.has_shared_mpi_library = *has_mpi_library_;
    for (size_t number = 0; number < unwind::kRegisterCount; ++number)
      sample.registers.push_back(snapshot.registers[number].value_or(0));
    sample.registers.insert(sample.registers.end(), snapshot.vector_registers.begin(),
                            snapshot.vector_registers.end());
    sample.is_complete = captured.stack.is_complete;
    // Beyond the outermost frame are the thread's descriptor, or the environment.
    if (sample.is_complete && !captured.stack.frames.empty()) {
      const uint64_t size = captured.stack.frames.front().stack_pointer - sample.stack_address;
      sample.stack_words.resize(std::min(sample.stack_words.size(), size / sizeof(uint64_t)));
      sample.stack_words.shrink_to_fit();
    }
    add_thread_memory(thread_addresses_, sample);
    sample.is_dispatching =
        python_.get_installation() && !captured.stack.frames.empty() &&
        python::is_evaluation_frame(captured.stack.frames.back(), *python_.get_installation());
    python_.insert_frames(captured);
    sample.frames = convert_frames(captured.stack, std::move(sample.frames));
    // The event loops of libraries are in every rank, and their peers are not worth a scan of the node.
    sources_.finds_holders =
        index == 0 || std::ranges::count(sample.frames, CodeOrigin::kProgram, &FrameSample::origin) > 0;
    sample.wait = waits_.describe_wait(snapshot.thread_id, snapshot.blocked_context);
    sample.delay_seconds = find_delay_seconds(sample);
    sample.may_survive_interrupt =
        index == 0 && !main_stack.frames.empty() && find_interpreter() != nullptr &&
        !sample.wait.timeout_ms &&
        (sample.wait.kind == evidence::WaitKind::kCondition ||
         sample.wait.kind == evidence::WaitKind::kFileLock) &&
        may_survive_interrupt(*find_interpreter(), address_space_.get_memory(), main_stack);
  }
  if (threads.empty()) return make_exited_error();
  return threads;
}

std::vector<FrameSample> ThreadSampler::convert_frames(const unwind::Stack& stack,
                                                       std::vector<FrameSample> python_frames) const {
  const auto& installation = python_.get_installation();
  std::vector<FrameSample> samples;
  auto python_frame = python_frames.begin();
  for (const unwind::Frame& frame : stack.frames) {
    // Generated code has registers, and a marker has none.
    FrameSample sample{.origin = frame.registers && frame.text != "[signal frame]" ? CodeOrigin::kProgram
                                                                                   : CodeOrigin::kSystem};
    if (frame.file) {
      const bool is_interpreter =
          installation && !installation->is_embedded && installation->contains_frame(frame);
      sample.origin = is_interpreter ? CodeOrigin::kSystem : classify_native_file(*frame.file);
      sample.is_mpi_library = RE2::PartialMatch(std::string(frame.file->get_name()), *kMpiLibraryName);
    }
    if (frame.registers) {
      sample.instruction = (*frame.registers)[unwind::kProgramCounter].value_or(0);
    } else if (!frame.source_text.empty() && python_frame != python_frames.end()) {
      sample = std::move(*python_frame++);
    }
    sample.frame = frame;
    samples.push_back(std::move(sample));
  }
  return samples;
}

void name_frames(ThreadSample& sample, QueryContext& queries) {
  sample.lines.clear();
  sample.frame_indexes.clear();
  // A library's lines are not shown, and each new address in a call that spins would cost a round trip.
  bool is_in_call = false;
  for (size_t index = 0; index < sample.frames.size(); ++index) {
    const FrameSample& frame = sample.frames[index];
    const bool needs_line = !is_in_call || frame.origin == CodeOrigin::kProgram || frame.is_interpreted;
    std::string text;
    append_frame(text, frame.frame,
                 needs_line ? symbols::FrameStyle::kSource : symbols::FrameStyle::kFunction, "", queries);
    is_in_call |= is_communication_frame(text);
    for (const std::string_view line : split_fields(text, '\n')) sample.lines.emplace_back(line);
    sample.frame_indexes.resize(sample.lines.size(), index);
  }
}

}  // namespace tgfs::process
