// What a blocked thread waits for, from its system call and the objects that the arguments name.
#pragma once

#include <array>

#include "provider/process/evidence/descriptor_waits.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

struct SystemCall {
  uint64_t number = 0;
  std::array<uint64_t, 6> arguments{};
};

// The futexes of an interpreter's global lock, and the index of the thread that holds it.
struct InterpreterLock {
  uint64_t start_address = 0;
  uint64_t end_address = 0;
  std::optional<size_t> holder_index;
};

// Serves one read of one process.
class WaitInspector {
 public:
  // `thread_ids` are those that the process itself sees, by thread index. The arguments outlive it.
  WaitInspector(const Process& process, unwind::Memory& memory, std::span<const pid_t> thread_ids,
                const InterpreterLock& interpreter_lock, ChannelScanner& channels,
                const PeerResolver& resolve_peer)
      : process_(process),
        memory_(memory),
        thread_ids_(thread_ids),
        interpreter_lock_(interpreter_lock),
        resolve_peer_(resolve_peer),
        descriptors_(process, channels, resolve_peer) {}

  // `state` is the thread's letter in /proc. `call` is empty outside a system call.
  evidence::Wait describe_wait(char state, const std::optional<SystemCall>& call);
  // As DescriptorInspector::take_byte_count.
  uint64_t take_byte_count() { return descriptors_.take_byte_count(); }

 private:
  evidence::Wait describe_system_call(const SystemCall& call);
  evidence::Wait describe_futex(const SystemCall& call);
  evidence::Peer find_lock_owner(pid_t owner_id) const;
  std::vector<int> read_poll_descriptors(const SystemCall& call);
  std::vector<int> read_select_descriptors(const SystemCall& call);
  std::string read_path(uint64_t address);
  std::string read_stop_signal() const;

  const Process& process_;
  unwind::Memory& memory_;
  std::span<const pid_t> thread_ids_;
  const InterpreterLock& interpreter_lock_;
  const PeerResolver& resolve_peer_;
  DescriptorInspector descriptors_;
};

}  // namespace tgfs::process
