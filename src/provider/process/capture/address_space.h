// The memory and code of a process, for the duration of one read.
#pragma once

#include <functional>
#include <map>

#include "provider/process/capture/page_cache.h"
#include "provider/process/capture/target.h"
#include "provider/unwind/unwinder.h"

namespace tgfs::process {

// Starts from the layout that the previous read has left. dlclose, execve and mremap change the code without
// notice, so each mapping is checked before its first use. Newly loaded code must fault before it runs, so
// the content of a file is checked only if the process's page fault count has changed since the last check.
class AddressSpace : public unwind::CodeMap {
 public:
  AddressSpace(std::shared_ptr<CaptureTarget> target, ModuleCache& modules,
               std::shared_ptr<CodeLayout> layout);
  // Reads the text of /proc/PID/maps if `maps_file` does not support PROCMAP_QUERY.
  AddressSpace(std::shared_ptr<CaptureTarget> target, ModuleCache& modules, RemoteMemory memory,
               FileDescriptor maps_file);

  ModuleCache& get_modules() const { return modules_; }
  CaptureTarget& get_target() const { return *target_; }
  // May be stale. Valid until the next call of another method.
  CodeLayout& get_layout() const { return *layout_; }
  // Also has the code that was loaded since the previous read.
  CodeLayout& get_complete_layout();
  RemoteMemory& get_memory() const { return *memory_; }
  PageCache& get_code_memory() override { return pages_; }

  // Unwinds a snapshot that was taken after `start_time`. `is_thread_paused` tells whether the thread has not
  // run since. Returns nothing if the code at the snapshot may have differed from the code that was read.
  // That is ruled out if the thread is still paused, because a library with a frame on its stack stays
  // loaded, or if the code was checked before the snapshot and the process has had no page fault since.
  // The last resort is that the dynamic loader has loaded nothing, and no check has found other code.
  std::optional<unwind::Stack> unwind_snapshot(const unwind::Registers& registers, unwind::Memory& stack_copy,
                                               const unwind::UnwindOptions& options, TimePoint start_time,
                                               absl::FunctionRef<bool()> is_thread_paused);

  std::optional<unwind::CodeRegion> find_region(uint64_t address) override;
  unwind::GeneratedFunction find_generated_function(uint64_t address) override;
  bool is_code(uint64_t address) override;
  void visit_code_pointers(uint64_t start, uint64_t size,
                           const std::function<bool(uint64_t)>& visit) override;

  // Returns the files with executable code whose path satisfies `is_selected`, in the order of their
  // addresses. Reads the first page of each selected file, and no page of the others.
  std::vector<unwind::LoadedFilePointer> list_files(const std::function<bool(std::string_view)>& is_selected);
  // The same for the files of `get_layout`.
  std::vector<unwind::LoadedFilePointer> list_known_files(
      const std::function<bool(std::string_view)>& is_selected);

 protected:
  size_t get_failed_read_count() override { return pages_.get_failed_read_count(); }
  bool is_still_loaded(const unwind::LoadedFile& file) override;

 private:
  using FilePointer = std::shared_ptr<const MappedFile>;

  uint64_t read_fault_count() const;
  uint64_t get_fault_count();
  std::optional<std::string> read_loader_data() const;
  bool is_loader_unchanged(TimePoint start_time) const;
  bool inherit_layout();
  void refresh_layout();
  const std::vector<Mapping>& get_all_mappings();
  bool has_mapping(const Mapping& mapping) const;
  bool is_current(const Mapping& mapping, CodeLayout::Slot& slot);
  bool has_same_version(const MappedFile& file, uint64_t& loader_digest);
  std::optional<FileAttributes> read_attributes(const MappedFile& file);
  std::vector<uint64_t> list_jit_descriptors(bool are_hidden);
  FilePointer load_file(const Mapping& mapping);
  FilePointer make_file(const Mapping& mapping, uint64_t header_address, unwind::ElfImage image);

  std::shared_ptr<CaptureTarget> target_;
  const Process& process_ = *target_->process;
  ModuleCache& modules_;
  std::shared_ptr<CodeLayout> layout_;
  std::unique_ptr<RemoteMemory> memory_ = std::make_unique<RemoteMemory>(layout_->memory);
  PageCache pages_{*memory_, PageAccess::kDirect};
  bool has_earlier_descriptors_ = true;
  std::string mount_namespace_;
  std::map<std::pair<uint64_t, uint64_t>, InodePointer> inodes_;  // By device and number.

  // What was read after the process had been seen with `fault_count` page faults.
  struct Epoch {
    struct Region {
      uint64_t start;
      uint64_t end;
      FilePointer file;
    };

    uint64_t fault_count = 0;  // 0 until it is needed.
    TimePoint check_time;      // The latest CodeCheck::end_time of the code that was used.
    bool is_layout_fresh = false;
    uint64_t loader_digest = 0;  // 0 until it is needed.
    std::vector<Mapping> all_mappings;
    std::vector<Region> regions;
    std::array<std::unique_ptr<symbols::JitObjects>, 2> jit_objects;  // As Runtimes::jit_descriptors.
    bool has_generated_function = false;
    bool has_movable_code = false;
    // The file that `is_still_loaded` has last accepted, and the miss count of `pages_` then.
    std::pair<const unwind::LoadedFile*, size_t> verified_pages;
  } epoch_;

  size_t snapshot_count_ = 0;
  size_t unproven_count_ = 0;
  std::optional<std::string> loader_data_;  // Reset when other code is found.
  TimePoint loader_read_time_;

  // During `unwind_snapshot`.
  const absl::FunctionRef<bool()>* is_code_pinned_ = nullptr;
  bool has_code_changed_ = false;
};

// Works as long as any thread of `process` is alive.
Result<AddressSpace> open_address_space(const Process& process, ModuleCache& modules);

}  // namespace tgfs::process
