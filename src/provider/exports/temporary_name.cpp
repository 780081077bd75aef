#include "provider/exports/temporary_name.h"

#include <condition_variable>
#include <map>
#include <mutex>

namespace tgfs {
namespace {

constexpr auto kRetryInterval = std::chrono::milliseconds(10);

struct Registry {
  std::mutex mutex;
  std::condition_variable has_changed;
  std::map<std::string, InodePointer> directories_by_name;
  size_t orphan_removal_count = 0;  // Of the running ones.
  bool is_closed = false;
};

// Never destroyed, because detached threads use it.
Registry& get_registry() {
  static Registry& registry = *new Registry;
  return registry;
}

void release_name(const std::string& name) {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.directories_by_name.erase(name);
  registry.has_changed.notify_all();
}

// A reserved name may have no file yet: a worker thread is then about to create it, or to release the name.
void remove_file_at_exit(const std::string& name, const Inode& directory, TimePoint deadline) {
  Registry& registry = get_registry();
  while (unlinkat(directory.get_descriptor(), name.c_str(), 0) != 0 && errno == ENOENT &&
         Clock::now() < deadline) {
    std::unique_lock lock(registry.mutex);
    if (registry.has_changed.wait_for(lock, kRetryInterval,
                                      [&] { return !registry.directories_by_name.contains(name); }))
      return;
  }
  if (Clock::now() < deadline) remove_temporary_record(name);
  release_name(name);
}

std::string format_name(uint64_t number) { return fmt::format(".tgfs-{:016x}", number); }

}  // namespace

Result<std::unique_ptr<TemporaryName>> TemporaryName::reserve_in(InodePointer directory) {
  uint64_t random_number = 0;  // Nodes on different hosts may share the directory.
  if (getentropy(&random_number, sizeof random_number) != 0) return make_system_error("getentropy");
  return reserve_text(std::move(directory), format_name(random_number));
}

// The name is reserved after the creation, because its destructor would remove another caller's file.
Result<std::unique_ptr<TemporaryName>> TemporaryName::create_lock(InodePointer directory, uint64_t number) {
  const std::string text = format_name(number);
  const int descriptor = directory->get_descriptor();
  if (!FileDescriptor(
          openat(descriptor, text.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR)))
    return make_system_error("create a lock file");
  auto name = reserve_text(directory, text);
  if (!name) unlinkat(descriptor, text.c_str(), 0);
  return name;
}

bool TemporaryName::has_lock(const Inode& directory, uint64_t number) {
  struct statx status {};
  return statx(directory.get_descriptor(), format_name(number).c_str(),
               AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_NLINK, &status) == 0 &&
         status.stx_nlink > 0;
}

Result<std::unique_ptr<TemporaryName>> TemporaryName::reserve_text(InodePointer directory, std::string text) {
  Registry& registry = get_registry();
  std::unique_lock lock(registry.mutex);
  if (registry.is_closed) return make_error(ESHUTDOWN, "the session is ending");
  registry.directories_by_name[text] = directory;
  lock.unlock();
  return std::unique_ptr<TemporaryName>(new TemporaryName(std::move(directory), std::move(text)));
}

TemporaryName::TemporaryName(InodePointer directory, std::string text)
    : directory_(std::move(directory)), text_(std::move(text)), record_(std::in_place, *directory_, text_) {}

TemporaryName::~TemporaryName() {
  unlinkat(directory_->get_descriptor(), text_.c_str(), 0);
  record_.reset();
  release_name(text_);
}

void start_orphan_removal() {
  if (!has_temporary_records()) return;
  Registry& registry = get_registry();
  std::unique_lock lock(registry.mutex);
  ++registry.orphan_removal_count;
  lock.unlock();
  run_detached([&registry] {
    remove_orphaned_files();
    const std::scoped_lock end_lock(registry.mutex);
    --registry.orphan_removal_count;
    registry.has_changed.notify_all();
  });
}

void remove_temporary_files(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  start_orphan_removal();
  Registry& registry = get_registry();
  std::unique_lock lock(registry.mutex);
  registry.is_closed = true;
  const auto entries = registry.directories_by_name;
  lock.unlock();
  for (const auto& entry : entries)
    run_detached([entry, deadline] { remove_file_at_exit(entry.first, *entry.second, deadline); });
  lock.lock();
  registry.has_changed.wait_until(lock, deadline, [&] {
    return registry.directories_by_name.empty() && registry.orphan_removal_count == 0;
  });
}

}  // namespace tgfs
