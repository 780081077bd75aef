#include "vfs/fuse/call_tracker.h"

#include <array>

namespace tgfs::fuse {
namespace {

// Returns an empty text if the thread has exited.
std::optional<std::string> read_prefix(const FileDescriptor& file) {
  std::array<char, 128> buffer{};
  const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), 0);
  if (size < 0) return errno == ESRCH ? std::optional(std::string()) : std::nullopt;
  return std::string(buffer.data(), size);
}

// Omits the counters of storage, which a page fault changes within a call.
std::optional<std::string> read_counters(const FileDescriptor& io_file) {
  const std::optional<std::string> text = read_prefix(io_file);
  return text ? std::optional(text->substr(0, text->find("\nread_"))) : std::nullopt;
}

}  // namespace

std::optional<CallTracker> CallTracker::track_call(pid_t thread) {
  const auto open_thread_file = [thread](std::string_view name) {
    return FileDescriptor(
        open(fmt::format("/proc/{0}/task/{0}/{1}", thread, name).c_str(), O_RDONLY | O_CLOEXEC));
  };
  CallTracker tracker;
  tracker.io_file_ = open_thread_file("io");
  tracker.maps_file_ = open_thread_file("maps");
  tracker.counters_ = read_counters(tracker.io_file_).value_or("");
  if (!tracker.maps_file_ || tracker.counters_.empty()) return std::nullopt;
  return tracker;
}

CallState CallTracker::read_state() const {
  const std::optional<std::string> counters = read_counters(io_file_);
  const std::optional<std::string> maps = read_prefix(maps_file_);
  if ((counters && counters->empty()) || (maps && maps->empty())) return CallState::kCallerExited;
  if (!counters || !maps) return CallState::kUnknown;
  return counters == counters_ ? CallState::kPending : CallState::kReturned;
}

}  // namespace tgfs::fuse
