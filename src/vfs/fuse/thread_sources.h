// Refuses the removals and renames of a group that ordinary programs make as one step of a copy, and that
// would lose the members' contents. See journal/name-changes.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <string>

#include "runtime/transport/event_loop.h"

namespace tgfs::fuse {

// Remembers, until each thread exits, the exported files that it may be copying. Thread 0 is an unknown
// caller.
class ThreadSources {
 public:
  explicit ThreadSources(EventLoop& loop) : timer_(loop.create_timer([this] { forget_exited_threads(); })) {}

  // `path` is a group of exported files. `sed -i` and `mv` to another file system would replace or remove it
  // next.
  void record_merged_read(pid_t thread, std::string_view path);
  // `path` is a single file. `install` would remove the destination, which can include that file, before it
  // opens it.
  void record_lookup(pid_t thread, std::string_view path);
  void forget_lookup(pid_t thread);
  // Until its next open, the thread's lookups of the group `path` give a file. See open_directory.
  void record_file_retry(pid_t thread, std::string_view path) { get_sources(thread).retried_path = path; }
  void forget_file_retry(pid_t thread);
  bool is_file_retry(pid_t thread, std::string_view path) const;
  // `path` is a group that the thread unlinks. Returns the NameChange::undo_id for that.
  uint64_t record_unlink(pid_t thread, std::string_view path);
  // Called for each open for writing. Returns that ID if `path` is that of the thread's latest unlink, or
  // else 0.
  uint64_t take_undo_id(pid_t thread, std::string_view path);
  // A group shows a symbolic link as its target. But `cp -a` and `tar` next set the time of the link that
  // they have made, so it stays a link for their thread, until that follows it or changes another name.
  void record_link(pid_t thread, std::string_view path);
  void forget_link(pid_t thread);
  bool is_new_link(pid_t thread, std::string_view path) const;
  // `path` is a group that `thread` unlinks, renames or replaces by a rename.
  Status check_removal(pid_t thread, std::string_view path) const;

 private:
  struct Sources {
    absl::flat_hash_set<size_t> group_hashes;
    size_t file_hash = 0;  // Of the latest lookup's path below `files/`, until an open or a removal.
    std::string retried_path;
    std::string link_path;
    size_t unlinked_hash = 0;
    uint64_t undo_id = 0;
  };

  Sources& get_sources(pid_t thread);
  void forget_exited_threads();

  absl::flat_hash_map<pid_t, Sources> sources_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tgfs::fuse
