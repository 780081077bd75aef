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
  kChanges,  // The same, but for a counter.
  kAdvances
};

// An amount of data or work. kLittle is no more than that of a retry loop or a heartbeat.
enum class Volume : uint8_t { kNone, kLittle, kBulk };

// What may end a thread's wait, apart from its timeout, its peer and the other listed threads.
enum class HiddenWaker : uint8_t {
  kNone,
  kSignalHandler,
  kSharedMemory,  // Another process, through a semaphore or condition that they share.
  kTimer,         // A POSIX timer of the process.
  kThread,   // A thread of the process that is not listed: of a library, or one that has started or exited.
  kLibrary,  // The code of another library than MPI, which runs within the call.
  kLease,    // The expiry of the leases that keep the process stopped.
  kDevice    // A GPU that the process has opened. It can write to the process's memory.
};

struct Thread {
  std::optional<uint32_t> child_index;  // Empty for a thread of the process itself.
  uint32_t index = 0;
  bool is_orphan = false;  // Its process has the rank's variables, but is no descendant.
  // Its process only shares the process group of the rank's launcher, which may have started it.
  bool has_unknown_owner = false;
  // Its process has a UDP socket, and the network namespace sends datagrams at least half as often as it
  // wakes.
  bool may_send_datagrams = false;
  Activity activity = Activity::kUnknown;
  Volume moved_data = Volume::kNone;
  bool is_busy = false;            // It computed in most samples, in contrast to waiting or polling.
  bool is_library_thread = false;  // It has only frames of installed libraries.
  bool has_pending_timer = false;  // The observation has not outlasted its timeout.
  HiddenWaker hidden_waker = HiddenWaker::kNone;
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
  Volume traffic = Volume::kNone;        // Through the process's TCP sockets, files and shared memory.
  std::vector<Thread> threads;           // The main thread comes first.
  Volume unlisted_work = Volume::kNone;  // Of exited threads and children, and the traffic of children.
  // The address from which a TCP connection request has had no response in the last two reads.
  std::string unanswered_address;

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
