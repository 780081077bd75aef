// The interface between a node server and the providers of its files.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/common/bytes.h"
#include "base/common/error.h"
#include "base/common/file_types.h"
#include "base/common/qualified_rank.h"
#include "base/common/stop_policy.h"
#include "base/common/time.h"
#include "base/selectors/pruned_names.h"

namespace tgfs {

// A node server makes each call first on its event loop, with kForbidden. A call that could block returns
// EWOULDBLOCK without any effect, and is repeated on a worker thread with kAllowed, where it may block
// forever.
enum class Blocking : uint8_t { kForbidden, kAllowed };

// A rank of this node that has no directory.
struct AbsentRank {
  // Empty for a process that may be a rank but could not be examined. Results name its cause if the job lacks
  // a rank or has no known size, and are then partial.
  std::optional<uint32_t> rank;
  // Results name it unless another node has the rank. With ENOTUNIQ (several candidates), the rank is absent
  // even then.
  Error cause;
};

struct JobRanks {
  uint32_t size = 0;  // On all nodes together; 0 if unknown.
  std::vector<AbsentRank> absent_ranks;
  // Two directories of one path with equal versions have the same description and processes. 0 if unknown.
  uint64_t version = 0;
  std::string name;     // As `jobs/` lists it, which the path to the directory need not use. May be empty.
  uint64_t run_id = 0;  // Changes if all ranks of this node restart. 0 if unknown.
  PrunedNames pruned_ranks;  // These are not missing.
  // Its launcher starts each rank once, under a name that no other job has, so no other node claims these.
  bool has_unique_ranks = false;
  // Nor does a later run of the job get the name, while ranks of this one may be left on a lost node.
  bool has_unique_name = false;
  // When the first rank of its launcher started on this node, in ms since 1970. 0 if the name identifies the
  // job.
  uint64_t start_time_ms = 0;
};

// Gets the next part of a content, and the size that all parts together are expected to have. Returns whether
// it needs another part.
using PartVisitor = std::function<Result<bool>(std::string_view part, uint64_t expected_size)>;
inline constexpr uint64_t kMaxPartBytes = uint64_t{128} << 10;

class Entry;
class EventQueue;
class QueryContext;
using EntryPointer = std::shared_ptr<Entry>;

// A file or directory. Holding an entry pins it: it never comes to refer to another process or file.
// Calls may come from several threads at once, except that reads and writes with one call key never
// overlap. The destructor and the calls without a `blocking` parameter must not block.
class Entry {
 public:
  virtual ~Entry() = default;

  virtual Attributes get_attributes() const = 0;
  // The size of a real file when it was looked up. Empty for generated content.
  virtual std::optional<uint64_t> get_size() const { return std::nullopt; }
  // As get_size. Empty also for a file that has yet to be created.
  virtual std::optional<FileVersion> get_version() const { return std::nullopt; }
  // Identifies the file system of an exported entry on this node, also before its creation. Otherwise 0.
  virtual uint64_t get_device_id() const { return 0; }
  // Whether this is a file of a process that keeps nothing between calls, so that several opens can share it.
  virtual bool is_shareable() const { return false; }

  // Returns ENOENT if the directory has no child `name`.
  virtual Result<EntryPointer> find_child(std::string_view name, Blocking blocking);
  // As find_child, but a writable directory returns a missing file as an entry that its first write creates.
  virtual Result<EntryPointer> prepare_child(std::string_view name, Blocking blocking);
  // As find_child, but `follow/` returns a missing directory as an empty one.
  virtual Result<EntryPointer> prepare_directory(std::string_view name, Blocking blocking) {
    return find_child(name, blocking);
  }
  // Resolves a component of a path that is opened with OpenMode::kName. An exported directory returns the
  // last one as a file whose writes are NameCommand values, and any other as a directory, even if it is none.
  virtual Result<EntryPointer> prepare_name(std::string_view name, bool is_last, Blocking blocking);
  // Lists numeric names in ascending numeric order.
  virtual Result<std::vector<DirectoryEntry>> list_children(Blocking blocking);
  // Empty unless this is a job's directory, whose children are its ranks.
  virtual Result<std::optional<JobRanks>> describe_job(Blocking /*blocking*/) { return std::nullopt; }
  // Whether this is the directory of a process that has exited.
  virtual bool has_exited() const { return false; }
  // Returns the directory of the real process that this entry belongs to, or null.
  virtual EntryPointer get_process_directory() const { return nullptr; }
  // For a file of a process: appends the file of the same name of each process in its `children/`.
  virtual Status append_child_files(std::vector<EntryPointer>& /*files*/, Blocking /*blocking*/) {
    return {};
  }
  // Returns the rank of a real job in whose directory this entry was found, or null.
  virtual const QualifiedRank* get_qualified_rank() const { return nullptr; }
  // For a directory of a view: appends each rank that this node claims, also ambiguously, and in whose
  // directory a source's path lies. That path need not exist.
  virtual Status append_source_ranks(std::vector<QualifiedRank>& /*ranks*/, Blocking /*blocking*/) {
    return {};
  }

  virtual Result<Bytes> read(const ByteRange& range, Blocking blocking);
  // As read, but content that needs answers about files gets them from the session. See file_query.h.
  virtual Result<Bytes> read_with_queries(const ByteRange& range, Blocking blocking,
                                          QueryContext& /*queries*/) {
    return read(range, blocking);
  }
  // As `read`, for a real file of any size, which passes parts of at most kMaxPartBytes. After EWOULDBLOCK,
  // the caller discards the parts.
  virtual Status read_parts(const ByteRange& range, Blocking blocking, const PartVisitor& visit);
  // Ends an open with OpenMode::kWrite, for a file that only a descriptor for writing can pin.
  virtual Status pin_for_writing(Blocking /*blocking*/) { return {}; }
  // An error means that the write had no effect, except EINPROGRESS: it may have had a partial effect.
  virtual Status write(const WriteRequest& request, Blocking blocking);
  // As write, for a `break`. A write that lacks answers has no effect, and sets a continuation.
  virtual Status write_with_queries(const WriteRequest& request, Blocking blocking,
                                    QueryContext& /*queries*/) {
    return write(request, blocking);
  }
  // Null unless this is a process's `events`. The queue lives as long as this entry.
  virtual EventQueue* get_event_queue() { return nullptr; }

  // Identifies the process or real file behind this entry.
  virtual uint64_t get_ordering_key() const { return 0; }
  // The key of the reads and writes of the file at `relative_path` below this entry. Calls with one key run
  // in order, and fail at once while an earlier one is past its deadline.
  virtual uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const {
    return get_ordering_key();
  }
  // How long the node server delays each read and write: a simulated uninterruptible sleep.
  virtual Duration get_delay() const { return {}; }
};

// A node's processes, real or simulated.
class ProcessProvider {
 public:
  virtual ~ProcessProvider() = default;

  // Returns the directory that holds `proc/` and `jobs/`.
  virtual EntryPointer get_root() = 0;
  // Starts work that the first request would otherwise wait for. Waits 10 ms at most.
  virtual void prepare_first_request() {}
  // Called at the exit of the node server. Returns ShutdownReport::unresolved_paths.
  virtual Result<std::vector<std::string>> end_stops(StopPolicy /*policy*/) { return {}; }
};

// Returns the part of generated `content` that `range` selects.
Bytes select_range(Bytes content, const ByteRange& range);

}  // namespace tgfs
