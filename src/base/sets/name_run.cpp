#include "base/sets/name_run.h"

#include "base/sets/name_syntax.h"

namespace tgfs {
namespace {

// Adds the name `parts` to `run` if it is the run's next name. The second name of a run sets its stride.
bool extend_run(NameRun& run, const NameParts& parts) {
  if (run.width == 0 || run.width > parts.digit_count || parts.value <= run.first) return false;
  if (count_digits(parts.value, run.width) != parts.digit_count) return false;
  if (run.prefix != parts.prefix || run.suffix != parts.suffix) return false;
  const uint64_t distance = parts.value - run.first;
  if (run.count == 1 && distance <= UINT32_MAX) run.stride = static_cast<uint32_t>(distance);
  if (distance != uint64_t{run.count} * run.stride) return false;
  ++run.count;
  return true;
}

}  // namespace

void append_name(std::vector<NameRun>& runs, std::string_view name) {
  const NameParts parts = split_name(name);
  if (!runs.empty() && extend_run(runs.back(), parts)) return;
  runs.push_back({.prefix = std::string(parts.prefix),
                  .suffix = std::string(parts.suffix),
                  .width = get_width(parts.value, parts.digit_count),
                  .first = parts.value});
}

std::string get_name(const NameRun& run, uint32_t index) {
  std::string name = run.prefix;
  if (run.width == 0) return name;
  const fmt::format_int digits(run.first + uint64_t{index} * run.stride);
  if (digits.size() < run.width) name.append(run.width - digits.size(), '0');
  name.append(digits.data(), digits.size()).append(run.suffix);
  return name;
}

}  // namespace tgfs
