#include "provider/process/evidence/thread_sampler.h"

#include <re2/re2.h>
#include <sys/syscall.h>

#include <algorithm>

#include "provider/arch/abi.h"
#include "provider/process/stop_state.h"
#include "provider/python/state_leaves.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {
namespace {

constexpr uint64_t kSampledStackBytes = 32 << 10;
constexpr uint64_t kUnusedStackBytes = 256 << 10;  // Below the stack pointer, where earlier calls had frames.
constexpr uint64_t kRedZoneBytes = 128;  // A leaf function can keep variables below the stack pointer.
constexpr uint64_t kPythonStackBytes = 16 << 10;  // A chunk of interpreter frames.
// In glibc's `struct pthread`, from the list of robust mutexes to the end of the area that rseq updates.
constexpr uint64_t kThreadDescriptorBytes = 1632;
constexpr size_t kMaxPythonValueCount = 1024;

const re2::LazyRE2 kThreadRuntimeName{"^lib(gomp|omp|iomp5|nvomp|tbb)[.-]"};
const re2::LazyRE2 kSystemLibraryName{
    "^(lib(c|m|pthread|rt|gcc_s|gfortran|ifcore|ffi|(std)?c\\+\\+)[.-]|libpython|ld-|vdso|(_.*|select)\\."
    "cpython-)"};
const re2::LazyRE2 kInstalledLibraryPath{"/lib(64)?/.*\\.so"};

bool contains_text(std::string_view text, std::string_view part) {
  return text.find(part) != std::string::npos;
}

CodeOrigin classify_python_file(std::string_view path) {
  if (contains_text(path, "/site-packages/") || contains_text(path, "/dist-packages/"))
    return CodeOrigin::kInstalled;
  return contains_text(path, "/python3.") || path.starts_with("<frozen") ? CodeOrigin::kSystem
                                                                         : CodeOrigin::kProgram;
}

CodeOrigin classify_native_file(const unwind::LoadedFile& file) {
  const std::string name(file.get_name());
  if (RE2::PartialMatch(name, *kThreadRuntimeName)) return CodeOrigin::kThreadRuntime;
  if (RE2::PartialMatch(name, *kSystemLibraryName) &&
      !(name.starts_with('_') && contains_text(file.path, "-packages/")))
    return CodeOrigin::kSystem;
  return RE2::PartialMatch(file.path, *kInstalledLibraryPath) ? CodeOrigin::kInstalled : CodeOrigin::kProgram;
}

std::vector<FrameSample> sample_python_frames(python::ObjectReader& reader, const python::Stack& stack) {
  std::vector<FrameSample> samples(stack.frames.size());
  size_t value_count = 0;
  for (size_t index = samples.size(); index-- > 0;) {
    const python::Frame& frame = stack.frames[index];
    FrameSample& sample = samples[index];
    sample.origin = classify_python_file(frame.code->file);
    sample.instruction = frame.code->address + frame.instruction_offset;
    sample.is_interpreted = true;
    sample.is_event_loop = contains_text(frame.code->file, "/asyncio/");
    // The frames of packages leave room for those of the program.
    const size_t max_count = kMaxPythonValueCount * (sample.origin == CodeOrigin::kProgram ? 2 : 1);
    if (sample.origin == CodeOrigin::kSystem || value_count >= max_count) continue;
    for (const python::StateLeaf& leaf : python::read_state_leaves(reader, frame))
      sample.variables.push_back({leaf.key + (index << 32), false, leaf.value});
    value_count += sample.variables.size() + 1;
  }
  return samples;
}

std::vector<pid_t> list_namespace_ids(PythonCapture& python, std::vector<pid_t> thread_ids) {
  for (pid_t& thread_id : thread_ids) thread_id = python.get_namespace_thread_id(thread_id);
  return thread_ids;
}

}  // namespace

ThreadSampler::ThreadSampler(const Process& process, AddressSpace& address_space, ChannelScanner& channels,
                             const PeerResolver& resolve_peer)
    : process_(process),
      address_space_(address_space),
      python_(address_space),
      thread_ids_(process.list_threads().value_or(std::vector<pid_t>())),
      namespace_thread_ids_(list_namespace_ids(python_, thread_ids_)),
      waits_(process, address_space.get_memory(), namespace_thread_ids_, interpreter_lock_, channels,
             resolve_peer) {
  if (const auto gil = python_.read_gil()) {
    interpreter_lock_ = {gil->start_address, gil->end_address};
    const auto holder = std::ranges::find(thread_ids_, gil->holder_id.value_or(0));
    if (holder != thread_ids_.end()) interpreter_lock_.holder_index = holder - thread_ids_.begin();
  }
}

std::vector<SampledThread> ThreadSampler::sample_waits() {
  std::vector<SampledThread> threads;
  for (size_t index = 0; index < thread_ids_.size(); ++index) {
    threads.push_back({thread_ids_[index], index});
    describe_wait(read_blocked_context(process_, thread_ids_[index]), threads.back());
  }
  return threads;
}

void ThreadSampler::describe_wait(const std::optional<BlockedContext>& context, SampledThread& thread) {
  if (!context) return;
  std::optional<SystemCall> call;
  if (context->system_call) call = {*context->system_call, {}};
  for (size_t index = 0; call && index < arch::kArgumentRegisters.size(); ++index)
    call->arguments[index] = context->registers[arch::kArgumentRegisters[index]].value_or(0);
  const auto status = read_untraced_status(process_, thread.thread_id);
  // The thread may have woken since, and outside a system call it has then not been waiting.
  thread.sample.wait = waits_.describe_wait(status ? status->state : 'R', call);
  thread.sample.awaited_byte_count = waits_.take_byte_count();
}

Result<std::vector<SampledThread>> ThreadSampler::sample_threads(const MemoryVerifier* verifier,
                                                                 std::optional<pid_t> thread_id) {
  std::map<pid_t, ThreadSample> samples;
  const auto copy_python_values = [&](pid_t id, python::ObjectReader& reader, const python::Stack& stack) {
    samples[id].frames = sample_python_frames(reader, stack);
    if (stack.frames.empty() || reader.get_minor_version() < 11) return;
    const uint64_t chunk =
        stack.frames.front().address / python::ObjectReader::kPageBytes * python::ObjectReader::kPageBytes;
    stack_addresses_.insert_range(chunk, chunk + kPythonStackBytes);
  };
  const auto copy_memory = [&](const ThreadSnapshot& snapshot) {
    ThreadSample& sample = samples[snapshot.thread_id];
    RemoteMemory& memory = address_space_.get_memory();
    sample.time = Clock::now();
    sample.stack_address =
        std::max(snapshot.registers[unwind::kStackPointer].value_or(0), 2 * kUnusedStackBytes) -
        kRedZoneBytes;
    sample.stack_words =
        read_resident_words(memory, sample.stack_address, sample.stack_address + kSampledStackBytes);
    if (verifier != nullptr) sample.memory_words = verifier->read_volatile_words(memory);
  };
  auto captured_threads =
      python_.capture_threads(ThreadSelection::kAll, copy_python_values, copy_memory,
                              {.thread_id = thread_id, .keeps_registers = true, .deadline = deadline_});
  if (!captured_threads) return forward_error(captured_threads);

  std::vector<SampledThread> threads;
  for (CapturedThread& captured : *captured_threads) {
    const ThreadSnapshot& snapshot = captured.snapshot;
    const size_t index = std::ranges::find(thread_ids_, snapshot.thread_id) - thread_ids_.begin();
    if (index == thread_ids_.size()) continue;  // It started during this read.
    SampledThread& thread = threads.emplace_back(SampledThread{snapshot.thread_id, index});
    ThreadSample& sample = thread.sample = std::move(samples[snapshot.thread_id]);
    describe_wait(snapshot.blocked_context, thread);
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
    // A sample from a deeper call still includes this range.
    const uint64_t sampled_bytes =
        std::min(sample.stack_words.size() * sizeof(uint64_t), kSampledStackBytes / 2);
    stack_addresses_.insert_range(sample.stack_address, sample.stack_address + sampled_bytes);
    stack_pointers_.insert(sample.stack_address);
    python_.insert_frames(captured);
    sample.frames = convert_frames(captured.stack, std::move(sample.frames));
  }
  return threads;
}

std::optional<ThreadSample> ThreadSampler::take_timer_sample(UserModeTimer& timer) {
  const auto sample = timer.find_sample();
  if (!sample) return std::nullopt;
  StackCopy copy(address_space_.get_memory());
  copy.copy_sample(*sample);
  copy.freeze();
  const unwind::Stack stack = unwind::unwind_stack(sample->registers, copy, address_space_, {});
  timer.arm(0);
  return ThreadSample{.frames = convert_frames(stack, {})};
}

RangeSet ThreadSampler::list_thread_memory() const {
  RangeSet addresses = stack_addresses_;
  for (const Mapping& mapping : parse_mappings(process_.read_file("maps").value_or(""))) {
    const auto pointer = stack_pointers_.lower_bound(mapping.start);
    if (pointer != stack_pointers_.end() && *pointer < mapping.end)
      addresses.insert_range(std::max(mapping.start, *pointer - kUnusedStackBytes), *pointer);
  }
  for (const pid_t thread_id : thread_ids_) {
    uint64_t head = 0;
    size_t size = 0;
    if (syscall(SYS_get_robust_list, thread_id, &head, &size) == 0 && head % sizeof(head) == 0 &&
        head < INT64_MAX)
      addresses.insert_range(head, head + kThreadDescriptorBytes);
  }
  return addresses;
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

void FrameNamer::name_frames(ThreadSample& sample) {
  sample.lines.clear();
  sample.frame_indexes.clear();
  for (size_t index = 0; index < sample.frames.size(); ++index) {
    const unwind::Frame& frame = sample.frames[index].frame;
    std::vector<std::string> uncached_lines;
    auto& lines = frame.file ? lines_[{frame.file->code.get(), frame.address}] : uncached_lines;
    if (lines.empty()) {
      std::string text;
      symbols::append_stack(text, {{frame}, true}, symbols::FrameStyle::kSource, "", queries_);
      for (const std::string_view line : split_fields(text, '\n')) lines.emplace_back(line);
    }
    sample.lines.insert(sample.lines.end(), lines.begin(), lines.end());
    sample.frame_indexes.resize(sample.lines.size(), index);
  }
}

}  // namespace tgfs::process
