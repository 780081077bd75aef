// An open file as a client has it. It keeps what must outlast a front end: the checkpoint, and the report of
// the latest write.
#pragma once

#include "base/common/bytes.h"
#include "runtime/client_protocol/event_reader.h"

namespace tgfs::client_protocol {

// Single-threaded, with completions as in Channel, which outlives it. A pending call holds a reference.
// Destruction discards the file.
class RemoteFile : public std::enable_shared_from_this<RemoteFile> {
 public:
  using Pointer = std::shared_ptr<RemoteFile>;

  // `flags` are those of open(2).
  static void open(Channel& channel, std::string_view path, int flags,
                   const std::optional<MountCaller>& caller, Completion<Pointer> on_done);

  RemoteFile(Channel& channel, std::string_view path, int flags, bool is_on_mount);
  RemoteFile(const RemoteFile&) = delete;
  RemoteFile& operator=(const RemoteFile&) = delete;
  ~RemoteFile() { discard(); }

  // The owner calls this immediately before its open returns. The first read is timed from here.
  void record_open_return() { open_return_time_ = Clock::now(); }
  // Returns the number of bytes, which is 0 only at the end. `allocate` runs again if the call is repeated.
  void read(uint64_t offset, uint64_t size, PayloadAllocator allocate, Completion<size_t> on_done);
  // The same, into memory that a front end on this host may share.
  void read_shared(uint64_t offset, uint64_t size, Completion<Bytes> on_done);
  // Returns ChangeRequest::Reply::size. A change is never repeated.
  void apply_change(ChangeRequest request, Completion<uint64_t> on_done);
  // For a request without effects.
  template <typename Message>
  void start_query(Message request, Completion<typename Message::Reply> on_done) {
    request.file = id_;
    channel_.start_call(request, {timeout_},
                        [self = shared_from_this(), on_done](auto reply) { on_done(std::move(reply)); });
  }
  // Applies the work that awaits the close, such as O_TRUNC, unless a change has failed without a response.
  void close(Completion<void> on_done);
  void discard();
  // False if `close` only discards the file.
  bool needs_finish() const;

  uint64_t get_window_bytes() const { return channel_.get_window_bytes(); }
  const FileTraits& get_traits() const { return traits_; }
  const JobSurvey& get_survey() const { return opened_->survey; }
  // Null unless the file is a stream.
  const std::shared_ptr<EventReader>& get_event_reader() const { return events_; }
  // False if the latest read or write gave a partial result or report.
  bool is_complete() const { return events_ ? events_->is_complete() : is_complete_; }
  // Why the latest content is partial, if it has no header that says so.
  const std::optional<Error>& get_read_failure() const { return read_failure_; }
  // True if the next read continues the report of a write.
  bool has_pending_report() const { return report_cursor_.has_value(); }
  const std::string& get_report() const { return report_; }
  bool has_pending_change() const { return pending_change_count_ > 0; }
  bool has_changed() const { return has_changed_; }
  // Makes the next read of a pending report start at its beginning.
  void rewind_report() { report_cursor_ = report_cursor_ ? std::optional<size_t>(0) : std::nullopt; }

 private:
  // A part of a generated content, which a small read from a remote session has fetched.
  struct Window {
    uint64_t offset = 0;
    Bytes bytes;
  };

  // Returns nothing unless the window decides the result.
  std::optional<size_t> read_window(uint64_t offset, uint64_t size, const PayloadAllocator& allocate) const;
  std::optional<Request> make_restore_request() const;
  void start_read(ReadRequest request, CallOptions options, Completion<void> on_done);
  std::string_view read_report(uint64_t offset, uint64_t size);
  void set_report(std::string report, std::string_view name, const std::optional<Error>& failure);
  Error record_unknown_outcome(Error cause);

  Channel& channel_;
  const std::string path_;
  const int flags_;
  const bool is_on_mount_;
  const bool is_select_file_;
  std::string selection_;  // The unfinished line of a `select` file, which has its `timeout`.
  const FileId id_;
  Duration timeout_;
  Duration open_timeout_{};  // What remains of it after the response to the open.
  TimePoint open_return_time_ = Clock::now();
  FileTraits traits_;
  std::optional<OpenRequest::Reply> opened_;
  std::shared_ptr<EventReader> events_;
  std::optional<Window> window_;
  uint64_t last_report_number_ = 0;
  bool is_closed_ = false;
  bool has_read_ = false;
  bool has_changed_ = false;
  bool has_refused_write_ = false;  // The latest one, which must not leave the files truncated.
  bool has_deferred_work_;          // In a library, the close applies O_TRUNC, O_CREAT or a `select` line.
  bool is_complete_ = true;
  int pending_change_count_ = 0;
  std::optional<Error> read_failure_;
  std::string report_;
  std::optional<size_t> report_cursor_;     // Set until a read has returned the end of `report_`.
  ByteRange last_report_range_;             // The offsets of the latest read of `report_`.
  std::optional<Error> write_refusal_;      // Until a read returns the report.
  std::optional<Error> permanent_refusal_;  // Of every change.
};

}  // namespace tgfs::client_protocol
