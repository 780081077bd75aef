// The GPUs of this host, from NVIDIA's management library, which is loaded only in a child process.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "provider/gpu/timed_output.h"

namespace tgfs::gpu {

inline constexpr const char* kNvmlHelperName = "tgfs-nvml";

struct Device {
  std::string fields;                    // Lines `NAME: VALUE`, of which the first is `device`.
  std::optional<unsigned> minor_number;  // Of /dev/nvidiaN. Unknown if the device has failed.
  std::map<pid_t, uint64_t> process_bytes;
};

struct Inventory {
  std::string unknown_reason;  // Why the library or the driver is not available.
  std::vector<Device> devices;
};

// Thread-safe.
class NvmlReader {
 public:
  Result<Inventory> read_inventory(TimePoint deadline);

 private:
  HelperRunner runner_{"NVML", SIGKILL};
};

// Returns the content of the file `gpu`. `minor_numbers` are those of the devices that the process has open.
std::string format_process_devices(const Inventory& inventory, pid_t pid,
                                   const std::set<unsigned>& minor_numbers);

}  // namespace tgfs::gpu
