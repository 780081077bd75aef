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
  if (counters.written_byte_count - update_byte_count_ > kTerminalChunkBytes) {
    const Growth growth = update_offsets(process);
    const IoCounters later = read_io_counters(process, thread_id);
    const int64_t max_count =
        later.written_byte_count - std::exchange(update_byte_count_, counters.written_byte_count);
    int64_t byte_count = std::min(growth.uninterruptible_byte_count, max_count);
    // A seek or another writer moves an offset too, which must not hide the bytes of another output.
    if (growth.has_other_output)
      byte_count = std::min(byte_count, later.dirtied_byte_count - used_dirty_byte_count_);
    // Later writes fill the remainder of a dirty page.
    used_dirty_byte_count_ =
        std::max(used_dirty_byte_count_ + byte_count, later.dirtied_byte_count - kMaxPageBytes);
    // The intervals of successive updates overlap, and no byte counts twice.
    uninterruptible_byte_count_ = std::min(uninterruptible_byte_count_ + byte_count,
                                           later.written_byte_count - interruptible_byte_count_);
    if (growth.byte_count <= max_count + PIPE_BUF) byte_count = growth.byte_count;
    // `pwrite` moves no offset.
    byte_count = std::min(std::max(byte_count, later.dirtied_byte_count - file_dirty_byte_count_),
                          later.written_byte_count - channel_byte_count_ - file_byte_count_);
    file_dirty_byte_count_ = std::clamp(file_dirty_byte_count_ + byte_count,
                                        later.dirtied_byte_count - kMaxPageBytes, later.dirtied_byte_count);
    file_byte_count_ += byte_count;
  }
  // An offset can be ahead of `counters`.
  counters.channel_byte_count = channel_byte_count_ =
      std::max(channel_byte_count_, counters.written_byte_count - file_byte_count_);
  counters.interruptible_byte_count = interruptible_byte_count_ =
      std::max(interruptible_byte_count_, counters.written_byte_count - uninterruptible_byte_count_);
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
    if (link.starts_with('/') && is_regular_file(process, name)) {
      // Several descriptors may share an offset.
      const auto offset = static_cast<int64_t>(get_field("pos", 10));
      int64_t& max_offset = offsets_[link];
      const int64_t byte_count =
          std::clamp<int64_t>(offset - std::max(max_offset, previous_offsets[link]), 0, kMaxFileGrowth);
      max_offset = std::max(max_offset, offset);
      growth.byte_count += byte_count;
      if (has_uninterruptible_writes(process, get_field("mnt_id", 10)))
        growth.uninterruptible_byte_count += byte_count;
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
