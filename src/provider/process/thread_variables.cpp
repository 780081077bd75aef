#include "provider/process/thread_variables.h"

#include <sys/syscall.h>

#include "provider/symbols/thread_storage.h"

namespace tgfs::process {
namespace {

constexpr int kMaxCaptureCount = 8;

}  // namespace

// glibc registers a list that is inside the thread's descriptor. On x86-64, the thread pointer
// is the address of that descriptor, whose first and third words point to it. Elsewhere, this check fails.
std::optional<uint64_t> find_thread_pointer(unwind::Memory& memory, pid_t thread_id) {
  constexpr uint64_t kListOffset = arch::kPthreadThreadIdOffset + 16;
  uint64_t list = 0;
  size_t size = 0;
  if (syscall(SYS_get_robust_list, thread_id, &list, &size) != 0) return std::nullopt;
  const uint64_t descriptor = list - kListOffset;
  const auto words = memory.read_value<std::array<uint64_t, 3>>(descriptor);
  return words && (*words)[0] == descriptor && (*words)[2] == descriptor ? std::optional(descriptor)
                                                                         : std::nullopt;
}

std::string read_program_path(const Process& process) {
  const std::string path = process.read_link("exe");
  return get_file_path(
      {.path = path.empty() ? process.read_link(find_memory_directory(process) + "exe") : path});
}

symbols::VariableBinder make_binder(AddressSpace& address_space, pid_t thread_id,
                                    std::optional<uint64_t> thread_pointer) {
  const auto find_storage = [=, &address_space](const unwind::LoadedFile& file) -> std::optional<uint64_t> {
    unwind::Memory& memory = address_space.get_memory();
    const auto pointer = thread_pointer ? thread_pointer : find_thread_pointer(memory, thread_id);
    if (!pointer) return std::nullopt;
    const auto files = address_space.list_files([](std::string_view path) {
      return get_file_name(path).starts_with("libc.so") || get_file_name(path).starts_with("ld-");
    });
    const std::string program_path = read_program_path(*address_space.get_target().process);
    return symbols::ThreadStorage{memory, address_space.get_code_memory(), files, program_path, *pointer}
        .find_block(file);
  };
  return symbols::VariableBinder(address_space.get_code_memory(), find_storage);
}

symbols::FrameFilter PythonProcess::get_frame_filter() const {
  if (!installation) return {};
  return std::bind_front(&python::Installation::is_runtime_frame, installation);
}

Result<PythonProcess> examine_python_objects(const VariableRead& read, const QueryContext& queries,
                                             const PythonCapture::ObjectHook& hook) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  address_space->get_complete_layout();
  PythonCapture capture(*address_space);
  return capture.read_objects(hook, queries.get_times(), read.thread.id).map([&] {
    return PythonProcess{capture.get_installation(),
                         !python::is_interpreter_path(read_program_path(*read.process))};
  });
}

Result<std::shared_ptr<ThreadVariables>> ThreadVariables::open(const VariableRead& read,
                                                               symbols::FrameFilter hides_frame) {
  return open_address_space(*read.process, *read.modules).map([&](AddressSpace&& address_space) {
    return std::make_shared<ThreadVariables>(read, std::move(address_space), std::move(hides_frame));
  });
}

ThreadVariables::ThreadVariables(VariableRead read, AddressSpace&& address_space,
                                 symbols::FrameFilter hides_frame)
    : read_(std::move(read)),
      hides_frame_(std::move(hides_frame)),
      address_space_(std::move(address_space)),
      copy_(address_space_.get_memory(), RemoteMemory::kPageBytes),
      accepts_sample_(find_thread_pointer(address_space_.get_memory(), read_.thread.id).has_value()) {}

Status ThreadVariables::examine_frames(QueryContext& queries,
                                       absl::FunctionRef<void(symbols::FrameVariables&)> examine) {
  for (bool needs_capture = !thread_ || symbols::have_rules_arrived(queries, missing_rules_);;
       needs_capture = true) {
    if (Status status = needs_capture ? capture_thread(queries) : Status(); !status || !thread_)
      return status;
    const ThreadSnapshot& snapshot = thread_->snapshot;
    symbols::FrameVariables frames(
        {thread_->stack.frames, snapshot.vector_registers, copy_, address_space_, hides_frame_},
        make_binder(address_space_, snapshot.thread_id, snapshot.thread_pointer), queries);
    examine(frames);
    const bool is_sample = !snapshot.stopped_registers && !snapshot.blocked_context;
    if (is_sample && (copy_.has_missed() || copy_.has_missed_red_zone() || frames.has_unavailable_value())) {
      accepts_sample_ = false;
      continue;
    }
    // Variables of a large frame, static ones and the heap lie beyond the first copy. The next copy includes
    // them.
    if (!copy_.has_missed() || miss_count_ == kMaxCaptureCount) return copy_.get_status();
    ++miss_count_;
  }
}

bool ThreadVariables::request_all_registers() {
  if (!thread_ || thread_->snapshot.thread_pointer || interrupts_sleep_) return false;
  interrupts_sleep_ = true;
  accepts_sample_ = false;
  discard_capture();
  return true;
}

Status ThreadVariables::capture_thread(QueryContext& queries) {
  symbols::QueriedRules rules(queries);
  address_space_.set_file_rule_source(&rules);
  const SnapshotHook hook = [this](const ThreadSnapshot& snapshot) {
    copy_.copy_stack(snapshot.registers[unwind::kStackPointer].value_or(0));
  };
  auto threads = capture_threads(address_space_, ThreadSelection::kMain, hook,
                                 {.thread_id = read_.thread.id,
                                  .keeps_registers = true,
                                  .sample_copy = accepts_sample_ ? &copy_ : nullptr,
                                  .interrupts_sleep = interrupts_sleep_,
                                  .deadline = queries.get_times().deadline});
  address_space_.set_file_rule_source(nullptr);
  missing_rules_ = rules.take_missing_addresses();
  if (miss_count_ == kMaxCaptureCount) copy_.freeze();
  if (Status status = check_thread(*read_.process, read_.thread); !status) return status;
  return threads.map(
      [this](std::vector<CapturedThread>& captured) { thread_ = std::move(captured.front()); });
}

}  // namespace tgfs::process
