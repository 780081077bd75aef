// A client's end of a group of `events`: the cursor, and the latest result, which arrives whole. So neither a
// timeout nor the loss of the front end loses or repeats an event.
#pragma once

#include "runtime/client_protocol/channel.h"

namespace tgfs::client_protocol {

// Single-threaded, with completions as in Channel, which outlives it. A pending call holds a reference.
class EventReader : public std::enable_shared_from_this<EventReader> {
 public:
  EventReader(Channel& channel, FileId file, Duration timeout)
      : channel_(channel), file_(file), timeout_(timeout) {}

  // Offset 0 fetches the next result, and later offsets continue in it. The bytes are valid during `on_done`.
  void read_result(uint64_t offset, uint64_t size, Completion<std::string_view> on_done);
  bool is_complete() const { return is_complete_; }

  // These calls present the results that are not quiet as one stream, which ends after the last exit.
  bool is_readable() const { return has_ended_ || (result_ && position_ < result_->size()); }
  // Starts to fetch a result, unless the stream is readable. Returns false if a read would wait.
  bool poll_stream();
  // Has no timeout, and consumes nothing.
  void wait_until_readable(Completion<void> on_done);
  // Needs `is_readable`. The bytes are valid until the next call.
  std::string_view take_bytes(uint64_t size);

 private:
  // Returns whether the result is quiet.
  void fetch_result(Completion<bool> on_done);
  void fetch_stream_result();

  Channel& channel_;
  const FileId file_;
  const Duration timeout_;
  std::string cursor_;
  std::optional<std::string> result_;
  size_t position_ = 0;  // Of the stream, in `result_`.
  bool is_complete_ = true;
  bool has_ended_ = false;
  bool is_waiting_ = false;
  std::optional<Error> failure_;  // Of the latest fetch for the stream, until the next wait.
  std::vector<Completion<void>> waiting_callers_;
};

}  // namespace tgfs::client_protocol
