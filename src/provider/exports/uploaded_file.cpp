// A file of `upload/`. It takes the line `SIZE [MODE [KEY]]` and then SIZE bytes. See docs/file-writes.md.
#include <absl/strings/str_split.h>

#include <map>
#include <mutex>
#include <optional>

#include "base/common/parsing.h"
#include "base/sets/range_set.h"
#include "provider/entry/basic_entries.h"
#include "provider/exports/exported_entries.h"
#include "provider/exports/pinned_file.h"
#include "provider/exports/staged_file.h"

namespace tgfs {
namespace {

struct UploadHeader {
  uint64_t size = 0;
  mode_t mode = kDefaultPermissions;
  std::optional<uint64_t> key;  // Descriptors with equal headers share the upload.

  auto operator<=>(const UploadHeader&) const = default;
};

// Removes the header line from `data`.
Result<UploadHeader> take_header(std::string_view& data) {
  constexpr size_t kMaxHeaderBytes = 56;
  const std::string_view line = data.substr(0, std::min(data.find('\n'), kMaxHeaderBytes));
  const std::vector<std::string> fields = absl::StrSplit(std::string(line), absl::MaxSplits(' ', 2));
  const auto size = parse_unsigned<uint64_t>(fields[0]);
  const auto mode = fields.size() < 2 ? UploadHeader().mode : parse_unsigned<mode_t>(fields[1], 8);
  const auto key = fields.size() < 3 ? std::nullopt : parse_unsigned<uint64_t>(fields[2]);
  data.remove_prefix(line.size());
  if (!size || !mode || *mode > ACCESSPERMS || (fields.size() == 3 && !key) || !consume_prefix(data, "\n")) {
    return make_error(EINVAL, "an upload starts with the line 'SIZE [OCTAL_MODE [KEY]]', got {:?}", line);
  }
  return UploadHeader{*size, *mode, key};
}

// The descriptors of one upload have one ordering key, so their calls never overlap.
struct Upload {
  // The first error ends the upload, and is repeated so that the report of the last write has the cause.
  Status status;
  std::unique_ptr<StagedFile> staged;  // From the header to the last part or an error.
  bool has_started = false;
  RangeSet received;  // Offsets in the file.
};

std::shared_ptr<Upload> share_upload(const std::string& node_name, uint64_t ordering_key,
                                     const UploadHeader& header) {
  struct Registry {
    std::mutex mutex;
    std::map<std::tuple<std::string, uint64_t, UploadHeader>, std::weak_ptr<Upload>> uploads;
  };
  static Registry& registry = *new Registry;  // A blocked worker thread can outlive `main`.
  const std::scoped_lock lock(registry.mutex);
  std::erase_if(registry.uploads, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Upload>& shared = registry.uploads[{node_name, ordering_key, header}];
  std::shared_ptr<Upload> upload = shared.lock();
  if (!upload) shared = upload = std::make_shared<Upload>();
  return upload;
}

FileLookup unpin_target(FileLookup lookup) {
  lookup.target = std::make_shared<const Location>(Location{lookup.target->parent, lookup.target->name});
  return lookup;
}

class UploadedFile final : public ExportedEntry {
 public:
  explicit UploadedFile(const FileLookup& lookup)
      : ExportedEntry(unpin_target(lookup)), target_(lookup.target) {}

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (!get_lookup().is_writable) return make_read_only_error();
    if (!upload_->status) return upload_->status;
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    Status status = add_part(request);
    if (!status) upload_->staged.reset();
    return upload_->status = status;
  }

 private:
  Status add_part(const WriteRequest& request) {
    if (request.mode == WriteMode::kAppend)
      return make_error(EINVAL, "an upload cannot be opened with O_APPEND");
    const uint64_t offset = request.offset;
    if (header_.key ? offset < next_offset_ : offset != next_offset_) {
      return make_error(EIO, "a part of the upload is missing: expected offset {}, got {}", next_offset_,
                        offset);
    }
    if (offset != 0 && request.data.empty()) return {};
    next_offset_ = offset + request.data.size();
    std::string_view data = request.data;
    if (Status status = offset == 0 ? start_upload(data) : Status(); !status) return status;
    const uint64_t end = next_offset_ - header_size_;
    if (!upload_->staged || end > header_.size || next_offset_ < offset)
      return make_error(!upload_->staged && (request.is_continuation || request.needs_earlier_requests)
                            ? EINPROGRESS
                            : EFBIG,
                        "the upload is longer than its SIZE");
    const uint64_t begin = end - data.size();
    if (begin < end) upload_->received.insert_range(begin, end);
    if (end == header_.size && upload_->received.size() < end)
      return make_error(EIO, "a part of the upload is missing: got {} of {} bytes", upload_->received.size(),
                        end);
    Status status = upload_->staged->write_data(data, begin);
    if (!status || end < header_.size) return status;
    return std::exchange(upload_->staged, nullptr)->install_file(request, [&](const InodePointer& inode) {
      file_.record_replacement(inode, request.arrival_time);
    });
  }

  Status start_upload(std::string_view& data) {
    const Result<UploadHeader> header = take_header(data);
    if (!header) return forward_error(header);
    header_ = *header;
    header_size_ = next_offset_ - data.size();
    if (header_.key) upload_ = share_upload(get_lookup().node_name, get_ordering_key(), header_);
    LocationPointer target = std::move(target_);
    if (std::exchange(upload_->has_started, true)) return upload_->status;
    return StagedFile::create_for(std::move(target), header_.mode).map([this](auto staged) {
      upload_->staged = std::move(staged);
    });
  }

  // Null after the header. Only the staged file then pins the old file, so the last write frees it on a
  // worker thread. A close would do so on the event loops of all nodes at once.
  LocationPointer target_;
  PinnedFile file_{get_ordering_key(), nullptr};  // Moves later opens of `files/` to the new file.
  UploadHeader header_;
  uint64_t header_size_ = 0;
  uint64_t next_offset_ = 0;
  std::shared_ptr<Upload> upload_ = std::make_shared<Upload>();
};

}  // namespace

EntryPointer make_uploaded_file(FileLookup lookup) { return std::make_shared<UploadedFile>(lookup); }

}  // namespace tgfs
