#include "provider/process/evidence/channels.h"

#include <sys/stat.h>

#include <filesystem>

namespace tgfs::process {
namespace {

constexpr Duration kMaxTableAge = std::chrono::milliseconds(100);

ChannelTable scan_channels() {
  ChannelTable table{.sockets = read_socket_table()};
  for (const pid_t pid : list_ids("/proc").value_or(std::vector<pid_t>())) {
    if (!is_owned_by_current_user(pid)) continue;
    const std::string directory = fmt::format("/proc/{}/fd", pid);
    for (const int descriptor : list_ids(directory.c_str()).value_or(std::vector<pid_t>())) {
      auto file = read_open_file(fmt::format("{}/{}", directory, descriptor));
      if (!file) continue;
      const auto socket = table.sockets.find(file->get_socket_inode().value_or(0));
      if (socket != table.sockets.end()) table.byte_counts[pid] += socket->second.byte_count;
      table.holders.emplace(std::move(file->target), ChannelTable::Holder{pid, descriptor, file->access});
    }
  }
  return table;
}

}  // namespace

std::optional<uint64_t> OpenFile::get_socket_inode() const {
  std::string_view text = target;
  return consume_prefix(text, "socket:[") ? std::optional(parse_leading_number(text)) : std::nullopt;
}

std::optional<OpenFile> read_open_file(const std::string& link_path) {
  std::error_code error;
  std::string target = std::filesystem::read_symlink(link_path, error);
  struct stat link_status {};
  if (error || lstat(link_path.c_str(), &link_status) != 0) return std::nullopt;
  return OpenFile{std::move(target), link_status.st_mode & (S_IRUSR | S_IWUSR)};
}

std::shared_ptr<const ChannelTable> ChannelScanner::get_recent_table() {
  // The scan reads no memory of a process and no file system but /proc, so it cannot block the others.
  const std::lock_guard lock(mutex_);
  if (Clock::now() >= expiry_time_) {
    table_ = std::make_shared<const ChannelTable>(scan_channels());
    expiry_time_ = Clock::now() + kMaxTableAge;
  }
  return table_;
}

}  // namespace tgfs::process
