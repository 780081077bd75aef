#include "vfs/fuse/split_write.h"

#include "base/common/event_log.h"

namespace tgfs::fuse {
namespace {

// The memory can be in swap.
constexpr Duration kMemoryTimeout = std::chrono::seconds(30);

// As TimedJobs::run_job, with the result of `work`. Passes an empty value after a timeout or without a
// thread.
template <typename Value>
void read_caller_memory(MountState& state, std::function<Value()> work, std::function<void(Value)> on_done) {
  if (!state.jobs.reserve_thread()) return on_done({});
  const auto shared = std::make_shared<SharedValue<Value>>();
  state.jobs.run_job(
      [shared, work = std::move(work)]() mutable {
        // The job outlives `on_done`, and must not keep a reservation until then.
        Value result = std::exchange(work, nullptr)();
        shared->update_value([&](Value& value) { value = std::move(result); });
      },
      kMemoryTimeout,
      [shared, on_done = std::move(on_done)] {
        Value result;
        shared->update_value([&](Value& value) { result = std::move(value); });
        on_done(std::move(result));
      });
}

WriteSource make_write_source(MountState& state, uint64_t key, CallerBuffer rest) {
  const uint64_t size = rest.get_size();
  state.files.at(key).write.split_write.may_continue = size > 0;
  const auto read_bytes = [weak_state = state.weak_from_this(), key, size,
                           buffer = std::make_shared<CallerBuffer>(std::move(rest))](
                              const std::function<void(std::string)>& on_done) {
    const auto live_state = weak_state.lock();
    if (!live_state) return;
    read_caller_memory<std::string>(
        *live_state, [buffer] { return buffer->take_bytes(kMaxSourceBytes); },
        [&files = live_state->files, key, size, tracker = buffer->get_tracker(), on_done](std::string bytes) {
          SplitWrite& split = files.at(key).write.split_write;
          if (!bytes.empty()) split.tracker = tracker;
          split.written_size += bytes.size();
          split.may_continue = split.written_size < size;
          on_done(std::move(bytes));
        });
  };
  return {size, read_bytes};
}

}  // namespace

void check_written_call(fuse_req_t request, const fuse_file_info& info, uint64_t position,
                        const Callback<void>& on_done) {
  MountState& state = get_state(request);
  SplitWrite& split = state.files.at(info.fh).write.split_write;
  if (split.lock_owner != info.lock_owner) {
    split = {};
    return on_done({});
  }
  const bool may_be_next_part = split.thread == fuse_req_ctx(request)->pid && split.position == position;
  const auto shared = std::make_shared<SharedValue<CallState>>();
  state.jobs.run_job(
      [shared, tracker = split.tracker] {
        shared->update_value([call_state = tracker->read_state()](CallState& value) { value = call_state; });
      },
      kMemoryTimeout,
      [&state, key = info.fh, shared, may_be_next_part, on_done] {
        const CallState call_state = shared->copy_value();
        FileHandle& handle = state.files.at(key);
        if (call_state == CallState::kCallerExited) {
          handle.write.split_write = {};
        } else if (call_state != CallState::kPending || !may_be_next_part) {
          log_event("a write was refused: {} has {} bytes beyond the count of the process's previous write",
                    handle.inode->path, handle.write.split_write.written_size);
          return on_done(make_error(EIO, ""));
        }
        on_done({});
      });
}

uint64_t take_written_size(fuse_req_t request, const fuse_file_info& info, uint64_t position, uint64_t size) {
  SplitWrite& split = get_state(request).files.at(info.fh).write.split_write;
  const pid_t thread = fuse_req_ctx(request)->pid;
  // The kernel locks the inode for a whole call, so no other write comes between its requests.
  if (split.thread != thread || split.position != position) split = {.thread = thread};
  const uint64_t written_size = std::min(size, split.written_size);
  split.written_size -= written_size;
  if (split.written_size == 0) split.tracker.reset();
  split.lock_owner = info.lock_owner;
  split.position = position + size;
  return written_size;
}

void write_whole_call(fuse_req_t request, uint64_t key, const Bytes& data, uint64_t position, uint64_t start,
                      const SystemCall& call, Callback<void> on_done) {
  MountState& state = get_state(request);
  const OpenFilePointer file = state.files.at(key).file;
  on_done = [weak_state = state.weak_from_this(), key, reply = std::move(on_done)](const Status& status) {
    if (const auto live_state = weak_state.lock(); live_state && !status)
      live_state->files.at(key).write.split_write = {};
    reply(status);
  };
  const bool is_whole_call = call.is_write_of_size(data.view.size());
  // A later part can have the same bytes as the first.
  SplitWrite& split = state.files.at(key).write.split_write;
  const bool may_be_later_part = split.may_continue && (split.call.number < 0 || split.call == call);
  split.may_continue = !is_whole_call;
  split.call = call;
  if (is_whole_call || may_be_later_part || call.number < 0)
    return file->write(start, data.view, std::move(on_done));
  read_caller_memory<std::optional<CallerBuffer>>(
      state,
      [thread = fuse_req_ctx(request)->pid, call, position, data] {
        return CallerBuffer::find_rest(thread, call, position, data.view);
      },
      [&state, key, file, start, data, on_done = std::move(on_done)](std::optional<CallerBuffer> rest) {
        file->write_from_source(start, data.view,
                                rest ? make_write_source(state, key, std::move(*rest)) : WriteSource(),
                                on_done);
      });
}

}  // namespace tgfs::fuse
