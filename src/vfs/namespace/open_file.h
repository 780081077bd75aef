// The state behind one descriptor.
#pragma once

#include <fcntl.h>

#include <memory>
#include <string>

#include "protocol/front_end/group_service.h"

namespace tgfs {

class MountWriter;
class ScopedGroup;
struct StoredReport;

// The host and process session, as in getsid(2), of a client. 0 if unknown.
using ClientId = uint64_t;

struct OpenSettings {
  int flags = 0;
  uint32_t permissions = kDefaultPermissions;  // Of a new file.
  uint64_t undo_id = 0;  // Of the unlink by which the caller has just removed the files. See NameChange.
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
  // The first call on the mount, where real files are not replaced by a rename.
  virtual void apply_open_flags(const OpenSettings& /*settings*/, Callback<void> on_done) { on_done({}); }
  // Null unless apply_open_flags has opened real files for writing. It then takes the writes instead of
  // `write`.
  virtual MountWriter* find_mount_writer() { return nullptr; }
  // Declares that no client awaits the pending reads, so that they delay no other operation.
  virtual void abandon_reads() {}
  // Flushes a real file to storage.
  virtual void sync(Callback<void> on_done) { on_done({}); }
  virtual bool is_single_real_file() const { return false; }
  // Returns the current state of a single real file.
  virtual void read_version(Callback<FileVersion> on_done) {
    on_done(make_error(EINVAL, "the file is not a single real file"));
  }
  // Returns ENODATA if no member is a real file.
  virtual void read_earliest_time(Callback<GroupSummary> on_done) {
    on_done(make_error(ENODATA, "the file is not a real file"));
  }
  // As futimens, for real files.
  virtual void set_modification_time(timespec /*time*/, Callback<void> on_done) { on_done({}); }
  // Sets the size of a real file.
  virtual void truncate(uint64_t /*size*/, Callback<void> on_done) { on_done({}); }
  // False if a close has nothing to do or report, for a file that was opened with `flags`.
  virtual bool needs_flush(int /*flags*/) const { return false; }
  // True if `finish` will apply input for which an earlier close could not know that it was complete.
  virtual bool has_unfinished_input() const { return false; }
  // Called after the last close.
  virtual void finish(Callback<void> on_done) { on_done({}); }

  // True for a group of `events`, which GroupService::read_events reads instead of `read`.
  virtual bool is_stream() const { return false; }

  // False if the latest read or write gave a partial result or report.
  virtual bool is_complete() const { return true; }
  // Why the latest content is partial, if it has no header that says so.
  virtual std::optional<Error> get_read_failure() const { return std::nullopt; }
  // Returns the report of the write that has just ended, once. The descriptor's next reads return it,
  // unless it is a single real file.
  virtual std::shared_ptr<const StoredReport> take_report() { return nullptr; }
  // False if a write depends on the outcome of the previous one, which must therefore be known.
  virtual bool has_repeatable_writes() const { return true; }

  // These two let a later front end restore the file. The checkpoint is fixed at the open, and is empty for a
  // file without members. The state changes only with the calls that write.
  virtual std::string save_checkpoint() { return {}; }
  virtual std::string save_state() const { return {}; }
  // With `has_read`, the client has some of a content that is now lost.
  virtual Status restore_state(std::string_view state, bool /*has_read*/) {
    return state.empty() ? Status() : make_error(ESTALE, "the file's input was lost with the front end");
  }

  // Null unless the file has members on the nodes.
  virtual const ScopedGroup* find_group() const { return nullptr; }

  // Takes the reservation that counts this file, before its first use.
  void set_reservation(SharedReservation memory) { memory_ = std::move(memory); }
  void set_client_id(ClientId id) { client_id_ = id; }
  ClientId get_client_id() const { return client_id_; }

 protected:
  Result<SharedReservation> reserve_bytes(uint64_t size, MemoryUse use = MemoryUse::kAny) const {
    return reserve_memory(memory_->get_budget(), size, use);
  }

 private:
  SharedReservation memory_;
  ClientId client_id_ = 0;
};

using OpenFilePointer = std::shared_ptr<OpenFile>;

}  // namespace tgfs
