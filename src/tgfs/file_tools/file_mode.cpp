#include "tgfs/file_tools/file_mode.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include "base/common/parsing.h"

namespace tgfs::tools {
namespace {

// Returns the union of `bits[index]` for each character `letters[index]` of `text`, unless it has another
// one.
std::optional<uint32_t> combine_bits(std::string_view text, std::string_view letters,
                                     std::initializer_list<uint32_t> bits) {
  uint32_t combined = 0;
  for (const char letter : text) {
    const size_t index = letters.find(letter);
    if (index == std::string_view::npos) return std::nullopt;
    combined |= std::data(bits)[index];
  }
  return combined;
}

}  // namespace

Result<ModeChange> parse_file_mode(const std::string& text) {
  if (const auto mode = parse_unsigned<uint32_t>(text, 8); mode && *mode <= ALLPERMS)
    return ModeChange{0, *mode};
  ModeChange change{ALLPERMS, 0};
  for (const std::string& clause : std::vector<std::string>(absl::StrSplit(text, ','))) {
    const size_t index = clause.find_first_of("+-=");
    const auto classes = combine_bits(clause.substr(0, index), "ugoa", {0700, 0070, 0007, 0777});
    const auto rights = combine_bits(clause.substr(index + 1), "rwx", {0444, 0222, 0111});
    if (index == std::string::npos || !classes || !rights)
      return make_error(EINVAL, "MODE must be octal up to 7777, or clauses such as u+x,go-w,a=r, got {:?}",
                        text);
    const uint32_t bits = *rights & (index == 0 ? 0755 : *classes);
    const uint32_t cleared_bits = clause[index] == '-'   ? bits
                                  : clause[index] == '+' ? 0
                                  : index == 0           ? 0777
                                                         : *classes;
    change.kept_bits &= ~cleared_bits;
    change.set_bits = (change.set_bits & ~cleared_bits) | (clause[index] == '-' ? 0 : bits);
  }
  return change;
}

uint32_t apply_umask(uint32_t mode) {
  static const mode_t mask = [] {
    const mode_t value = umask(ACCESSPERMS);
    umask(value);
    return value;
  }();
  return mode & ACCESSPERMS & ~mask;
}

}  // namespace tgfs::tools
