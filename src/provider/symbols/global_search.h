// The search for a global variable in the debug information of one file.
#pragma once

#include "provider/symbols/dwarf_file.h"
#include "provider/symbols/variable.h"

namespace tgfs::symbols {

// The definitions of global variables, by the digest of their names in lower case. No index of names is
// common in files, so building this one visits the outer entries of every unit.
class GlobalIndex {
 public:
  // `file` may be null.
  explicit GlobalIndex(const DwarfFile* file);

  // Returns the COMMON block of the variable `entry`, or else `entry`.
  Dwarf_Die find_storage(Dwarf_Die entry) const;
  VariableLocation locate_variable(Dwarf_Die entry) const;
  std::vector<Dwarf_Die> find_candidates(std::string_view name) const;
  // A constant member of a class may have only its declaration, which is not indexed.
  const std::vector<Dwarf_Die>& get_cpp_units() const { return cpp_units_; }

 private:
  void add_scope(Dwarf_Die scope, bool has_common_blocks, int depth);

  const DwarfFile* file_;
  std::vector<std::pair<uint64_t, Dwarf_Die>> entries_;
  std::map<const void*, Dwarf_Die> common_blocks_;  // By variable. libdw does not list them as scopes.
  std::vector<Dwarf_Die> cpp_units_;
};

// See find_global_variables for `path`. Returns at most two definitions, because more than one is an error.
std::vector<GlobalVariable> find_definitions(const GlobalIndex& index, const VariablePath& path);

}  // namespace tgfs::symbols
