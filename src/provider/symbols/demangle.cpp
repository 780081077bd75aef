#include "provider/symbols/demangle.h"

#include <cxxabi.h>
#include <fmt/format.h>

#include <array>
#include <cstdlib>
#include <memory>

namespace tgfs::unwind {
namespace {

// The mangled form is PREFIX module SEPARATOR procedure SUFFIX.
struct FortranScheme {
  std::string_view prefix;
  std::string_view separator;
  std::string_view suffix;
};
constexpr std::array kFortranSchemes = {FortranScheme{"__", "_MOD_", ""}, FortranScheme{"", "_mp_", "_"}};

}  // namespace

std::string demangle_symbol(std::string_view symbol) {
  if (symbol.starts_with("_Z")) {
    const std::unique_ptr<char, decltype(&std::free)> name(
        abi::__cxa_demangle(std::string(symbol).c_str(), nullptr, nullptr, nullptr), std::free);
    if (name) return name.get();
  }
  for (const auto& [prefix, separator, suffix] : kFortranSchemes) {
    if (!symbol.starts_with(prefix) || !symbol.ends_with(suffix)) continue;
    const auto name = symbol.substr(prefix.size(), symbol.size() - prefix.size() - suffix.size());
    if (const size_t index = name.find(separator); index != std::string_view::npos) {
      return fmt::format("{}::{}", name.substr(0, index), name.substr(index + separator.size()));
    }
  }
  return std::string(symbol);
}

}  // namespace tgfs::unwind
