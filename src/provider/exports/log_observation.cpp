#include "provider/exports/log_observation.h"

#include <sys/inotify.h>

#include <array>
#include <csignal>

namespace tgfs {

// The kernel grants a read lease only without writers. An open for writing during the lease sends a signal,
// and SIGURG is ignored.
Writers find_writers(const Inode& inode, Blocking blocking) {
  if (inode.is_shared()) return Writers::kUnknown;
  const Result<FileDescriptor> file = inode.open_file(O_RDONLY, blocking);
  if (!file || fcntl(file->get(), F_SETSIG, SIGURG) != 0) return Writers::kUnknown;
  if (fcntl(file->get(), F_SETLEASE, F_RDLCK) != 0)
    return errno == EAGAIN ? Writers::kSome : Writers::kUnknown;
  fcntl(file->get(), F_SETLEASE, F_UNLCK);
  return Writers::kNone;
}

// The close waits for the kernel's readers of the watch.
NameWatch::~NameWatch() {
  if (inotify_) run_detached([descriptor = inotify_.release()] { close(descriptor); });
}

void NameWatch::watch_location(const Location& location) {
  const InodePointer directory = location.parent ? location.parent->inode : nullptr;
  int id = -1;
  if (directory && !directory->is_shared()) {
    if (!inotify_) inotify_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    const std::string path = fmt::format("/proc/self/fd/{}", directory->get_descriptor());
    // The kernel merges equal consecutive events, so the departures must separate the arrivals.
    id = inotify_add_watch(inotify_.get(), path.c_str(), IN_CREATE | IN_MOVE | IN_DELETE);
  }
  if (watch_id_ >= 0 && watch_id_ != id) inotify_rm_watch(inotify_.get(), watch_id_);
  watch_id_ = id;
  name_ = location.name;
}

int NameWatch::take_arrival_count() {
  int count = 0;
  alignas(inotify_event) std::array<char, 4096> buffer{};
  for (ssize_t size = 0; inotify_ && (size = read(inotify_.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* const event = reinterpret_cast<const inotify_event*>(&buffer[offset]);
      if ((event->mask & IN_Q_OVERFLOW) != 0) count += 2;
      if (event->wd == watch_id_ && event->len > 0 && event->name == name_ &&
          (event->mask & (IN_CREATE | IN_MOVED_TO)) != 0)
        ++count;
      offset += static_cast<ssize_t>(sizeof(inotify_event) + event->len);
    }
  }
  return count;
}

}  // namespace tgfs
