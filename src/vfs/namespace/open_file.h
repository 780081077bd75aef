// The state behind one descriptor.
#pragma once

#include <fcntl.h>

#include <memory>
#include <string>

#include "protocol/front_end/group_service.h"

namespace tgfs {

class ScopedGroup;

// The process session, as in getsid(2), of a client. 0 if unknown.
using ClientId = uint64_t;

struct OpenSettings {
  int flags = 0;
  uint32_t permissions = kDefaultPermissions;  // Of a new file.
  std::vector<FileVersion> source_files;  // The caller has yet to read these, so O_TRUNC must spare them.
};

struct GroupSize {
  uint64_t size = 0;        // Of the largest member.
  bool is_uniform = true;   // Every member is known to have it.
  uint64_t min_size = 0;    // 0 if a member did not answer.
  bool is_complete = true;  // Every member has answered.
};

inline constexpr uint64_t kMaxSourceBytes = 2 * kMaxWriteBytes;

// The rest of a write, which is fetched when it is needed.
struct WriteSource {
  uint64_t size = 0;
  // Passes the next bytes, at most kMaxSourceBytes. If it passes none, the write ends there.
  std::function<void(const std::function<void(std::string)>&)> read_bytes;
  bool is_joined = false;  // The file sets it if the nodes write all parts together.
};

// Dropping the last reference releases the file's group. A pending operation holds a reference.
class OpenFile : public std::enable_shared_from_this<OpenFile> {
 public:
  virtual ~OpenFile() = default;

  // Returns at most `size` bytes, and none only at the end.
  virtual void read(uint64_t offset, uint64_t size, Callback<ChunkedContent> on_done) = 0;
  // Applies all of `data` or fails.
  virtual void write(uint64_t /*offset*/, std::string_view /*data*/, Callback<void> on_done) {
    on_done(make_error(EBADF, "the file is not open for writing"));
  }
  // As `write`. A real file also takes the bytes of `source`, with one outcome and one report.
  virtual void write_from_source(uint64_t offset, std::string_view data, const WriteSource& /*source*/,
                                 Callback<void> on_done) {
    write(offset, data, std::move(on_done));
  }
  // Gives real files the semantics of local ones: O_CREAT, O_EXCL and O_TRUNC take effect now, and every
  // write is in place. Without this call, they await the first write.
  virtual void apply_open_flags(const OpenSettings& /*settings*/, Callback<void> on_done) { on_done({}); }
  // Sets O_APPEND, O_SYNC and O_DSYNC for the next writes.
  virtual void set_write_flags(int /*flags*/) {}
  // Sends no further part of a pending write.
  virtual void cancel_writes() {}
  // Declares that no client awaits the pending reads, so that they delay no other operation.
  virtual void abandon_reads() {}
  // Flushes a real file to storage.
  virtual void sync(Callback<void> on_done) { on_done({}); }
  virtual bool is_single_real_file() const { return false; }
  // Returns the current state of a single real file.
  virtual void read_version(Callback<FileVersion> on_done) {
    on_done(make_error(EINVAL, "the file is not a single real file"));
  }
  // Whether this is a group that is open for writing and may have real files.
  virtual bool has_group_size() const { return false; }
  // Needs has_group_size. Returns ENODATA if no member is a real file.
  virtual void read_group_size(Callback<GroupSize> on_done) { on_done(GroupSize{}); }
  // As posix_fallocate.
  virtual void allocate_range(uint64_t /*offset*/, uint64_t /*size*/, Callback<void> on_done) {
    on_done(make_error(ENODEV, "the file is not a real file"));
  }
  // Fails if emptying real files would lose content for certain. `source_files` is as in OpenSettings.
  virtual void check_truncation(const std::vector<FileVersion>& /*source_files*/,
                                const Callback<void>& on_done) {
    on_done({});
  }
  // As futimens, for real files.
  virtual void set_modification_time(timespec /*time*/, Callback<void> on_done) { on_done({}); }
  // Returns EDEADLK if a real file has a write lock in the range. A `size` of 0 means all from `offset` on.
  virtual void test_read_lock(uint64_t /*offset*/, uint64_t /*size*/, Callback<void> on_done) { on_done({}); }
  // Sets the size of a real file.
  virtual void truncate(uint64_t /*size*/, Callback<void> on_done) { on_done({}); }
  // Called at each close of a descriptor, whose duplicates may still be open.
  virtual void flush(Callback<void> on_done) { on_done({}); }
  // True if `flush` would end an input that a write through another duplicate could continue.
  virtual bool has_unfinished_input() const { return false; }
  // False if `flush` will do nothing, for a file that was opened with `flags`.
  virtual bool needs_flush(int flags) const { return (flags & O_ACCMODE) != O_RDONLY; }
  // Called after the last close. Includes the work of `flush`.
  virtual void finish(Callback<void> on_done) { flush(std::move(on_done)); }

  // False if the latest read or write gave a partial result or report.
  virtual bool is_complete() const { return true; }
  // Why the latest content is partial, if it has no header that says so.
  virtual std::optional<Error> get_read_failure() const { return std::nullopt; }
  // True if the next read continues the report of a write.
  virtual bool has_pending_report() const { return false; }

  // Null unless the file has members on the nodes.
  virtual const ScopedGroup* find_group() const { return nullptr; }

  // Takes the reservation that counts this file, before its first use.
  void set_reservation(SharedReservation memory) { memory_ = std::move(memory); }
  void set_client_id(ClientId id) { client_id_ = id; }

 protected:
  ClientId get_client_id() const { return client_id_; }
  Result<SharedReservation> reserve_bytes(uint64_t size, MemoryUse use = MemoryUse::kAny) const {
    return reserve_memory(memory_->get_budget(), size, use);
  }

 private:
  SharedReservation memory_;
  ClientId client_id_ = 0;
};

using OpenFilePointer = std::shared_ptr<OpenFile>;

}  // namespace tgfs
