#include "vfs/socket/file_changes.h"

#include "vfs/namespace/mount_writer.h"

namespace tgfs {

using client_protocol::ChangeKind;

client_protocol::FileTraits describe_file(OpenFile& file, int flags) {
  const MountWriter* const writer = file.find_mount_writer();
  return {.is_single_real_file = file.is_single_real_file(),
          .has_repeatable_writes = file.has_repeatable_writes(),
          .is_stream = file.is_stream(),
          .needs_flush = file.needs_flush(flags),
          .has_mount_writer = writer != nullptr,
          .is_group_writer = writer != nullptr && writer->is_group(),
          .has_finished_appends = writer != nullptr && writer->has_finished_appends(),
          .state = file.save_state()};
}

bool has_several_operations(OpenFile& file, const client_protocol::ChangeRequest& request) {
  return file.find_mount_writer() != nullptr || request.kind != ChangeKind::kWrite ||
         request.data.size() > kMaxWriteBytes || file.find_group() == nullptr;
}

void apply_change(OpenFile& file, const client_protocol::ChangeRequest& request, Callback<uint64_t> on_done) {
  const Callback<void> finish = [on_done](const Status& status) {
    on_done(status.map([] { return uint64_t{0}; }));
  };
  MountWriter* const writer = file.find_mount_writer();
  switch (request.kind) {
    case ChangeKind::kWrite:
      if (writer == nullptr) return file.write(request.offset, request.data, finish);
      return writer->write_data(request.offset, request.data, request.flags, request.may_continue, finish);
    case ChangeKind::kFinish:
      return file.finish(finish);
    case ChangeKind::kApplyOpenFlags:
      if (writer != nullptr) break;
      return file.apply_open_flags({request.flags, request.permissions, /*undo_id=*/request.size}, finish);
    case ChangeKind::kSync:
      return file.sync(finish);
    case ChangeKind::kTruncate:
      return file.truncate(request.size, finish);
    case ChangeKind::kSetTime:
      return file.set_modification_time({request.seconds, request.nanoseconds}, finish);
    default:
      break;
  }
  switch (writer != nullptr ? request.kind : ChangeKind::kWrite) {
    case ChangeKind::kFlush:
      return writer->flush_writes(finish);
    case ChangeKind::kCommitAppends:
      return writer->has_finished_appends() ? writer->commit_writes(finish) : finish({});
    case ChangeKind::kAllocate:
      return writer->allocate_range(request.offset, request.size, finish);
    case ChangeKind::kRefuseRead:
      return writer->refuse_call("a descriptor that writes to a group of exported files cannot read", finish);
    case ChangeKind::kSetPermissions:
      return writer->set_permissions(request.permissions, finish);
    case ChangeKind::kQuerySize:
      return on_done(writer->query_size(request.is_seek));
    default:
      return finish(
          make_error(EINVAL, "change {} does not apply to this file", static_cast<int>(request.kind)));
  }
}

void commit_finished_appends(EventLoop& loop, std::span<const OpenFilePointer> files,
                             std::function<void()> on_done) {
  struct Wait {
    std::function<void()> on_done;
    std::unique_ptr<Timer> timer;
    size_t pending_count = 1;

    void finish_wait() {
      if (on_done) std::exchange(on_done, nullptr)();
    }
  };
  const auto wait = std::make_shared<Wait>(Wait{std::move(on_done)});  // The pending commits own it.
  wait->timer = loop.create_timer([state = wait.get()] { state->finish_wait(); });
  bool has_running_commit = false;
  const Callback<void> end_commit = [wait](const Status& /*status*/) {
    if (--wait->pending_count == 0) wait->finish_wait();
  };
  for (const OpenFilePointer& file : files) {
    MountWriter* const writer = file->find_mount_writer();
    if (writer == nullptr || (!writer->has_staged_writes() && !writer->is_committing())) continue;
    has_running_commit |= writer->is_committing();
    ++wait->pending_count;
    writer->end_session(end_commit);
  }
  if (!has_running_commit) wait->timer->set_expiry(Clock::now() + std::chrono::seconds(1));
  end_commit({});
}

}  // namespace tgfs
