#include "provider/exports/writable_inode.h"

#include "provider/exports/staged_file.h"

namespace tgfs {

Result<std::shared_ptr<WritableInode>> WritableInode::open_inode(const InodePointer& inode) {
  std::shared_ptr<WritableInode> writable(new WritableInode(inode));
  return inode->check_identity()
      .and_then([&] { return inode->is_on_fuse() ? writable->keep_descriptors() : Status(); })
      .map([&] { return writable; });
}

Status WritableInode::keep_descriptors() {
  if (appending_file_) return {};
  Result<FileDescriptor> appending_file = inode_->open_file(O_WRONLY | O_APPEND, Blocking::kAllowed);
  if (!appending_file) return forward_error(appending_file);
  appending_file_ = std::move(*appending_file);
  // An append-only file refuses this open.
  positioned_file_ = inode_->open_file(O_WRONLY, Blocking::kAllowed).value_or(FileDescriptor());
  return {};
}

WritableInode::~WritableInode() {
  if (!appending_file_) return;
  run_detached([first = positioned_file_.release(), second = appending_file_.release()] {
    close(first);
    close(second);
  });
}

Status WritableInode::change_file(bool is_append,
                                  const std::function<Status(const FileDescriptor&)>& change) const {
  if (Status status = inode_->check_identity(); !status) return status;
  const FileDescriptor& kept_file = is_append ? appending_file_ : positioned_file_;
  Result<FileDescriptor> file =
      kept_file ? FileDescriptor(fcntl(kept_file.get(), F_DUPFD_CLOEXEC, 0))
                : inode_->open_file(O_WRONLY | (is_append ? O_APPEND : 0), Blocking::kAllowed);
  if (!file) return forward_error(file);
  if (!*file) return make_system_error("dup");
  if (Status status = change(*file); !status) return status;
  // A network file system reports a failed write at the close.
  return mark_unknown(close(file->release()) == 0 ? Status() : make_system_error("close"));
}

Result<uint64_t> WritableInode::append_data(std::string_view data) const {
  off_t end = 0;
  const auto append = [&](const FileDescriptor& file) {
    return write_at_offset(file.get(), data, 0).and_then([&] {
      end = lseek(file.get(), 0, SEEK_CUR);
      return mark_unknown(end < 0 ? make_system_error("lseek") : Status());
    });
  };
  return change_file(/*is_append=*/true, append).map([&] { return static_cast<uint64_t>(end); });
}

}  // namespace tgfs
