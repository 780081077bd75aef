#include "protocol/front_end/label_registry.h"

#include <algorithm>

#include "base/common/stack_formats.h"

namespace tgfs {
namespace {

// Whether two libraries share at most half of the exports of the smaller one. One that only gained symbols
// does not.
bool has_other_exports(const LabelOrigin& left, const LabelOrigin& right) {
  if (left.exports.empty() || right.exports.empty()) return false;
  const size_t shared_count = std::ranges::count_if(
      left.exports, [&](uint32_t name) { return std::ranges::binary_search(right.exports, name); });
  return 2 * shared_count <= std::min(left.exports.size(), right.exports.size());
}

// For two owners that claim one label. See journal/function-labels.md.
bool is_same_function(const LabelOrigin& left, const LabelOrigin& right) {
  // Two builds without a build ID can have equal headers.
  if (left.build == right.build && (left.address == 0 || left.address != right.address)) return false;
  if (left.source != 0 && right.source != 0 && left.source != right.source) return false;
  if (left.module == 0 || right.module == 0 || left.path == right.path) return true;
  // A static program has copies of its libraries' functions.
  if ((left.is_static || right.is_static) && (!left.is_program || !right.is_program)) return true;
  if (left.is_static && right.is_static && left.size == right.size) return true;
  if (has_other_exports(left, right)) return false;
  if (left.sources.empty() || right.sources.empty())
    return left.module == right.module ||
           (left.is_program && right.is_program && left.machine != right.machine);
  if (left.module != right.module)
    return left.is_program && right.is_program && left.sources == right.sources;
  return std::ranges::find_first_of(left.sources, right.sources) != left.sources.end();
}

}  // namespace

const std::string& LabelRegistry::assign_label(const LabelClaim& claim) {
  constexpr size_t kEntryBytes = 352;
  constexpr size_t kMaxOriginCount = 16;
  const auto [position, is_new] = owners_.try_emplace(claim.owner, Owner{claim.label});
  std::string& label = position->second.label;
  std::vector<LabelOrigin>& origins = position->second.origins;
  if (origins.size() < kMaxOriginCount &&
      std::ranges::count(origins, claim.origin.module, &LabelOrigin::module) == 0) {
    origins.push_back(claim.origin);
    byte_count_ += kEntryBytes + label.size() + std::span(claim.origin.sources).size_bytes() +
                   std::span(claim.origin.exports).size_bytes();
  }
  if (!is_new) return label;
  const auto is_other_build = [&](const Owner* other) {
    return std::ranges::any_of(other->origins, std::bind_front(is_same_function, std::cref(claim.origin)));
  };
  // A symbol may itself end like an ordinal, so a numbered label is claimed too.
  while (true) {
    std::vector<Function>& functions = functions_[compute_digest(label)];
    const auto is_match = [&](const Function& function) {
      return std::ranges::all_of(function, is_other_build);
    };
    const size_t index = std::ranges::find_if(functions, is_match) - functions.begin();
    if (index == functions.size()) functions.emplace_back();
    functions[index].push_back(&position->second);
    if (index == 0) return label;
    label += fmt::format("{}{}", kOrdinalPrefix, index + 1);
  }
}

}  // namespace tgfs
