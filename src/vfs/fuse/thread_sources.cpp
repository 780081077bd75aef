#include "vfs/fuse/thread_sources.h"

#include <csignal>

#include "base/common/random_number.h"

namespace tgfs::fuse {
namespace {

// A thread that has read this many groups can remove none.
constexpr size_t kMaxGroupCount = 16384;
// A new thread rarely gets the ID of an old one so soon.
constexpr Duration kExitCheckInterval = std::chrono::milliseconds(500);

size_t hash_text(std::string_view text) { return std::hash<std::string_view>()(text); }

// Returns 0 for a path outside `files/`.
size_t hash_exported_path(std::string_view path) {
  const size_t index = path.find("/files/");
  return index == std::string_view::npos ? 0 : hash_text(path.substr(index));
}

}  // namespace

void ThreadSources::record_merged_read(pid_t thread, std::string_view path) {
  if (thread == 0) return;
  auto& hashes = get_sources(thread).group_hashes;
  if (hashes.size() < kMaxGroupCount) hashes.insert(hash_text(path));
}

void ThreadSources::record_lookup(pid_t thread, std::string_view path) {
  if (thread != 0) get_sources(thread).file_hash = hash_exported_path(path);
}

void ThreadSources::forget_lookup(pid_t thread) {
  if (const auto found = sources_.find(thread); found != sources_.end()) found->second.file_hash = 0;
}

void ThreadSources::forget_file_retry(pid_t thread) {
  if (const auto found = sources_.find(thread); found != sources_.end()) found->second.retried_path.clear();
}

bool ThreadSources::is_file_retry(pid_t thread, std::string_view path) const {
  const auto found = sources_.find(thread);
  return found != sources_.end() && found->second.retried_path == path;
}

uint64_t ThreadSources::record_unlink(pid_t thread, std::string_view path) {
  if (thread == 0) return 0;
  Sources& sources = get_sources(thread);
  sources.unlinked_hash = hash_text(path);
  return sources.undo_id = generate_random_number();
}

uint64_t ThreadSources::take_undo_id(pid_t thread, std::string_view path) {
  const auto found = sources_.find(thread);
  if (found == sources_.end()) return 0;
  const uint64_t undo_id = std::exchange(found->second.undo_id, 0);
  return found->second.unlinked_hash == hash_text(path) ? undo_id : 0;
}

void ThreadSources::record_link(pid_t thread, std::string_view path) {
  if (thread != 0) get_sources(thread).link_path = path;
}

void ThreadSources::forget_link(pid_t thread) {
  if (const auto found = sources_.find(thread); found != sources_.end()) found->second.link_path.clear();
}

bool ThreadSources::is_new_link(pid_t thread, std::string_view path) const {
  const auto found = sources_.find(thread);
  return found != sources_.end() && found->second.link_path == path;
}

Status ThreadSources::check_removal(pid_t thread, std::string_view path) const {
  const auto found = sources_.find(thread);
  if (found == sources_.end()) return {};
  const auto& group_hashes = found->second.group_hashes;
  const size_t file_hash = found->second.file_hash;
  if (group_hashes.contains(hash_text(path)) || group_hashes.size() == kMaxGroupCount)
    return make_error(EPERM,
                      "the thread has read the group, and its merged result is no copy of the members");
  if (file_hash != 0 && file_hash == hash_exported_path(path))
    return make_error(EPERM, "the thread has looked up a member of the group, and has not opened it");
  return {};
}

ThreadSources::Sources& ThreadSources::get_sources(pid_t thread) {
  if (sources_.empty()) timer_->set_expiry(Clock::now() + kExitCheckInterval);
  return sources_[thread];
}

void ThreadSources::forget_exited_threads() {
  absl::erase_if(sources_, [](const auto& entry) { return kill(entry.first, 0) != 0 && errno == ESRCH; });
  if (!sources_.empty()) timer_->set_expiry(Clock::now() + kExitCheckInterval);
}

}  // namespace tgfs::fuse
