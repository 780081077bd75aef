// The native variables of one thread, for `variables` and `values/`.
#pragma once

#include "provider/process/capture/python_capture.h"
#include "provider/process/variables.h"
#include "provider/symbols/frame_variables.h"

namespace tgfs::process {

std::string read_program_path(const Process& process);

// Needs no stop, but works only on x86-64.
std::optional<uint64_t> find_thread_pointer(unwind::Memory& memory, pid_t thread_id);

// `thread_pointer` is known only for a thread that was stopped. The result refers to `address_space`.
symbols::VariableBinder make_binder(AddressSpace& address_space, pid_t thread_id,
                                    std::optional<uint64_t> thread_pointer = {});

struct PythonProcess {
  std::shared_ptr<const python::Installation> installation;
  bool is_embedded = false;  // The executable is not the interpreter.

  // Selects the interpreter's own frames.
  symbols::FrameFilter get_frame_filter() const;
};

// Calls `hook` with the frames of `read.thread`, if the process has a supported interpreter.
Result<PythonProcess> examine_python_objects(const VariableRead& read, const QueryContext& queries,
                                             const PythonCapture::ObjectHook& hook);

// Keeps one capture while the answers arrive. A running thread would be at a new address in the next.
class ThreadVariables {
 public:
  static Result<std::shared_ptr<ThreadVariables>> open(const VariableRead& read,
                                                       symbols::FrameFilter hides_frame);
  ThreadVariables(VariableRead read, AddressSpace&& address_space, symbols::FrameFilter hides_frame);

  // Calls `examine` until all the memory that it has read is from the instant of the capture.
  Status examine_frames(QueryContext& queries, absl::FunctionRef<void(symbols::FrameVariables&)> examine);
  // Whether the last call has needed more memory than a capture copies.
  bool is_copy_full() const { return copy_.is_full(); }
  bool is_stack_complete() const { return thread_ && thread_->stack.is_complete; }
  std::optional<uint64_t> get_thread_pointer() const {
    return thread_ ? thread_->snapshot.thread_pointer : std::nullopt;
  }
  void discard_capture() { thread_.reset(); }
  // Linux shows few registers of a sleeping thread. Returns true if the next capture may have more: it
  // interrupts the thread if its system call is proven to restart.
  bool request_all_registers();

 private:
  Status capture_thread(QueryContext& queries);

  const VariableRead read_;
  const symbols::FrameFilter hides_frame_;
  AddressSpace address_space_;
  StackCopy copy_;
  // A stop can divert a signal, so a running thread is stopped only if a sample lacks something.
  bool accepts_sample_;
  std::optional<CapturedThread> thread_;
  symbols::CodeAddresses missing_rules_;
  int miss_count_ = 0;
  bool interrupts_sleep_ = false;
};

}  // namespace tgfs::process
