#include "provider/symbols/demangle.h"

#include <cxxabi.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <memory>
#include <optional>
#include <vector>

// From libiberty, whose header conflicts with <cxxabi.h> and <string.h>.
extern "C" char* rust_demangle(const char* symbol, int options);

namespace tgfs::symbols {
namespace {

// The mangled form is PREFIX module SEPARATOR procedure SUFFIX.
struct FortranScheme {
  std::string_view prefix;
  std::string_view separator;
  std::string_view suffix;
};
constexpr std::array kFortranSchemes = {FortranScheme{"__", "_MOD_", ""}, FortranScheme{"", "_mp_", "_"}};

using AllocatedString = std::unique_ptr<char, decltype(&std::free)>;

// Flang writes `_Q`, then each scope as an uppercase tag and a lowercase name: module (M), submodule (S),
// host procedure (F), and last the procedure (P). No library demangles this.
std::optional<std::string> demangle_flang_symbol(std::string_view symbol) {
  if (!symbol.starts_with("_Q")) return std::nullopt;
  symbol.remove_prefix(2);
  std::vector<std::string_view> names;
  char tag = 0;
  while (!symbol.empty() && tag != 'P') {
    tag = symbol.front();
    if (std::string_view("MSFP").find(tag) == std::string_view::npos) return std::nullopt;
    symbol.remove_prefix(1);
    const size_t size =
        std::ranges::find_if(symbol, [](char value) { return value >= 'A' && value <= 'Z'; }) -
        symbol.begin();
    if (size > 0) names.push_back(symbol.substr(0, size));  // The main program, as a host, has no name.
    symbol.remove_prefix(size);
  }
  if (tag != 'P' || !symbol.empty() || names.empty()) return std::nullopt;
  return fmt::format("{}", fmt::join(names, "::"));
}

}  // namespace

std::string demangle_symbol(std::string_view symbol) {
  // Rust comes first, because its legacy names are also valid names of C++.
  if (const AllocatedString name{rust_demangle(std::string(symbol).c_str(), 0), std::free}) return name.get();
  if (auto name = demangle_flang_symbol(symbol)) return std::move(*name);
  if (symbol.starts_with("_Z")) {
    const AllocatedString name(abi::__cxa_demangle(std::string(symbol).c_str(), nullptr, nullptr, nullptr),
                               std::free);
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

}  // namespace tgfs::symbols
