#include "provider/process/evidence/thread_sampler.h"

#include <algorithm>

#include "provider/arch/abi.h"
#include "provider/python/state_leaves.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {
namespace {

constexpr size_t kMaxStackWordCount = 4096;
// Of each end of a frame. Its middle is usually an array.
constexpr size_t kMaxFrameWordCount = 128;
constexpr size_t kRedZoneWordCount = 16;  // A leaf function can keep variables below the stack pointer.
constexpr size_t kMaxValueCount = 2048;
constexpr size_t kMaxValueFrameCount = 16;  // Of Python, from the innermost.

bool contains_text(std::string_view text, std::string_view part) {
  return text.find(part) != std::string::npos;
}

bool is_system_library(std::string_view name) {
  constexpr auto kPrefixes = std::to_array<std::string_view>(
      {"libc.", "libc-", "ld-", "libm.", "libm-", "libpthread", "librt", "libstdc++", "libc++", "libgcc_s",
       "libgomp", "libomp", "libiomp", "libgfortran", "libifcore", "libpython", "libffi", "vdso"});
  return contains_text(name, ".cpython-") ? name.starts_with('_') || name.starts_with("select.")
                                          : std::ranges::any_of(kPrefixes, [&](std::string_view prefix) {
                                              return name.starts_with(prefix);
                                            });
}

bool is_installed_package(std::string_view path) {
  return contains_text(path, "/site-packages/") || contains_text(path, "/dist-packages/");
}

bool is_condition_test(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"exists", "lexists", "isfile", "isdir", "is_file", "is_dir", "FileNotFoundError", "FileExistsError",
       "O_EXCL", "LOCK_NB", "BlockingIOError", "ConnectionRefusedError", "ConnectionError",
       "create_connection", "connect_ex", "Empty"});
  return std::ranges::count(kNames, name) > 0;
}

std::vector<FrameSample> sample_python_frames(python::ObjectReader& reader, const python::Stack& stack) {
  std::vector<FrameSample> samples(stack.frames.size());
  size_t value_frame_count = 0;
  for (size_t index = samples.size(); index-- > 0;) {
    const python::Frame& frame = stack.frames[index];
    const std::string& path = frame.code->file;
    FrameSample& sample = samples[index];
    sample.function = frame.code->address;
    sample.instruction = frame.instruction_offset;
    sample.is_interpreted = true;
    sample.is_event_loop = contains_text(path, "/asyncio/");
    sample.is_installed = is_installed_package(path);
    sample.is_system =
        !sample.is_installed && (contains_text(path, "/python3.") || path.starts_with("<frozen"));
    if (sample.is_system || value_frame_count++ >= kMaxValueFrameCount) continue;
    if (value_frame_count == 1)
      sample.tests_condition = std::ranges::any_of(python::list_code_names(reader, frame), is_condition_test);
    for (const python::StateLeaf& leaf : python::read_state_leaves(reader, frame)) {
      sample.variables.emplace_back(leaf.key, leaf.value);
      if (leaf.kind == python::Value::Kind::kString || leaf.kind == python::Value::Kind::kSized)
        sample.data.emplace_back(leaf.key, leaf.value);
    }
  }
  return samples;
}

// A page that is not in memory gives zeros. Above a thread's stack it may be a file's, whose read would keep
// the process's mmap lock while it waits for the file system.
std::vector<uint64_t> read_stack_words(CodeMemory& memory, uint64_t address) {
  std::vector<uint64_t> words(kMaxStackWordCount);
  for (auto remainder = std::as_writable_bytes(std::span(words)); !remainder.empty();) {
    size_t size = memory.count_resident_bytes(address, remainder.size());
    memory.get_direct_memory().read_bytes(address, remainder.first(size));
    if (size == 0) size = memory.count_untouched_bytes(address, remainder.size());
    if (size == 0) break;
    address += size;
    remainder = remainder.subspan(size);
  }
  return words;
}

std::vector<pid_t> list_namespace_ids(PythonCapture& python, std::vector<pid_t> thread_ids) {
  for (pid_t& thread_id : thread_ids) thread_id = python.get_namespace_thread_id(thread_id);
  return thread_ids;
}

}  // namespace

ThreadSampler::ThreadSampler(const Process& process, AddressSpace& address_space, ModuleCache& modules,
                             ChannelScanner& channels, const PeerResolver& resolve_peer)
    : process_(process),
      address_space_(address_space),
      python_(process, address_space, modules.python_installations),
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
  const auto status = read_thread_status(process_, thread.thread_id);
  // The thread may have woken since, and outside a system call it has then not been waiting.
  thread.sample.wait = waits_.describe_wait(status ? status->state : 'R', call);
  thread.received_byte_count =
      thread.sample.wait.kind == evidence::WaitKind::kSocket ? waits_.get_received_byte_count() : 0;
}

Result<std::vector<SampledThread>> ThreadSampler::sample_threads(std::optional<pid_t> thread_id) {
  std::map<pid_t, ThreadCopy> copies;
  const auto copy_python_values = [&](pid_t id, python::ObjectReader& reader, const python::Stack& stack) {
    copies[id].python_frames = sample_python_frames(reader, stack);
  };
  const auto copy_stack = [&](const ThreadSnapshot& snapshot) {
    ThreadCopy& copy = copies[snapshot.thread_id];
    copy.stack_address =
        snapshot.registers[unwind::kStackPointer].value_or(0) - kRedZoneWordCount * sizeof(uint64_t);
    copy.stack_words = read_stack_words(address_space_.get_code_memory(), copy.stack_address);
  };
  auto captured_threads = python_.capture_threads(ThreadSelection::kAll, copy_python_values, copy_stack,
                                                  {.thread_id = thread_id, .keeps_registers = true});
  if (!captured_threads) return forward_error(captured_threads);

  std::vector<SampledThread> threads;
  for (CapturedThread& captured : *captured_threads) {
    const ThreadSnapshot& snapshot = captured.snapshot;
    const size_t index = std::ranges::find(thread_ids_, snapshot.thread_id) - thread_ids_.begin();
    if (index == thread_ids_.size()) continue;  // It started during this read.
    SampledThread& thread = threads.emplace_back(
        SampledThread{snapshot.thread_id, index, snapshot.registers[unwind::kStackPointer].value_or(0)});
    thread.sample.has_all_registers = snapshot.thread_pointer.has_value();
    thread.thread_pointer = snapshot.thread_pointer.value_or(0);
    thread.was_woken = snapshot.thread_pointer && snapshot.blocked_context;
    describe_wait(snapshot.blocked_context, thread);
    python_.insert_frames(captured);
    thread.sample.frames = convert_frames(captured, copies[snapshot.thread_id]);
  }
  return threads;
}

std::vector<FrameSample> ThreadSampler::convert_frames(const CapturedThread& thread, ThreadCopy& copy) {
  const auto& frames = thread.stack.frames;
  std::vector<FrameSample> samples;
  auto python_frame = copy.python_frames.begin();
  for (const unwind::Frame& frame : frames) {
    if (!frame.file) {
      const bool is_python = !frame.source_text.empty() && python_frame != copy.python_frames.end();
      samples.push_back(is_python ? std::move(*python_frame++)
                                  : FrameSample{.is_system = frame.text.starts_with('[')});
      samples.back().frame = frame;
      continue;
    }
    const std::string& path = frame.file->path;
    const bool is_interpreter = python_.get_installation() && !python_.get_installation()->is_embedded &&
                                python_.get_installation()->contains_frame(frame);
    FrameSample& sample = samples.emplace_back(FrameSample{
        .frame = {frame.file, frame.address, frame.function_start},
        .function = frame.file->load_bias + frame.function_start.value_or(0),
        .instruction = frame.address,
        .is_system = is_interpreter || is_system_library(frame.file->get_name()),
        .is_installed =
            contains_text(path, ".so") && (contains_text(path, "/lib/") || contains_text(path, "/lib64/"))});

    const bool is_innermost = &frame == &frames.back();
    for (size_t number = 0; frame.registers && number < unwind::kRegisterCount; ++number) {
      const bool is_kept = is_innermost || std::ranges::count(unwind::kCalleeSavedRegisters, number) > 0;
      if (is_kept && (*frame.registers)[number])
        sample.registers.emplace_back(number, *(*frame.registers)[number]);
    }
    for (size_t index = 0; is_innermost && index < thread.snapshot.vector_registers.size(); ++index)
      sample.registers.emplace_back(unwind::kRegisterCount + index, thread.snapshot.vector_registers[index]);

    if (frame.stack_pointer < copy.stack_address || frame.frame_address < frame.stack_pointer) continue;
    const size_t begin = is_innermost ? 0 : (frame.stack_pointer - copy.stack_address) / sizeof(uint64_t);
    const size_t end = (frame.frame_address - copy.stack_address) / sizeof(uint64_t);
    for (size_t index = begin; index < std::min(end, copy.stack_words.size()); ++index) {
      if (index - begin < kMaxFrameWordCount || end - index <= kMaxFrameWordCount)
        sample.variables.emplace_back(end - index, copy.stack_words[index]);
    }
  }
  size_t value_count = 0;
  for (size_t index = samples.size(); index-- > 0;) {
    FrameSample& sample = samples[index];
    if (value_count > kMaxValueCount) sample.variables = {};
    // The frames of a library that waits do not count, so that the program's frames keep the same values.
    if (!sample.is_system && !sample.is_installed) value_count += sample.variables.size();
  }
  return samples;
}

void FrameNamer::name_frames(ThreadSample& sample) {
  for (FrameSample& frame_sample : sample.frames) {
    const unwind::Frame& frame = frame_sample.frame;
    auto& lines = frame.file ? lines_[{frame.file->code.get(), frame.address}] : frame_sample.lines;
    if (lines.empty()) {
      std::string text;
      symbols::append_stack(text, {{frame}, true}, symbols::FrameStyle::kSource, "", queries_);
      for (const std::string_view line : split_fields(text, '\n')) lines.emplace_back(line);
    }
    if (frame.file) frame_sample.lines = lines;
  }
}

}  // namespace tgfs::process
