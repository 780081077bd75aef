#include "fuzz_target.h"
#include "provider/simulated/workload.h"

namespace tgfs {
namespace {

void read_first_files(Entry& entry) {
  if (entry.get_attributes().type == FileType::kFile) {
    return require_property(entry.get_attributes().is_writable || entry.read({}, Blocking::kAllowed),
                            "a listed file is readable");
  }
  constexpr size_t kMaxChildCount = 8;
  const auto children = entry.list_children(Blocking::kAllowed).value();
  for (size_t index = 0; index < std::min(children.size(), kMaxChildCount); ++index) {
    read_first_files(*entry.find_child(children[index].name, Blocking::kAllowed).value());
  }
}

}  // namespace

void run_fuzz_input(std::string_view input) {
  constexpr uint32_t kMaxVisitedRankCount = 10'000;
  const auto workload = parse_workload(input);
  if (!workload) return require_property(!workload.error().message.empty(), "an error names its cause");
  if (workload->rank_count > kMaxVisitedRankCount) return;
  read_first_files(*create_simulated_provider(*workload, workload->node_count - 1)->get_root());
}

}  // namespace tgfs
