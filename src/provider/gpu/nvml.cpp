#include "provider/gpu/nvml.h"

#include <dlfcn.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "base/common/text.h"

namespace tgfs::gpu {
namespace {

// These declarations follow nvml.h. A function keeps its binary interface under its versioned name.
using Handle = void*;
constexpr int kNotSupported = 3, kNoPermission = 4, kFunctionNotFound = 13;
constexpr int kSmClock = 1, kGpuSensor = 0, kUncorrectedErrors = 1, kSinceDriverLoad = 0;
constexpr size_t kMaxProcessCount = 1024;

struct ProcessInfo {
  unsigned pid;
  unsigned long long used_bytes;
  unsigned gpu_instance, compute_instance;
};

// The other reasons, such as an idle device, do not slow a kernel below the configured clock.
constexpr auto kThrottleReasons =
    std::to_array<std::pair<unsigned, std::string_view>>({{0x4, "power cap"},
                                                          {0x8, "hardware slowdown"},
                                                          {0x20, "software thermal slowdown"},
                                                          {0x40, "hardware thermal slowdown"},
                                                          {0x80, "power brake"}});

template <typename Value>
void print_field(std::string_view name, const Value& value) {
  const std::string line = fmt::format("{}: {}\n", name, escape_control_characters(fmt::to_string(value)));
  std::string_view rest = line;
  std::ignore = write_all(STDOUT_FILENO, rest);
}

std::string join_names(const std::set<std::string>& names) {
  return names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "));
}

// Runs in the child. Its output has the lines of each Device, `minor_number`, `process: PID BYTES`, and
// `end`.
class DevicePrinter {
 public:
  void print_devices() {
    unsigned count = 0;
    if (library_ == nullptr) {
      print_field("unknown", dlerror());
    } else if (call_function("nvmlInit_v2") && call_function("nvmlDeviceGetCount_v2", &count)) {
      for (unsigned index = 0; index < count; ++index) print_device(index);
    } else {
      print_field("unknown", "NVML: " + (errors_.empty() ? "not permitted" : join_names(errors_)));
    }
    print_field("end", "");
  }

 private:
  // Adds a failure to `errors_`, unless the device or this user only lacks the feature.
  template <typename... Arguments>
  bool call_function(const char* name, Arguments... arguments) {
    const auto function = reinterpret_cast<int (*)(Arguments...)>(dlsym(library_, name));
    const int code = function != nullptr ? function(arguments...) : kFunctionNotFound;
    if (code != 0 && code != kNotSupported && code != kNoPermission && code != kFunctionNotFound) {
      const auto describe = reinterpret_cast<const char* (*)(int)>(dlsym(library_, "nvmlErrorString"));
      errors_.insert(describe != nullptr ? describe(code) : fmt::format("error {}", code));
    }
    return code == 0;
  }

  template <typename... Arguments>
  void print_number(std::string_view field, unsigned divisor, const char* function, Arguments... arguments) {
    if (unsigned value = 0; call_function(function, device_, arguments..., &value))
      print_field(field, value / divisor);
  }

  void print_text(std::string_view field, const char* function) {
    std::array<char, 97> text{};
    if (call_function(function, device_, text.data(), unsigned{text.size() - 1}))
      print_field(field, text.data());
  }

  void print_device(unsigned index) {
    print_field("device", index);
    errors_.clear();
    if (call_function("nvmlDeviceGetHandleByIndex_v2", index, &device_)) {
      print_text("name", "nvmlDeviceGetName");
      print_text("uuid", "nvmlDeviceGetUUID");
      print_number("minor_number", 1, "nvmlDeviceGetMinorNumber");
      print_use();
      print_throttling();
      add_memory_errors();
    }
    print_field("errors", join_names(errors_));
  }

  void print_use() {
    if (std::array<unsigned, 2> rates{};
        call_function("nvmlDeviceGetUtilizationRates", device_, rates.data())) {
      print_field("utilization_percent", rates[0]);
      print_field("memory_utilization_percent", rates[1]);
    }
    if (std::array<unsigned long long, 3> bytes{};
        call_function("nvmlDeviceGetMemoryInfo", device_, bytes.data())) {
      print_field("memory_total_bytes", bytes[0]);
      print_field("memory_used_bytes", bytes[2]);
    }
    std::vector<ProcessInfo> processes(kMaxProcessCount);
    unsigned count = processes.size();
    if (!call_function("nvmlDeviceGetComputeRunningProcesses_v3", device_, &count, processes.data())) return;
    for (const ProcessInfo& process : std::span(processes).first(std::min<size_t>(count, processes.size())))
      print_field("process", fmt::format("{} {}", process.pid, process.used_bytes));
  }

  void print_throttling() {
    print_number("temperature_celsius", 1, "nvmlDeviceGetTemperature", kGpuSensor);
    print_number("power_watts", 1000, "nvmlDeviceGetPowerUsage");
    print_number("clock_mhz", 1, "nvmlDeviceGetClockInfo", kSmClock);
    print_number("max_clock_mhz", 1, "nvmlDeviceGetMaxClockInfo", kSmClock);
    unsigned long long mask = 0;
    if (!call_function("nvmlDeviceGetCurrentClocksEventReasons", device_, &mask) &&
        !call_function("nvmlDeviceGetCurrentClocksThrottleReasons", device_, &mask))
      return;
    std::set<std::string> reasons;
    for (const auto& [bit, name] : kThrottleReasons) {
      if ((mask & bit) != 0) reasons.emplace(name);
    }
    print_field("throttling", join_names(reasons));
  }

  void add_memory_errors() {
    print_number("pcie_replay_count", 1, "nvmlDeviceGetPcieReplayCounter");
    unsigned long long count = 0;
    call_function("nvmlDeviceGetTotalEccErrors", device_, kUncorrectedErrors, kSinceDriverLoad, &count);
    if (count > 0) errors_.insert(fmt::format("{} uncorrected ECC errors", count));
    unsigned row_count = 0;
    unsigned is_pending = 0;
    unsigned has_failed = 0;
    call_function("nvmlDeviceGetRemappedRows", device_, &row_count, &row_count, &is_pending, &has_failed);
    if (is_pending != 0) errors_.insert("a row remapping needs a reset");
    if (has_failed != 0) errors_.insert("a row remapping has failed");
  }

  void* const library_ = dlopen("libnvidia-ml.so.1", RTLD_LAZY);
  Handle device_ = nullptr;
  std::set<std::string> errors_;
};

}  // namespace

Result<Inventory> NvmlReader::read_inventory(TimePoint deadline) {
  std::string output;
  Status status = runner_.run_helper(
      [] {
        prctl(PR_SET_NAME, kNvmlHelperName);
        std::ignore = freopen("/dev/null", "w", stderr);
        DevicePrinter().print_devices();
      },
      deadline, output);
  Inventory inventory;
  std::vector<Device>& devices = inventory.devices;
  for (std::string_view line : split_fields(output, '\n')) {
    if (line == "end: ") return inventory;
    if (line.starts_with("device: ")) devices.emplace_back();
    if (consume_prefix(line, "unknown: ")) inventory.unknown_reason = line;
    if (devices.empty()) continue;
    if (consume_prefix(line, "minor_number: ")) {
      devices.back().minor_number = parse_leading_number(line);
    } else if (consume_prefix(line, "process: ")) {
      devices.back().process_bytes[static_cast<pid_t>(parse_leading_number(line))] =
          parse_leading_number(line.substr(line.find(' ') + 1));
    } else {
      devices.back().fields.append(line).push_back('\n');
    }
  }
  if (status) status = make_error(EIO, "NVML: its process crashed");
  if (devices.empty()) return forward_error(status);
  return make_error(status.error().code, "{}, at device {}", status.error().message, devices.size() - 1);
}

std::string format_process_devices(const Inventory& inventory, pid_t pid,
                                   const std::set<unsigned>& minor_numbers) {
  if (!inventory.unknown_reason.empty())
    return fmt::format("device_count: unknown\nunknown: {}\n", inventory.unknown_reason);
  const auto is_open = [&](const Device& device) {
    return device.minor_number ? minor_numbers.contains(*device.minor_number) : !minor_numbers.empty();
  };
  // In a container, the driver may report the PIDs of another namespace.
  const auto has_context = [&](const Device& device) {
    return device.process_bytes.contains(pid) && (minor_numbers.empty() || is_open(device));
  };
  const bool is_known = std::ranges::any_of(inventory.devices, has_context);
  std::string text;
  size_t count = 0;
  for (const Device& device : inventory.devices) {
    if (has_context(device)) {
      text += device.fields;
      // Some drivers do not know it.
      if (const uint64_t byte_count = device.process_bytes.at(pid); byte_count != UINT64_MAX)
        text += fmt::format("process_memory_bytes: {}\n", byte_count);
    } else if (is_open(device) && (!is_known || !device.minor_number)) {
      text += device.fields + "unknown: whether the process runs kernels on this device\n";
    } else {
      continue;
    }
    ++count;
  }
  return fmt::format("device_count: {}\n{}", count, text);
}

}  // namespace tgfs::gpu
