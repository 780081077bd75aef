#include "base/common/function_ids.h"

#include <fmt/format.h>

#include "base/common/lines.h"
#include "base/common/stack_formats.h"

namespace tgfs {
namespace {

// Only functions with one name can collide.
constexpr size_t kIdDigitCount = 8;
constexpr uint64_t kAmbiguous = 0;

uint64_t hash_text(std::string_view text) { return compute_digest(text).low; }

// A frame without an ID, such as a function of the C library, can have the name of one with an ID.
uint64_t hash_name(const FrameParts& parts) {
  return hash_text(parts.name.substr(0, parts.name.find(" at ")));
}

// Returns whether `key` is ambiguous.
bool add_id(absl::flat_hash_map<uint64_t, uint64_t>& table, uint64_t key, std::string_view id) {
  const uint64_t id_hash = hash_text(id) | 1U;
  uint64_t& known_hash = table.try_emplace(key, id_hash).first->second;
  if (known_hash != id_hash) known_hash = kAmbiguous;
  return known_hash == kAmbiguous;
}

}  // namespace

std::string format_function_id(const Digest& identity) {
  return fmt::format("{}{:0{}x}", kFunctionIdPrefix, static_cast<uint32_t>(identity.low), kIdDigitCount);
}

FrameParts split_frame(std::string_view frame) {
  constexpr size_t kIdSize = kFunctionIdPrefix.size() + kIdDigitCount;
  for (size_t start = 0; (start = frame.find('#', start + 1)) != std::string_view::npos;) {
    const std::string_view id = frame.substr(start - 1, kIdSize);
    const std::string_view rest = frame.substr(start - 1 + id.size());
    if (id.size() == kIdSize && id.starts_with(kFunctionIdPrefix) &&
        id.find_first_not_of("0123456789abcdef", kFunctionIdPrefix.size()) == std::string_view::npos &&
        (rest.empty() || rest.starts_with(" at ")))
      return {frame.substr(0, start - 1), id, rest};
  }
  return {frame};
}

std::string remove_function_ids(std::string_view lines) {
  std::string text;
  text.reserve(lines.size() + 1);
  for (std::string_view rest = lines; !rest.empty();) {
    const FrameParts parts = split_frame(take_line(rest));
    text.append(parts.name).append(parts.location) += '\n';
  }
  if (!lines.empty() && !lines.ends_with('\n')) text.pop_back();
  return text;
}

void FunctionIdPruner::add_names(Stack stack) {
  for (const std::string_view frame : stack) {
    const FrameParts parts = split_frame(frame);
    has_ambiguous_name_ |= add_id(ids_by_name_, hash_name(parts), parts.id);
  }
}

void FunctionIdPruner::visit_ambiguous_frames(Stack stack, const auto& visit) const {
  Digest callers;
  for (size_t index = 0; has_ambiguous_name_ && index < stack.size(); ++index) {
    const FrameParts parts = split_frame(stack[index]);
    const uint64_t name_hash = hash_name(parts);
    if (ids_by_name_.at(name_hash) == kAmbiguous) visit(index, callers.low ^ name_hash, parts);
    callers.high = hash_text(stack[index]);
    callers = compute_digest({reinterpret_cast<const char*>(&callers), sizeof callers});
  }
}

void FunctionIdPruner::add_callers(Stack stack) {
  visit_ambiguous_frames(stack, [this](size_t /*index*/, uint64_t key, const FrameParts& parts) {
    add_id(ids_by_callers_, key, parts.id);
  });
}

std::vector<bool> FunctionIdPruner::find_needed_ids(Stack stack) const {
  std::vector<bool> is_needed(stack.size());
  visit_ambiguous_frames(stack, [&](size_t index, uint64_t key, const FrameParts& parts) {
    is_needed[index] = is_unnamed_frame(trim_text(parts.name)) || ids_by_callers_.at(key) == kAmbiguous;
  });
  return is_needed;
}

void FunctionIdPruner::add_sibling(uint32_t parent, std::string_view frame) {
  const FrameParts parts = split_frame(frame);
  add_id(ids_by_callers_, parent ^ hash_name(parts), parts.id);
}

bool FunctionIdPruner::needs_id(uint32_t parent, const FrameParts& parts) const {
  const auto entry = ids_by_callers_.find(parent ^ hash_name(parts));
  return is_unnamed_frame(trim_text(parts.name)) ||
         (entry != ids_by_callers_.end() && entry->second == kAmbiguous);
}

}  // namespace tgfs
