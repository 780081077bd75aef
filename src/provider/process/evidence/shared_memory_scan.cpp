#include "provider/process/evidence/shared_memory_scan.h"

#include <linux/futex.h>

#include <algorithm>

#include "provider/process/capture/memory_map.h"
#include "provider/process/evidence/memory_tracker.h"

namespace tgfs::process {

const RangeSet& SharedMemoryScanner::get_shared_addresses() {
  if (shared_addresses_) return *shared_addresses_;
  RangeSet& addresses = shared_addresses_.emplace();
  for (const Mapping& mapping :
       parse_mappings(process_.read_file(find_memory_directory(process_) + "maps").value_or(""))) {
    // glibc maps its cache of character sets in every process that sets a locale.
    if (mapping.is_shared && !mapping.path.ends_with("/gconv-modules.cache"))
      addresses.insert_range(mapping.start, mapping.end);
  }
  return addresses;
}

bool SharedMemoryScanner::has_shared_wait(const ThreadSample& sample) {
  if (sample.wait.kind != evidence::WaitKind::kCondition) return false;
  if (sample.wait.system_call != "futex") return true;  // A System V semaphore.
  return (sample.registers[arch::kArgumentRegisters[1]] & FUTEX_PRIVATE_FLAG) == 0 &&
         get_shared_addresses().contains(sample.registers[arch::kArgumentRegisters[0]]);
}

bool SharedMemoryScanner::can_reach_shared_memory(std::span<const ThreadSample> samples) {
  const RangeSet& addresses = get_shared_addresses();
  if (addresses.empty()) return false;
  const auto has_shared_address = [&](std::span<const uint64_t> words) {
    return std::ranges::any_of(words, [&](uint64_t word) { return addresses.contains(word); });
  };
  std::set<unwind::LoadedFilePointer> files;
  for (const ThreadSample& sample : samples) {
    if (has_shared_address(std::span(sample.registers).first(unwind::kRegisterCount)) ||
        has_shared_address(sample.stack_words))
      return true;
    for (const FrameSample& frame : sample.frames) {
      if (frame.is_interpreted) return true;
      if (frame.origin == CodeOrigin::kProgram && frame.frame.file) files.insert(frame.frame.file);
    }
  }
  return std::ranges::any_of(
      files, [&](const auto& file) { return has_shared_address(read_variable_words(memory_, *file)); });
}

}  // namespace tgfs::process
