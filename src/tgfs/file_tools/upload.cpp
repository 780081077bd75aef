#include "tgfs/file_tools/upload.h"

#include <unistd.h>

#include <array>

#include "base/common/file_descriptor.h"
#include "tgfs/file_tools/file_mode.h"

namespace tgfs::tools {
namespace {

// The header and the content form one stream, which each write carries a part of.
class Upload {
 public:
  Upload(const LocalFile& source, FileDescriptor file, CopyProgress& progress)
      : source_(source), file_(std::move(file)), progress_(progress) {
    header_ = fmt::format("{} {:o}", source.status.st_size, apply_umask(source.status.st_mode));
    uint64_t key = 0;
    is_pipelined_ = std::cmp_greater_equal(source.status.st_size, kMinPipelinedBytes) &&
                    getentropy(&key, sizeof key) == 0;
    if (is_pipelined_) header_ += fmt::format(" {}", key);
    header_ += '\n';
    stream_size_ = header_.size() + source.status.st_size;
  }

  // The first and the last part go through `group` alone. A node that lacks any other one fails the last.
  Result<GroupReport> send_parts(client::Session& session, const std::string& path, client::File& group) {
    const size_t last_index = (stream_size_ - 1) / TGFS_MAX_WRITE_BYTES;
    Result<GroupReport> report = send_part(group, 0);
    if (!report || last_index == 0 || report->get_members("ok").empty()) return report;
    std::array<std::optional<client::File>, kUploadConcurrency> other_groups;
    const auto send_inner_part = [&](size_t index, size_t thread_index) -> Status {
      std::optional<client::File>& other = other_groups.at(thread_index);
      if (thread_index > 0 && !other) {
        Result<client::File> opened = session.open_file(path, O_RDWR | O_CREAT);
        if (!opened) return forward_error(opened);
        if (const auto joined = other.emplace(std::move(*opened)).write_and_read_report(header_); !joined)
          return forward_error(joined);
      }
      return send_part(other ? *other : group, index + 1).and_then([](const GroupReport& part_report) {
        return part_report.get_members("ok").empty() ? make_error(ECANCELED, "no node takes the file")
                                                     : Status();
      });
    };
    const Status status = run_tasks(last_index - 1, is_pipelined_ ? kUploadConcurrency : 1, send_inner_part);
    if (!status && status.error().code != ECANCELED) return forward_error(status);
    return send_part(group, last_index);
  }

 private:
  bool has_source_changed() const {
    struct stat current {};
    const struct stat& initial = source_.status;
    char byte = 0;
    return fstat(file_.get(), &current) != 0 || current.st_ino != initial.st_ino ||
           current.st_mtim.tv_sec != initial.st_mtim.tv_sec ||
           current.st_mtim.tv_nsec != initial.st_mtim.tv_nsec ||
           pread(file_.get(), &byte, 1, initial.st_size) != 0;
  }

  Result<GroupReport> send_part(client::File& group, size_t index) const {
    const uint64_t offset = uint64_t{index} * TGFS_MAX_WRITE_BYTES;
    std::string part = index == 0 ? header_ : "";
    const size_t header_size = part.size();
    part.resize(std::min<uint64_t>(TGFS_MAX_WRITE_BYTES, stream_size_ - offset));
    size_t size = header_size;
    for (ssize_t count = 1; count > 0 && size < part.size(); size += std::max<ssize_t>(count, 0)) {
      count = TEMP_FAILURE_RETRY(pread(file_.get(), &part[size], part.size() - size,
                                       static_cast<off_t>(offset + size - header_.size())));
    }
    if (size < part.size() || (offset + size == stream_size_ && has_source_changed()))
      return make_error(EIO,
                        "{} changed or became unreadable during the copy, so no node has received this file",
                        source_.path);
    Result<GroupReport> report = write_and_parse_report(group, part, offset);
    progress_.add_copied_bytes(size - header_size);
    return report;
  }

  const LocalFile& source_;
  const FileDescriptor file_;
  CopyProgress& progress_;
  bool is_pipelined_ = false;
  std::string header_;
  uint64_t stream_size_ = 0;
};

}  // namespace

Result<GroupReport> upload_file(client::Session& session, const std::string& path, client::File& group,
                                const LocalFile& source, CopyProgress& progress) {
  FileDescriptor file(open(source.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error(source.path);
  return Upload(source, std::move(file), progress).send_parts(session, path, group);
}

}  // namespace tgfs::tools
