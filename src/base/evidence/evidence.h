// The contents of the files `wait` and `evidence`. Node servers write them, and the diagnosis reads them.
// They hold no address, PID or counter of a process, so that ranks in the same state have equal text.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/common/error.h"

namespace tgfs::evidence {

enum class WaitKind : uint8_t {
  kNone,  // The thread is runnable.
  kStopped,
  kSleep,
  kSignal,
  kMutex,
  kJoin,
  kGil,
  kCondition,  // Any futex without a known owner: a condition variable, semaphore or barrier.
  kChild,
  kPipe,
  kSocket,
  kConnection,  // A listening socket.
  kTerminal,
  kFile,
  kFileLock,
  kEvent,  // An eventfd, timerfd or similar descriptor.
  kOther
};

// The owner of a lock, or the holder of the other end of a pipe or socket.
struct Peer {
  // Of several holders, the one with the last kind is the likely peer.
  enum class Kind : uint8_t {
    kUnknown,
    kThread,        // `number` is the index of a thread of the same process.
    kExitedThread,  // Or a thread of the parent, if the lock was held during a fork.
    kOtherHost,
    kOtherProcess,
    kSelf,
    kRelativeRank,  // `number` is the peer's rank minus this rank, so that neighbors in a ring merge.
    kRank,          // Only rank 0, which often has every rank as its peer.
    kParent,
    kChild
  };

  Kind kind = Kind::kUnknown;
  int64_t number = 0;

  bool is_rank() const { return kind == Kind::kRank || kind == Kind::kRelativeRank; }
  auto operator<=>(const Peer&) const = default;
};

struct Wait {
  WaitKind kind = WaitKind::kNone;
  std::string system_call;
  std::string object;  // A path, an address or a signal, without control characters.
  Peer peer;
  std::optional<uint64_t> timeout_ms;  // An upper bound of the remaining time.

  auto operator<=>(const Wait&) const = default;
};

// What the registers, stack and Python variables of a thread's own frames did during the observation.
enum class Activity : uint8_t {
  kUnknown,  // There are too few comparable samples.
  kIdle,     // It stayed in one wait.
  kRepeats,  // It ran, and returned to the same values.
  kChanges,  // The same, but for one counter.
  kAdvances
};

// How the rest of the process's memory differed when a thread returned to the same frames. kCounters have one
// step.
enum class MemoryChange : uint8_t { kUnknown, kPending, kNone, kCounters, kIntegers, kOther };

// An amount of data. kLittle is no more than the messages of a retry loop.
enum class Volume : uint8_t { kNone, kUnknown, kLittle, kBulk };

struct Thread {
  std::optional<uint32_t> child_index;  // Empty for a thread of the process itself.
  uint32_t index = 0;
  bool is_orphan = false;             // It is of a command that the rank has left in the background.
  bool has_uncertain_origin = false;  // The rank's script or a neighbor may have left that command.
  bool is_unconnected =
      false;  // That command mostly sleeps or has left the rank's session, and has no channel to it.
  Activity activity = Activity::kUnknown;
  MemoryChange memory_change = MemoryChange::kUnknown;
  uint32_t memory_read_count = 0;  // `memory_change` covers this many of the latest reads.
  Volume moved_data = Volume::kNone;
  bool is_busy = false;             // It computed in most samples, in contrast to waiting or polling.
  bool is_library_thread = false;   // It has only frames of installed libraries.
  bool is_awaited_at_exit = false;  // It is a Python thread that is no daemon.
  bool has_outside_peer = false;   // Beside `wait.peer`, it awaits a descriptor that the job may not control.
  bool has_pending_timer = false;  // The observation has not outlasted its timeout.
  bool may_have_deadline = false;  // Its loop reads a clock or awaits an alarm, or that is unknown.
  bool handles_signals = false;    // It waits for a signal, and one from a user would end the wait.
  bool may_await_shared_memory = false;  // Another process may end its wait or loop through shared memory.
  bool makes_system_calls = false;       // In its busy loop.
  bool has_counter =
      false;  // A Python variable of this library thread has changed, and only in one direction.
  uint32_t program_frame_count = 0;  // This many outer frames are no communication call, despite their names.
  Wait wait;
  std::string location;             // The innermost frame of the program, or else of an installed library.
  std::string library_location;     // The innermost frame of an installed library that `location` has called.
  std::vector<std::string> frames;  // Outermost first.
  std::vector<std::string> loop_locations;  // The other locations of a thread that repeats.

  auto operator<=>(const Thread&) const = default;
};

// A process and its descendants.
struct Evidence {
  Volume traffic = Volume::kNone;  // Through the process's TCP sockets and shared memory.
  std::vector<Thread> threads;     // The main thread comes first.
  // A thread or child has started or exited, or a child has moved data, so `threads` lacks some of the work.
  bool has_unobserved_work = false;
  bool has_unobserved_orphan_work = false;       // The same for the commands in the background.
  bool has_unobserved_unconnected_work = false;  // And for those with `is_unconnected`.

  auto operator<=>(const Evidence&) const = default;
};

std::string_view get_activity_name(Activity activity);
// Returns `thread 1`, or `child 0 thread 1`.
std::string format_thread_name(const Thread& thread);
// Appends indented `NAME: value` lines.
void append_wait(std::string& text, const Wait& wait);
// Adds a frame to the last thread of a text from format_evidence.
void append_frame(std::string& text, std::string_view frame);
std::string format_evidence(const Evidence& evidence);
// Ignores unknown fields. Returns EBADMSG for an unknown value, or without a thread.
Result<Evidence> parse_evidence(std::string_view text);

}  // namespace tgfs::evidence
