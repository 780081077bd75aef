// The memory and code of a process, for the duration of one read.
#pragma once

#include <functional>
#include <map>

#include "provider/process/capture/target.h"
#include "provider/symbols/jit_objects.h"
#include "provider/unwind/unwinder.h"

namespace tgfs::process {

// Starts from the layout that the previous read has left. dlclose, execve, mremap and a write to a file all
// change the code without notice, so each mapping is checked before its first use: that the process still has
// it, and that its file has the same content. The second check serves all processes of one operation.
class AddressSpace : public unwind::CodeMap {
 public:
  // `thread_id` is any live thread of `process`.
  // Opens `maps_file` when it is needed, if it is empty. Falls back to the text of /proc/PID/maps if it does
  // not support PROCMAP_QUERY.
  AddressSpace(const Process& process, pid_t thread_id, ModuleCache& modules, FileDescriptor memory_file,
               FileDescriptor maps_file = {});

  AddressSpaceFiles take_files() && {
    return {thread_id_, memory_.get_direct_memory().take_file(), std::move(maps_file_)};
  }
  ModuleCache& get_modules() const { return modules_; }
  CaptureTarget& get_target() const { return *target_; }
  // May be stale. Valid until the next call of another method.
  CodeLayout& get_layout();
  // Lets this read rely on the checks that other reads have made since `time`.
  void set_start_time(TimePoint time) { start_time_ = std::min(start_time_, time); }

  // Follows the snapshot of a thread that may run on. New code must fault before it runs, so a file was in
  // the snapshot if an earlier check has found it, and the process has had no page fault from then until this
  // call.
  void begin_unwinding();
  // Of the files used so far for which that does not hold.
  size_t get_unproven_file_count() const { return unproven_file_count_; }

  // A read of a file's page blocks if the file system hangs.
  unwind::Memory& get_memory() { return memory_.get_direct_memory(); }
  // Has a timeout, and caches pages.
  CodeMemory& get_code_memory() override { return memory_; }

  std::optional<unwind::CodeRegion> find_region(uint64_t address) override;
  unwind::GeneratedFunction find_generated_function(uint64_t address) override;
  bool is_code(uint64_t address) override;
  void visit_code_pointers(uint64_t start, uint64_t size,
                           const std::function<bool(uint64_t)>& visit) override;

  // Returns the files with executable code whose path satisfies `is_selected`, in the order of their
  // addresses. Reads the first page of each selected file, and no page of the others.
  std::vector<unwind::LoadedFilePointer> list_files(const std::function<bool(std::string_view)>& is_selected);
  // Returns the executable mappings. The result is valid until the next call of another method.
  const std::vector<Mapping>& get_code_mappings() { return get_complete_layout().mappings; }
  // The same, but never from an earlier read.
  const std::vector<Mapping>& read_code_mappings();

 protected:
  size_t get_failed_read_count() override { return memory_.get_failed_read_count(); }
  bool is_still_loaded(const unwind::LoadedFile& file) override;

 private:
  using FilePointer = std::shared_ptr<const MappedFile>;

  uint64_t get_fixed_page_count();
  // Also has the code that was loaded since the previous read.
  CodeLayout& get_complete_layout();
  void refresh_layout();
  const FileDescriptor& get_maps_file();
  const std::vector<Mapping>& get_all_mappings();
  std::optional<Mapping> find_mapping(uint64_t address);
  std::optional<size_t> find_mapping_index(uint64_t address);
  // Returns a time after which the process has had no page fault. Newly mapped code must fault before it
  // runs.
  TimePoint get_page_fault_time();
  bool has_mapping(const Mapping& mapping);
  bool is_current(const Mapping& mapping, const MappedFile* file);
  std::vector<uint64_t> list_jit_descriptors(bool are_hidden);
  FilePointer load_file(const Mapping& mapping);
  FilePointer load_remapped_file(const Mapping& mapping);
  std::optional<unwind::ElfImage> read_image(const Mapping& header, const Mapping& mapping);
  FilePointer make_file(const Mapping& mapping, uint64_t header_address, unwind::ElfImage image);

  const Process& process_;
  pid_t thread_id_;
  ModuleCache& modules_;
  std::shared_ptr<CaptureTarget> target_;
  CodeMemory memory_;
  FileDescriptor maps_file_;
  std::vector<Mapping> all_mappings_;
  std::shared_ptr<CodeLayout> layout_;
  TimePoint start_time_ = Clock::now();
  std::optional<uint64_t> fixed_page_count_;
  std::optional<TimePoint> page_fault_time_;
  std::string mount_namespace_;
  uint64_t snapshot_fault_count_ = 0;
  size_t unproven_file_count_ = 0;
  bool is_layout_fresh_ = false;

  struct GeneratedCode {
    std::array<std::optional<symbols::JitObjects>, 2> objects;  // As CodeLayout::jit_descriptors.
    std::map<uint64_t, unwind::GeneratedFunction> functions;
  };
  std::unique_ptr<GeneratedCode> generated_code_;  // Null until a stack has such code.

  struct VerifiedRegion {
    uint64_t start;
    uint64_t end;
    FilePointer file;
  };
  std::vector<VerifiedRegion> regions_;
};

// Works as long as any thread of `process` is alive.
Result<AddressSpace> open_address_space(const Process& process, ModuleCache& modules);

}  // namespace tgfs::process
