#include "provider/process/capture/file_write_counter.h"

#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

// Only a fatal signal ends a write to these. FUSE and Lustre heed others too.
constexpr auto kUninterruptibleFileSystems = std::to_array<std::string_view>(
    {"ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "tmpfs", "ramfs", "rootfs", "overlay", "nfs", "nfs4"});
constexpr int64_t kMaxPageBytes = 64 << 10;
constexpr int64_t kMaxFileGrowth = int64_t{1} << 42U;  // Keeps the sum from overflowing.

IoCounters read_io_counters(const Process& process, pid_t thread_id) {
  const std::string text = process.read_thread_file(thread_id, "io").value_or("");
  const auto get_counter = [&](std::string_view name) {
    return static_cast<int64_t>(parse_leading_number(find_field(text, name).value_or("")));
  };
  return {get_counter("rchar"), get_counter("wchar"), get_counter("syscw"), get_counter("write_bytes")};
}

// Does not contact a file server.
bool is_regular_file(const Process& process, const std::string& name) {
  struct statx status {};
  return statx(process.get_directory(), name.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISREG(status.stx_mode);
}

}  // namespace

IoCounters FileWriteCounter::read_counters(const Process& process, pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  IoCounters counters = read_io_counters(process, thread_id);
  if (counters.written_byte_count - update_counters_.written_byte_count > PIPE_BUF) {
    const IoCounters previous = std::exchange(update_counters_, counters);
    const Growth growth = update_offsets(process);
    int64_t byte_count = std::min(growth.byte_count, read_io_counters(process, thread_id).written_byte_count -
                                                         previous.written_byte_count);
    const int64_t dirty_byte_count =
        unused_dirty_byte_count_ + counters.dirtied_byte_count - previous.dirtied_byte_count;
    // A seek or another writer moves an offset too, which must not hide the bytes of another output.
    if (growth.has_other_output) byte_count = std::min(byte_count, dirty_byte_count);
    unused_dirty_byte_count_ = std::clamp<int64_t>(dirty_byte_count - byte_count, 0, kMaxPageBytes);
    file_byte_count_ += byte_count;
  }
  counters.written_byte_count -= file_byte_count_;
  return counters;
}

FileWriteCounter::Growth FileWriteCounter::update_offsets(const Process& process) {
  Growth growth;
  auto previous_offsets = std::exchange(offsets_, {});
  for (const int descriptor : list_ids("fd", process.get_directory()).value_or(std::vector<int>())) {
    const std::string info = process.read_file(fmt::format("fdinfo/{}", descriptor)).value_or("");
    const auto get_field = [&](std::string_view name, int base) {
      return parse_leading_number(find_field(info, name).value_or(""), base);
    };
    const uint64_t flags = get_field("flags", 8);
    if ((flags & O_ACCMODE) == O_RDONLY) continue;
    const std::string name = fmt::format("fd/{}", descriptor);
    const std::string link = process.read_link(name);
    if (link.starts_with('/') && has_uninterruptible_writes(process, get_field("mnt_id", 10)) &&
        is_regular_file(process, name)) {
      const int64_t offset = offsets_[{descriptor, link}] = static_cast<int64_t>(get_field("pos", 10));
      growth.byte_count +=
          std::clamp<int64_t>(offset - previous_offsets[{descriptor, link}], 0, kMaxFileGrowth);
    } else {
      growth.has_other_output |=
          (flags & O_NONBLOCK) == 0 && link != "/dev/null" && !link.starts_with("anon_inode:");
    }
  }
  return growth;
}

bool FileWriteCounter::has_uninterruptible_writes(const Process& process, uint64_t mount_id) {
  const auto [mount, is_new] = mounts_.try_emplace(mount_id);
  if (is_new)
    mount->second = std::ranges::count(kUninterruptibleFileSystems, read_mount_type(process, mount_id)) > 0;
  return mount->second;
}

}  // namespace tgfs::process
