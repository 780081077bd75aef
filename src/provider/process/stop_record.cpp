#include "provider/process/stop_record.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/common/digest.h"
#include "provider/process/stop_hold.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {
namespace {

constexpr uint64_t kResumedFlag = uint64_t{1} << 63U;
// Starts an entry that names the writer's PID namespace, outside which its keys mean other processes.
constexpr uint64_t kNamespacePrefix = uint64_t{UINT32_MAX} << 32U;

uint64_t get_namespace_entry() {
  struct stat status {};
  return kNamespacePrefix | (stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0);
}

// A record of release 0.3.0 names no namespace.
bool is_from_other_namespace(std::vector<uint64_t> entries) {
  std::erase_if(entries, [](uint64_t entry) { return entry < kNamespacePrefix; });
  return !entries.empty() && std::ranges::count(entries, get_namespace_entry()) == 0;
}

std::string get_path_prefix() { return fmt::format("/tmp/tgfs-stopped-{}-", geteuid()); }

std::vector<uint64_t> read_entries(const FileDescriptor& file) {
  std::vector<uint64_t> entries;
  std::array<uint64_t, 512> buffer;
  for (ssize_t size = 0; (size = ::read(file.get(), buffer.data(), sizeof buffer)) > 0;)
    entries.insert(entries.end(), buffer.begin(), buffer.begin() + size / sizeof(uint64_t));
  return entries;
}

bool is_resource_error(int code) { return code == EMFILE || code == ENFILE || code == ENOMEM; }

}  // namespace

StopRecord::StopRecord(std::string_view server_id, uint64_t incarnation) : incarnation_(incarnation) {
  // A process key is unique only within one boot. TMPDIR is ignored, because a restart may change it.
  const std::string boot_id = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  path_ = fmt::format("{}{:x}", get_path_prefix(), compute_digest(boot_id + std::string(server_id)).low);
}

FileDescriptor StopRecord::open_file(int flags) const {
  FileDescriptor file(::open(path_.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status {};
  const bool is_private = file && fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                          status.st_uid == geteuid() && status.st_nlink == 1 &&
                          (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  if (file && !is_private) errno = EACCES;
  return is_private ? std::move(file) : FileDescriptor();
}

std::vector<uint64_t> StopRecord::load_entries() const { return read_entries(open_file(O_RDONLY)); }

std::optional<std::set<uint64_t>> StopRecord::try_load_keys() const {
  const FileDescriptor file = open_file(O_RDONLY);
  if (!file && is_resource_error(errno)) return std::nullopt;
  std::set<uint64_t> keys;
  for (const uint64_t entry : read_entries(file)) {
    keys.erase(entry & ~kResumedFlag);
    if ((entry & kResumedFlag) == 0) keys.insert(entry);
  }
  return keys;
}

std::vector<StopRecord> StopRecord::list_records(Duration max_age) {
  struct Cache {
    std::mutex mutex;
    std::vector<StopRecord> records;
    TimePoint update_time;
  };
  static auto* const cache = new Cache();  // Blocked threads may outlive static destructors.
  const std::lock_guard lock(cache->mutex);
  if (Clock::now() - cache->update_time < max_age) return cache->records;
  cache->records.clear();
  const std::string prefix = get_path_prefix();
  StopRecord record;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/tmp", error), end; entry != end; entry.increment(error)) {
    record.path_ = entry->path();
    if (record.path_.starts_with(prefix)) cache->records.push_back(record);
  }
  cache->update_time = Clock::now();
  return cache->records;
}

std::optional<StopRecord> StopRecord::find_record(uint64_t incarnation) {
  if (incarnation == 0) return std::nullopt;
  for (const StopRecord& record : list_records()) {
    if (std::ranges::count(record.load_entries(), incarnation | kResumedFlag) > 0) return record;
  }
  return std::nullopt;
}

std::vector<StopRecord> StopRecord::find_other_records(uint64_t key, Duration max_age) const {
  std::vector<StopRecord> records = list_records(max_age);
  std::erase_if(records, [&](const StopRecord& other) {
    return other.path_ == path_ || !other.load_keys().contains(key) ||
           is_from_other_namespace(other.load_entries());
  });
  return records;
}

bool StopRecord::is_in_other_record(uint64_t key, Duration max_age) const {
  return !find_other_records(key, max_age).empty();
}

void StopRecord::remove_from_other_records(uint64_t key) const {
  for (const StopRecord& other : find_other_records(key, kMaxListingAge))
    std::ignore = other.save_key(key, /*is_stopped=*/false);
}

Status StopRecord::adopt_record(const StopRecord& previous) const {
  for (const uint64_t key : previous.load_keys()) {
    if (Status saved = save_key(key, /*is_stopped=*/true); !saved) return saved;
  }
  if (previous.path_ != path_) previous.discard(/*should_resume=*/false);
  return {};
}

bool StopRecord::overwrite_key(uint64_t key) const {
  const FileDescriptor file = open_file(O_RDWR);
  const uint64_t removal = key | kResumedFlag;
  off_t offset = 0;
  for (const uint64_t entry : read_entries(file)) {
    if (entry == key && pwrite(file.get(), &removal, sizeof removal, offset) != sizeof removal) return false;
    offset += sizeof entry;
  }
  return static_cast<bool>(file);
}

Status StopRecord::save_key(uint64_t key, bool is_stopped) const {
  // To load_keys, the namespace and the incarnation are removals of keys that no process has.
  std::vector<uint64_t> entries;
  if (is_stopped) entries.push_back(get_namespace_entry());
  if (is_stopped && incarnation_ != 0) entries.push_back(incarnation_ | kResumedFlag);
  entries.push_back(is_stopped ? key : key | kResumedFlag);  // Last, so that a short write omits it.
  const auto size = static_cast<ssize_t>(std::span(entries).size_bytes());
  const FileDescriptor file = open_file(O_WRONLY | O_APPEND | (is_stopped ? O_CREAT : 0));
  if (file && (::write(file.get(), entries.data(), size) == size || (!is_stopped && overwrite_key(key))))
    return {};
  return make_system_error("'stop' needs a record, unlike 'stop_for': cannot write " + path_);
}

void StopRecord::discard(bool should_resume) const {
  const auto keys = should_resume ? try_load_keys() : std::set<uint64_t>();
  bool is_complete = keys.has_value();
  for (const uint64_t key : keys.value_or(std::set<uint64_t>())) {
    auto hold = Process::reopen(key & ~kSignaledFlag).and_then([](const ProcessPointer& process) {
      return StopHold::create(process, StopHold::Origin::kExistingStop, kNever);
    });
    is_complete &= hold || !is_resource_error(hold.error().code);
    if (!hold || ((key & kSignaledFlag) != 0 && !has_stopped_itself((*hold)->get_process()))) continue;
    const auto state_lock = lock_stop_state((*hold)->get_process());
    if (!is_in_other_record(key & ~kSignaledFlag, kMaxListingAge)) (*hold)->end_hold();
    // Under the lock, so that the next session to let go finds no trace of this one.
    std::ignore = save_key(key, /*is_stopped=*/false);
    hold->reset();
  }
  if (is_complete && open_file(O_RDONLY)) unlink(path_.c_str());
}

}  // namespace tgfs::process
