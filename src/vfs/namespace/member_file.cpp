#include "vfs/namespace/member_file.h"

#include "base/common/event_log.h"
#include "vfs/namespace/generated_file.h"
#include "vfs/namespace/read_ahead.h"

namespace tgfs {
namespace {

class MemberFile final : public GeneratedFile {
 public:
  MemberFile(ScopedGroup group, const MemberFileTraits& traits)
      : group_(std::move(group)),
        traits_(traits),
        is_truncation_pending_(has_real_file_flag(O_TRUNC)),
        needs_write_at_close_(has_real_file_flag(O_TRUNC | O_CREAT)) {}

  void read(uint64_t offset, uint64_t size, Callback<ChunkedContent> on_done) override {
    if (size == 0) return on_done(ChunkedContent());
    if (report_cursor_) return on_done(read_report(size));
    if (!is_single_real_file()) return GeneratedFile::read(offset, size, std::move(on_done));
    if (is_truncation_pending_) return on_done(ChunkedContent());
    if (auto bytes = read_ahead_.take_bytes(offset, size)) return on_done(Chunks{std::move(*bytes)});
    fetch_range(offset, size, read_ahead_.get_fetch_size(size), std::move(on_done));
  }

  void write(uint64_t offset, std::string_view data, Callback<void> on_done) override {
    on_done = [report = std::move(on_done)](const Status& status) {
      if (!status) log_event("a write was refused or failed: {}", status.error().message);
      report(status);
    };
    if (const Status status = prepare_write(data.size()); !status) return on_done(status);
    auto memory = reserve_bytes(data.size());
    if (!memory) return on_done(forward_error(memory));
    const WriteMode mode = choose_write_mode(offset, data.size());
    const bool is_first_append = mode == WriteMode::kReplace && has_real_file_flag(O_APPEND);
    write_parts(mode, is_first_append ? 0 : offset,
                attach_reservation(make_bytes(std::string(data)), std::move(*memory)), std::move(on_done));
  }

  void apply_open_flags(int flags, uint32_t permissions, Callback<void> on_done) override {
    is_in_place_ = true;
    creation_permissions_ = permissions;
    if (!std::exchange(needs_write_at_close_, false)) return on_done({});
    const bool is_exclusive = (flags & O_EXCL) != 0;
    group_.get_service().write_group(
        group_.get_handle(), make_request(is_exclusive ? WriteMode::kOpenExclusively : WriteMode::kOpen, 0),
        [this, self = shared_from_this(), is_exclusive, on_done = std::move(on_done)](Result<Report> report) {
          if (!report) return on_done(forward_error(report));
          on_done(record_open_report(*report, is_exclusive));
        });
  }

  void truncate(uint64_t size, Callback<void> on_done) override {
    if (!may_be_real()) return on_done({});
    if (const Status status = prepare_write(0); !status) return on_done(status);
    write_parts(WriteMode::kResize, size, {}, std::move(on_done));
  }

  void flush(Callback<void> on_done) override { on_done(open_status_); }

  void finish(Callback<void> on_done) override {
    if (!needs_write_at_close_) return on_done({});
    write(0, {}, std::move(on_done));
  }

  const ScopedGroup* find_group() const override { return &group_; }
  bool is_complete() const override { return is_complete_; }
  std::optional<Error> get_read_failure() const override { return read_failure_; }
  bool has_pending_report() const override { return report_cursor_.has_value(); }

 private:
  bool is_single_real_file() const { return !traits_.is_group && traits_.kind == PathKind::kExported; }
  bool may_be_real() const { return !get_implied_attributes(traits_.kind); }
  bool has_real_file_flag(int flags) const {
    return may_be_real() && is_opened_for_writing(traits_.flags) && (traits_.flags & flags) != 0;
  }

  void generate_content(Callback<ChunkedContent> on_done) override {
    if (!traits_.is_group) return read_range({}, std::move(on_done));
    group_.get_service().read_group(group_.get_handle(),
                                    [this, on_done = std::move(on_done)](Result<Report> report) {
                                      if (!report) return on_done(forward_error(report));
                                      is_complete_ = report->is_complete();
                                      on_done(std::move(report->content));
                                    });
  }

  // Reads `fetch_size` bytes, returns `size` of them and buffers the rest. A large fetch only saves trips, so
  // one that a daemon has no memory for is repeated with the most that the kernel asks for in one read.
  void fetch_range(uint64_t offset, uint64_t size, uint64_t fetch_size, Callback<ChunkedContent> on_done) {
    read_range({offset, fetch_size}, [this, self = shared_from_this(), offset, size, fetch_size,
                                      on_done = std::move(on_done)](Result<Chunks> chunks) {
      const uint64_t min_fetch_size = std::min(size, uint64_t{1} << 20);
      if (!chunks && chunks.error().code == ENOMEM && fetch_size > min_fetch_size) {
        return fetch_range(offset, size, min_fetch_size, on_done);
      }
      if (chunks) chunks->front() = read_ahead_.store_bytes(offset, size, chunks->front());
      on_done(std::move(chunks));
    });
  }

  void read_range(const ByteRange& range, Callback<Chunks> on_done) {
    group_.get_service().read_file(
        group_.get_handle(), range,
        [this, self = shared_from_this(), on_done = std::move(on_done)](const Result<FileContent>& content) {
          if (!content) return on_done(forward_error(content));
          read_failure_ = content->failure;
          if (!is_single_real_file()) is_complete_ = !read_failure_;
          on_done(Chunks{content->bytes});
        });
  }

  ChunkedContent read_report(uint64_t size) {
    failure_.reset();
    ChunkedContent slice = report_->content.get_range(*report_cursor_, size);
    *report_cursor_ += slice.size();
    if (slice.size() == 0) report_cursor_.reset();
    return slice;
  }

  Status prepare_write(size_t size) {
    if (!is_opened_for_writing(traits_.flags)) return make_error(EBADF, "the file is not open for writing");
    // A refused write must not leave the files truncated.
    needs_write_at_close_ = false;
    // Invariant: only a read of this descriptor ends the refusal. Buffered I/O libraries resend a failed
    // write, also at the close, and any client can read `results/` in between.
    if (failure_) {
      return make_error(
          failure_->code, "write refused after a failed write (results/{}), until {}", report_->operation,
          is_single_real_file() ? "the file is opened again" : "this descriptor reads the report");
    }
    is_complete_ = true;
    // Files that the open has already truncated take any size, because a refusal would leave them empty.
    if (size > kMaxWriteBytes && !is_single_real_file() && !(is_in_place_ && may_be_real()))
      return make_error(EFBIG, "a write takes at most {} bytes, got {}", kMaxWriteBytes, size);
    if (has_real_file_flag(kStagedWritesFlag) && !traits_.has_pinned_files) {
      return make_error(EFBIG,
                        "through a named group, a replacement takes at most {} bytes; use nodes/NODE/files",
                        kMaxWriteBytes);
    }
    open_status_ = {};
    return {};
  }

  WriteMode choose_write_mode(uint64_t offset, size_t size) const {
    if (has_real_file_flag(kStagedWritesFlag)) return size == 0 ? WriteMode::kReplace : WriteMode::kStage;
    const bool is_append = has_real_file_flag(O_APPEND);
    const bool is_start = is_append ? !report_ : offset == 0;
    const bool can_stage = size <= kMaxWriteBytes || traits_.has_pinned_files;
    if (is_truncation_pending_ && !is_in_place_ && is_start && can_stage) return WriteMode::kReplace;
    return is_append ? WriteMode::kAppend : WriteMode::kAtOffset;
  }

  WriteRequest make_request(WriteMode mode, uint64_t offset, std::string_view data = {}) const {
    // Only a node that has pinned the file knows whether it has truncated it. Otherwise a repetition would
    // remove the earlier writes from the members that applied them.
    const bool should_truncate = is_truncation_pending_ && (traits_.has_pinned_files || !report_);
    return {std::string(data), mode, offset, creation_permissions_, should_truncate};
  }

  // Sends `data` in operations of at most kMaxWriteBytes. A replacement takes effect with the last of them.
  void write_parts(WriteMode mode, uint64_t offset, Bytes data, Callback<void> on_done) {
    const std::string_view part = data.view.substr(0, kMaxWriteBytes);
    data.view.remove_prefix(part.size());
    const bool is_staged_part = mode == WriteMode::kReplace && !data.view.empty();
    const WriteMode part_mode = is_staged_part ? WriteMode::kStage : mode;
    group_.get_service().write_group(
        group_.get_handle(), make_request(part_mode, offset, part),
        [this, self = shared_from_this(), mode, part_mode, end = offset + part.size(), data,
         on_done = std::move(on_done)](Result<Report> report) {
          // The members get every part, even if a missing node makes the write fail.
          const bool is_applied = report && !report->member_error;
          const Status status = report ? record_report(*report) : forward_error(report);
          if (is_applied && part_mode != WriteMode::kStage) is_truncation_pending_ = false;
          if (!is_applied || data.view.empty()) return on_done(status);
          write_parts(mode, end, data, on_done);
        });
  }

  // The open of a group succeeds although some members failed: the others are empty by now, and only the
  // caller's writes can fill them. The first write, or else the close, reports the failure.
  Status record_open_report(const Report& report, bool is_exclusive) {
    if (!report.member_error) is_truncation_pending_ = false;
    if (report.is_complete()) return {};
    group_.get_results().add_report(report.operation, report.content);
    const int code = report.member_error ? report.member_error->code : EIO;
    if (code == EEXIST || (!traits_.is_group && code != EINTR)) return tl::unexpected(*report.member_error);
    open_status_ = make_error(EIO, "not every member was opened; see results/{}", report.operation);
    return is_exclusive || !traits_.is_group ? open_status_ : Status();
  }

  Status record_report(const Report& report) {
    read_ahead_ = {};
    report_ = group_.get_results().add_report(report.operation, report.content);
    if (!is_single_real_file()) {
      is_complete_ = report.is_complete();
      report_cursor_ = 0;
      clear_content();
    }
    failure_ = report.member_error;
    if (report.is_complete()) return {};
    if (!failure_ || traits_.is_group || failure_->code == EINTR) {
      failure_ = Error{EIO, fmt::format("the write is partial ({}); see results/{}",
                                        failure_ ? failure_->message : format_undecided(report.undecided),
                                        report.operation)};
    }
    return tl::unexpected(*failure_);
  }

  ScopedGroup group_;
  MemberFileTraits traits_;
  ReadAhead read_ahead_;
  bool is_truncation_pending_;  // O_TRUNC, until every member has confirmed it.
  bool needs_write_at_close_;   // O_TRUNC or O_CREAT, which nothing has applied yet.
  bool is_in_place_ = false;    // Otherwise O_TRUNC makes the first write replace each file atomically.
  Status open_status_;          // A failure of apply_open_flags that no write has followed.
  bool is_complete_ = true;
  std::optional<Error> read_failure_;
  uint32_t creation_permissions_ = kDefaultPermissions;
  std::shared_ptr<StoredReport> report_;   // Of the latest write that was sent.
  std::optional<Error> failure_;           // Of that write, until a read returns its report.
  std::optional<uint64_t> report_cursor_;  // Set until a read has returned the end of `report_`.
};

}  // namespace

void resolve_file_traits(GroupService& service, const Path& path, int flags, bool is_group,
                         Callback<MemberFileTraits> on_done) {
  const PathKind kind = classify_path(path);
  if (is_group || kind != PathKind::kUnknown) return on_done(MemberFileTraits{flags, is_group, kind});
  service.stat_path(path, [path, flags, on_done = std::move(on_done)](const Result<FileStatus>& status) {
    if (status && !status->undecided.empty()) return on_done(make_shared_file_error(path, status->undecided));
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
