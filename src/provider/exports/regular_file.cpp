// A file of `files/`.
#include <algorithm>

#include "provider/entry/basic_entries.h"
#include "provider/exports/exported_entries.h"
#include "provider/exports/file_writer.h"

namespace tgfs {
namespace {

// Files of procfs and sysfs report a size of at most one page, whatever their content. This is the
// largest page size of the supported platforms.
constexpr uint64_t kMaxNominalSize = uint64_t{64} << 10;

tl::unexpected<Error> make_too_large_error() {
  return make_error(EFBIG, "more than {} bytes to read; select fewer with offset, length or tail",
                    kMaxReadBytes);
}

// Returns the offset at which `range` starts in a file whose size is not nominal.
Result<uint64_t> find_range_start(FileReader& reader, const ByteRange& range) {
  constexpr uint64_t kMaxLineBytes = uint64_t{1} << 20;
  if (!range.is_tail) return range.offset;
  const uint64_t offset = reader.get_size() - std::min(reader.get_size(), range.length);
  if (!range.is_line_aligned || range.length == 0) return offset;
  return reader.find_line_start(offset, 1, offset - std::min(offset, kMaxLineBytes));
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

Status visit_whole_content(const Result<Bytes>& content, const PartVisitor& visit) {
  return content.and_then([&visit](const Bytes& bytes) { return visit(bytes.view, bytes.view.size()); })
      .map([](bool /*needs_more*/) {});
}

// Reads what the file has now, so that a writer that is faster than the filter cannot prolong the read.
Status visit_parts(FileReader& reader, const ByteRange& range, Blocking blocking, const PartVisitor& visit) {
  const uint64_t size = reader.get_size();
  if (size <= kMaxNominalSize) return visit_whole_content(read_range(reader, range), visit);
  const Result<uint64_t> start = find_range_start(reader, range);
  if (!start) return forward_error(start);
  const uint64_t begin = std::min(size, *start);
  const uint64_t length = range.is_tail ? size - begin : std::min(range.length, size - begin);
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

GroupSummary summarize_file(const struct stat& status, const FileLookup& lookup) {
  constexpr int64_t kMaxSeconds = INT64_MAX / 1'000'000'000 - 1;
  const int64_t seconds = std::clamp<int64_t>(status.st_mtim.tv_sec, -kMaxSeconds, kMaxSeconds);
  return {seconds * 1'000'000'000 + status.st_mtim.tv_nsec, status.st_size > 0, lookup.allows_mount_unlink};
}

class RegularFile final : public ExportedEntry {
 public:
  using ExportedEntry::ExportedEntry;
  RegularFile(const RegularFile&) = delete;
  RegularFile& operator=(const RegularFile&) = delete;
  ~RegularFile() override {
    if (reader_state_) reader_state_->get_readers().remove_reader(this);
  }

  std::optional<uint64_t> get_size() const override {
    const InodePointer& inode = get_lookup().target->inode;
    return inode ? inode->get_status().st_size : 0;
  }

  std::optional<FileVersion> get_version() const override {
    const InodePointer& inode = get_lookup().target->inode;
    return inode ? std::optional(inode->make_version(inode->get_status())) : std::nullopt;
  }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (!file_.get_inode()) return make_not_found_error(get_lookup().name);
    // A copy calls fstat before it opens its destination.
    if (range.is_tracked && !reader_state_ && !writer_) {
      reader_state_ = InodeState::share_state(file_.get_inode());
      reader_state_->get_readers().add_reader(this);
    }
    if (range.is_version || range.is_time) {
      return file_.get_inode()->read_status(blocking).map([&](struct stat status) {
        if (writer_) status.st_size = static_cast<off_t>(writer_->predict_size(status.st_size));
        return make_bytes(range.is_time ? encode_value(summarize_file(status, get_lookup()))
                                        : encode_value(file_.get_inode()->make_version(status)));
      });
    }
    uint64_t size = 0;
    Result<Bytes> content = use_reader(range, blocking, [&](FileReader& reader) {
      size = reader.get_size();
      return read_range(reader, range);
    });
    if (range.is_tracked && reader_state_ && !writer_ && (content || content.error().code != EWOULDBLOCK)) {
      // Beside a replacement, only a read at the end shows that a copy has written the last bytes.
      const uint64_t position =
          range.offset + (content && !reader_state_->has_replacement() ? content->view.size() : 0);
      reader_state_->get_readers().record_read(this, content && position >= size);
    }
    return content;
  }

  Status read_parts(const ByteRange& range, Blocking blocking, const PartVisitor& visit) override {
    if (range.is_version || range.is_time) return visit_whole_content(read(range, blocking), visit);
    if (!file_.get_inode()) return make_not_found_error(get_lookup().name);
    return use_reader(range, blocking,
                      [&](FileReader& reader) { return visit_parts(reader, range, blocking, visit); });
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (request.mode != WriteMode::kSync && !get_lookup().is_writable) return make_read_only_error();
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    if (!writer_) writer_ = std::make_unique<FileWriter>(get_lookup(), file_);
    return writer_->apply_request(request);
  }

  Status pin_for_writing(Blocking blocking) override {
    if (!get_lookup().is_writable || !file_.get_inode() || !file_.get_inode()->is_on_fuse()) return {};
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    writer_ = std::make_unique<FileWriter>(get_lookup(), file_);
    std::ignore = writer_->open_inode({});  // The first write repeats a failure, and reports it.
    return {};
  }

 private:
  // A pseudo file keeps its descriptor, because the kernel continues one version of the content only there.
  template <typename Function>
  auto use_reader(const ByteRange& range, Blocking blocking, const Function& read_content)
      -> std::invoke_result_t<Function, FileReader&> {
    // An open reads its own writes.
    if (writer_ && writer_->has_staged_writes()) {
      if (blocking == Blocking::kForbidden) return make_would_block_error();
      if (Status status = writer_->commit_before_read(); !status) return forward_error(status);
    }
    if (pseudo_file_reader_ && blocking == Blocking::kForbidden) return make_would_block_error();
    if (pseudo_file_reader_ && range.offset > 0) return read_content(*pseudo_file_reader_);
    Result<FileReader> reader = FileReader::open_inode(*file_.get_inode(), blocking);
    if (!reader) return forward_error(reader);
    // A read from the start mixes no two files.
    if (Status status = range.offset > 0 ? file_.get_inode()->check_identity() : Status(); !status)
      return forward_error(status);
    return read_content(file_.get_inode()->is_pseudo_file() ? pseudo_file_reader_.emplace(std::move(*reader))
                                                            : *reader);
  }

  std::optional<FileReader> pseudo_file_reader_;
  PinnedFile file_{get_ordering_key(), get_lookup().target->inode};
  std::unique_ptr<FileWriter> writer_;
  std::shared_ptr<InodeState> reader_state_;
};

}  // namespace

EntryPointer make_regular_file(FileLookup lookup) { return std::make_shared<RegularFile>(std::move(lookup)); }

}  // namespace tgfs
