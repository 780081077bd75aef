// An ELF object in a process: its identity, and access to its file.
#pragma once

#include <sys/stat.h>

#include <atomic>

#include "base/common/lru_cache.h"
#include "provider/process/capture/file_system_timeout.h"
#include "provider/process/capture/memory_map.h"
#include "provider/unwind/loaded_file.h"

namespace tgfs::process {

// When the checks began that last found an inode unchanged. They hold for all processes that map it.
struct FileCheckTimes {
  std::atomic<TimePoint> fingerprint;
  std::atomic<TimePoint> attributes;
};

// The thread's ID may be reused after its exit, so every access compares what it finds with the headers.
class MappedFile : public unwind::LoadedFile {
 public:
  // `mapping` is any mapping of the file. `thread_id` is a live thread of the process.
  MappedFile(pid_t thread_id, Mapping mapping, uint64_t header_address, const unwind::ElfImage& image);

  Result<FileDescriptor> open_file() const override;
  std::unique_ptr<unwind::Memory> open_memory() const override;
  std::string get_root_path() const override { return get_process_path("root"); }

  const Mapping& get_mapping() const { return mapping_; }

  // Memory at `fingerprint_address` has these bytes as long as the file is loaded.
  uint64_t fingerprint_address = 0;
  std::string fingerprint;
  std::shared_ptr<FileCheckTimes> check_times;
  // The file was found mapped after its process had this many page faults.
  std::shared_ptr<std::atomic<uint64_t>> verified_fault_count = std::make_shared<std::atomic<uint64_t>>();

 private:
  friend class CodeFileTable;

  std::string get_process_path(std::string_view name) const;
  // Returns O_PATH descriptors, because opening a mapped device could have side effects.
  FileDescriptor find_candidate(
      const std::function<bool(const FileDescriptor&, const struct statx&)>& is_match) const;
  bool has_mapped_inode(const struct statx& status) const;
  std::optional<struct statx> find_inode_status() const;
  bool is_overwritten(const struct statx& status) const;

  pid_t thread_id_;
  Mapping mapping_;
  // Of a file without a build ID, when it was identified.
  std::optional<statx_timestamp> modification_time_;
  std::string attributes_;
};

// The files that a node's processes share. Thread-safe.
class CodeFileTable {
 public:
  // Returns the entry for `file`, whose headers are `image`.
  std::shared_ptr<unwind::CodeFile> identify_file(MappedFile& file, unwind::ElfImage image,
                                                  FileSystemTimeout& timeout);
  // For a file without a build ID.
  bool has_same_attributes(const MappedFile& file, FileSystemTimeout& timeout);

 private:
  PendingCall<std::optional<struct statx>> start_inode_lookup(const MappedFile& file);

  LruCache<Digest, unwind::CodeFile> files_{1024};
  LruCache<std::tuple<Digest, Digest, uint64_t, uint64_t>, FileCheckTimes> check_times_{1024};
  BlockingCalls<std::string, std::optional<struct statx>> inode_lookups_;
};

// Whether the path of `mapping` leads to its file.
bool has_linked_file(const Mapping& mapping);

// Returns the path of a mapping without ` (deleted)`.
std::string get_file_path(const Mapping& mapping);

}  // namespace tgfs::process
