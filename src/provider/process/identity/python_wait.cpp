#include "provider/process/identity/python_wait.h"

#include <algorithm>

#include "provider/process/capture/python_capture.h"

namespace tgfs::process {
namespace {

// The thread is not stopped, so a read that overlaps with one of its wake-ups can be inconsistent.
constexpr int kMaxAttemptCount = 3;

bool is_wait_frame(const python::Frame& frame) {
  const std::string_view name = frame.code->name;
  const std::string_view function = name.substr(name.rfind('.') + 1);
  return frame.code->file.ends_with("/subprocess.py") && (function == "_wait" || function == "_communicate");
}

}  // namespace

bool is_waiting_in_subprocess_module(const Process& process) {
  static auto* const modules = new ModuleCache();  // Blocked threads may outlive static destructors.
  auto address_space = open_address_space(process, *modules);
  if (!address_space) return false;
  PythonCapture capture(process, *address_space, modules->python_installations);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    capture.record_frames(process.get_pid());
    if (const python::Stack* stack = capture.find_frames(process.get_pid()))
      return std::ranges::any_of(stack->frames, is_wait_frame);
  }
  return false;
}

}  // namespace tgfs::process
