// The memory and code of a process, for the duration of one read.
#pragma once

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
  std::optional<unwind::CodeAddress> find_code(uint64_t address) override;

 private:
  struct CodeRegion {
    Mapping mapping;
    ModuleCache::ModulePointer module;
  };

  const std::vector<Mapping>& get_all_mappings();
  std::optional<Mapping> find_mapping(uint64_t address);
  std::optional<uint64_t> find_base_address(const Mapping& mapping);
  ModuleCache::ModulePointer find_file_module(const Mapping& mapping);
  ModuleCache::ModulePointer find_memory_module(const Mapping& mapping);

  const Process& process_;
  pid_t thread_id_;
  ModuleCache& modules_;
  RemoteMemory memory_;
  FileDescriptor maps_file_;
  std::vector<Mapping> all_mappings_;
  std::vector<CodeRegion> regions_;
};

}  // namespace tgfs::process
