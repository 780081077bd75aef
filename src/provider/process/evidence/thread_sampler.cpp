#include "provider/process/evidence/thread_sampler.h"

#include <re2/re2.h>

#include <algorithm>

#include "base/common/communication_frames.h"
#include "provider/communication/mpi.h"
#include "provider/process/evidence/page_sample.h"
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

std::vector<FrameSample> sample_python_frames(python::ObjectReader& reader, const python::Stack& stack) {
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
      sample.variables.push_back({leaf.key + (index << 32), leaf.value});
    value_count += sample.variables.size() + 1;
  }
  return samples;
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
  const auto copy_python_values = [&](pid_t id, python::ObjectReader& reader, const python::Stack& stack) {
    samples[id].frames = sample_python_frames(reader, stack);
    if (stack.frames.empty() || reader.get_minor_version() < 11) return;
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
    python_.insert_frames(captured);
    sample.frames = convert_frames(captured.stack, std::move(sample.frames));
    // The event loops of libraries are in every rank, and their peers are not worth a scan of the node.
    sources_.finds_holders =
        index == 0 || std::ranges::count(sample.frames, CodeOrigin::kProgram, &FrameSample::origin) > 0;
    sample.wait = waits_.describe_wait(snapshot.thread_id, snapshot.blocked_context);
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
