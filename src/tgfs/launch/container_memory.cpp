#include "tgfs/launch/container_memory.h"

#include <algorithm>

#include "base/common/file_descriptor.h"
#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs {
namespace {

constexpr uint64_t kMinBudgetMib = 16;
constexpr uint64_t kMinDefaultBudgetMib = 146;
// A pod can have a front end, a relay and a node server, and the job keeps the rest.
constexpr uint64_t kShareCount = 4;

// A container with cgroup v2 sees its own group as the root.
std::string read_cgroup_file(std::string_view name) {
  return read_file(fmt::format("/sys/fs/cgroup/{}", name)).value_or("");
}

// The kernel reclaims the pages of files, except those of a tmpfs, before it kills.
uint64_t read_unreclaimable_bytes() {
  const std::string statistics = read_cgroup_file("memory.stat");
  uint64_t bytes = 0;
  for (std::string_view line : split_fields(statistics, '\n')) {
    if (consume_prefix(line, "anon ") || consume_prefix(line, "shmem ")) bytes += parse_leading_number(line);
  }
  return bytes;
}

}  // namespace

std::string limit_memory_budget(std::vector<std::string>& arguments) {
  constexpr std::string_view kOption = "--memory-budget=";
  const uint64_t limit_bytes = parse_leading_number(read_cgroup_file("memory.max"));
  if (limit_bytes == 0 || arguments.empty() ||
      std::ranges::any_of(arguments,
                          [&](const std::string& argument) { return argument.starts_with(kOption); }))
    return "";
  const uint64_t free_mib = (limit_bytes - std::min(limit_bytes, read_unreclaimable_bytes())) >> 20U;
  if (free_mib / kShareCount >= kMinDefaultBudgetMib) return "";
  arguments.push_back(fmt::format("{}{}", kOption, std::max(kMinBudgetMib, free_mib / kShareCount)));
  return "the container is near its memory limit, so the daemons have a lower --memory-budget";
}

}  // namespace tgfs
