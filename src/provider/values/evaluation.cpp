#include "provider/values/evaluation.h"

#include "base/common/text.h"

namespace tgfs::values {

constexpr size_t kMaxTextBytes = size_t{1} << 20;

Result<Evaluation> request_summary(Array array, unwind::Memory& memory) {
  if (array.number && array.count_elements() > kMaxPausedElementCount) return array;
  return summarize_array(array, make_range_reader(memory));
}

bool LeafLines::add_leaf(std::string_view path, std::string_view value) {
  if (count_ == kMaxLeafCount || text_.size() >= kMaxTextBytes) {
    record_omission();
    return false;
  }
  ++count_;
  append_escaped_text(text_, path);
  if (!path.empty()) text_ += ": ";
  append_escaped_text(text_, value);
  text_ += '\n';
  return true;
}

std::string LeafLines::take_text() && {
  if (has_omissions_) text_ += "[omitted values]: <too many>\n";
  return std::move(text_);
}

std::string append_member(const std::string& path, std::string_view name, Notation notation) {
  if (path.empty() || name.empty()) return path + std::string(name);
  return fmt::format("{}{}{}", path, notation == Notation::kFortran ? '%' : '.', name);
}

}  // namespace tgfs::values
