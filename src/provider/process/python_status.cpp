#include "provider/process/python_status.h"

#include <algorithm>

#include "provider/process/capture/python_capture.h"

namespace tgfs::process {
namespace {

constexpr Duration kTimeout = std::chrono::milliseconds(250);

std::optional<std::string> format_fields(const Process& process, ModuleCache& modules) {
  auto address_space = open_address_space(process, modules);
  if (!address_space) return std::nullopt;
  address_space->get_complete_layout();
  PythonCapture capture(*address_space);
  const auto& installation = capture.get_installation();
  if (!installation)
    return address_space->get_code_memory().get_failed_read_count() == 0 ? std::optional<std::string>("")
                                                                         : std::nullopt;
  if (!installation->interpreter)
    return fmt::format("python: unsupported ({})\n", installation->interpreter.error().message);

  std::string text = fmt::format("python: {}\n", python::format_version(installation->interpreter->version));
  const auto gil = capture.read_gil();
  if (!gil || !gil->holder_id) return text + "gil_holder: none\n";
  const auto thread_ids = process.list_threads().value_or(std::vector<pid_t>());
  const auto holder = std::ranges::find(thread_ids, *gil->holder_id);
  if (holder == thread_ids.end()) return text + "gil_holder: none\n";
  return text +
         fmt::format("gil_holder: thread {}\ngil_holder_id: {}\n", holder - thread_ids.begin(), *holder);
}

}  // namespace

std::string PythonStatusReader::read_fields(const Process& process, std::shared_ptr<ModuleCache> modules) {
  const auto stat = process.read_stat();
  const auto native_size = native_sizes_.find_value(process.get_key());
  if (!stat || (native_size && *native_size == stat->virtual_bytes)) return "";
  const auto read = [owned = process.shared_from_this(), modules = std::move(modules)] {
    return format_fields(*owned, *modules);
  };
  const std::optional<std::string> text =
      calls_.run_call(process.get_key(), kTimeout, read).value_or(std::nullopt);
  if (text == "")
    native_sizes_.store_value(process.get_key(), std::make_shared<uint64_t>(stat->virtual_bytes));
  return text.value_or("");
}

}  // namespace tgfs::process
