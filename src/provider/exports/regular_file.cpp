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

// Reads what the file has now, so that a writer that is faster than the filter cannot prolong the read.
Status visit_parts(FileReader& reader, const ByteRange& range, Blocking blocking, const PartVisitor& visit) {
  const uint64_t size = reader.get_size();
  if (size <= kMaxNominalSize) {
    return read_range(reader, range)
        .and_then([&visit](const Bytes& content) { return visit(content.view, content.view.size()); })
        .map([](bool /*needs_more*/) {});
  }
  const uint64_t begin = range.is_tail ? size - std::min(size, range.length) : std::min(size, range.offset);
  const uint64_t length = std::min(range.length, size - begin);
  if (blocking == Blocking::kForbidden && length > kMaxNonBlockingReadBytes) return make_would_block_error();
  for (uint64_t offset = 0; offset < length; offset += kMaxPartBytes) {
    const uint64_t part_length = std::min(kMaxPartBytes, length - offset);
    const Result<std::string> part = reader.read_bytes(begin + offset, part_length);
    if (!part) return forward_error(part);
    const Result<bool> needs_more = visit(*part, length);
    if (!needs_more) return forward_error(needs_more);
    if (!*needs_more || part->size() < part_length) break;
  }
  return {};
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

  Status read_parts(const ByteRange& range, Blocking blocking, const PartVisitor& visit) override {
    if (!inode_) return make_not_found_error(get_lookup().name);
    Result<FileReader> reader = FileReader::open_inode(*inode_, blocking);
    if (!reader) return forward_error(reader);
    return visit_parts(*reader, range, blocking, visit);
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (!get_lookup().is_writable) return make_read_only_error();
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    if (request.mode == WriteMode::kStage || request.mode == WriteMode::kReplace) {
      Status status = replace_content(request);
      if (!status || request.mode == WriteMode::kReplace) staged_.reset();
      return status;
    }
    return write_in_place(request);
  }

 private:
  // Keeps the inode, because a job may be appending to it.
  Status write_in_place(const WriteRequest& request) {
    const bool is_exclusive = request.mode == WriteMode::kOpenExclusively;
    if (!inode_ || is_exclusive) {
      if (Status status = create_file(request.creation_permissions, is_exclusive); !status) return status;
    }
    // The front end repeats the request until every member has confirmed it. A second truncation would remove
    // what was written since the first.
    const bool should_truncate = request.should_truncate && !is_truncated_;
    const bool is_append = request.mode == WriteMode::kAppend;
    Result<FileDescriptor> file = inode_->open_file(
        O_WRONLY | (is_append ? O_APPEND : 0) | (should_truncate ? O_TRUNC : 0), Blocking::kAllowed);
    if (!file) return forward_error(file);
    is_truncated_ |= should_truncate;
    if (request.mode == WriteMode::kResize && ftruncate(file->get(), static_cast<off_t>(request.offset)) != 0)
      return make_system_error("ftruncate");
    if (Status status = write_at_offset(file->get(), request.data, is_append ? 0 : request.offset); !status)
      return should_truncate ? make_error(EINPROGRESS, "{}, after the truncation", status.error().message)
                             : status;
    // A network file system reports a failed write at the close.
    if (close(file->release()) != 0)
      return make_error(EINPROGRESS, "{}", make_system_error("close").value().message);
    return {};
  }

  Status pin_inode(Result<InodePointer> inode) {
    if (!inode) return forward_error(inode);
    inode_ = std::move(*inode);
    return {};
  }

  Status create_file(mode_t permissions, bool is_exclusive) {
    const Location& target = *get_lookup().target;
    // O_EXCL follows no symbolic link.
    const int directory = (is_exclusive ? get_lookup().directory : target.parent)->inode->get_descriptor();
    const std::string& name = is_exclusive ? get_lookup().name : target.name;
    const FileDescriptor file(
        openat(directory, name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions));
    if (!file && (errno != EEXIST || is_exclusive)) return make_system_error("create");
    return pin_inode(Inode::pin_path(directory, name, O_NOFOLLOW, Blocking::kAllowed));
  }

  Status replace_content(const WriteRequest& request) {
    if (request.offset == 0 && request.data.empty()) {  // A truncation is atomic without a rename.
      inode_.reset();
      is_truncated_ = false;
      return write_in_place(
          {"", WriteMode::kOpen, 0, request.creation_permissions, /*should_truncate=*/true});
    }
    if (request.offset == 0) {
      auto staged = StagedFile::create_for(get_lookup().target, request.creation_permissions);
      if (!staged) return forward_error(staged);
      staged_ = std::move(*staged);
    }
    if (!staged_ || staged_->get_size() != request.offset)
      return make_error(EIO, "the part of the new content before offset {} is missing", request.offset);
    Status status = staged_->append_data(request.data);
    if (!status || request.mode == WriteMode::kStage) return status;
    status = pin_inode(staged_->install_file());
    is_truncated_ |= status.has_value();
    return status;
  }

  std::unique_ptr<StagedFile> staged_;
  bool is_truncated_ = false;  // Or replaced.
  // Changes only when a write through this entry creates or replaces the file.
  InodePointer inode_ = get_lookup().target->inode;
};

}  // namespace

EntryPointer make_regular_file(FileLookup lookup) { return std::make_shared<RegularFile>(std::move(lookup)); }

}  // namespace tgfs
