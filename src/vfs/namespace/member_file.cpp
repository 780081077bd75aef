#include "vfs/namespace/member_file.h"

#include <unistd.h>

#include <ctime>

#include "base/common/event_log.h"
#include "base/common/parsing.h"
#include "vfs/namespace/generated_file.h"
#include "vfs/namespace/read_ahead.h"

namespace tgfs {
namespace {

// Returns a time within the next months, in seconds, which every file system can store.
uint64_t generate_creation_token() {
  uint32_t random_number = 0;
  if (getentropy(&random_number, sizeof random_number) != 0) return 0;
  return std::time(nullptr) + (1 << 16) + random_number % (1 << 24);
}

// A caller would repeat a call that fails with EINTR, which here means an unknown outcome.
tl::unexpected<Error> get_member_error(const Report& report) {
  const int code =
      report.member_error && report.member_error->code != EINTR ? report.member_error->code : EIO;
  return make_error(code, "{}; see results/{}",
                    report.member_error ? report.member_error->message : format_undecided(report.undecided),
                    report.operation);
}

class MemberFile final : public GeneratedFile {
 public:
  MemberFile(ScopedGroup group, const MemberFileTraits& traits)
      : group_(std::move(group)),
        traits_(traits),
        is_truncation_pending_(has_real_file_flag(O_TRUNC)),
        needs_write_at_close_(has_real_file_flag(O_TRUNC | O_CREAT)) {}

  void read(uint64_t offset, uint64_t size, Callback<ChunkedContent> on_done) override {
    if (size == 0) return on_done(ChunkedContent());
    group_.get_read_aheads().release_expired_buffers();
    if (!unsent_part_status_) return on_done(forward_error(unsent_part_status_));
    if (report_cursor_) return on_done(read_report(offset, size));
    if (!is_single_real_file()) return GeneratedFile::read(offset, size, std::move(on_done));
    if (is_truncation_pending_) return on_done(ChunkedContent());
    const uint64_t write_count = group_.get_ended_write_count();
    if (std::exchange(read_ahead_write_count_, write_count) != write_count) read_ahead_ = {};
    if (auto bytes = read_ahead_.take_bytes(offset, size)) return on_done(Chunks{std::move(*bytes)});
    fetch_range(offset, size, read_ahead_.get_fetch_size(size), std::move(on_done));
  }

  void write(uint64_t offset, std::string_view data, Callback<void> on_done) override {
    write_from_source(offset, data, {}, std::move(on_done));
  }

  void write_from_source(uint64_t offset, std::string_view data, const WriteSource& source,
                         Callback<void> on_done) override {
    on_done = [report = std::move(on_done)](const Status& status) {
      if (!status) log_event("a write was refused or failed: {}", status.error().message);
      report(status);
    };
    if (const Status status = prepare_write(data.size()); !status) return on_done(status);
    if (offset < traits_.min_write_offset && may_be_real() && !has_real_file_flag(O_APPEND) &&
        !data.empty()) {
      return on_done(make_error(EINVAL, "offset={} applies only to reads, and this write is at offset {}",
                                traits_.min_write_offset, offset));
    }
    group_.get_read_aheads().release_expired_buffers();
    WriteSource rest = may_be_real() ? source : WriteSource();
    rest.is_joined = (rest.size == 0 && data.size() <= kMaxSourceBytes) ||
                     (has_real_file_flag(O_APPEND) && data.size() + rest.size <= get_max_joined_bytes());
    auto memory = reserve_bytes(std::max(data.size(), std::min(rest.size, kMaxSourceBytes)));
    if (!memory) return on_done(forward_error(memory));
    const WriteMode mode = choose_write_mode(offset, data.size());
    if (mode == WriteMode::kReplace && has_real_file_flag(O_APPEND)) offset = 0;
    // An append lands at an unknown offset, so no later write is known to cover it.
    written_end_ = has_real_file_flag(O_APPEND) ? UINT64_MAX : std::max(written_end_, offset + data.size());
    write_parts(mode, offset, make_bytes(std::string(data)), rest,
                /*is_continuation=*/false, hold_reservation(std::move(*memory), std::move(on_done)));
  }

  void apply_open_flags(const OpenSettings& settings, Callback<void> on_done) override {
    is_in_place_ = true;
    creation_permissions_ = settings.permissions;
    if (!std::exchange(needs_write_at_close_, false)) return on_done({});
    if ((settings.flags & O_EXCL) != 0) return create_exclusively(on_done);
    if (!is_truncation_pending_) return send_open_request(make_request(WriteMode::kOpen, 0), on_done);
    check_truncation(settings.source_files, [this, on_done = std::move(on_done)](const Status& status) {
      status ? send_open_request(make_request(WriteMode::kOpen, 0), on_done) : on_done(status);
    });
  }

  void set_write_flags(int flags) override {
    constexpr int kMask = O_APPEND | O_SYNC;
    traits_.flags = (traits_.flags & ~kMask) | (flags & kMask);
  }

  void cancel_writes() override { is_canceled_ = true; }

  void sync(Callback<void> on_done) override {
    send_without_report({.mode = WriteMode::kSync}, [on_done = std::move(on_done)](const Status& status) {
      on_done(status ? status : make_error(EIO, "not every member was flushed: {}", status.error().message));
    });
  }

  void set_modification_time(timespec time, Callback<void> on_done) override {
    send_without_report({.mode = WriteMode::kSetTime,
                         .modification_seconds = time.tv_sec,
                         .modification_nanoseconds = time.tv_nsec},
                        std::move(on_done));
  }

  void test_read_lock(uint64_t offset, uint64_t size, Callback<void> on_done) override {
    if (!is_single_real_file()) return on_done({});
    send_request({.mode = WriteMode::kTestLock, .offset = offset, .range_size = size},
                 [on_done = std::move(on_done)](const Result<Report>& report) {
                   if (!report) return on_done(forward_error(report));
                   on_done(report->member_error ? tl::unexpected(*report->member_error) : Status());
                 });
  }

  // Only the nodes know which members are real files.
  void check_truncation(const std::vector<FileVersion>& source_files,
                        const Callback<void>& on_done) override {
    const Undecided undecided = group_.get_service().get_undecided(group_.get_handle());
    const bool will_write_fail = (!undecided.empty() || traits_.pin_error) && !traits_.has_explicit_quorum;
    const bool needs_write_access = traits_.is_group && !traits_.has_explicit_quorum;
    if (!may_be_real() || (!will_write_fail && !needs_write_access && source_files.empty()))
      return on_done({});
    WriteRequest request{.mode = WriteMode::kRefuse};
    if (!will_write_fail) {
      request.refused_files = source_files;
      request.needs_write_access = needs_write_access;
    }
    send_request(std::move(request), [this, will_write_fail, on_done](const Result<Report>& report) {
      if (!report) return on_done(forward_error(report));
      if (!report->member_error) return on_done({});
      store_report(*report);
      if (!will_write_fail) return on_done(get_member_error(*report));
      on_done(
          make_error(EHOSTUNREACH, "O_TRUNC of a partial group needs an explicit quorum; {}",
                     traits_.pin_error ? traits_.pin_error->message : format_undecided(report->undecided)));
    });
  }

  void read_version(Callback<FileVersion> on_done) override {
    if (!is_single_real_file()) return GeneratedFile::read_version(std::move(on_done));
    group_.get_service().read_file(
        group_.get_handle(), {.is_version = true},
        [on_done = std::move(on_done)](const Result<FileContent>& content) {
          on_done(content ? decode_value<FileVersion>(content->bytes.view) : forward_error(content));
        });
  }

  bool has_group_size() const override {
    return traits_.is_group && may_be_real() && is_opened_for_writing(traits_.flags);
  }

  void read_group_size(Callback<GroupSize> on_done) override {
    if (is_truncation_pending_ && !report_) return on_done(GroupSize{});
    group_.get_service().read_file(group_.get_handle(), {.is_size = true},
                                   [on_done = std::move(on_done)](const Result<FileContent>& content) {
                                     on_done(content.map([](const FileContent& size) {
                                       const std::string_view text = size.bytes.view;
                                       return GroupSize{parse_leading_number(text), !size.failure,
                                                        parse_leading_number(text.substr(text.find(' ') + 1)),
                                                        !size.failure || size.failure->code == ESPIPE};
                                     }));
                                   });
  }

  void allocate_range(uint64_t offset, uint64_t size, Callback<void> on_done) override {
    if (!may_be_real()) return GeneratedFile::allocate_range(offset, size, std::move(on_done));
    if (const Status status = prepare_write(0); !status) return on_done(status);
    WriteRequest request = make_request(WriteMode::kAllocate, offset);
    request.range_size = size;
    send_request(std::move(request), [this, on_done = std::move(on_done)](const Result<Report>& report) {
      on_done(report ? record_report(*report) : forward_error(report));
    });
  }

  void truncate(uint64_t size, Callback<void> on_done) override {
    if (!may_be_real()) return on_done({});
    if (const Status status = prepare_write(0); !status) return on_done(status);
    write_parts(WriteMode::kResize, size, {}, {}, /*is_continuation=*/false, std::move(on_done));
  }

  void flush(Callback<void> on_done) override { on_done(open_status_); }
  // The close of a single generated file reports a failure that no read has delivered.
  bool needs_flush(int flags) const override {
    return !open_status_ || (!is_opened_for_writing(flags) && !traits_.is_group && !is_single_real_file());
  }

  void finish(Callback<void> on_done) override {
    if (!needs_write_at_close_) return on_done({});
    write(0, {}, std::move(on_done));
  }

  void abandon_reads() override { group_.get_service().abandon_reads(group_.get_handle()); }
  const ScopedGroup* find_group() const override { return &group_; }
  bool is_complete() const override { return is_complete_; }
  std::optional<Error> get_read_failure() const override { return read_failure_; }
  bool has_pending_report() const override { return report_cursor_.has_value(); }
  bool is_single_real_file() const override {
    return !traits_.is_group && traits_.kind == PathKind::kExported;
  }

 private:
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
      if (read_ahead_.has_buffer()) group_.get_read_aheads().add_reader({self, &read_ahead_});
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

  ChunkedContent read_report(uint64_t offset, uint64_t size) {
    failure_.reset();
    if (offset == 0 && size == UINT64_MAX) report_cursor_ = 0;  // The start of tgfs_read_all.
    // A shell's `read` takes a block from the mount, and seeks back to the end of its line.
    const uint64_t last_end = last_report_range_.offset + last_report_range_.length;
    if (is_in_place_ && *report_cursor_ > 0 && offset > last_report_range_.offset && offset < last_end)
      *report_cursor_ -= last_end - offset;
    ChunkedContent slice = report_->content.get_range(*report_cursor_, size);
    last_report_range_ = {offset, slice.size()};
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
    if (!unsent_part_status_) return unsent_part_status_;
    if (failure_) {
      return make_error(
          failure_->code, "write refused after a failed write (results/{}), until {}", report_->operation,
          is_single_real_file() ? "the file is opened again" : "this descriptor reads the report");
    }
    is_complete_ = true;
    // Files that the open has already truncated take any size, because a refusal would leave them empty.
    if (size > kMaxWriteBytes && !is_single_real_file() && !(is_in_place_ && may_be_real()))
      return make_error(EFBIG, "a write takes at most {} bytes, got {}", kMaxWriteBytes, size);
    open_status_ = {};
    return {};
  }

  WriteMode choose_write_mode(uint64_t offset, size_t size) const {
    if (has_real_file_flag(kStagedWritesFlag)) return size == 0 ? WriteMode::kReplace : WriteMode::kStage;
    const bool is_append = has_real_file_flag(O_APPEND);
    // Members that missed the first write can catch up only with one that covers all writes so far.
    const bool is_start = !report_ || (offset == 0 && size >= written_end_);
    if (is_truncation_pending_ && !is_in_place_ && is_start) return WriteMode::kReplace;
    return is_append ? WriteMode::kAppend : WriteMode::kAtOffset;
  }

  WriteRequest make_request(WriteMode mode, uint64_t offset, std::string_view data = {}) const {
    WriteRequest request{std::string(data), mode, offset, creation_permissions_};
    request.should_truncate = is_truncation_pending_;  // A node applies it once.
    request.should_sync = has_real_file_flag(O_DSYNC);
    request.needs_replacement = is_truncation_pending_ && !is_in_place_ &&
                                (mode == WriteMode::kAtOffset || mode == WriteMode::kAppend);
    return request;
  }

  void send_request(WriteRequest request, Callback<Report> on_done) {
    group_.get_service().write_group(
        group_.get_handle(), std::move(request),
        [this, self = shared_from_this(), on_done = std::move(on_done)](Result<Report> report) {
          if (may_be_real()) group_.record_write_end();
          on_done(std::move(report));
        });
  }

  // A node holds the parts of an append and writes them within one timeout, for which 1 MiB/s must suffice.
  uint64_t get_max_joined_bytes() const {
    constexpr uint64_t kMaxMebibytes = 16;
    const Duration timeout = group_.get_service().get_timeout(group_.get_handle());
    return std::min<uint64_t>(timeout / std::chrono::seconds(1), kMaxMebibytes) << 20;
  }

  // Sends `data` in operations of at most kMaxWriteBytes. A member that missed one fails the later ones, so
  // the last report covers them all.
  void write_parts(WriteMode mode, uint64_t offset, Bytes data, const WriteSource& source,
                   bool is_continuation, Callback<void> on_done) {
    const std::string_view part = data.view.substr(0, kMaxWriteBytes);
    data.view.remove_prefix(part.size());
    const bool is_staged_part = mode == WriteMode::kReplace && !data.view.empty();
    WriteRequest request = make_request(is_staged_part ? WriteMode::kStage : mode, offset, part);
    request.sequence_number = ++last_sequence_number_;
    request.is_continuation = is_continuation;
    // On the mount, `data` has at most kMaxSourceBytes.
    if (source.is_joined || is_in_place_)
      request.remaining_size = data.view.size() + (source.is_joined ? source.size : 0);
    send_request(std::move(request), [this, mode, end = offset + part.size(), data, source, is_continuation,
                                      on_done = std::move(on_done)](const Result<Report>& report) {
      if (!report && is_continuation && is_in_place_)
        return report_unsent_part(mode, end, report.error(), on_done);
      if (!report) return on_done(forward_error(report));
      if (data.view.size() + source.size > 0 && report->has_ok_member) {
        if (is_canceled_) return on_done(make_error(ECANCELED, "the client left before offset {}", end));
        if (!data.view.empty())
          return write_parts(mode, end, data, source, /*is_continuation=*/true, on_done);
        return source.read_bytes([=, this, self = shared_from_this()](std::string bytes) {
          const WriteSource rest{bytes.empty() ? 0 : source.size - bytes.size(), source.read_bytes,
                                 source.is_joined};
          write_parts(mode, end, make_bytes(std::move(bytes)), rest, /*is_continuation=*/true, on_done);
        });
      }
      if (!report->member_error && mode != WriteMode::kStage) is_truncation_pending_ = false;
      on_done(record_report(*report));
    });
  }

  // The error of a refusal would say that nothing has changed. An empty part after the missing one makes each
  // member report whether it has the start of the write.
  void report_unsent_part(WriteMode mode, uint64_t offset, const Error& error,
                          const Callback<void>& on_done) {
    WriteRequest request = make_request(mode, offset);
    request.sequence_number = ++last_sequence_number_;
    request.is_continuation = true;
    send_request(std::move(request), [this, error, on_done](const Result<Report>& report) {
      if (report && report->member_error) return on_done(record_report(*report));
      unsent_part_status_ =
          make_error(EIO, "members may have the start of a write, whose rest was refused: {}", error.message);
      on_done(unsent_part_status_);
    });
  }

  // Leaves the descriptor's report, which belongs to its latest write.
  void send_without_report(WriteRequest request, Callback<void> on_done) {
    if (!may_be_real()) return on_done({});
    send_request(std::move(request), [this, on_done = std::move(on_done)](const Result<Report>& report) {
      if (!report) return on_done(forward_error(report));
      if (report->is_complete()) return on_done({});
      store_report(*report);
      on_done(get_member_error(*report));
    });
  }

  // Of the members that share a directory, one creates the file. The second request lets the others find its
  // token, and the third removes that.
  void create_exclusively(const Callback<void>& on_done) {
    WriteRequest request = make_request(WriteMode::kOpenExclusively, 0);
    if (!traits_.is_group) return send_open_request(request, on_done);
    request.creation_token = generate_creation_token();
    send_request(request, [this, request, on_done](const Result<Report>& report) {
      if (!report) return on_done(forward_error(report));
      const auto remove_token = [this, on_done](const Status& status) {
        status ? send_open_request(make_request(WriteMode::kOpen, 0), on_done) : on_done(status);
      };
      if (report->member_error && report->member_error->code == EEXIST)
        return send_open_request(request, remove_token);
      remove_token(record_open_report(*report, /*is_exclusive=*/true));
    });
  }

  void send_open_request(const WriteRequest& request, const Callback<void>& on_done) {
    const bool is_exclusive = request.mode == WriteMode::kOpenExclusively;
    send_request(request, [this, is_exclusive, on_done](const Result<Report>& report) {
      on_done(report ? record_open_report(*report, is_exclusive) : forward_error(report));
    });
  }

  std::shared_ptr<StoredReport> store_report(const Report& report) {
    return group_.get_results().add_report(report.operation, report.content, get_client_id());
  }

  // The open of a group succeeds although some members failed: the others are empty by now, and only the
  // caller's writes can fill them. The first write, or else the close, reports the failure.
  Status record_open_report(const Report& report, bool is_exclusive) {
    if (!report.member_error) is_truncation_pending_ = false;
    if (report.is_complete()) return {};
    store_report(report);
    const int code = report.member_error ? report.member_error->code : EIO;
    if (code == EEXIST || (!traits_.is_group && code != EINTR)) return tl::unexpected(*report.member_error);
    open_status_ = make_error(EIO, "not every member was opened; see results/{}", report.operation);
    return is_exclusive || !traits_.is_group ? open_status_ : Status();
  }

  Status record_report(const Report& report) {
    report_ = store_report(report);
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
  uint64_t read_ahead_write_count_ = 0;  // FileContext::ended_write_count before its fetch.
  uint64_t last_sequence_number_ = 0;
  uint64_t written_end_ = 0;  // The highest end offset of a write.
  bool is_canceled_ = false;
  bool is_truncation_pending_;  // O_TRUNC, until every member has confirmed it.
  bool needs_write_at_close_;   // O_TRUNC or O_CREAT, which nothing has applied yet.
  bool is_in_place_ = false;    // Otherwise O_TRUNC makes the first write replace each file atomically.
  Status open_status_;          // A failure of apply_open_flags that no write has followed.
  Status unsent_part_status_;   // Blocks further calls.
  bool is_complete_ = true;
  std::optional<Error> read_failure_;
  uint32_t creation_permissions_ = kDefaultPermissions;
  std::shared_ptr<StoredReport> report_;   // Of the latest write that was sent.
  std::optional<Error> failure_;           // Of that write, until a read returns its report.
  std::optional<uint64_t> report_cursor_;  // Set until a read has returned the end of `report_`.
  ByteRange last_report_range_;            // The offsets of the latest read of `report_`.
};

// A caller that gives a range for a write does not expect the loss of the other bytes. On the mount, `tail`
// or `length` may be part of a working directory.
Status check_range_options(const Path& path, int flags) {
  const ByteRange& range = path.options.range;
  const auto is_below = [&](std::string_view name) {
    return !is_merged_path(path) && has_literal_component(path, 2, name);
  };
  const bool may_be_control =
      classify_path(path) == PathKind::kUnknown && path.components.back().text == "ctl";
  const bool is_replacement = is_below("upload") || ((flags & O_TRUNC) != 0 && !is_below("follow"));
  const bool has_length =
      range.length != UINT64_MAX && !path.options.will_apply_open_flags && !may_be_control;
  if (!is_replacement || (range.offset == 0 && !has_length)) return {};
  return make_error(
      EINVAL, "offset, length and tail apply only to reads, and this write would replace the whole file");
}

}  // namespace

OpenMode get_open_mode(const MemberFileTraits& traits) {
  if (!is_opened_for_writing(traits.flags)) return OpenMode::kRead;
  const bool can_create = (traits.flags & O_CREAT) != 0 && traits.may_create;
  return can_create ? OpenMode::kCreate : OpenMode::kWrite;
}

void resolve_file_traits(GroupService& service, const Path& path, int flags, bool is_group,
                         Callback<MemberFileTraits> on_done) {
  const PathKind kind = classify_path(path);
  MemberFileTraits traits{flags, is_group, kind};
  traits.may_create = !get_implied_attributes(kind);
  if (traits.may_create && is_opened_for_writing(flags)) {
    if (const Status status = check_range_options(path, flags); !status)
      return on_done(forward_error(status));
    if ((flags & O_ACCMODE) == O_WRONLY) traits.min_write_offset = path.options.range.offset;
  }
  traits.has_explicit_quorum = path.options.quorum.is_explicit;
  if (is_group || kind != PathKind::kUnknown) return on_done(traits);
  service.stat_path(
      path, [path, traits, on_done = std::move(on_done)](const Result<FileStatus>& status) mutable {
        if (status && !status->undecided.empty())
          return on_done(make_shared_file_error(path, status->undecided));
        const bool is_new = !status && status.error().code == ENOENT && (traits.flags & O_CREAT) != 0;
        if (!status && !is_new) return on_done(forward_error(status));
        const bool is_followed = !is_merged_path(path) && has_literal_component(path, 2, "follow");
        const bool is_real = is_new ? !is_followed : status->size.has_value();
        traits.kind = is_real ? PathKind::kExported : PathKind::kGeneratedFile;
        // In a view, O_CREAT would give every node the file that one of them has.
        traits.may_create = is_new;
        on_done(traits);
      });
}

OpenFilePointer create_member_file(ScopedGroup group, MemberFileTraits traits) {
  if (group.get_service().is_control_group(group.get_handle())) traits.kind = PathKind::kControlFile;
  return std::make_shared<MemberFile>(std::move(group), traits);
}

}  // namespace tgfs
