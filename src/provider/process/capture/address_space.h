// The memory and code of a process, for the duration of one read.
#pragma once

#include <functional>

#include "provider/process/capture/module_cache.h"
#include "provider/unwind/unwinder.h"

namespace tgfs::process {

// Starts from the layout that the previous read has left. dlclose and exec change the layout without notice,
// so each file is compared with its fingerprint in memory before its first use. Nothing in memory identifies
// a file without a build ID, so that is identified again if the process has had a page fault.
class AddressSpace : public unwind::CodeMap {
 public:
  // `thread_id` is any live thread of `process`.
  static Result<AddressSpace> open(const Process& process, pid_t thread_id, ModuleCache& modules);

  // Opens `maps_file` when it is needed, if it is empty. Falls back to the text of /proc/PID/maps if it does
  // not support PROCMAP_QUERY.
  AddressSpace(const Process& process, pid_t thread_id, ModuleCache& modules, FileDescriptor memory_file,
               FileDescriptor maps_file = {});

  // A read of a file's page blocks if the file system hangs.
  unwind::Memory& get_memory() { return memory_.get_direct_memory(); }
  // Has a timeout, and caches pages.
  CodeMemory& get_code_memory() override { return memory_; }

  std::optional<unwind::CodeRegion> find_region(uint64_t address) override;
  bool is_code(uint64_t address) override { return find_mapping_index(address).has_value(); }
  void visit_code_pointers(uint64_t start, uint64_t size,
                           const std::function<bool(uint64_t)>& visit) override;

  // Returns the files with executable code whose path satisfies `is_selected`, in the order of their
  // addresses. Reads the first page of each selected file, and no page of the others.
  std::vector<unwind::LoadedFilePointer> list_files(const std::function<bool(std::string_view)>& is_selected);
  // Returns the executable mappings. The result is valid until the next call of another method.
  const std::vector<Mapping>& get_code_mappings() { return get_layout().mappings; }
  // The same, but never from an earlier read.
  const std::vector<Mapping>& read_code_mappings();

 protected:
  size_t get_failed_read_count() override { return memory_.get_failed_read_count(); }
  bool is_still_loaded(const unwind::LoadedFile& file) override;

 private:
  using FilePointer = std::shared_ptr<const MappedFile>;

  CodeLayout& get_layout();
  void refresh_layout();
  const FileDescriptor& get_maps_file();
  const std::vector<Mapping>& get_all_mappings();
  std::optional<Mapping> find_mapping(uint64_t address);
  std::optional<size_t> find_mapping_index(uint64_t address);
  std::optional<uint64_t> get_page_fault_count();
  // Whether `file` of `layout_` is still mapped, provided that its fingerprint matches. `file` may be null.
  bool is_identity_valid(const FilePointer& file);
  FilePointer load_file(const Mapping& mapping);
  FilePointer load_remapped_file(const Mapping& mapping);
  std::optional<unwind::ElfImage> read_image(const Mapping& header, const Mapping& mapping);
  FilePointer make_file(const Mapping& mapping, uint64_t header_address, unwind::ElfImage image);

  const Process& process_;
  pid_t thread_id_;
  ModuleCache& modules_;
  CodeMemory memory_;
  FileDescriptor maps_file_;
  std::vector<Mapping> all_mappings_;
  std::shared_ptr<CodeLayout> layout_;
  uint64_t fixed_page_count_ = 0;
  std::optional<uint64_t> page_fault_count_;
  std::string mount_namespace_;
  bool is_layout_fresh_ = false;

  struct VerifiedRegion {
    uint64_t start;
    uint64_t end;
    FilePointer file;
  };
  std::vector<VerifiedRegion> regions_;
};

}  // namespace tgfs::process
