// The changes of one descriptor of the mount to real files. docs/file-writes.md has the contract.
#pragma once

#include <deque>

#include "vfs/namespace/member_file.h"

namespace tgfs {

// The nodes stage a replacement until its first commit. All else is in place, except for StagedAppends.
// Invariant: after a failure the descriptor changes nothing more, so no member commits a content with a gap,
// and no write that a buffered I/O library repeats is applied twice.
class MountWriter {
 public:
  // The arguments outlive this object. A pending call holds a reference to `file`.
  MountWriter(OpenFile& file, const ScopedGroup& group, const MemberFileTraits& traits)
      : file_(file), group_(group), traits_(traits) {}

  // The first call.
  void open_files(const OpenSettings& settings, const Callback<void>& on_done);
  // `flags` are the descriptor's current ones. With `may_continue`, the kernel may have split the call after
  // `data`.
  void write_data(uint64_t offset, std::string_view data, int flags, bool may_continue,
                  Callback<void> on_done);
  // As ftruncate.
  void resize_files(uint64_t size, Callback<void> on_done);
  // As posix_fallocate.
  void allocate_range(uint64_t offset, uint64_t size, Callback<void> on_done);
  // Fails unless every member has all changes so far.
  void commit_writes(Callback<void> on_done);
  // Called at each close, also of a duplicate.
  void flush_writes(Callback<void> on_done);
  // Called after the last close.
  void finish_writes(Callback<void> on_done);
  // Follows the pending calls, before the nodes shut down. Commits staged appends, and discards a
  // replacement.
  void end_session(Callback<void> on_done);
  // As fchmod. A copy gives up if that fails, so a close that follows then commits no empty replacement.
  void set_permissions(uint32_t permissions, Callback<void> on_done);
  // Fails a call that has no right answer for a group. A caller that ignores the error commits nothing.
  void refuse_call(std::string_view cause, Callback<void> on_done);

  bool is_group() const { return traits_.is_group; }
  bool has_staged_writes() const { return status_ && (is_replacing_ || has_staged_append_); }
  // Whether a close has work to do, or a failure to report.
  bool needs_flush() const {
    return traits_.is_group || (open_flags_ & (O_TRUNC | O_APPEND)) != 0 || is_write_only();
  }
  // Whether the nodes may have staged appends, and no call is pending.
  bool has_finished_appends() const {
    return status_ && has_staged_append_ && !is_replacing_ && calls_.empty();
  }
  bool has_failed() const { return !status_; }
  bool is_committing() const { return is_committing_; }
  // Records an fstat or SEEK_END. For a group, returns the size of what this descriptor has written after
  // O_TRUNC.
  Result<uint64_t> query_size(bool is_seek);

  // The state between calls.
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);

 private:
  // Whether the call of a request has further bytes.
  enum class Rest : uint8_t { kNone, kPossible, kCertain };
  struct Discard {
    bool has_sent_part = false;                // Of the failed call.
    bool is_invisible = false;                 // That part was only staged.
    bool should_undo_append = false;           // See WriteRequest.
    uint64_t undo_id = 0;                      // See WriteRequest.
    Duration call_duration = Duration::max();  // The part of the timeout that the call has used.
  };
  using Call = std::function<void(const Callback<void>&)>;

  // Returns references to the members of `self` that need no conversion for `encode`.
  static auto tie_state(auto& self) {
    return std::tie(self.open_flags_, self.sequence_number_, self.min_ok_count_, self.accepts_partial_open_,
                    self.is_replacing_, self.has_staged_append_, self.is_used_, self.is_abandoned_,
                    self.may_continue_, self.may_repeat_file_, self.size_, self.confirmed_append_size_,
                    self.may_be_copy_, self.can_undo_append_, self.is_commit_deferred_, self.append_end_,
                    self.staging_duration_, self.has_elected_appender_, self.undo_id_);
  }
  void enqueue_call(Call call, Callback<void> on_done);
  void run_next_call();
  void create_exclusively(const WriteRequest& open_request, const Callback<void>& on_done);
  void end_election(const Callback<void>& on_done);
  bool has_lost_member() const;
  void check_members(const Callback<void>& on_done);
  void send_data(uint64_t offset, const Bytes& data, int flags, bool may_continue,
                 const Callback<void>& on_done);
  void send_parts(WriteRequest request, std::string_view data, bool may_continue,
                  const Callback<void>& on_done);
  void send_commit(const Callback<void>& on_done);
  void install_writes(bool is_deferred, const Callback<void>& on_done);
  void send_change(WriteRequest request, const Callback<void>& on_done, Rest rest = Rest::kNone);
  void send_request(WriteRequest request, Callback<Report> on_done);
  Error describe_failure(const Report& report, bool is_open) const;
  void discard_writes(const Error& error, const Callback<void>& on_done) {
    discard_writes(error, on_done, {});
  }
  void discard_writes(const Error& error, const Callback<void>& on_done, const Discard& discard);
  void store_report(const Report& report) const;
  bool is_write_only() const { return (open_flags_ & O_ACCMODE) == O_WRONLY; }
  bool has_size() const { return (open_flags_ & O_TRUNC) != 0 && !append_end_; }

  OpenFile& file_;
  const ScopedGroup& group_;
  const MemberFileTraits& traits_;
  const uint64_t start_rewrite_count_ = group_.get_rewrites().get_total_count();
  const uint64_t start_read_count_ = group_.get_unfinished_reads().get_read_count();
  std::deque<std::pair<Call, Callback<void>>> calls_;  // The first one is running.
  int open_flags_ = 0;
  uint64_t sequence_number_ = 0;
  uint64_t min_ok_count_ = 1;  // The members that accepted the open.
  Status status_;              // The first failure.
  Status partial_status_;      // Set if the open has not reached every member.
  bool accepts_partial_open_ = false;
  bool is_replacing_ = false;
  bool has_staged_append_ = false;
  bool is_used_ = false;
  bool is_abandoned_ = false;        // From a failed fchmod until the next call.
  bool may_continue_ = false;        // Of the latest write.
  bool may_repeat_file_ = false;     // An append may be the start of `cat FILE >> FILE`.
  bool can_undo_append_ = false;     // The descriptor of a group has made one append, and no commit.
  bool is_commit_deferred_ = false;  // From a close that directly follows the open until the next call.
  bool may_be_copy_ = false;         // After a write, ftruncate or fstat.
  bool is_committing_ = false;
  bool has_elected_appender_ = false;   // Some members are one file, to which one of them appends.
  uint64_t undo_id_ = 0;                // See OpenSettings.
  uint64_t size_ = 0;                   // If has_size.
  uint64_t confirmed_append_size_ = 0;  // See WriteRequest.
  std::optional<uint64_t> append_end_;  // The kernel's file position after the latest append.
  Duration staging_duration_{};         // Since the latest commit.
};

}  // namespace tgfs
