// Executables and shared libraries in the processes that are unwound.
#pragma once

#include <atomic>
#include <memory>

#include "base/common/digest.h"
#include "base/common/file_descriptor.h"
#include "base/common/lru_cache.h"
#include "provider/unwind/code_path.h"
#include "provider/unwind/elf_image.h"
#include "provider/unwind/frame_rules.h"

namespace tgfs::unwind {

// What all processes that have loaded one file share. Thread-safe.
class CodeFile {
 public:
  CodeFile(Digest identity, ElfImage image) : identity_(identity), image_(std::move(image)) {}

  // Equal on every host for one file, and different for files that differ outside `.symtab`. A stripped and
  // an unstripped copy have one build ID, but two identities.
  const Digest& get_identity() const { return identity_; }
  const ElfImage& get_image() const { return image_; }

  static constexpr size_t kCacheCapacity = 2048;  // A value takes less than 1 KB.

  // The keys and the values hold link-time addresses.
  LruCache<uint64_t, const FrameRules> rules{kCacheCapacity};
  LruCache<uint64_t, const std::optional<Instruction>> calls{kCacheCapacity};  // By return address.
  LruCache<uint64_t, const std::optional<ReturnLocation>> return_locations{kCacheCapacity};
  LruCache<uint64_t, const std::vector<uint64_t>> return_addresses{kCacheCapacity};  // By entry.
  LruCache<std::pair<uint64_t, uint64_t>, const CodePath> paths{kCacheCapacity};     // By entry and goal.

 private:
  const Digest identity_;
  const ElfImage image_;
};

// A shared file system shows these on every host, and every write changes the times.
struct FileAttributes {
  uint64_t inode = 0;
  uint64_t size = 0;
  int64_t change_time_ns = 0;
  int64_t modification_time_ns = 0;
  uint64_t device = 0;  // Unlike the others, differs between hosts.

  // Equal on all hosts until the file changes. Unlike a build ID, it covers `.symtab`.
  uint64_t compute_version() const;
  bool operator==(const FileAttributes&) const = default;
};

// Returns nothing unless `file` is regular. Does not ask its file server.
std::optional<FileAttributes> read_file_attributes(const FileDescriptor& file);

// A file in one process. Immutable but for `version`. It holds no descriptor, and may outlive the process.
struct LoadedFile {
  std::shared_ptr<CodeFile> code;
  std::string path;           // As the process's `maps` shows it, without ` (deleted)`. `vdso` for the vDSO.
  uint64_t load_bias = 0;     // A run-time address minus its link-time address.
  uint64_t base_address = 0;  // The run-time address of the ELF header.
  Digest location;  // Of `path` and the mount namespace, which together determine where debug files are.

  // The `compute_version` of the mapped inode. Only files whose names need it are looked up.
  static constexpr uint64_t kUnreadVersion = 0;
  static constexpr uint64_t kUnreachableVersion = 1;
  std::shared_ptr<std::atomic<uint64_t>> version = std::make_shared<std::atomic<uint64_t>>(kUnreadVersion);

  virtual ~LoadedFile() = default;

  // Returns the last component of `path`.
  std::string_view get_name() const { return std::string_view(path).substr(path.rfind('/') + 1); }

  // Opens the very file that is mapped, also in a container or under a chroot, never a replacement. Fails for
  // the vDSO, after the process's exit, and for a deleted library without privileges. May block.
  virtual Result<FileDescriptor> open_file() const = 0;
  // Sets `version`. May block, with a timeout, after which a late result still replaces kUnreachableVersion.
  virtual void load_version() const = 0;
  // Returns the process's memory, or null if the process no longer has this file at `base_address`.
  virtual std::unique_ptr<Memory> open_memory() const = 0;
  // Returns a path that resolves to the process's root directory.
  virtual std::string get_root_path() const = 0;
};
using LoadedFilePointer = std::shared_ptr<const LoadedFile>;

// Supplies the call frame information that a process's memory lacks: `.debug_frame`, and `.eh_frame` without
// `.eh_frame_hdr`. Thread-safe.
class FileRuleSource {
 public:
  virtual ~FileRuleSource() = default;

  // Returns nothing if `file` has no rules for the link-time `address`. The caller caches that answer and the
  // rules, but not an error, which means that the answer is not available now.
  virtual Result<std::optional<FrameRules>> find_rules(const LoadedFilePointer& file, uint64_t address) = 0;
  // Returns the link-time address of the descriptor of the GDB JIT interface, or 0 if `file` has none.
  virtual Result<uint64_t> find_jit_descriptor(const LoadedFilePointer& /*file*/) { return 0; }
};

}  // namespace tgfs::unwind
