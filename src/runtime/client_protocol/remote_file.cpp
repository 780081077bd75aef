#include "runtime/client_protocol/remote_file.h"

#include <sys/random.h>

#include <algorithm>

#include "runtime/client_protocol/unix_socket.h"

namespace tgfs::client_protocol {
namespace {

constexpr uint64_t kWindowBytes = kSlotBytes;

// More than the 524,288 ranges of a selector take.
constexpr size_t kMaxSelectionCopyBytes = size_t{16} << 20;

bool is_select_path(std::string_view path) {
  return path.substr(path.starts_with('/') ? 1 : 0).starts_with("groups/") && path.ends_with("/select");
}

Error describe_failed_recovery(const Error& cause) {
  return {cause.code == ETIMEDOUT ? ETIMEDOUT : ECONNRESET,
          fmt::format("the front end was lost during the write ({}); the outcome is unknown", cause.message)};
}

}  // namespace

RemoteFile::RemoteFile(Channel& channel, std::string_view path, int flags, bool is_on_mount)
    : channel_(channel),
      path_(path),
      flags_(flags),
      is_on_mount_(is_on_mount),
      is_select_file_(is_select_path(path)),
      id_(channel.add_resource([this] { return make_restore_request(); })),
      timeout_(get_path_timeout(path)),
      has_deferred_work_(!is_select_file_ && (flags & O_ACCMODE) != O_RDONLY &&
                         (flags & (O_TRUNC | O_CREAT)) != 0) {}

void RemoteFile::open(Channel& channel, std::string_view path, int flags,
                      const std::optional<MountCaller>& caller, Completion<Pointer> on_done) {
  const auto file = std::make_shared<RemoteFile>(channel, path, flags, caller.has_value());
  // As GroupOptions::add_lookup_duration.
  const Duration timeout =
      file->timeout_ - std::min(caller ? caller->lookup_duration : Duration(), file->timeout_ * 2 / 3);
  channel.start_call(OpenRequest{file->id_, path, flags, caller, make_client_id(caller ? caller->pid : 0),
                                 channel.get_client_key()},
                     {timeout},
                     [file, deadline = Clock::now() + timeout,
                      on_done = std::move(on_done)](Result<OpenRequest::Reply> reply) {
                       if (!reply) return on_done(forward_error(reply));
                       file->open_timeout_ = std::max(deadline - Clock::now(), Duration());
                       file->traits_ = reply->traits;
                       if (file->traits_.has_repeatable_writes) file->has_deferred_work_ = false;
                       if (file->traits_.is_stream)
                         file->events_ =
                             std::make_shared<EventReader>(file->channel_, file->id_, file->timeout_);
                       file->last_report_number_ = reply->last_operation;
                       file->opened_ = std::move(*reply);
                       on_done(file);
                     });
}

std::optional<Request> RemoteFile::make_restore_request() const {
  if (!opened_) return std::nullopt;
  return RestoreRequest{id_,           path_,    flags_, opened_->client_id, opened_->checkpoint,
                        traits_.state, has_read_};
}

std::optional<size_t> RemoteFile::read_window(uint64_t offset, uint64_t size,
                                              const PayloadAllocator& allocate) const {
  if (!window_ || offset < window_->offset) return std::nullopt;
  const std::string_view bytes = window_->bytes.view;
  const std::string_view part =
      bytes.substr(std::min<uint64_t>(offset - window_->offset, bytes.size()), size);
  if (part.size() < size && bytes.size() == kWindowBytes) return std::nullopt;
  std::ranges::copy(part, allocate(part.size()).begin());
  return part.size();
}

void RemoteFile::read(uint64_t offset, uint64_t size, PayloadAllocator allocate, Completion<size_t> on_done) {
  const bool uses_window = channel_.is_remote() && size > 0 && size < kWindowBytes && !events_ &&
                           !traits_.is_single_real_file && (flags_ & O_ACCMODE) == O_RDONLY;
  if (const auto part_size = uses_window && offset != 0 ? read_window(offset, size, allocate) : std::nullopt)
    return on_done(*part_size);
  window_.reset();
  if (uses_window) {
    return read_shared(offset, kWindowBytes, [=, this](const Result<Bytes>& bytes) {
      if (!bytes) return on_done(forward_error(bytes));
      window_ = {offset, *bytes};
      on_done(read_window(offset, size, allocate).value_or(0));
    });
  }
  const auto received_size = std::make_shared<size_t>(0);
  const auto record_size = [received_size, allocate = std::move(allocate)](size_t payload_size) {
    return allocate(*received_size = payload_size);
  };
  start_read({id_, offset, size}, {timeout_, record_size},
             [received_size, on_done = std::move(on_done)](const Status& status) {
               on_done(status.map([&] { return *received_size; }));
             });
}

void RemoteFile::read_shared(uint64_t offset, uint64_t size, Completion<Bytes> on_done) {
  const auto bytes = std::make_shared<Bytes>();
  const auto allocate = [bytes](size_t payload_size) {
    const std::shared_ptr<char[]> buffer = std::make_unique_for_overwrite<char[]>(payload_size);
    *bytes = {{buffer.get(), payload_size}, buffer};
    return std::span(buffer.get(), payload_size);
  };
  start_read({id_, offset, size, /*accepts_shared_payload=*/true},
             {.timeout = timeout_,
              .allocate_payload = allocate,
              .on_shared_payload = [bytes](Bytes payload) { *bytes = std::move(payload); }},
             [bytes, on_done = std::move(on_done)](const Status& status) {
               on_done(status.map([&] { return std::move(*bytes); }));
             });
}

void RemoteFile::start_read(ReadRequest request, CallOptions options, Completion<void> on_done) {
  if (report_cursor_ && request.size > 0) {
    const std::string_view part = read_report(request.offset, request.size);
    std::ranges::copy(part, options.allocate_payload(part.size()).begin());
    return on_done({});
  }
  if (events_) {
    return events_->read_result(request.offset, request.size,
                                [allocate = std::move(options.allocate_payload),
                                 on_done = std::move(on_done)](const Result<std::string_view>& part) {
                                  if (part) std::ranges::copy(*part, allocate(part->size()).begin());
                                  on_done(part ? Status() : forward_error(part));
                                });
  }
  request.time_since_open = Clock::now() - open_return_time_;
  channel_.start_call(request, std::move(options),
                      [this, self = shared_from_this(),
                       on_done = std::move(on_done)](const Result<ReadRequest::Reply>& reply) {
                        if (!reply) return on_done(forward_error(reply));
                        has_read_ = true;
                        is_complete_ = reply->is_complete;
                        read_failure_ = reply->failure;
                        on_done({});
                      });
}

std::string_view RemoteFile::read_report(uint64_t offset, uint64_t size) {
  write_refusal_.reset();
  // A shell's `read` takes a block from the mount, and seeks back to the end of its line.
  const uint64_t last_end = last_report_range_.offset + last_report_range_.length;
  if (is_on_mount_ && *report_cursor_ > 0 && offset > last_report_range_.offset && offset < last_end)
    *report_cursor_ -= last_end - offset;
  const std::string_view part = std::string_view(report_).substr(*report_cursor_, size);
  last_report_range_ = {offset, part.size()};
  *report_cursor_ += part.size();
  if (part.empty()) report_cursor_.reset();
  return part;
}

// Invariant: only a read of this descriptor ends the refusal. Buffered I/O libraries resend a failed write,
// also at the close, and any client can read `results/` in between.
void RemoteFile::set_report(std::string report, std::string_view name, const std::optional<Error>& failure) {
  report_ = std::move(report);
  report_cursor_ = 0;
  if (!failure) return;
  write_refusal_ = {
      failure->code,
      fmt::format("write refused after a failed write (results/{}), until this descriptor reads the report",
                  name)};
}

void RemoteFile::apply_change(ChangeRequest request, Completion<uint64_t> on_done) {
  const ChangeKind kind = request.kind;
  const bool is_bookkeeping =
      kind == ChangeKind::kQuerySize || (kind == ChangeKind::kApplyOpenFlags && is_select_file_);
  const bool has_effect = kind == ChangeKind::kWrite || (!traits_.has_repeatable_writes && !is_bookkeeping);
  if (permanent_refusal_ && has_effect) return on_done(tl::unexpected(*permanent_refusal_));
  if (kind == ChangeKind::kWrite) {
    if (write_refusal_) return on_done(tl::unexpected(*write_refusal_));
    has_changed_ = is_complete_ = true;
    has_deferred_work_ = is_select_file_ && request.data.find('\n') == std::string_view::npos;
    if (is_select_file_ && selection_.size() < kMaxSelectionCopyBytes) selection_ += request.data;
  }
  // A selection can span writes, and ends with a newline or the close.
  if (!selection_.empty() && (!has_deferred_work_ || kind == ChangeKind::kFinish))
    timeout_ = get_path_timeout(std::exchange(selection_, {}));
  struct Response {
    std::string report;
    bool is_unknown = false;
    bool is_recovered = false;
  };
  const auto response = std::make_shared<Response>();
  CallOptions options{kind == ChangeKind::kApplyOpenFlags ? open_timeout_ : timeout_,
                      [response](size_t size) {
                        response->report.resize(size);
                        return std::span(response->report);
                      }};
  // No caller waits for the last close of a mount's file.
  if (kind == ChangeKind::kFinish && is_on_mount_) options.timeout = kNoTimeout;
  if (has_effect) options.on_unknown_outcome = [response] { response->is_unknown = true; };
  options.has_members = !opened_->unknown_report.empty();
  // The nodes' record of a name's change may be that of its check.
  if (kind == ChangeKind::kWrite && !traits_.has_mount_writer && (flags_ & kNameFlag) == 0 &&
      !opened_->unknown_report.empty() && request.data.size() <= kMaxWriteBytes &&
      ::getentropy(&request.tag.id, sizeof request.tag.id) == 0) {
    request.tag.previous_operation = last_report_number_;
    options.on_recovery = [response] { response->is_recovered = true; };
  }
  request.file = id_;
  ++pending_change_count_;
  channel_.start_call(
      request, std::move(options),
      [this, self = shared_from_this(), kind, response,
       on_done = std::move(on_done)](Result<ChangeRequest::Reply> reply) {
        --pending_change_count_;
        if (kind == ChangeKind::kWrite) has_refused_write_ = !reply;
        if (response->is_unknown) return on_done(tl::unexpected(record_unknown_outcome(reply.error())));
        // An error without a report is that of the recovery, not of the write.
        if (response->is_recovered && (!reply || (reply->error && !reply->report_number))) {
          return on_done(tl::unexpected(
              record_unknown_outcome(describe_failed_recovery(reply ? *reply->error : reply.error()))));
        }
        if (!reply) {
          // Invariant: no member commits a content with a gap. See MountWriter.
          if (traits_.has_mount_writer && kind != ChangeKind::kQuerySize) permanent_refusal_ = reply.error();
          return on_done(forward_error(reply));
        }
        traits_ = std::move(reply->traits);
        if (kind == ChangeKind::kWrite) is_complete_ = reply->is_complete;
        last_report_number_ = reply->report_number.value_or(last_report_number_);
        if (reply->report_number && !traits_.is_single_real_file)
          set_report(std::move(response->report), std::to_string(*reply->report_number), reply->error);
        on_done(reply->error ? Result<uint64_t>(tl::unexpected(*reply->error)) : reply->size);
      });
}

Error RemoteFile::record_unknown_outcome(Error cause) {
  const std::string& report = opened_->unknown_report;
  if (!report.empty()) {
    cause.message += " for every member";
    if (cause.code != ETIMEDOUT) cause.code = EIO;
  }
  is_complete_ = false;
  has_refused_write_ = true;
  channel_.start_call(AbandonChangeRequest{id_, opened_->client_id, report},
                      {.timeout = kNoTimeout, .needs_server_time = true},
                      [](const Result<EmptyReply>& /*reply*/) {});
  if (!report.empty() && !traits_.is_single_real_file && !traits_.has_mount_writer)
    set_report(report, "last", cause);
  if (!traits_.has_repeatable_writes) {
    permanent_refusal_ = {is_on_mount_ ? EIO : ENOTCONN,
                          "the outcome of an earlier write of this file is unknown; open the file again"};
  }
  return cause;
}

bool RemoteFile::needs_finish() const {
  if (permanent_refusal_ || (flags_ & O_ACCMODE) == O_RDONLY) return false;
  return is_on_mount_ ? !traits_.has_repeatable_writes : has_deferred_work_ && !has_refused_write_;
}

void RemoteFile::close(Completion<void> on_done) {
  if (!needs_finish()) {
    discard();
    return on_done({});
  }
  apply_change({.kind = ChangeKind::kFinish},
               [this, self = shared_from_this(), on_done = std::move(on_done)](const Result<uint64_t>& size) {
                 discard();
                 on_done(size ? Status() : forward_error(size));
               });
}

void RemoteFile::discard() {
  if (std::exchange(is_closed_, true)) return;
  channel_.remove_resource(id_);
  channel_.post_request(DiscardRequest{id_});
}

}  // namespace tgfs::client_protocol
