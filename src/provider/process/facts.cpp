#include "provider/process/facts.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/common/text.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/evidence/sockets.h"
#include "provider/process/status.h"

namespace tgfs::process {
namespace {

constexpr size_t kMaxDescriptorCount = 65536;

// A zombie keeps its files in /proc, but they describe nothing.
Result<std::string> read_live_status(const Process& process) {
  Result<std::string> status = process.read_file(find_memory_directory(process) + "status");
  return status && !find_field(*status, "VmSize") ? make_exited_error() : status;
}

// `ranges` is a list such as `0-3,8`.
uint64_t count_cpus(std::string_view ranges) {
  uint64_t count = 0;
  for (const std::string_view range : split_fields(ranges, ','))
    count += parse_leading_number(range.substr(range.find('-') + 1)) - parse_leading_number(range) + 1;
  return count;
}

// `link` is the target of a link in /proc/PID/fd.
std::string describe_link(const std::string& link, std::optional<SocketTable>& sockets) {
  if (link.starts_with('/')) return escape_control_characters(link);
  if (std::string_view name = link; consume_prefix(name, "anon_inode:"))
    return escape_control_characters(name.starts_with('[') ? name.substr(1, name.size() - 2) : name);
  if (!link.starts_with("socket:")) return escape_control_characters(link.substr(0, link.find(":[")));
  if (!sockets) sockets = read_socket_table();
  const auto entry = sockets->find(link);
  if (entry == sockets->end()) return "socket";
  const SocketInfo& socket = entry->second;
  if (socket.peer_address.empty()) return socket.is_listening ? "Unix socket, listening" : "Unix socket";
  return fmt::format("TCP socket{} {}", socket.is_listening ? ", listening on" : " to", socket.peer_address);
}

}  // namespace

Result<std::string> read_affinity(const Process& process) {
  const auto status = read_live_status(process);
  const auto thread_ids = status.and_then([&](auto&& /*status*/) { return process.list_threads(); });
  if (!thread_ids) return forward_error(thread_ids);
  const std::string_view cpus = find_field(*status, "Cpus_allowed_list").value_or("");
  std::string text = fmt::format("cpus: {}\ncpu_count: {}\n", cpus, count_cpus(cpus));
  if (const auto nodes = find_field(*status, "Mems_allowed_list"))
    text += fmt::format("memory_nodes: {}\n", *nodes);
  for (size_t index = 1; index < thread_ids->size(); ++index) {
    const auto thread_status = process.read_thread_file((*thread_ids)[index], "status");
    if (!thread_status && thread_status.error().code == ESRCH) continue;
    if (!thread_status) return thread_status;
    if (const auto own_cpus = find_field(*thread_status, "Cpus_allowed_list"); own_cpus != cpus)
      text += fmt::format("thread {}: {}\n", index, own_cpus.value_or(""));
  }
  return text;
}

// Neither the links nor their modes need the file system of an open file, which may hang.
Result<std::string> read_descriptors(const Process& process) {
  const std::string directory = find_memory_directory(process) + "fd";
  const auto numbers = list_ids(directory.c_str(), process.get_directory());
  std::string text;
  std::optional<SocketTable> sockets;
  size_t count = 0;
  for (const int number : numbers.value_or(std::vector<int>())) {
    if (++count > kMaxDescriptorCount) continue;
    const std::string path = fmt::format("{}/{}", directory, number);
    const std::string link = process.read_link(path);
    struct stat status {};
    if (link.empty() || fstatat(process.get_directory(), path.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
      if (errno != ENOENT) return make_system_error(fmt::format("cannot examine descriptor {}", number));
      --count;  // It was closed after the listing.
      continue;
    }
    text += fmt::format("{}: {}{} {}\n", number, (status.st_mode & S_IRUSR) != 0 ? 'r' : '-',
                        (status.st_mode & S_IWUSR) != 0 ? 'w' : '-', describe_link(link, sockets));
  }
  if (const auto status = read_live_status(process); !status) return status;
  if (!numbers) return forward_error(numbers);
  if (count > kMaxDescriptorCount) text += "[omitted descriptors]: <too many>\n";
  return fmt::format("count: {}\n{}", count, text);
}

Result<std::string> read_environment(const Process& process) {
  const auto block = read_startup_strings(process, "environ");
  if (const auto status = read_live_status(process); !status) return status;
  if (!block) return block;
  std::vector<std::pair<std::string_view, std::string_view>> variables;
  for (const std::string_view entry : split_fields(*block, '\0')) {
    // `setproctitle` overwrites the block with null characters or spaces.
    if (const size_t end = entry.find('='); end != std::string_view::npos)
      variables.emplace_back(entry.substr(0, end), entry.substr(end + 1));
  }
  // `getenv` returns the first of several values, as `field` does.
  std::ranges::stable_sort(variables, {}, [](const auto& variable) { return variable.first; });
  std::string text;
  for (const auto& [name, value] : variables)
    text += escape_control_characters(fmt::format("{}: {}", name, value)) + '\n';
  return text;
}

Result<std::string> read_limits(const Process& process) {
  // In the order of the lines of /proc/PID/limits.
  constexpr std::array kNames = {
      "cpu_seconds",         "file_bytes",          "data_bytes",        "stack_bytes",
      "core_bytes",          "resident_bytes",      "processes",         "open_files",
      "locked_bytes",        "address_space_bytes", "file_locks",        "pending_signals",
      "message_queue_bytes", "nice_priority",       "realtime_priority", "realtime_microseconds"};
  constexpr size_t kNameWidth = 26;
  constexpr size_t kValueWidth = 21;
  const auto table = process.read_file("limits");
  if (!table) return table;
  const std::vector<std::string_view> lines = split_fields(*table, '\n');
  if (lines.size() <= kNames.size()) return make_exited_error();
  std::string text;
  for (size_t index = 0; index < kNames.size(); ++index) {
    const std::string_view values = lines[index + 1].substr(kNameWidth);
    text += fmt::format("{0}: {1}\n{0}_hard: {2}\n", kNames[index], trim_text(values.substr(0, kValueWidth)),
                        trim_text(values.substr(kValueWidth, kValueWidth)));
  }
  return text;
}

// `smaps` has more, but holds the process's mmap lock while it walks the page tables.
Result<std::string> read_memory_usage(const Process& process) {
  constexpr auto kFields = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"rss_kb", "VmRSS"},
      {"peak_rss_kb", "VmHWM"},
      {"anonymous_kb", "RssAnon"},
      {"file_kb", "RssFile"},
      {"shared_kb", "RssShmem"},
      {"hugetlb_kb", "HugetlbPages"},
      {"swap_kb", "VmSwap"},
      {"locked_kb", "VmLck"},
      {"pinned_kb", "VmPin"},
      {"virtual_kb", "VmSize"},
      {"peak_virtual_kb", "VmPeak"},
      {"data_kb", "VmData"},
      {"stack_kb", "VmStk"},
      {"page_table_kb", "VmPTE"},
  });
  const auto stat = process.read_stat();
  const auto status = read_live_status(process);
  if (!status) return status;
  if (!stat) return forward_error(stat);
  std::string text;
  for (const auto& [name, kernel_name] : kFields) {
    if (const auto value = find_field(*status, kernel_name))
      text += fmt::format("{}: {}\n", name, parse_leading_number(*value));
  }
  return text + fmt::format("page_fault_count: {}\nmajor_fault_count: {}\n", stat->page_fault_count,
                            stat->major_fault_count);
}

}  // namespace tgfs::process
