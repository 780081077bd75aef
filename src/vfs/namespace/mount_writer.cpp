#include "vfs/namespace/mount_writer.h"

#include <re2/re2.h>
#include <unistd.h>

#include <ctime>

#include "base/common/event_log.h"

namespace tgfs {
namespace {

// The share of a timeout that a staged change leaves for its discard.
constexpr int kDiscardTimeoutDivisor = 8;
// An append that repeats less than this, and less than the whole file, is not staged: a log repeats lines.
constexpr uint64_t kMinRepetitionBytes = 4096;

Error make_abandoned_error() {
  return {EOPNOTSUPP, "the files keep their content, because the close directly follows a failed fchmod"};
}

// Whether `data` starts with the header of a group's result, or of its first class. See render_read_report.
bool is_merged_result(std::string_view data) {
  static const RE2& header =
      *new RE2(R"((complete|partial): \d+ of \d+ members ok(, \d+ \w+)*\r?\n|)"
               R"(\d+ members?: \S+\r?\n  |)"
               R"re(\{\s+"operation": \d+,\s+"status": "(complete|partial)",\s+"member_count": )re");
  re2::StringPiece text(data.data(), data.size());
  return RE2::Consume(&text, header);
}

// Returns a time within the next months, in seconds, which every file system can store.
uint64_t generate_creation_token() {
  uint32_t random_number = 0;
  if (getentropy(&random_number, sizeof random_number) != 0) return 0;
  return std::time(nullptr) + (1 << 16) + random_number % (1 << 24);
}

}  // namespace

void MountWriter::open_files(const OpenSettings& settings, const Callback<void>& on_done) {
  open_flags_ = settings.flags | ((settings.flags & O_EXCL) != 0 ? O_TRUNC : 0);
  if (traits_.is_group && (open_flags_ & (O_TRUNC | O_APPEND)) == 0 && !traits_.write_offset) {
    return on_done(make_error(
        ESPIPE,
        "a group has no size or position, so an open for writing needs O_TRUNC, O_APPEND or `offset`"));
  }
  is_replacing_ = (open_flags_ & O_TRUNC) != 0;
  const Undecided undecided = group_.get_service().get_undecided(group_.get_handle());
  accepts_partial_open_ = traits_.has_explicit_quorum || !is_replacing_;
  if (!accepts_partial_open_ && (!undecided.empty() || traits_.pin_error)) {
    const std::string cause = traits_.pin_error ? traits_.pin_error->message : format_undecided(undecided);
    return discard_writes({EHOSTUNREACH, "O_TRUNC of a partial group needs an explicit quorum; " + cause},
                          on_done);
  }
  const WriteRequest open_request{.mode = WriteMode::kOpen,
                                  .creation_permissions = settings.permissions,
                                  .should_truncate = is_replacing_,
                                  .is_append_only = (open_flags_ & O_APPEND) != 0 && !is_replacing_};
  const Callback<void> open = [this, open_request, on_done](const Status& status) {
    if (!status) return on_done(status);
    (open_flags_ & O_EXCL) != 0 ? create_exclusively(open_request, on_done)
                                : send_change(open_request, on_done);
  };
  if (!traits_.is_group || accepts_partial_open_) return open({});
  // A refused open creates no file.
  send_change({.mode = WriteMode::kCheckAccess}, open);
}

// Of the members that share a directory, one creates the file. A second request lets the others find its
// token. A member that fails these also fails `open_request`, which removes the token.
void MountWriter::create_exclusively(const WriteRequest& open_request, const Callback<void>& on_done) {
  WriteRequest request = open_request;
  request.mode = WriteMode::kOpenExclusively;
  request.creation_token = traits_.is_group ? generate_creation_token() : 0;
  const Callback<Report> open = [this, open_request, on_done](const Result<Report>& report) {
    report ? send_change(open_request, on_done) : on_done(forward_error(report));
  };
  send_request(request, [this, request, open](const Result<Report>& report) {
    report && report->member_error&& traits_.is_group ? send_request(request, open) : open(report);
  });
}

void MountWriter::write_data(uint64_t offset, std::string_view data, int flags, bool may_continue,
                             Callback<void> on_done) {
  const auto memory = reserve_memory(group_.get_service().get_budget(), data.size());
  if (!memory) {
    return enqueue_call(
        [this, error = memory.error()](const Callback<void>& on_end) { discard_writes(error, on_end); },
        std::move(on_done));
  }
  const Bytes copy = attach_reservation(make_bytes(std::string(data)), *memory);
  const auto write = [=, this](const Callback<void>& on_end) {
    const bool is_append = (flags & O_APPEND) != 0;
    const bool should_sync = (flags & O_DSYNC) != 0;
    if (traits_.is_group && !is_append && !has_size() && (append_end_ || !traits_.write_offset))
      return discard_writes({ESPIPE, "a descriptor that appends to a group has no position"}, on_end);
    if (traits_.is_group && is_replacing_ && offset == 0 && is_merged_result(copy.view)) {
      return discard_writes({EMEDIUMTYPE,
                             "the data is a merged result, which is no member's content; to store it "
                             "on every member, use `tgfs write`"},
                            on_end);
    }
    // Without a quorum, the first write to a partial group reaches the other members at once, and fails.
    const bool must_fail = !partial_status_ && !traits_.has_explicit_quorum;
    if (must_fail && may_continue) return discard_writes(partial_status_.error(), on_end);
    size_ = std::max(size_, (is_append ? size_ : offset) + copy.view.size());
    // The offset of an append is the file's size, as far as the kernel knows it.
    if (is_append && !traits_.is_group && sequence_number_ == 1 && (open_flags_ & O_APPEND) != 0)
      may_repeat_file_ = !is_replacing_ && offset > 0 && size_ >= std::min(offset, kMinRepetitionBytes);
    may_continue_ = may_continue;
    if (is_append && !is_replacing_) append_end_ = offset + copy.view.size();
    const bool may_stage = traits_.is_group || (is_append && may_continue && needs_flush());
    has_staged_append_ = may_repeat_file_ || (is_append && may_stage);
    send_parts({.mode = is_append ? WriteMode::kAppend : WriteMode::kAtOffset,
                .offset = offset + traits_.write_offset.value_or(0),
                .should_sync = should_sync,
                .may_stage = may_stage,
                .range_size = may_repeat_file_ ? copy.view.size() : 0},
               copy.view, may_continue, [=, this, size = copy.view.size()](const Status& status) {
                 if (status && traits_.is_group && is_append && !is_replacing_)
                   confirmed_append_size_ += size;
                 if (!status || (!should_sync && !must_fail)) return on_end(status);
                 const Callback<void> end_commit = [=, this](const Status& commit_status) {
                   if (!commit_status || (must_fail && !partial_status_))
                     return on_end(status_ = commit_status ? partial_status_ : commit_status);
                   should_sync ? send_change({.mode = WriteMode::kSync}, on_end) : on_end({});
                 };
                 has_staged_writes() ? send_commit(end_commit) : must_fail ? end_commit({}) : on_end({});
               });
  };
  enqueue_call(write, std::move(on_done));
}

void MountWriter::send_parts(WriteRequest request, std::string_view data, bool may_continue,
                             const Callback<void>& on_done) {
  WriteRequest part = request;
  part.data = data.substr(0, kMaxWriteBytes);
  data.remove_prefix(part.data.size());
  if (data.empty())
    return send_change(std::move(part), on_done, may_continue ? Rest::kPossible : Rest::kNone);
  part.may_stage |= request.mode == WriteMode::kAppend;
  request.offset += part.data.size();
  request.is_continuation = true;
  send_change(
      std::move(part),
      [this, request, data, may_continue, on_done](const Status& status) {
        status ? send_parts(request, data, may_continue, on_done) : on_done(status);
      },
      Rest::kCertain);
}

void MountWriter::resize_files(uint64_t size, Callback<void> on_done) {
  const auto resize = [this, size](const Callback<void>& on_end) {
    if (traits_.is_group && !has_size())
      return discard_writes({ESPIPE, "a group has no size, so ftruncate needs O_TRUNC and no later append"},
                            on_end);
    size_ = size;
    // This is the O_TRUNC of a copy that first compares the inodes, which differ for two paths of one file.
    if (size == 0 && sequence_number_ == 1 && is_write_only() && (open_flags_ & (O_TRUNC | O_APPEND)) == 0 &&
        !traits_.is_uploaded) {
      is_replacing_ = true;
      return send_change({.mode = WriteMode::kOpen, .should_truncate = true}, on_end);
    }
    // The position after an append lacks what others have appended since the kernel last got the size.
    const std::optional<uint64_t> append_end = std::exchange(append_end_, std::nullopt);
    send_change(
        {.mode = WriteMode::kResize, .offset = size, .expected_size = size > 0 ? append_end : std::nullopt},
        on_end);
  };
  enqueue_call(resize, std::move(on_done));
}

void MountWriter::allocate_range(uint64_t offset, uint64_t size, Callback<void> on_done) {
  const auto allocate = [this, offset, size](const Callback<void>& on_end) {
    if (traits_.is_group && !has_size() && (append_end_ || !traits_.write_offset))
      return discard_writes({ESPIPE, "a descriptor that appends to a group has no position"}, on_end);
    size_ = std::max(size_, offset + size);
    send_change({.mode = WriteMode::kAllocate,
                 .offset = offset + traits_.write_offset.value_or(0),
                 .range_size = size},
                on_end);
  };
  enqueue_call(allocate, std::move(on_done));
}

void MountWriter::set_permissions(uint32_t permissions, Callback<void> on_done) {
  const auto change = [this, permissions](const Callback<void>& on_end) {
    send_request({.mode = WriteMode::kSetPermissions, .creation_permissions = permissions},
                 [this, on_end](const Result<Report>& report) {
                   if (report && report->is_complete()) return on_end({});
                   is_abandoned_ = is_replacing_ && size_ == 0 && (open_flags_ & O_EXCL) == 0;
                   if (!report) return on_end(forward_error(report));
                   store_report(*report);
                   on_end(tl::unexpected(get_member_error(*report)));
                 });
  };
  enqueue_call(change, std::move(on_done));
}

void MountWriter::commit_writes(Callback<void> on_done) {
  enqueue_call(
      [this](const Callback<void>& on_end) { has_staged_writes() ? send_commit(on_end) : on_end({}); },
      [this, on_done = std::move(on_done)](const Status& status) {
        on_done(status ? partial_status_ : status);
      });
}

// A shell closes the original descriptor of a redirection before the command starts, which must empty no
// file.
void MountWriter::flush_writes(Callback<void> on_done) {
  if (is_abandoned_) return on_done(tl::unexpected(make_abandoned_error()));
  std::exchange(is_used_, true) ? commit_writes(std::move(on_done)) : on_done(partial_status_);
}

void MountWriter::finish_writes(Callback<void> on_done) {
  if (!is_abandoned_) return commit_writes(std::move(on_done));
  enqueue_call([this](const Callback<void>& on_end) { discard_writes(make_abandoned_error(), on_end); },
               std::move(on_done));
}

void MountWriter::encode(ByteWriter& writer) const {
  std::apply([&](const auto&... fields) { writer.write(fields...); }, tie_state(*this));
  for (const Status* status : {&status_, &partial_status_})
    writer.write(*status ? std::nullopt : std::optional(status->error()));
}

void MountWriter::decode(ByteReader& reader) {
  std::apply([&](auto&... fields) { reader.read(fields...); }, tie_state(*this));
  for (Status* status : {&status_, &partial_status_}) {
    std::optional<Error> error;
    reader.read(error);
    if (error) *status = tl::unexpected(*error);
  }
}

void MountWriter::refuse_call(std::string_view cause, Callback<void> on_done) {
  enqueue_call([this, error = Error{ESPIPE, std::string(cause)}](
                   const Callback<void>& on_end) { discard_writes(error, on_end); },
               std::move(on_done));
}

Result<uint64_t> MountWriter::query_size(bool is_seek) {
  is_used_ = true;
  // After the commit, others may have appended.
  if (is_seek && !is_replacing_) return make_error(ESPIPE, "a group has no size");
  return has_size() ? size_ : 0;
}

void MountWriter::enqueue_call(Call call, Callback<void> on_done) {
  is_used_ = true;
  is_abandoned_ = false;
  calls_.emplace_back(std::move(call), std::move(on_done));
  if (calls_.size() == 1) run_next_call();
}

void MountWriter::run_next_call() {
  const Callback<void> end_call = [this, file = file_.shared_from_this()](const Status& status) {
    const Callback<void> on_done = std::move(calls_.front().second);
    calls_.pop_front();
    const bool has_next_call = !calls_.empty();
    on_done(status);
    if (has_next_call) run_next_call();
  };
  const Call call = calls_.front().first;
  status_ ? call(end_call) : end_call(status_);
}

// A commit reads and writes the bytes again, on the same storage.
void MountWriter::send_commit(const Callback<void>& on_done) {
  is_replacing_ = has_staged_append_ = false;
  group_.get_service().set_write_wait(group_.get_handle(), -2 * std::exchange(staging_duration_, {}));
  send_change({.mode = WriteMode::kCommit}, [this, on_done](const Status& status) {
    confirmed_append_size_ = 0;
    on_done(status);
  });
}

void MountWriter::send_change(WriteRequest request, const Callback<void>& on_done, Rest rest) {
  GroupService& service = group_.get_service();
  const bool is_open = request.mode == WriteMode::kOpen || request.mode == WriteMode::kCheckAccess;
  const bool is_group = traits_.is_group && !traits_.is_uploaded;
  const bool is_invisible = is_open || (is_group && has_staged_writes());
  // The `ok` of such a request does not mean that a member has the call's change.
  const bool should_discard = is_group && (is_invisible || rest == Rest::kPossible);
  if (should_discard && !is_open)
    service.set_write_wait(group_.get_handle(),
                           service.get_timeout(group_.get_handle()) / kDiscardTimeoutDivisor);
  send_request(std::move(request), [=, this, start_time = Clock::now()](const Result<Report>& report) {
    if (!report) return discard_writes(report.error(), on_done);
    if (!is_open && (has_staged_writes() || !traits_.is_group))
      staging_duration_ += Clock::now() - start_time;
    // A member that fails a part also fails the next, whose report thus covers both.
    if (rest == Rest::kCertain && !is_invisible && report->ok_count > 0) return on_done({});
    if (!is_invisible || !report->is_complete()) store_report(*report);
    const Status status =
        report->is_complete() ? Status() : tl::unexpected(describe_failure(*report, is_open));
    if (status || (accepts_partial_open_ && report->ok_count >= min_ok_count_ &&
                   (is_open || !partial_status_) && status.error().code != EEXIST)) {
      min_ok_count_ = report->ok_count;
      // A member that confirms a request has applied all earlier ones, even an open that has timed out.
      partial_status_ = status ? Status() : make_error(EIO, "{}", status.error().message);
      return on_done({});
    }
    if (should_discard && confirmed_append_size_ > 0)  // The discard commits them.
      return discard_writes(status.error(), on_done, Clock::now() - start_time);
    // An open that has timed out has no time for that.
    if (should_discard && status.error().code != ETIMEDOUT) return discard_writes(status.error(), on_done);
    log_event("a write failed: {}", status.error().message);
    on_done(status_ = status);
  });
}

void MountWriter::send_request(WriteRequest request, Callback<Report> on_done) {
  // These two are independent of the other requests.
  if (request.mode != WriteMode::kSync && request.mode != WriteMode::kSetPermissions)
    request.sequence_number = ++sequence_number_;
  request.needs_earlier_requests = true;
  request.confirmed_append_size = confirmed_append_size_;
  group_.get_service().write_group(
      group_.get_handle(), std::move(request),
      [this, file = file_.shared_from_this(), on_done = std::move(on_done)](const Result<Report>& report) {
        group_.record_write_end();
        on_done(report);
      });
}

Error MountWriter::describe_failure(const Report& report, bool is_open) const {
  Error error = get_member_error(report);
  if (traits_.is_group && !is_open) error.code = EIO;
  return error;
}

// Its report replaces one in which members that have only staged a change, or only its start, are `ok`.
void MountWriter::discard_writes(const Error& error, const Callback<void>& on_done, Duration call_duration) {
  log_event("a write was refused or failed: {}", error.message);
  const bool is_invisible = traits_.is_group && has_staged_writes();
  status_ = tl::unexpected(error);
  if (error.code == ESPIPE) confirmed_append_size_ = 0;  // The refused call may be their rollback.
  const Duration timeout = group_.get_service().get_timeout(group_.get_handle());
  group_.get_service().set_write_wait(group_.get_handle(),
                                      std::min(call_duration, timeout - timeout / kDiscardTimeoutDivisor));
  send_request({.mode = WriteMode::kDiscard, .is_continuation = true, .may_stage = is_invisible},
               [this, on_done](const Result<Report>& report) {
                 if (report) store_report(*report);
                 on_done(status_);
               });
}

void MountWriter::store_report(const Report& report) const {
  group_.get_results().add_report(report.operation, report.content, file_.get_client_id());
}

}  // namespace tgfs
