#include "vfs/namespace/mount_writer.h"

#include <ctime>
#include <system_error>

#include "base/common/event_log.h"
#include "base/common/random_number.h"

namespace tgfs {
namespace {

// The share of a timeout that a staged change leaves for its discard.
constexpr int kDiscardTimeoutDivisor = 8;
constexpr const char* kLostMemberCause = "the node server of a member is down or does not respond";

Error make_abandoned_error() {
  return {EOPNOTSUPP, "the files keep their content, because the close directly follows a failed fchmod"};
}

// Returns a time within the next months, in seconds, which every file system can store.
uint64_t generate_creation_token() {
  const uint64_t random_number = generate_random_number();
  return random_number == 0 ? 0 : std::time(nullptr) + (1 << 16) + random_number % (1 << 24);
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
  undo_id_ = settings.undo_id;
  const bool is_append_only = (open_flags_ & O_APPEND) != 0 && !is_replacing_;
  const bool needs_election = is_append_only && traits_.is_group && !traits_.is_uploaded;
  const WriteRequest open_request{.mode = WriteMode::kOpen,
                                  .creation_permissions = settings.permissions,
                                  .should_truncate = is_replacing_,
                                  .is_append_only = is_append_only,
                                  .group_change_id = needs_election ? generate_random_number() : 0};
  if (needs_election) {
    return send_change(open_request, [this, on_done](const Status& status) {
      status&& partial_status_ ? end_election(on_done) : on_done(status);
    });
  }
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

// After a partial open a winner may be missing, so every member appends.
void MountWriter::end_election(const Callback<void>& on_done) {
  GroupService& service = group_.get_service();
  service.set_write_wait(group_.get_handle(), service.get_timeout(group_.get_handle()) / 2);
  send_request({.mode = WriteMode::kEndElection}, [this, on_done](const Result<Report>& report) {
    // The members are taken to share no file unless one is known to.
    has_elected_appender_ = report && report->member_error && report->member_error->code == EALREADY;
    on_done({});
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
    if (traits_.is_group && !is_append && !has_size() && (append_end_ || !traits_.write_offset))
      return discard_writes({ESPIPE, "a descriptor that appends to a group has no position"}, on_end);
    if (traits_.is_group && (is_append ? size_ == 0 : is_replacing_ && offset == 0) &&
        group_.get_merged_results().is_merged_text(copy.view)) {
      return discard_writes({EMEDIUMTYPE,
                             "the data is a merged result, which is no member's content; to store it "
                             "on every member, use `tgfs write`"},
                            on_end, {.undo_id = size_ == 0 ? undo_id_ : 0});
    }
    const Callback<void> send = [=, this](const Status& status) {
      status ? send_data(offset, copy, flags, may_continue, on_end) : on_end(status);
    };
    is_append&& traits_.is_group && !traits_.has_explicit_quorum ? check_members(send) : send({});
  };
  enqueue_call(write, std::move(on_done));
}

// A caller repeats an append that has failed, so one that is known to fail reaches no member.
void MountWriter::check_members(const Callback<void>& on_done) {
  const Callback<void> decide = [this, on_done](const Status& status) {
    if (!status || (partial_status_ && !has_lost_member())) return on_done(status);
    discard_writes(
        {EHOSTUNREACH,
         fmt::format("an append to a partial group needs an explicit quorum, such as @all:quorum=1; {}",
                     partial_status_ ? kLostMemberCause : partial_status_.error().message)},
        on_done);
  };
  // A member that was late at the open may have caught up.
  partial_status_ || is_replacing_ ? decide({}) : send_change({.mode = WriteMode::kPrepareCommit}, decide);
}

void MountWriter::send_data(uint64_t offset, const Bytes& data, int flags, bool may_continue,
                            const Callback<void>& on_done) {
  const bool is_append = (flags & O_APPEND) != 0;
  const bool should_sync = (flags & O_DSYNC) != 0;
  const uint64_t size = data.view.size();
  // Without a quorum, the first write to a partial group reaches the other members at once, and fails.
  const bool must_fail = !partial_status_ && !traits_.has_explicit_quorum;
  if (must_fail && may_continue) return discard_writes(partial_status_.error(), on_done);
  may_be_copy_ = true;
  can_undo_append_ = traits_.is_group && is_append && (open_flags_ & O_TRUNC) == 0 && size_ == 0;
  size_ = std::max(size_, (is_append ? size_ : offset) + size);
  // The offset of an append to one file is its size, as far as the kernel knows it.
  may_repeat_file_ |= (open_flags_ & O_APPEND) != 0 && !is_replacing_ &&
                      (traits_.is_group || (offset > 0 && size >= std::min(offset, kMinRepetitionBytes)));
  may_continue_ = may_continue;
  if (is_append && !is_replacing_) append_end_ = offset + size;
  const bool may_stage = (traits_.is_group && is_replacing_) || (is_append && may_continue && needs_flush());
  has_staged_append_ = may_repeat_file_ || (is_append && may_stage);
  const Callback<void> end_commit = [=, this](const Status& status) {
    status ? send_change({.mode = WriteMode::kSync}, on_done) : on_done(status);
  };
  send_parts({.mode = is_append ? WriteMode::kAppend : WriteMode::kAtOffset,
              .offset = offset + traits_.write_offset.value_or(0),
              .should_sync = should_sync,
              .may_stage = may_stage,
              .may_repeat_file = may_repeat_file_,
              .is_copied = (flags & kCopiedDataFlag) != 0},
             data.view, may_continue, [=, this, owner = data.owner](const Status& status) {
               if (!status) return on_done(status);
               if (must_fail && !partial_status_) return on_done(status_ = partial_status_);
               if (is_append && !is_replacing_) confirmed_append_size_ += size;
               should_sync&& has_staged_writes() ? send_commit(end_commit) : on_done({});
             });
}

void MountWriter::send_parts(WriteRequest request, std::string_view data, bool may_continue,
                             const Callback<void>& on_done) {
  WriteRequest part = request;
  part.data = data.substr(0, kMaxWriteBytes);
  data.remove_prefix(part.data.size());
  part.may_end_call = data.empty();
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
    if (traits_.is_group && !has_size()) {
      // The refused call may be the rollback of the only append, and the program then changes nothing.
      return discard_writes({ESPIPE, "a group has no size, so ftruncate needs O_TRUNC and no later append"},
                            on_end, {.should_undo_append = can_undo_append_});
    }
    size_ = size;
    may_be_copy_ = true;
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
  if (std::exchange(is_used_, true)) return commit_writes(std::move(on_done));
  if (!is_replacing_ || !has_lost_member()) {
    is_commit_deferred_ = true;
    return on_done(partial_status_);
  }
  const Error error{EIO, kLostMemberCause};
  if (traits_.has_explicit_quorum) return on_done(tl::unexpected(error));
  enqueue_call([this, error](const Callback<void>& on_end) { discard_writes(error, on_end); },
               std::move(on_done));
}

void MountWriter::finish_writes(Callback<void> on_done) {
  // No caller learns the outcome, so each member that can applies the truncation.
  if (is_commit_deferred_ && is_replacing_) {
    return enqueue_call(
        [this](const Callback<void>& on_end) { install_writes(/*is_deferred=*/true, on_end); },
        std::move(on_done));
  }
  if (!is_abandoned_) return commit_writes(std::move(on_done));
  enqueue_call([this](const Callback<void>& on_end) { discard_writes(make_abandoned_error(), on_end); },
               std::move(on_done));
}

void MountWriter::end_session(Callback<void> on_done) {
  const auto finish = [this](const Callback<void>& on_end) {
    if (is_replacing_)
      return discard_writes(
          {ESHUTDOWN, "the session has ended before the close, so the files keep their content"}, on_end);
    has_staged_writes() ? send_commit(on_end) : on_end({});
  };
  enqueue_call(finish, std::move(on_done));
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
  is_used_ = may_be_copy_ = true;
  is_commit_deferred_ = false;
  // After the commit, others may have appended.
  if (is_seek && !is_replacing_) return make_error(ESPIPE, "a group has no size");
  return has_size() ? size_ : 0;
}

void MountWriter::enqueue_call(Call call, Callback<void> on_done) {
  is_used_ = true;
  is_abandoned_ = is_commit_deferred_ = false;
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

bool MountWriter::has_lost_member() const {
  return group_.get_service().has_lost_member(group_.get_handle());
}

// No member of a group commits a replacement that another has lost or refuses.
void MountWriter::send_commit(const Callback<void>& on_done) {
  is_committing_ = true;
  const Callback<void> finish = [this, on_done](const Status& status) {
    is_committing_ = false;
    on_done(status);
  };
  if (!traits_.is_group || traits_.is_uploaded || !is_replacing_)
    return install_writes(/*is_deferred=*/false, finish);
  send_change({.mode = WriteMode::kPrepareCommit}, [this, finish](const Status& status) {
    status ? install_writes(/*is_deferred=*/false, finish) : finish(status);
  });
}

void MountWriter::install_writes(bool is_deferred, const Callback<void>& on_done) {
  const uint64_t change_id = traits_.is_group && is_replacing_ ? generate_random_number() : 0;
  is_replacing_ = has_staged_append_ = can_undo_append_ = may_continue_ = false;
  send_change({.mode = WriteMode::kCommit,
               .is_deferred = is_deferred,
               .group_change_id = change_id,
               .turn_timeout = group_.get_service().get_timeout(group_.get_handle()) / 2 + staging_duration_},
              on_done);
  staging_duration_ = {};
}

void MountWriter::send_change(WriteRequest request, const Callback<void>& on_done, Rest rest) {
  GroupService& service = group_.get_service();
  const WriteMode mode = request.mode;
  const bool is_open = mode == WriteMode::kOpen || mode == WriteMode::kCheckAccess;
  const bool is_group = traits_.is_group && !traits_.is_uploaded;
  const bool is_check = mode == WriteMode::kPrepareCommit;
  const bool is_invisible = is_open || (is_group && (is_replacing_ || is_check || request.may_stage));
  // The `ok` of such a request does not mean that a member has the call's change.
  const bool should_discard = is_group && (is_invisible || rest == Rest::kPossible || has_elected_appender_);
  // A commit reads and writes the staged bytes again, on the same storage.
  const bool may_commit = is_check || mode == WriteMode::kCommit || (has_data(mode) && !request.may_stage);
  const Duration extension = may_commit ? 2 * staging_duration_ : Duration();
  if (!is_open && (should_discard || extension > Duration())) {
    const Duration discard_time = service.get_timeout(group_.get_handle()) / kDiscardTimeoutDivisor;
    service.set_write_wait(group_.get_handle(), (should_discard ? discard_time : Duration()) - extension);
  }
  const bool may_be_staged = request.may_stage || (!is_open && !is_check && has_staged_writes());
  send_request(std::move(request), [=, this, start_time = Clock::now()](const Result<Report>& report) {
    if (!report) return discard_writes(report.error(), on_done, {.has_sent_part = true});
    staging_duration_ = may_be_staged ? staging_duration_ + (Clock::now() - start_time)
                        : is_check    ? staging_duration_
                                      : Duration();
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
    // An open that has timed out has no time for that.
    if (should_discard && status.error().code != ETIMEDOUT) {
      return discard_writes(
          status.error(), on_done,
          {.has_sent_part = true,
           .is_invisible = is_invisible,
           // The discard commits the appends that have succeeded.
           .call_duration = has_staged_append_ && confirmed_append_size_ > 0 ? Clock::now() - start_time
                                                                             : Duration::max()});
    }
    log_event("a write failed: {}", status.error().message);
    on_done(status_ = status);
  });
}

void MountWriter::send_request(WriteRequest request, Callback<Report> on_done) {
  // These are independent of the other requests.
  if (request.mode != WriteMode::kSync && request.mode != WriteMode::kSetPermissions &&
      request.mode != WriteMode::kEndElection)
    request.sequence_number = ++sequence_number_;
  request.needs_earlier_requests = true;
  request.has_elected_appender = has_elected_appender_;
  request.is_unused = !may_be_copy_;
  request.may_have_reader =
      size_ > 0 && group_.get_unfinished_reads().has_unfinished_read(traits_.name_hash, start_read_count_);
  if (is_replacing_ || request.mode == WriteMode::kCommit)
    request.other_rewrites = group_.get_rewrites().list_rewrites(traits_.name_hash, start_rewrite_count_);
  if (is_replacing_ && !traits_.is_group && request.offset == 0 && !request.data.empty())
    group_.get_rewrites().add_rewrite(traits_.name_hash, request.data);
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
  // This code says that the outcome is unknown, but programs take it for the success of a close.
  if (error.code == EINPROGRESS)
    error.code =
        error.message.find(std::generic_category().message(ENOSPC)) == std::string::npos ? EIO : ENOSPC;
  return error;
}

// Its report replaces one in which members that have only staged a change, or only its start, are `ok`.
void MountWriter::discard_writes(const Error& error, const Callback<void>& on_done, const Discard& discard) {
  log_event("a write was refused or failed: {}", error.message);
  const bool is_invisible = discard.is_invisible || (traits_.is_group && is_replacing_);
  status_ = tl::unexpected(error);
  const Duration timeout = group_.get_service().get_timeout(group_.get_handle());
  group_.get_service().set_write_wait(
      group_.get_handle(), std::min(discard.call_duration, timeout - timeout / kDiscardTimeoutDivisor));
  send_request({.mode = WriteMode::kDiscard,
                .is_continuation = discard.has_sent_part || may_continue_ || traits_.is_uploaded,
                .may_stage = is_invisible,
                .should_undo_append = discard.should_undo_append,
                .undo_id = discard.undo_id},
               [this, on_done](const Result<Report>& report) {
                 if (report) store_report(*report);
                 on_done(status_);
               });
}

void MountWriter::store_report(const Report& report) const {
  group_.get_results().add_report(report.operation, report.content, file_.get_client_id());
}

}  // namespace tgfs
