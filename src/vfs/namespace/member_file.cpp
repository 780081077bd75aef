#include "vfs/namespace/member_file.h"

#include "base/common/event_log.h"
#include "base/common/file_version.h"
#include "vfs/namespace/generated_file.h"
#include "vfs/namespace/mount_writer.h"
#include "vfs/namespace/name_file.h"
#include "vfs/namespace/read_ahead.h"

namespace tgfs {
namespace {

struct WriteState {
  bool is_truncation_pending = false;  // O_TRUNC outside the mount, until every member has confirmed it.
  bool needs_write_at_close = false;   // O_TRUNC or O_CREAT, which nothing has applied yet.
  bool has_written = false;
  uint64_t last_sequence_number = 0;
  uint64_t written_end = 0;  // The highest end offset of a write.
  std::optional<Error> failure;

  TGFS_FIELDS(is_truncation_pending, needs_write_at_close, has_written, last_sequence_number, written_end,
              failure)
};

using MemberFileCheckpoint = std::pair<MemberFileTraits, std::string>;

class MemberFile final : public GeneratedFile {
 public:
  MemberFile(ScopedGroup group, const MemberFileTraits& traits)
      : group_(std::move(group)),
        traits_(traits),
        state_{has_real_file_flag(O_TRUNC), has_real_file_flag(O_TRUNC | O_CREAT)} {}

  void read(uint64_t offset, uint64_t size, Callback<ChunkedContent> on_done) override {
    if (size == 0) return on_done(ChunkedContent());
    group_.get_read_aheads().release_expired_buffers();
    if (!is_single_real_file()) return GeneratedFile::read(offset, size, std::move(on_done));
    if (state_.is_truncation_pending) return on_done(ChunkedContent());
    on_done = [this, self = shared_from_this(), size,
               reply = std::move(on_done)](Result<ChunkedContent> content) {
      group_.get_unfinished_reads().record_read(traits_.name_hash, content && content->size() < size);
      reply(std::move(content));
    };
    const uint64_t write_count = group_.get_ended_write_count();
    if (std::exchange(read_ahead_write_count_, write_count) != write_count) read_ahead_ = {};
    if (std::optional<Chunks> chunks = read_ahead_.take_bytes(offset, size)) {
      start_prefetch();
      return on_done(std::move(*chunks));
    }
    if (read_ahead_.awaits_prefetch()) {
      return waiting_reads_.push_back([=, this](const Status& status) {
        status ? read(offset, size, on_done) : on_done(forward_error(status));
      });
    }
    fetch_range(offset, size, read_ahead_.get_fetch_size(size), std::move(on_done));
  }

  void write(uint64_t offset, std::string_view data, Callback<void> on_done) override {
    on_done = [report = std::move(on_done)](const Status& status) {
      if (!status) log_event("a write was refused or failed: {}", status.error().message);
      report(status);
    };
    if (const Status status = prepare_write(data.size()); !status) return on_done(status);
    const uint64_t min_offset =
        (traits_.flags & O_ACCMODE) == O_WRONLY ? traits_.write_offset.value_or(0) : 0;
    if (offset < min_offset && may_be_real() && !has_real_file_flag(O_APPEND) && !data.empty()) {
      return on_done(make_error(EINVAL, "offset={} applies only to reads, and this write is at offset {}",
                                min_offset, offset));
    }
    group_.get_read_aheads().release_expired_buffers();
    auto memory = reserve_bytes(data.size());
    if (!memory) return on_done(forward_error(memory));
    const WriteMode mode = choose_write_mode(offset, data.size());
    if (mode == WriteMode::kReplace && has_real_file_flag(O_APPEND)) offset = 0;
    // An append lands at an unknown offset, so no later write is known to cover it.
    state_.written_end =
        has_real_file_flag(O_APPEND) ? UINT64_MAX : std::max(state_.written_end, offset + data.size());
    // The first part is copied before this call returns.
    write_parts(mode, offset, data.size() > kMaxWriteBytes ? make_bytes(std::string(data)) : Bytes{data},
                /*start_time=*/std::nullopt, hold_reservation(std::move(*memory), std::move(on_done)));
  }

  void apply_open_flags(const OpenSettings& settings, Callback<void> on_done) override {
    state_.is_truncation_pending = state_.needs_write_at_close = false;
    if (!may_be_real() || traits_.is_followed || !is_opened_for_writing(traits_.flags)) return on_done({});
    mount_writer_ = std::make_unique<MountWriter>(*this, group_, traits_);
    mount_writer_->open_files(settings, on_done);
  }

  MountWriter* find_mount_writer() override { return mount_writer_.get(); }

  void sync(Callback<void> on_done) override {
    send_without_report({.mode = WriteMode::kSync}, [on_done = std::move(on_done)](const Status& status) {
      on_done(status ? status : make_error(EIO, "not every member was flushed: {}", status.error().message));
    });
  }

  void set_modification_time(timespec time, Callback<void> on_done) override {
    send_without_report({.mode = WriteMode::kSetTime,
                         .modification_seconds = time.tv_sec,
                         .modification_nanoseconds = time.tv_nsec},
                        on_done);
  }

  void read_version(Callback<FileVersion> on_done) override {
    if (!is_single_real_file()) return GeneratedFile::read_version(std::move(on_done));
    group_.get_service().read_file(
        group_.get_handle(), {.is_version = true, .is_tracked = true},
        [on_done = std::move(on_done)](const Result<FileContent>& content) {
          on_done(content ? decode_value<FileVersion>(content->bytes.view) : forward_error(content));
        });
  }

  void read_earliest_time(Callback<GroupSummary> on_done) override {
    group_.get_service().read_file(
        group_.get_handle(), {.is_time = true},
        [on_done = std::move(on_done)](const Result<FileContent>& content) {
          on_done(content ? decode_value<GroupSummary>(content->bytes.view) : forward_error(content));
        });
  }

  void truncate(uint64_t size, Callback<void> on_done) override {
    if (mount_writer_) return mount_writer_->resize_files(size, std::move(on_done));
    send_without_report({.mode = WriteMode::kResize, .offset = size}, on_done);
  }

  // The close of a single generated file reports a failure that no read has delivered.
  bool needs_flush(int flags) const override {
    if (mount_writer_) return mount_writer_->needs_flush();
    return !is_opened_for_writing(flags) && !traits_.is_group && !is_single_real_file();
  }

  bool has_unfinished_input() const override { return mount_writer_ && mount_writer_->has_staged_writes(); }

  void finish(Callback<void> on_done) override {
    if (mount_writer_) return mount_writer_->finish_writes(std::move(on_done));
    if (!state_.needs_write_at_close) return on_done({});
    write(0, {}, std::move(on_done));
  }

  void abandon_reads() override { group_.get_service().abandon_reads(group_.get_handle()); }
  const ScopedGroup* find_group() const override { return &group_; }
  bool is_stream() const override { return traits_.has_events; }
  bool is_complete() const override { return is_complete_; }
  std::optional<Error> get_read_failure() const override { return read_failure_; }
  std::shared_ptr<const StoredReport> take_report() override { return std::move(report_); }
  bool has_repeatable_writes() const override { return !may_be_real() || traits_.is_followed; }
  bool is_single_real_file() const override {
    return !traits_.is_group && traits_.kind == PathKind::kExported;
  }

  std::string save_checkpoint() override {
    return encode_value(MemberFileCheckpoint(traits_, group_.get_service().save_group(group_.get_handle())));
  }

  std::string save_state() const override {
    std::string state = encode_value(state_);
    if (mount_writer_) ByteWriter(state).write(*mount_writer_);
    return state;
  }

  Status restore_state(std::string_view state, bool has_read) override {
    return catch_decode_error([&] {
      ByteReader reader(state);
      reader.read(state_);
      if (reader.get_remaining_size() > 0)
        reader.read(*(mount_writer_ = std::make_unique<MountWriter>(*this, group_, traits_)));
      return GeneratedFile::restore_state({}, has_read);
    });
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
                                      if (traits_.kind == PathKind::kExported)
                                        group_.get_merged_results().record_result(report->content);
                                      on_done(std::move(report->content));
                                    });
  }

  // Reads `fetch_size` bytes, returns `size` of them and buffers the rest. A large fetch only saves trips, so
  // one that a daemon has no memory for is repeated with the most that the kernel asks for in one read.
  void fetch_range(uint64_t offset, uint64_t size, uint64_t fetch_size, Callback<ChunkedContent> on_done) {
    read_range({.offset = offset, .length = fetch_size, .is_tracked = true},
               [this, self = shared_from_this(), offset, size, fetch_size,
                on_done = std::move(on_done)](Result<Chunks> chunks) {
                 const uint64_t min_fetch_size = std::min(size, kMinPartialFetchBytes);
                 if (!chunks && chunks.error().code == ENOMEM && fetch_size > min_fetch_size) {
                   return fetch_range(offset, size, min_fetch_size, on_done);
                 }
                 if (chunks) {
                   chunks = read_ahead_.store_bytes({offset, fetch_size}, size, chunks->front());
                   register_buffer();
                   start_prefetch();
                 }
                 on_done(std::move(chunks));
               });
  }

  void register_buffer() {
    if (read_ahead_.has_buffer()) group_.get_read_aheads().add_reader({shared_from_this(), &read_ahead_});
  }

  // Its failure concerns only the reads that wait for it.
  void start_prefetch() {
    const std::optional<ByteRange> range = is_prefetching_ ? std::nullopt : read_ahead_.start_prefetch();
    if (!range) return;
    is_prefetching_ = true;
    read_range(*range, [this, range = *range](const Result<Chunks>& chunks) {
      is_prefetching_ = false;
      read_ahead_.finish_prefetch(range, chunks ? chunks->front() : Bytes());
      register_buffer();
      const Status status = chunks || chunks.error().code == ENOMEM ? Status() : forward_error(chunks);
      for (const Callback<void>& resume_read : std::exchange(waiting_reads_, {})) resume_read(status);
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

  Status prepare_write(size_t size) {
    if (!is_opened_for_writing(traits_.flags)) return make_error(EBADF, "the file is not open for writing");
    // A refused write must not leave the files truncated.
    state_.needs_write_at_close = false;
    if (state_.failure) return tl::unexpected(*state_.failure);
    is_complete_ = true;
    if (size > kMaxWriteBytes && !is_single_real_file())
      return make_error(EFBIG, "a write takes at most {} bytes, got {}", kMaxWriteBytes, size);
    // Invariant: a write to one file that is certain to fail has no effect, because its caller may repeat it.
    if (const Undecided undecided =
            traits_.is_group ? Undecided() : group_.get_service().get_undecided(group_.get_handle());
        !undecided.empty()) {
      return make_error(EHOSTUNREACH,
                        "nothing was written, because another process may claim the rank; to write to the "
                        "known one, name it by a selector, as in `@RANK`; {}",
                        format_undecided(undecided));
    }
    return {};
  }

  WriteMode choose_write_mode(uint64_t offset, size_t size) const {
    if (has_real_file_flag(kStagedWritesFlag)) return size == 0 ? WriteMode::kReplace : WriteMode::kStage;
    const bool is_append = has_real_file_flag(O_APPEND);
    // Members that missed the first write can catch up only with one that covers all writes so far.
    const bool is_start = !state_.has_written || (offset == 0 && size >= state_.written_end);
    if (state_.is_truncation_pending && is_start) return WriteMode::kReplace;
    return is_append ? WriteMode::kAppend : WriteMode::kAtOffset;
  }

  WriteRequest make_request(WriteMode mode, uint64_t offset, std::string_view data = {}) const {
    WriteRequest request{std::string(data), mode, offset};
    request.should_truncate = state_.is_truncation_pending;  // A node applies it once.
    request.should_sync = has_real_file_flag(O_DSYNC);
    request.needs_replacement =
        state_.is_truncation_pending && (mode == WriteMode::kAtOffset || mode == WriteMode::kAppend);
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

  // Sends `data` in operations of at most kMaxWriteBytes. A member that missed one fails the later ones, so
  // the last report covers them all. `start_time` is that of the first part, if this is a later one.
  void write_parts(WriteMode mode, uint64_t offset, Bytes data, std::optional<TimePoint> start_time,
                   Callback<void> on_done) {
    const std::string_view part = data.view.substr(0, kMaxWriteBytes);
    data.view.remove_prefix(part.size());
    const bool is_last = data.view.empty();
    WriteRequest request =
        make_request(mode == WriteMode::kReplace && !is_last ? WriteMode::kStage : mode, offset, part);
    request.sequence_number = ++state_.last_sequence_number;
    request.is_continuation = start_time.has_value();
    request.may_stage = !is_last;
    // The last part of an append commits the others, which takes as long as they did.
    if (mode == WriteMode::kAppend && is_last && start_time)
      group_.get_service().set_write_wait(group_.get_handle(), 2 * (*start_time - Clock::now()));
    send_request(std::move(request), [this, mode, end = offset + part.size(), data,
                                      start_time = start_time.value_or(Clock::now()),
                                      on_done = std::move(on_done)](const Result<Report>& report) {
      if (!report) return on_done(forward_error(report));
      if (!data.view.empty() && report->ok_count > 0)
        return write_parts(mode, end, data, start_time, on_done);
      if (!report->member_error && mode != WriteMode::kStage) state_.is_truncation_pending = false;
      on_done(record_report(*report));
    });
  }

  // Follows a commit of the staged writes. Leaves the descriptor's report, which belongs to its latest write.
  void send_without_report(const WriteRequest& request, const Callback<void>& on_done) {
    if (!may_be_real()) return on_done({});
    const Callback<void> send = [this, request, on_done](const Status& commit_status) {
      // A commit that an explicit quorum accepts can be partial.
      if (!commit_status && (!traits_.has_explicit_quorum || mount_writer_->has_failed()))
        return on_done(commit_status);
      send_request(request, [this, commit_status, on_done](const Result<Report>& report) {
        if (!report) return on_done(forward_error(report));
        if (report->is_complete()) return on_done(commit_status);
        store_report(*report);
        on_done(tl::unexpected(get_member_error(*report)));
      });
    };
    mount_writer_ ? mount_writer_->commit_writes(send) : send({});
  }

  std::shared_ptr<StoredReport> store_report(const Report& report) {
    return group_.get_results().add_report(report.operation, report.content, get_client_id());
  }

  Status record_report(const Report& report) {
    report_ = store_report(report);
    state_.has_written = true;
    if (!is_single_real_file()) {
      is_complete_ = report.is_complete();
      clear_content();
    }
    if (report.is_complete()) return {};
    std::optional<Error> failure = report.member_error;
    if (!failure || traits_.is_group || failure->code == EINTR) {
      failure = Error{EIO, fmt::format("the write is partial ({}); see results/{}",
                                       failure ? failure->message : format_undecided(report.undecided),
                                       report.operation)};
    }
    // Buffered I/O libraries resend a failed write, also at the close. A client refuses that for other files.
    if (is_single_real_file()) {
      state_.failure = {
          failure->code,
          fmt::format("write refused after a failed write (results/{}), until the file is opened again",
                      report.operation)};
    }
    return tl::unexpected(*failure);
  }

  ScopedGroup group_;
  MemberFileTraits traits_;
  std::unique_ptr<MountWriter> mount_writer_;
  ReadAhead read_ahead_;
  uint64_t read_ahead_write_count_ = 0;  // FileContext::ended_write_count before its fetch.
  bool is_prefetching_ = false;
  std::vector<Callback<void>> waiting_reads_;  // For the prefetch.
  WriteState state_;
  bool is_complete_ = true;
  std::optional<Error> read_failure_;
  std::shared_ptr<const StoredReport> report_;  // Until `take_report`.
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

// A caller would repeat a call that fails with EINTR, which here means an unknown outcome.
Error get_member_error(const Report& report) {
  const int code =
      report.member_error && report.member_error->code != EINTR ? report.member_error->code : EIO;
  return {code,
          fmt::format("{}; see results/{}",
                      report.member_error ? report.member_error->message : format_undecided(report.undecided),
                      report.operation)};
}

OpenMode get_open_mode(const MemberFileTraits& traits) {
  if (!is_opened_for_writing(traits.flags)) return OpenMode::kRead;
  if ((traits.flags & kNameFlag) != 0) return OpenMode::kName;
  const bool can_create = (traits.flags & O_CREAT) != 0 && traits.may_create;
  return can_create ? OpenMode::kCreate : OpenMode::kWrite;
}

void resolve_file_traits(GroupService& service, const Path& path, int flags, bool is_group,
                         Callback<MemberFileTraits> on_done) {
  const PathKind kind = classify_path(path);
  MemberFileTraits traits{flags, is_group, kind};
  traits.has_explicit_quorum = path.options.quorum.is_explicit;
  if ((flags & kNameFlag) != 0) return on_done(check_name_path(path, flags).map([&] { return traits; }));
  traits.may_create = !get_implied_attributes(kind);
  if (traits.may_create && !path.components.empty())
    traits.name_hash = compute_digest(path.components.back().text).low;
  if (traits.may_create && is_opened_for_writing(flags)) {
    if (const Status status = check_range_options(path, flags); !status)
      return on_done(forward_error(status));
    if (path.options.has_offset) traits.write_offset = path.options.range.offset;
  }
  traits.is_followed = !is_merged_path(path) && has_literal_component(path, 2, "follow");
  traits.is_uploaded = is_upload_path(path);
  traits.has_events = is_group && is_event_group(path);
  if (is_group || kind != PathKind::kUnknown) return on_done(traits);
  service.stat_path(
      path, [path, traits, on_done = std::move(on_done)](const Result<FileStatus>& status) mutable {
        if (status && !status->undecided.empty())
          return on_done(make_shared_file_error(path, status->undecided));
        const bool is_new = !status && status.error().code == ENOENT && (traits.flags & O_CREAT) != 0;
        if (!status && !is_new) return on_done(forward_error(status));
        const bool is_real = is_new ? !traits.is_followed : status->size.has_value();
        traits.kind = is_real ? PathKind::kExported : PathKind::kGeneratedFile;
        // In a view, O_CREAT would give every node the file that one of them has.
        traits.may_create = is_new;
        on_done(traits);
      });
}

OpenFilePointer create_member_file(ScopedGroup group, MemberFileTraits traits) {
  if ((traits.flags & kNameFlag) != 0) return create_name_file(std::move(group), traits);
  if (group.get_service().is_control_group(group.get_handle())) traits.kind = PathKind::kControlFile;
  return std::make_shared<MemberFile>(std::move(group), traits);
}

Result<OpenFilePointer> restore_member_file(const std::shared_ptr<FileContext>& context,
                                            const GroupOptions& options, std::string_view checkpoint) {
  const auto decoded = decode_value<MemberFileCheckpoint>(checkpoint);
  if (!decoded) return forward_error(decoded);
  return context->service.restore_group(decoded->second, options).map([&](GroupHandle handle) {
    return create_member_file({context, handle}, decoded->first);
  });
}

}  // namespace tgfs
