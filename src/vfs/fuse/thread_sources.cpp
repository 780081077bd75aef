#include "vfs/fuse/thread_sources.h"

#include <csignal>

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

Status ThreadSources::check_removal(pid_t thread, std::string_view path) const {
  const auto found = sources_.find(thread);
  if (found == sources_.end()) return {};
  const auto& [group_hashes, file_hash, retried_path] = found->second;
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
