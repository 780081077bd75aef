#include "provider/python/runtime.h"

#include <absl/container/flat_hash_set.h>
#include <pthread.h>

#include "provider/arch/abi.h"

namespace tgfs::python {
namespace {

constexpr size_t kMaxInterpreterCount = 256;
constexpr size_t kMaxThreadStateCount = 16384;

uint64_t read_pointer(unwind::Memory& memory, uint64_t address) {
  return memory.read_value<uint64_t>(address).value_or(0);
}

// Returns the nodes of the linked list whose head pointer is at `head_address`.
std::vector<uint64_t> read_list(unwind::Memory& memory, uint64_t head_address, uint64_t next_offset,
                                size_t max_count) {
  std::vector<uint64_t> nodes;
  absl::flat_hash_set<uint64_t> visited;
  for (uint64_t node = read_pointer(memory, head_address);
       node != 0 && nodes.size() < max_count && visited.insert(node).second;
       node = read_pointer(memory, node + next_offset)) {
    nodes.push_back(node);
  }
  return nodes;
}

// The main interpreter is the last.
std::vector<uint64_t> list_interpreters(const Interpreter& interpreter, unwind::Memory& memory) {
  return read_list(memory, interpreter.runtime_address + interpreter.layout.runtime_interpreters,
                   interpreter.layout.interpreter_next, kMaxInterpreterCount);
}

uint64_t find_gil_address(const Interpreter& interpreter, unwind::Memory& memory) {
  const uint64_t main_interpreter = find_main_interpreter(interpreter, memory);
  if (main_interpreter == 0) return 0;
  return interpreter.version.minor < 12
             ? interpreter.runtime_address + interpreter.layout.runtime_gil
             : read_pointer(memory, main_interpreter + interpreter.layout.interpreter_gil);
}

}  // namespace

uint64_t find_main_interpreter(const Interpreter& interpreter, unwind::Memory& memory) {
  const auto interpreters = list_interpreters(interpreter, memory);
  return interpreters.empty() ? 0 : interpreters.back();
}

pid_t read_thread_id(const Interpreter& interpreter, unwind::Memory& memory, uint64_t thread_state) {
  const Version& version = interpreter.version;
  // `native_thread_id` is new in 3.11, whose first releases keep the parent's value after a fork.
  const bool has_native_id = version.minor > 11 || version.micro > 2U;
  const uint64_t address = has_native_id
                               ? thread_state + interpreter.layout.thread_native_id
                               : read_pointer(memory, thread_state + interpreter.layout.thread_pthread) +
                                     arch::kPthreadThreadIdOffset;
  return memory.read_value<pid_t>(address).value_or(0);
}

std::vector<ThreadState> list_thread_states(const Interpreter& interpreter, unwind::Memory& memory) {
  const Layout& layout = interpreter.layout;
  std::vector<ThreadState> states;
  for (const uint64_t owner : list_interpreters(interpreter, memory)) {
    for (const uint64_t address : read_list(memory, owner + layout.interpreter_threads, layout.thread_next,
                                            kMaxThreadStateCount - states.size())) {
      states.push_back({address, read_thread_id(interpreter, memory, address), owner});
    }
  }
  return states;
}

std::optional<Gil> read_gil(const Interpreter& interpreter, unwind::Memory& memory) {
  const Layout& layout = interpreter.layout;
  const uint64_t address = find_gil_address(interpreter, memory);
  if (address == 0) return std::nullopt;
  const auto lock_state = memory.read_value<int32_t>(address + layout.gil_locked);
  if (!lock_state) return std::nullopt;
  Gil gil{.start_address = address + layout.gil_condition};
  gil.end_address = gil.start_address + 2 * (sizeof(pthread_cond_t) + sizeof(pthread_mutex_t));
  if (*lock_state == 1) {
    const pid_t holder_id =
        read_thread_id(interpreter, memory, read_pointer(memory, address + layout.gil_holder));
    if (holder_id > 0) gil.holder_id = holder_id;
  }
  return gil;
}

std::vector<pid_t> list_writing_threads(const Interpreter& interpreter, unwind::Memory& memory) {
  const uint64_t holder =
      read_pointer(memory, find_gil_address(interpreter, memory) + interpreter.layout.gil_holder);
  std::vector<pid_t> thread_ids;
  for (const ThreadState& state : list_thread_states(interpreter, memory)) {
    if (state.address == holder && !interpreter.version.is_free_threaded) return {state.thread_id};
    thread_ids.push_back(state.thread_id);
  }
  return thread_ids;
}

}  // namespace tgfs::python
