// The system calls in which a thread can wait, and the meaning of their arguments.
#pragma once

#include <array>
#include <cstdint>
#include <ctime>
#include <string_view>

#include "provider/unwind/machine_state.h"

namespace tgfs::process {

// How the arguments of a system call name what it waits for.
enum class Shape : uint8_t {
  kDescriptor,
  kPath,
  kPathAt,
  kPoll,
  kSelect,
  kFutex,
  kFileLock,
  kSleep,
  kSignal,
  kChild,
  kCondition,
  kFile,  // They do not name the file.
  kOther
};
enum class TimeoutUnit : uint8_t { kNone, kMilliseconds, kTimespec, kTimeval, kRealtimeDeadline };

struct CallType {
  uint64_t number;
  std::string_view name;
  Shape shape;
  TimeoutUnit timeout_unit = TimeoutUnit::kNone;
  size_t timeout_index = 0;
};

// Returns null for an unknown `number`. For restart_syscall, returns the type of the call that it continues.
const CallType* find_call_type(uint64_t number, const std::array<uint64_t, 6>& arguments);

// Each returns an upper bound of the timeout, or nothing if there is none. `deadline_clock` is empty if the
// timespec at `address` is relative.
std::optional<uint64_t> read_timeout_ms(unwind::Memory& memory, uint64_t address,
                                        std::optional<clockid_t> deadline_clock);
std::optional<uint64_t> read_call_timeout_ms(unwind::Memory& memory, const CallType& type,
                                             const std::array<uint64_t, 6>& arguments);

}  // namespace tgfs::process
