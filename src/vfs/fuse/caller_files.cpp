#include "vfs/fuse/caller_files.h"

#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <filesystem>
#include <sstream>
#include <thread>

#include "base/common/file_descriptor.h"
#include "base/common/file_version.h"
#include "base/common/parsing.h"
#include "provider/exports/local_mounts.h"

namespace tgfs::fuse {
namespace {

constexpr Duration kInspectionTimeout = std::chrono::seconds(2);

struct CallerDescriptor {
  std::filesystem::path link_path;  // /proc/PID/fd/NUMBER
  std::string target;

  // The mount point may differ in the caller's mount namespace. A later lookup marks a file as deleted.
  bool has_path(const std::string& path) const {
    return target.ends_with(path) || target.ends_with(path + " (deleted)");
  }

  std::optional<uint64_t> read_field(std::string_view label, int base) const {
    const std::string text =
        read_file(link_path.parent_path().parent_path() / "fdinfo" / link_path.filename()).value_or("");
    const size_t index = text.find(label);
    if (index == std::string::npos) return std::nullopt;
    return parse_leading_number(std::string_view(text).substr(index + label.size()), base);
  }

  std::optional<uint64_t> read_position() const { return read_field("pos:\t", 10); }
};

// readlink sends no request to a file system.
std::vector<CallerDescriptor> list_descriptors(pid_t thread) {
  std::vector<CallerDescriptor> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread), error), end;
       entry != end; entry.increment(error)) {
    std::string target = std::filesystem::read_symlink(entry->path(), error);
    if (target.starts_with('/')) descriptors.push_back({entry->path(), std::move(target)});
  }
  return descriptors;
}

// Returns each path on a mount that `descriptor` may refer to, the longest first.
std::vector<std::string_view> list_mount_paths(const CallerDescriptor& descriptor) {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  std::string_view target = descriptor.target;
  if (target.ends_with(kDeletedSuffix)) target.remove_suffix(kDeletedSuffix.size());
  std::vector<std::string_view> paths;
  for (size_t index = 0; index < target.size(); index = target.find('/', index + 1)) {
    const std::string_view path = target.substr(index);
    for (const std::string_view root : {"/nodes/", "/jobs/", "/groups/", "/views/"}) {
      if (path.starts_with(root)) paths.push_back(path);
    }
  }
  return paths;
}

std::optional<FileVersion> read_cached_version(const CallerDescriptor& descriptor) {
  // With AT_STATX_DONT_SYNC, a network or FUSE file system answers from its cache.
  struct statx cached {};
  if (statx(AT_FDCWD, descriptor.link_path.c_str(), AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &cached) != 0 ||
      !S_ISREG(cached.stx_mode))
    return std::nullopt;
  struct stat status {};
  status.st_dev = makedev(cached.stx_dev_major, cached.stx_dev_minor);
  status.st_ino = cached.stx_ino;
  status.st_size = static_cast<off_t>(cached.stx_size);
  status.st_mtim = {cached.stx_mtime.tv_sec, cached.stx_mtime.tv_nsec};
  const FileDescriptor file(open(descriptor.link_path.c_str(), O_PATH | O_CLOEXEC));
  return make_file_version(status, /*is_size_unknown=*/false, may_be_shared(get_mount_kind(file.get())));
}

// `flock FILE COMMAND` leaves COMMAND a descriptor that only holds the lock. Any other program may lock its
// source.
bool is_held_by_flock_command(const CallerDescriptor& descriptor) {
  const std::optional<uint64_t> pid = descriptor.read_field("FLOCK  ADVISORY  WRITE ", 10);
  return pid && read_file(fmt::format("/proc/{}/comm", *pid)).value_or("") == "flock\n";
}

bool is_unread_source(const CallerDescriptor& descriptor) {
  // A driver can take its locks to describe a descriptor.
  if (descriptor.target.starts_with("/dev/") && !descriptor.target.starts_with("/dev/shm/")) return false;
  return descriptor.read_position() == uint64_t{0} &&
         (descriptor.read_field("flags:\t", 8).value_or(O_PATH) & (O_ACCMODE | O_PATH | O_DIRECTORY)) == 0 &&
         !is_held_by_flock_command(descriptor);
}

SystemCall read_system_call(pid_t thread) {
  const TimePoint deadline = Clock::now() + kInspectionTimeout / 2;
  const auto read_text = [thread] { return read_file(fmt::format("/proc/{}/syscall", thread)).value_or(""); };
  std::string text = read_text();
  // The request can arrive before its thread sleeps.
  for (; text.starts_with("running") && Clock::now() < deadline; text = read_text())
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  SystemCall call;
  std::istringstream words(text);
  words >> call.number >> std::hex;
  for (uint64_t& argument : call.arguments) words >> argument;
  // A worker of io_uring has no stack pointer, and shows a past call of the thread that created it.
  uint64_t stack_pointer = 0;
  return words >> stack_pointer && stack_pointer != 0 ? call : SystemCall();
}

std::optional<bool> read_creation_flag(pid_t thread, int request_flags) {
  constexpr uint64_t kComparedFlags = O_ACCMODE | O_TRUNC | O_APPEND;
  const SystemCall call = read_system_call(thread);
  std::optional<uint64_t> flags;
  if (call.number == SYS_openat) flags = call.arguments[2];
#ifdef SYS_open
  if (call.number == SYS_open) flags = call.arguments[1];
#endif
  if (!flags || (*flags & kComparedFlags) != (request_flags & kComparedFlags)) return std::nullopt;
  return (*flags & O_CREAT) != 0;
}

bool is_stat_of_path(const SystemCall& call) {
#ifdef SYS_stat
  if (call.number == SYS_stat || call.number == SYS_lstat) return true;
#endif
  return (call.number == SYS_newfstatat && (call.arguments[3] & AT_EMPTY_PATH) == 0) ||
         (call.number == SYS_statx && (call.arguments[2] & AT_EMPTY_PATH) == 0);
}

template <typename Value>
void run_inspection(MountState& state, std::function<void(SharedValue<Value>&)> inspect,
                    std::function<void(Value)> on_done) {
  const auto value = std::make_shared<SharedValue<Value>>();
  state.jobs.run_job([value, inspect = std::move(inspect)] { inspect(*value); }, kInspectionTimeout,
                     [value, on_done = std::move(on_done)] { on_done(value->copy_value()); });
}

struct OpenObservation {
  std::optional<bool> has_creation_flag;
  std::vector<std::pair<CallerDescriptor, std::optional<FileVersion>>> sources;
};

std::vector<FileVersion> resolve_sources(const MountState& state, const std::string& opened_path,
                                         const OpenObservation& observation) {
  if (observation.sources.empty()) return {};
  absl::flat_hash_map<std::string_view, const Inode*> inodes;  // Of each path's latest open.
  absl::flat_hash_map<ino_t, const Inode*> inodes_by_number;   // A bind mount hides the path.
  for (const auto& [key, handle] : state.files) {
    if (handle.inode->status.version) inodes_by_number[make_stat(*handle.inode).st_ino] = handle.inode.get();
    const Inode*& inode = inodes[handle.inode->path];
    if (inode == nullptr || handle.inode->id > inode->id) inode = handle.inode.get();
  }
  std::vector<FileVersion> versions;
  for (const auto& [descriptor, cached_version] : observation.sources) {
    const std::vector<std::string_view> paths = list_mount_paths(descriptor);
    const auto path =
        std::ranges::find_if(paths, [&](std::string_view text) { return inodes.contains(text); });
    if (path != paths.end()) {
      if (const auto& version = inodes.at(*path)->status.version) versions.push_back(*version);
    } else if (cached_version && inodes_by_number.contains(cached_version->inode_number)) {
      const Inode& inode = *inodes.at(inodes_by_number.at(cached_version->inode_number)->path);
      if (inode.path != opened_path && inode.status.version) versions.push_back(*inode.status.version);
    } else if (cached_version) {
      versions.push_back(*cached_version);
      // The file may be on another session's mount. See make_stat.
      for (const std::string_view text : paths)
        versions.emplace_back(*cached_version).inode_number ^= get_serial_number(text);
    }
  }
  std::erase_if(versions, [](const FileVersion& version) { return version.size == 0; });
  return versions;
}

// The steps that can block come last.
void observe_open(pid_t thread, const std::string& path, int flags, SharedValue<OpenObservation>& shared) {
  OpenObservation observation;
  const auto publish = [&] { shared.update_value([&](OpenObservation& value) { value = observation; }); };
  if ((flags & O_CREAT) == 0) observation.has_creation_flag = read_creation_flag(thread, flags);
  publish();
  if ((flags & O_TRUNC) == 0) return;
  for (CallerDescriptor& descriptor : list_descriptors(thread)) {
    if (!descriptor.has_path(path) && is_unread_source(descriptor))
      observation.sources.emplace_back(std::move(descriptor), std::nullopt);
  }
  publish();
  for (size_t index = 0; index < observation.sources.size(); ++index) {
    const std::optional<FileVersion> version = read_cached_version(observation.sources[index].first);
    shared.update_value([&](OpenObservation& value) { value.sources[index].second = version; });
  }
}

std::vector<CallerDescriptor> find_descriptors(pid_t thread, const std::string& path) {
  std::vector<CallerDescriptor> descriptors = list_descriptors(thread);
  std::erase_if(descriptors, [&](const CallerDescriptor& descriptor) { return !descriptor.has_path(path); });
  return descriptors;
}

TransferKind classify_transfer(pid_t thread, const SystemCall& call, const std::string& path,
                               uint64_t position, bool needs_position, uint64_t max_lag) {
  if (call.number == SYS_pwritev2 && (call.arguments[5] & RWF_APPEND) != 0) return TransferKind::kAppend;
  const bool has_optional_offset = call.number == SYS_pwritev2 || call.number == SYS_preadv2;
  if (call.number == SYS_pread64 || call.number == SYS_preadv || call.number == SYS_pwrite64 ||
      call.number == SYS_pwritev || (has_optional_offset && call.arguments[3] != UINT64_MAX))
    return TransferKind::kPositioned;
  if (!needs_position || call.number == SYS_read || call.number == SYS_readv)
    return TransferKind::kSequential;
  const std::vector<CallerDescriptor> descriptors = find_descriptors(thread, path);
  const auto is_at_position = [&](const CallerDescriptor& descriptor) {
    const uint64_t file_position = descriptor.read_position().value_or(position);
    return file_position <= position && position - file_position <= max_lag;
  };
  return descriptors.empty() || std::ranges::any_of(descriptors, is_at_position) ? TransferKind::kSequential
                                                                                 : TransferKind::kPositioned;
}

}  // namespace

void inspect_open(fuse_req_t request, const std::string& path, int flags,
                  std::function<void(CallerOpen)> on_done) {
  MountState& state = get_state(request);
  run_inspection<OpenObservation>(
      state, std::bind_front(observe_open, fuse_req_ctx(request)->pid, path, flags),
      [&state, path, on_done = std::move(on_done)](const OpenObservation& observation) {
        on_done({observation.has_creation_flag, resolve_sources(state, path, observation)});
      });
}

void inspect_transfer(fuse_req_t request, const std::string& path, uint64_t position, bool needs_position,
                      std::function<void(CallerTransfer)> on_done, uint64_t max_lag) {
  const auto inspect = [=, thread = fuse_req_ctx(request)->pid](SharedValue<CallerTransfer>& shared) {
    const SystemCall call = read_system_call(thread);
    const TransferKind kind = classify_transfer(thread, call, path, position, needs_position, max_lag);
    shared.update_value([&](CallerTransfer& value) { value = {kind, call}; });
  };
  run_inspection<CallerTransfer>(get_state(request), inspect, std::move(on_done));
}

void inspect_stat(MountState& state, pid_t thread, std::function<void(bool)> on_done) {
  if (!state.jobs.reserve_thread()) return on_done(false);
  const auto inspect = [thread](SharedValue<bool>& shared) {
    const bool has_path = is_stat_of_path(read_system_call(thread));
    shared.update_value([&](bool& value) { value = has_path; });
  };
  run_inspection<bool>(state, inspect, std::move(on_done));
}

void inspect_positions(fuse_req_t request, const std::string& path,
                       std::function<void(std::vector<uint64_t>)> on_done) {
  using Positions = std::vector<uint64_t>;
  const auto inspect = [path, thread = fuse_req_ctx(request)->pid](SharedValue<Positions>& shared) {
    for (const CallerDescriptor& descriptor : find_descriptors(thread, path)) {
      const uint64_t flags = descriptor.read_field("flags:\t", 8).value_or(O_RDONLY);
      if ((flags & O_ACCMODE) == O_RDONLY || (flags & O_APPEND) != 0) continue;
      const uint64_t position = descriptor.read_position().value_or(0);
      shared.update_value([&](Positions& positions) { positions.push_back(position); });
    }
  };
  run_inspection<Positions>(get_state(request), inspect, std::move(on_done));
}

// A close within execve holds a lock that /proc/PID/fd can need.
void check_descriptors(fuse_req_t request, pid_t opener, const std::string& path, int flags,
                       std::function<void(bool)> on_done) {
  const auto inspect = [=, thread = fuse_req_ctx(request)->pid](SharedValue<bool>& shared) {
    const auto has_access_mode = [flags](const CallerDescriptor& descriptor) {
      return ((descriptor.read_field("flags:\t", 8).value_or(flags) ^ flags) & O_ACCMODE) == 0;
    };
    const bool is_closed = std::ranges::none_of(find_descriptors(opener, path), has_access_mode) &&
                           std::ranges::none_of(find_descriptors(thread, path), has_access_mode);
    shared.update_value([&](bool& value) { value = is_closed; });
  };
  run_inspection<bool>(get_state(request), inspect,
                       [on_done = std::move(on_done)](bool is_closed) { on_done(!is_closed); });
}

}  // namespace tgfs::fuse
