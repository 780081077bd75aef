// The interpreters, thread states and GIL of a CPython runtime.
#pragma once

#include <sys/types.h>

#include "provider/python/layout.h"

namespace tgfs::python {

// A thread has one PyThreadState for each interpreter that it has entered.
struct ThreadState {
  uint64_t address = 0;
  pid_t thread_id = 0;  // In the PID namespace of the process.
  uint64_t interpreter_state = 0;
};

// Returns the PyInterpreterState of the main interpreter, or 0 if the runtime is not initialized.
uint64_t find_main_interpreter(const Interpreter& interpreter, unwind::Memory& memory);

// Other threads may change the lists meanwhile, so check a result with read_thread_id before using it.
std::vector<ThreadState> list_thread_states(const Interpreter& interpreter, unwind::Memory& memory);

// Returns the ID of the thread that owns `thread_state`, in the PID namespace of the process, or 0.
pid_t read_thread_id(const Interpreter& interpreter, unwind::Memory& memory, uint64_t thread_state);

// The GIL of the main interpreter.
struct Gil {
  std::optional<pid_t> holder_id;  // Empty if the GIL is free or disabled.
  // The addresses of its mutexes and condition variables. A thread that waits for the GIL is blocked on a
  // futex in [start_address, end_address).
  uint64_t start_address = 0;
  uint64_t end_address = 0;
};

// `holder_id` is in the PID namespace of the process. Returns nothing if the runtime is not initialized.
std::optional<Gil> read_gil(const Interpreter& interpreter, unwind::Memory& memory);

// Returns the IDs of the threads that can change objects before this list changes: the last holder of the
// GIL, or in a free-threaded build all of them.
std::vector<pid_t> list_writing_threads(const Interpreter& interpreter, unwind::Memory& memory);

}  // namespace tgfs::python
