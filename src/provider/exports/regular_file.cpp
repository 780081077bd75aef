// A file of `files/`.
#include <algorithm>

#include "provider/entry/basic_entries.h"
#include "provider/exports/exported_entries.h"
#include "provider/exports/staged_file.h"

namespace tgfs {
namespace {

// Files of procfs and sysfs report a size of at most one page, whatever their content.
constexpr uint64_t kMaxNominalSize = 4096;

tl::unexpected<Error> make_too_large_error() {
  return make_error(EFBIG, "more than {} bytes to read; select fewer with offset, length or tail",
                    kMaxReadBytes);
}

Result<Bytes> read_range(FileReader& reader, const ByteRange& range) {
  const uint64_t size = reader.get_size();
  if (range.is_tail && size <= kMaxNominalSize) {
    return read_range(reader, {}).map([&](const Bytes& content) { return select_range(content, range); });
  }
  const uint64_t offset = range.is_tail ? size - std::min(size, range.length) : range.offset;
  if (std::min(range.length, size - std::min(size, offset)) > kMaxReadBytes) return make_too_large_error();
  Result<std::string> content = reader.read_bytes(offset, std::min(range.length, kMaxReadBytes + 1));
  if (!content) return forward_error(content);
  if (content->size() > kMaxReadBytes) return make_too_large_error();
  return make_bytes(std::move(*content));
}

class RegularFile final : public ExportedEntry {
 public:
  using ExportedEntry::ExportedEntry;

  std::optional<uint64_t> get_size() const override {
    const InodePointer& inode = get_lookup().target->inode;
    return inode ? inode->get_status().st_size : 0;
  }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (!inode_) return make_not_found_error(get_lookup().name);
    Result<FileReader> reader = FileReader::open_inode(*inode_, blocking);
    if (!reader) return forward_error(reader);
    return read_range(*reader, range);
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (!get_lookup().is_writable) return make_read_only_error();
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    if (request.mode == WriteMode::kReplace) return replace_content(request);
    if (Status status = inode_ ? Status() : create_file(request.creation_permissions); !status) return status;
    const bool is_append = request.mode == WriteMode::kAppend;
    Result<FileDescriptor> file = inode_->open_file(O_WRONLY | (is_append ? O_APPEND : 0), blocking);
    if (!file) return forward_error(file);
    if (Status status = write_at_offset(file->get(), request.data, is_append ? 0 : request.offset); !status)
      return status;
    // A network file system reports a failed write at the close.
    if (close(file->release()) != 0)
      return make_error(EINPROGRESS, "{}", make_system_error("close").value().message);
    return {};
  }

 private:
  Status pin_inode(Result<InodePointer> inode) {
    if (!inode) return forward_error(inode);
    inode_ = std::move(*inode);
    return {};
  }

  Status create_file(mode_t permissions) {
    const Location& target = *get_lookup().target;
    const int directory = target.parent->inode->get_descriptor();
    const FileDescriptor file(
        openat(directory, target.name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions));
    if (!file && errno != EEXIST) return make_system_error("create");
    return pin_inode(Inode::pin_path(directory, target.name, O_NOFOLLOW, Blocking::kAllowed));
  }

  // Keeps the inode, because a job may be appending to it. A truncation is atomic without a rename.
  Status truncate_file(mode_t permissions) {
    return create_file(permissions)
        .and_then([this] { return inode_->open_file(O_WRONLY | O_TRUNC, Blocking::kAllowed); })
        .map([](const FileDescriptor& /*file*/) {});
  }

  Status replace_content(const WriteRequest& request) {
    if (request.data.empty()) return truncate_file(request.creation_permissions);
    const auto staged = StagedFile::create_for(get_lookup().target, request.creation_permissions);
    if (!staged) return forward_error(staged);
    if (Status status = (*staged)->append_data(request.data); !status) return status;
    return pin_inode((*staged)->install_file());
  }

  // Changes only when a write through this entry creates or replaces the file.
  InodePointer inode_ = get_lookup().target->inode;
};

}  // namespace

EntryPointer make_regular_file(FileLookup lookup) { return std::make_shared<RegularFile>(std::move(lookup)); }

}  // namespace tgfs
