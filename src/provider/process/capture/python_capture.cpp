#include "provider/process/capture/python_capture.h"

#include <sys/syscall.h>

#include <algorithm>

#include "provider/python/interleaving.h"

namespace tgfs::process {
namespace {

constexpr Duration kRetryTimeout = std::chrono::milliseconds(200);
// Bytes that a second read finds again are from one instant, unless they have changed back. So this many do.
constexpr int kBufferCheckCount = 4;

std::shared_ptr<const python::Installation> find_installation(AddressSpace& address_space) {
  if (const std::lock_guard lock(address_space.get_layout().mutex);
      const auto& known = address_space.get_layout().runtimes.python)
    return *known;
  // The executable has the lowest address. It comes first, because a statically linked interpreter is the one
  // that runs even if an extension module has also loaded libpython.
  bool is_first = true;
  const auto is_candidate = [&](std::string_view path) {
    return (path.starts_with('/') && std::exchange(is_first, false)) || python::is_interpreter_path(path);
  };
  PageCache& memory = address_space.get_code_memory();
  std::shared_ptr<const python::Installation> installation;
  const auto search_files = [&](const std::vector<unwind::LoadedFilePointer>& files) {
    for (const auto& file : files) {
      if (!installation)
        installation = address_space.get_modules().python_installations.find_installation(memory, file);
    }
    is_first = true;
  };
  if (address_space.get_layout().is_inherited) search_files(address_space.list_known_files(is_candidate));
  if (!installation) search_files(address_space.list_files(is_candidate));
  const std::lock_guard lock(address_space.get_layout().mutex);
  if (installation || memory.get_failed_read_count() == 0)
    address_space.get_layout().runtimes.python = installation;
  return installation;
}

}  // namespace

PythonCapture::PythonCapture(AddressSpace& address_space)
    : process_(*address_space.get_target().process), address_space_(address_space) {
  discover_installation();
}

bool PythonCapture::discover_installation() {
  const auto previous = std::exchange(installation_, find_installation(address_space_));
  return installation_ && (!previous || previous->file->code != installation_->file->code ||
                           previous->file->load_bias != installation_->file->load_bias);
}

const python::Interpreter* PythonCapture::find_interpreter() const {
  return installation_ && installation_->interpreter ? &*installation_->interpreter : nullptr;
}

pid_t PythonCapture::get_namespace_thread_id(pid_t thread_id) {
  if (!process_.is_in_other_pid_namespace()) return thread_id;
  // `NSpid` has the thread's ID in each namespace, from that of /proc down to its own.
  const std::string status = process_.read_thread_file(thread_id, "status").value_or("");
  const std::string_view ids = find_field(status, "NSpid").value_or("");
  return parse_unsigned<pid_t>(ids.substr(ids.rfind('\t') + 1)).value_or(thread_id);
}

void PythonCapture::record_frames(pid_t thread_id, const FramesHook& hook) {
  const python::Interpreter* interpreter = find_interpreter();
  if (!interpreter) return;
  const auto record = address_space_.get_target().get_thread_record(thread_id);
  const auto exchange_ranges = [&](std::vector<Range> ranges) {
    const std::lock_guard lock(record->mutex);
    return std::exchange(record->python_ranges, std::move(ranges));
  };
  const std::vector<Range> own_ranges = exchange_ranges({});
  PageCache memory(address_space_.get_memory());
  memory.prefetch_ranges(own_ranges);
  if (!thread_states_) thread_states_ = python::list_thread_states(*interpreter, memory);
  const pid_t namespace_id = get_namespace_thread_id(thread_id);
  const bool is_first_snapshot =
      own_ranges.empty() &&
      std::ranges::count(*thread_states_, namespace_id, &python::ThreadState::thread_id) > 0;
  auto& shared_ranges = address_space_.get_modules().python_ranges;
  const std::pair key(address_space_.get_layout().fork_family, thread_id == process_.get_pid());
  if (const auto ranges = is_first_snapshot ? shared_ranges.find_value(key) : nullptr)
    memory.prefetch_ranges(*ranges);
  python::ObjectReader reader(*interpreter, memory);
  const auto& stack = stacks_[thread_id] = python::read_thread_frames(reader, *thread_states_, namespace_id);
  if (!stack) return;
  if (!gil_) gil_ = python::read_gil(*interpreter, memory);
  std::vector<Range> used_ranges = memory.list_used_ranges();
  if (is_first_snapshot) shared_ranges.store_copy(key, used_ranges);
  exchange_ranges(std::move(used_ranges));
  if (hook) hook(thread_id, reader, *stack);
  has_changing_buffer_ = false;
  for (int count = 0; count < kBufferCheckCount && reader.has_read_buffer() && !has_changing_buffer_; ++count)
    has_changing_buffer_ = !memory.is_unchanged();
}

bool PythonCapture::is_inconsistent(const CapturedThread& thread) const {
  const auto entry = stacks_.find(thread.snapshot.thread_id);
  // An execve since the snapshot can have removed the interpreter.
  if (entry == stacks_.end() || !installation_) return false;
  if (!entry->second) return true;
  // The thread may have created its thread state after the list was read.
  return entry->second->frames.empty() &&
         std::ranges::any_of(thread.stack.frames, [&](const unwind::Frame& frame) {
           return python::is_evaluation_frame(frame, *installation_);
         });
}

bool PythonCapture::is_waiting_for_gil(const ThreadSnapshot& snapshot) const {
  // The futex call, and the pthread functions around it, take an address in the GIL.
  const uint64_t argument = snapshot.registers[unwind::kFirstArgumentRegister].value_or(0);
  if (snapshot.blocked_context && snapshot.blocked_context->system_call.value_or(SYS_futex) != SYS_futex &&
      snapshot.blocked_context->system_call != SYS_restart_syscall)
    return false;
  return gil_ && gil_->start_address <= argument && argument < gil_->end_address;
}

void PythonCapture::insert_frames(CapturedThread& thread) const {
  if (!installation_) return;
  auto& frames = thread.stack.frames;
  if (const auto entry = stacks_.find(thread.snapshot.thread_id);
      entry != stacks_.end() && entry->second && !entry->second->frames.empty()) {
    // Whether a thread holds the GIL or waits for it depends on the other threads, and would split classes.
    if (is_waiting_for_gil(thread.snapshot)) {
      const auto caller = std::find_if(frames.rbegin(), frames.rend(), [&](const unwind::Frame& frame) {
        return installation_->contains_frame(frame);
      });
      if (caller != frames.rend()) frames.erase(caller.base(), frames.end());
    }
    return python::interleave_frames(thread.stack, *entry->second, *installation_);
  }
  const auto position = std::ranges::find_if(
      frames, [&](const unwind::Frame& frame) { return python::is_evaluation_frame(frame, *installation_); });
  if (position == frames.end() && !is_inconsistent(thread)) return;
  const std::string reason = find_interpreter() ? "the thread's state is not consistent"
                                                : installation_->interpreter.error().message;
  frames.insert(position, {.text = fmt::format("[no Python frames: {}]", reason)});
}

Result<std::vector<CapturedThread>> PythonCapture::capture_threads(ThreadSelection selection,
                                                                   const FramesHook& frames_hook,
                                                                   const SnapshotHook& snapshot_hook,
                                                                   const CaptureOptions& options) {
  const SnapshotHook hook = [&](const ThreadSnapshot& snapshot) {
    record_frames(snapshot.thread_id, frames_hook);
    if (snapshot_hook) snapshot_hook(snapshot);
  };
  thread_states_.reset();
  retry_deadlines_.clear();
  // The list of files dates from the previous read. Unwinding refreshes it after an exec or a dlopen.
  return process::capture_threads(address_space_, selection, hook, options, [this](CapturedThread& thread) {
    return !discover_installation() && accept_thread(thread);
  });
}

bool PythonCapture::accept_thread(const CapturedThread& thread) {
  if (!is_inconsistent(thread)) return true;
  thread_states_.reset();
  // A running thread needs CPU time to leave an inconsistent state. For another one, only the list of thread
  // states can be at fault.
  const auto [entry, is_first] =
      retry_deadlines_.try_emplace(thread.snapshot.thread_id, Clock::now() + kRetryTimeout);
  return !is_first && (thread.snapshot.blocked_context || Clock::now() >= entry->second);
}

std::optional<python::Gil> PythonCapture::read_gil() {
  const python::Interpreter* interpreter = find_interpreter();
  auto gil = interpreter ? python::read_gil(*interpreter, address_space_.get_memory()) : std::nullopt;
  if (!gil || !gil->holder_id) return gil;
  const std::vector<pid_t> holder_ids = find_threads({*std::exchange(gil->holder_id, std::nullopt)});
  if (!holder_ids.empty()) gil->holder_id = holder_ids.front();
  return gil;
}

std::vector<pid_t> PythonCapture::find_threads(const std::vector<pid_t>& namespace_ids) {
  auto thread_ids = process_.list_threads().value_or(std::vector<pid_t>());
  std::erase_if(thread_ids, [&](pid_t id) {
    return std::ranges::count(namespace_ids, get_namespace_thread_id(id)) == 0;
  });
  return thread_ids;
}

Status PythonCapture::read_objects(const ObjectHook& hook, const ReadTimes& times,
                                   std::optional<pid_t> thread_id) {
  const python::Interpreter* interpreter = find_interpreter();
  if (!interpreter) return {};
  RemoteMemory& memory = address_space_.get_memory();
  std::vector<pid_t> writers;
  bool pauses_all_threads = false;
  const auto list_threads = [&] {
    writers = python::list_writing_threads(*interpreter, memory);
    return pauses_all_threads ? process_.list_threads().value_or(std::vector<pid_t>())
                              : find_threads(writers);
  };
  const auto read = [&] {
    bool is_consistent = false;
    thread_states_.reset();
    record_frames(thread_id.value_or(process_.get_pid()),
                  [&](pid_t /*thread_id*/, python::ObjectReader& reader, const python::Stack& stack) {
                    hook(reader, stack, python::find_main_interpreter(*interpreter, memory));
                    is_consistent = !reader.has_seen_partial_update();
                  });
    if (has_changing_buffer_ && !std::exchange(pauses_all_threads, true)) is_consistent = false;
    return memory.is_released() ||
           (is_consistent && writers == python::list_writing_threads(*interpreter, memory));
  };
  const Status status = run_while_paused(address_space_.get_target(), list_threads, read, times);
  return memory.is_released() ? make_exited_error() : status;
}

}  // namespace tgfs::process
