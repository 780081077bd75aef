// The memory and code of a process, for the duration of one read.
#pragma once

#include <functional>

#include "provider/process/capture/memory_map.h"
#include "provider/process/capture/module_cache.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/process/process.h"
#include "provider/unwind/unwinder.h"

namespace tgfs::process {

// Mappings are not kept between reads, because dlclose and exec change them without notice.
class AddressSpace : public unwind::CodeMap {
 public:
  // `thread_id` is any live thread of `process`.
  static Result<AddressSpace> open(const Process& process, pid_t thread_id, ModuleCache& modules);

  // Falls back to the text of /proc/PID/maps if `maps_file` does not support PROCMAP_QUERY.
  AddressSpace(const Process& process, pid_t thread_id, ModuleCache& modules, FileDescriptor memory_file,
               FileDescriptor maps_file);

  unwind::Memory& get_memory() { return memory_; }
  std::optional<unwind::CodeLocation> find_code(uint64_t address) override;

  // Returns the files with executable code whose path satisfies `is_selected`, in the order of their
  // addresses. Reads the first page of each selected file, and no page of the others.
  std::vector<unwind::LoadedFilePointer> list_files(const std::function<bool(std::string_view)>& is_selected);

 private:
  struct CodeRegion {
    Mapping mapping;
    unwind::LoadedFilePointer file;
  };

  const std::vector<Mapping>& get_all_mappings();
  std::optional<Mapping> find_mapping(uint64_t address);
  unwind::LoadedFilePointer find_file(const Mapping& mapping);
  std::shared_ptr<const unwind::FrameRules> find_rules(const unwind::LoadedFilePointer& file,
                                                       uint64_t address);

  const Process& process_;
  pid_t thread_id_;
  ModuleCache& modules_;
  RemoteMemory memory_;
  FileDescriptor maps_file_;
  std::vector<Mapping> all_mappings_;
  std::vector<CodeRegion> regions_;
};

}  // namespace tgfs::process
