// A file of `upload/`. It takes the line `SIZE [MODE]` and then SIZE bytes, in writes at consecutive offsets.
#include <optional>

#include "base/common/parsing.h"
#include "provider/entry/basic_entries.h"
#include "provider/exports/exported_entries.h"
#include "provider/exports/pinned_file.h"
#include "provider/exports/staged_file.h"

namespace tgfs {
namespace {

struct UploadHeader {
  uint64_t size = 0;
  mode_t mode = kDefaultPermissions;
};

// Removes the header line from `data`.
Result<UploadHeader> take_header(std::string_view& data) {
  constexpr size_t kMaxHeaderBytes = 32;
  const std::string_view line = data.substr(0, std::min(data.find('\n'), kMaxHeaderBytes));
  const size_t separator = line.find(' ');
  const auto size = parse_unsigned<uint64_t>(line.substr(0, separator));
  const auto mode = separator == std::string_view::npos
                        ? UploadHeader().mode
                        : parse_unsigned<mode_t>(line.substr(separator + 1), 8);
  data.remove_prefix(line.size());
  if (!size || !mode || *mode > ACCESSPERMS || !consume_prefix(data, "\n")) {
    return make_error(EINVAL, "an upload starts with the line 'SIZE [OCTAL_MODE]', got {:?}", line);
  }
  return UploadHeader{*size, *mode};
}

class UploadedFile final : public ExportedEntry {
 public:
  using ExportedEntry::ExportedEntry;

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (!get_lookup().is_writable) return make_read_only_error();
    // The first error ends the upload, and is repeated so that the report of the last write has the cause.
    if (!status_) return status_;
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    status_ = add_part(request);
    if (!status_ || remaining_size_ == 0) staged_.reset();
    return status_;
  }

 private:
  Status add_part(const WriteRequest& request) {
    if (request.mode == WriteMode::kAppend)
      return make_error(EINVAL, "an upload cannot be opened with O_APPEND");
    const uint64_t offset = request.offset;
    if (offset != next_offset_) {
      return make_error(EIO, "a part of the upload is missing: expected offset {}, got {}", next_offset_,
                        offset);
    }
    if (offset != 0 && request.data.empty()) return {};
    next_offset_ += request.data.size();
    std::string_view data = request.data;
    if (Status status = offset == 0 ? start_upload(data) : Status(); !status) return status;
    if (!staged_ || data.size() > remaining_size_)
      return make_error(
          !staged_ && (request.is_continuation || request.needs_earlier_requests) ? EINPROGRESS : EFBIG,
          "the upload is longer than its SIZE");
    remaining_size_ -= data.size();
    Status status = staged_->append_data(data);
    if (!status || remaining_size_ > 0) return status;
    return staged_->install_file(
        [&](const InodePointer& inode) { file_.record_replacement(inode, request.arrival_time); });
  }

  Status start_upload(std::string_view& data) {
    const Result<UploadHeader> header = take_header(data);
    if (!header) return forward_error(header);
    auto staged = StagedFile::create_for(get_lookup().target, header->mode);
    if (!staged) return forward_error(staged);
    staged_ = std::move(*staged);
    remaining_size_ = header->size;
    return {};
  }

  PinnedFile file_{get_ordering_key(), nullptr};  // Moves later opens of `files/` to the new file.
  Status status_;
  uint64_t next_offset_ = 0;
  uint64_t remaining_size_ = 0;
  std::unique_ptr<StagedFile> staged_;
};

}  // namespace

EntryPointer make_uploaded_file(FileLookup lookup) {
  return std::make_shared<UploadedFile>(std::move(lookup));
}

}  // namespace tgfs
