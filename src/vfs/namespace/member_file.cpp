#include "vfs/namespace/member_file.h"

#include "vfs/namespace/generated_file.h"
#include "vfs/namespace/read_ahead.h"

namespace tgfs {
namespace {

class MemberFile final : public GeneratedFile {
 public:
  MemberFile(ScopedGroup group, const MemberFileTraits& traits)
      : group_(std::move(group)),
        traits_(traits),
        should_replace_(has_real_file_flag(O_TRUNC)),
        needs_write_at_close_(has_real_file_flag(O_TRUNC | O_CREAT)) {}

  void read(uint64_t offset, uint64_t size, Callback<Chunks> on_done) override {
    if (size == 0) return on_done(Chunks{});
    if (report_cursor_) return on_done(read_report(size));
    if (!is_single_real_file()) return GeneratedFile::read(offset, size, std::move(on_done));
    if (should_replace_) return on_done(Chunks{});
    if (auto bytes = read_ahead_.take_bytes(offset, size)) return on_done(Chunks{std::move(*bytes)});
    read_range(
        {offset, read_ahead_.get_fetch_size(size)},
        [this, self = shared_from_this(), offset, size, on_done = std::move(on_done)](Result<Chunks> chunks) {
          if (chunks) chunks->front() = read_ahead_.store_bytes(offset, size, chunks->front());
          on_done(std::move(chunks));
        });
  }

  void write(uint64_t offset, std::string_view data, Callback<void> on_done) override {
    if (!is_opened_for_writing(traits_.flags)) return OpenFile::write(offset, data, std::move(on_done));
    // A refused write must not leave the files truncated.
    needs_write_at_close_ = false;
    if (failure_ && !report_->has_been_read) {
      return on_done(make_error(failure_->code,
                                "write refused until the report of the failed write is read from results/{}",
                                report_->operation));
    }
    is_complete_ = true;
    if (data.size() > kMaxWriteBytes && !is_single_real_file()) {
      return on_done(
          make_error(EFBIG, "a write takes at most {} bytes, got {}", kMaxWriteBytes, data.size()));
    }
    write_parts(offset, make_bytes(std::string(data)), std::move(on_done));
  }

  void set_creation_permissions(uint32_t permissions) override { creation_permissions_ = permissions; }

  void truncate(Callback<void> on_done) override {
    if (!may_be_real()) return on_done({});
    should_replace_ = true;
    write(0, {}, std::move(on_done));
  }

  // A shell closes a duplicate of a redirection's descriptor before the first write, so O_TRUNC and O_APPEND
  // await the last close.
  void flush(Callback<void> on_done) override {
    if (has_real_file_flag(O_TRUNC | O_APPEND)) return on_done({});
    finish(std::move(on_done));
  }

  void finish(Callback<void> on_done) override {
    if (!needs_write_at_close_) return on_done({});
    write(0, {}, std::move(on_done));
  }

  bool is_complete() const override { return is_complete_; }
  bool has_pending_report() const override { return report_cursor_.has_value(); }

 private:
  bool is_single_real_file() const { return !traits_.is_group && traits_.kind == PathKind::kExported; }
  bool may_be_real() const { return !get_implied_attributes(traits_.kind); }
  bool has_real_file_flag(int flags) const {
    return may_be_real() && is_opened_for_writing(traits_.flags) && (traits_.flags & flags) != 0;
  }

  void generate_content(Callback<Chunks> on_done) override {
    if (!traits_.is_group) return read_range({}, std::move(on_done));
    group_.get_service().read_group(group_.get_handle(),
                                    [this, on_done = std::move(on_done)](Result<Report> report) {
                                      if (!report) return on_done(forward_error(report));
                                      is_complete_ = report->is_complete;
                                      on_done(std::move(report->chunks));
                                    });
  }

  void read_range(const ByteRange& range, Callback<Chunks> on_done) {
    group_.get_service().read_file(group_.get_handle(), range,
                                   [on_done = std::move(on_done)](const Result<Bytes>& content) {
                                     on_done(content.map([](const Bytes& bytes) { return Chunks{bytes}; }));
                                   });
  }

  Chunks read_report(uint64_t size) {
    report_->has_been_read = true;
    Chunks slice = report_->content.get_slice(*report_cursor_, size);
    *report_cursor_ += count_bytes(slice);
    if (slice.empty()) report_cursor_.reset();
    return slice;
  }

  // Sends `data` in one operation, except to a single real file, which takes any size, and when a pending
  // O_TRUNC must precede a write at a later offset.
  void write_parts(uint64_t offset, Bytes data, Callback<void> on_done) {
    const bool is_append = has_real_file_flag(O_APPEND);
    const bool is_truncation_only = should_replace_ && offset != 0 && !is_append;
    WriteRequest request{std::string(data.view.substr(0, is_truncation_only ? 0 : kMaxWriteBytes))};
    request.creation_permissions = creation_permissions_;
    if (!should_replace_) {
      request.mode = is_append ? WriteMode::kAppend : WriteMode::kAtOffset;
      request.offset = offset;
    }
    offset += request.data.size();
    data.view.remove_prefix(request.data.size());
    group_.get_service().write_group(
        group_.get_handle(), std::move(request),
        [this, self = shared_from_this(), offset, data, on_done = std::move(on_done)](Result<Report> report) {
          const Status status = report ? record_report(std::move(*report)) : forward_error(report);
          if (!status || data.view.empty()) return on_done(status);
          write_parts(offset, data, on_done);
        });
  }

  Status record_report(Report report) {
    read_ahead_ = {};
    report_ = group_.get_results().add_report(report.operation, std::move(report.chunks));
    if (!is_single_real_file()) {
      is_complete_ = report.is_complete || (!traits_.is_group && !report.member_error);
      report_cursor_ = 0;
      clear_content();
    }
    failure_ = std::move(report.member_error);
    if (!failure_) {
      should_replace_ = false;
      return {};
    }
    if (traits_.is_group || failure_->code == EINTR) {
      failure_ = Error{EIO, fmt::format("not every member applied the write ({}); see results/{}",
                                        failure_->message, report.operation)};
    }
    return tl::unexpected(*failure_);
  }

  ScopedGroup group_;
  MemberFileTraits traits_;
  ReadAhead read_ahead_;
  bool should_replace_;        // O_TRUNC is deferred, so that the first write replaces each file atomically.
  bool needs_write_at_close_;  // O_TRUNC or O_CREAT, and no write yet.
  bool is_complete_ = true;
  uint32_t creation_permissions_ = kDefaultPermissions;
  std::shared_ptr<StoredReport> report_;   // Of the latest write that was sent.
  std::optional<Error> failure_;           // Of that write.
  std::optional<uint64_t> report_cursor_;  // Set until a read has returned the end of `report_`.
};

}  // namespace

void resolve_file_traits(GroupService& service, const Path& path, int flags, bool is_group,
                         Callback<MemberFileTraits> on_done) {
  const PathKind kind = classify_path(path);
  if (is_group || kind != PathKind::kUnknown) return on_done(MemberFileTraits{flags, is_group, kind});
  service.stat_path(path, [flags, on_done = std::move(on_done)](const Result<FileStatus>& status) {
    const bool is_new = !status && status.error().code == ENOENT && (flags & O_CREAT) != 0;
    if (!status && !is_new) return on_done(forward_error(status));
    on_done(MemberFileTraits{flags, false,
                             is_new || status->size ? PathKind::kExported : PathKind::kGeneratedFile});
  });
}

OpenFilePointer create_member_file(ScopedGroup group, const MemberFileTraits& traits) {
  return std::make_shared<MemberFile>(std::move(group), traits);
}

}  // namespace tgfs
