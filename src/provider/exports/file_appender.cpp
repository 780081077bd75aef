#include "provider/exports/file_appender.h"

#include "provider/exports/running_commit.h"

namespace tgfs {

FileAppender::~FileAppender() {
  if (!staged_) return;
  run_detached([state = state_, staged = staged_, commit = std::make_shared<RunningCommit>()] {
    const auto lock = state->lock_inode();
    state->commit_earlier_appends(staged->first_write_time);
    std::ignore = state->commit_appends(*staged, staged->returned_size);
    state->remove_appends(staged);
  });
}

// Returns whether `data` continues a repetition of the file from its start. An append of a file to itself
// does, and must find the file's end. After other bytes, only a reader of the file can start one.
Result<bool> FileAppender::track_repetition(std::string_view data) {
  const Inode& inode = *target_->get_inode();
  uint64_t offset = std::exchange(repeated_size_, 0);
  if (offset > 0) {
    const Result<struct stat> status = fetch_status(inode.get_descriptor());
    if (!status) return forward_error(status);
    if (std::cmp_greater_equal(offset, status->st_size)) offset = 0;  // As in `cat FILE FILE >> FILE`.
  } else {
    if (total_size_ > 0 && !state_->get_readers().has_unfinished_reader()) return false;
    const Result<struct stat> status = fetch_status(inode.get_descriptor());
    if (!status) return forward_error(status);
    if (total_size_ == 0) first_offset_ = status->st_size;
    if (data.size() < std::min<uint64_t>(status->st_size, kMinRepetitionBytes)) return false;
  }
  return has_bytes(inode, data, offset).map([&](bool is_repetition) {
    if (is_repetition) repeated_size_ = offset + data.size();
    return is_repetition;
  });
}

Result<bool> FileAppender::append_data(const WriteRequest& request) {
  if (staged_ && !staged_->status) return forward_error(staged_->status);
  // Each write to a pseudo file is a command, whose error its caller needs at once.
  const bool can_stage = !target_->get_inode()->is_pseudo_file();
  const Result<bool> is_repetition =
      can_stage && request.may_repeat_file ? track_repetition(request.data) : false;
  if (!is_repetition) return is_repetition;
  const bool should_wait = can_stage && (request.may_stage || *is_repetition);
  if (!staged_ && !should_wait) {
    state_->commit_earlier_appends();
    return request.check_expiry()
        .and_then([&] { return state_->append_data(*target_, request.data); })
        .map([&](uint64_t /*end*/) {
          total_size_ += request.data.size();
          return true;
        });
  }
  if (!staged_) state_->add_appends(staged_ = std::make_shared<StagedAppends>(directory_, target_));
  staged_->last_write_time = get_order_time(request);
  if (get_pending_size() == 0) staged_->first_write_time = staged_->last_write_time;
  // A copy through a pipe or from a local path shows only when it repeats its own committed bytes.
  const bool has_read_own_output =
      *is_repetition && repeated_size_ > staged_->first_commit_end.value_or(UINT64_MAX);
  staged_->is_running_copy =
      (request.is_copied || has_read_own_output) && (get_pending_size() == 0 || staged_->is_running_copy);
  if (const Status status = staged_->bytes.append_data(request.data); !status) return forward_error(status);
  total_size_ += request.data.size();
  // A write that has returned without an outcome must not follow a later one.
  if (const Status status = request.check_expiry(); !status) return forward_error(status);
  if (request.may_end_call) staged_->returned_size = staged_->bytes.get_size();
  return should_wait ? Result<bool>(false) : commit_appends().map([] { return true; });
}

Status FileAppender::commit_appends() {
  return staged_ ? commit_prefix(staged_->bytes.get_size()) : Status();
}

Status FileAppender::commit_prefix(uint64_t size) {
  const std::shared_ptr<StagedAppends> staged = std::exchange(staged_, nullptr);
  state_->remove_appends(staged);
  if (staged->committed_size < size) state_->commit_earlier_appends(staged->first_write_time);
  // The dropped bytes may have filled the disk.
  std::ignore = staged->bytes.set_size(size);
  Status status = state_->commit_appends(*staged, size);
  staged->bytes.clear_bytes();
  return status;
}

Result<bool> FileAppender::commit_confirmed_appends(uint64_t confirmed_size) {
  if (!staged_) return false;
  const uint64_t size = staged_->bytes.get_size();
  const uint64_t end = size - std::min(size, total_size_ - std::min(total_size_, confirmed_size));
  const bool has_effect = end > 0 || staged_->committed_size > 0;
  return commit_prefix(end).map([has_effect] { return has_effect; });
}

Result<bool> FileAppender::undo_appends(const WriteRequest& request) {
  const uint64_t written_size = total_size_ - get_pending_size();
  if (const Status status = staged_ ? commit_prefix(0) : Status(); !status) return forward_error(status);
  if (written_size == 0) return false;
  bool has_appends = true;
  const auto truncate = [&](const FileDescriptor& file) -> Status {
    const Result<struct stat> status = fetch_status(file.get());
    if (!status) return forward_error(status);
    has_appends = !first_offset_ || std::cmp_not_equal(status->st_size, *first_offset_ + written_size) ||
                  !request.check_expiry() || ftruncate(file.get(), static_cast<off_t>(*first_offset_)) != 0;
    return {};
  };
  return target_->change_file(/*is_append=*/false, truncate).map([&] { return has_appends; });
}

}  // namespace tgfs
