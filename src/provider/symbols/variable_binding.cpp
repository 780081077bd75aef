#include "provider/symbols/variable_binding.h"

#include <dwarf.h>

#include <algorithm>
#include <set>

#include "base/common/text.h"
#include "provider/symbols/symbol_search.h"
#include "provider/symbols/variable_tables.h"

namespace tgfs::symbols {

const VariableBinder::Bindings& VariableBinder::get_bindings(const unwind::LoadedFile& file) {
  const auto [entry, is_new] = bindings_.try_emplace(file.base_address);
  if (is_new) entry->second = unwind::read_symbol_bindings(memory_, file);
  return entry->second;
}

void VariableBinder::bind_location(const unwind::LoadedFile& file, VariableLocation& location) {
  for (Dwarf_Op& operation : location.expression.operations) {
    if (operation.atom == DW_OP_form_tls_address) {
      const auto storage = find_storage_ ? find_storage_(file) : std::nullopt;
      if (!storage) location.kind = VariableLocation::Kind::kUnsupported;
      operation = {.atom = DW_OP_const8u, .number = storage.value_or(0) + operation.number};
    }
    if (operation.atom != DW_OP_addr) continue;
    const uint64_t address = operation.number + file.load_bias;
    operation = {.atom = DW_OP_const8u, .number = address};
    const Bindings& bindings = get_bindings(file);
    if (!bindings) {
      location.kind = VariableLocation::Kind::kUnsupported;
      return;
    }
    for (const unwind::SymbolBinding& binding : *bindings) {
      if (const uint64_t offset = address - binding.own_address; offset < binding.own_size)
        operation.number = binding.bound_address + offset;
    }
  }
}

Status VariableBinder::bind_global(std::span<const unwind::LoadedFilePointer> files,
                                   const unwind::LoadedFile& file, GlobalVariable& global) {
  unwind::Expression& expression = global.variable.location.expression.operations;
  const bool has_address = !expression.empty() && expression.front().atom == DW_OP_addr;
  const uint64_t own_address = has_address ? expression.front().number + file.load_bias : 0;
  global.variable.visit_locations([&](VariableLocation& location) { bind_location(file, location); });
  if (!has_address) return {};
  const auto own_symbol = unwind::describe_dynamic_symbol(memory_, file, global.symbol);
  if (!own_symbol || own_address - own_symbol->address >= own_symbol->size) return {};

  std::vector<std::pair<const unwind::LoadedFile*, unwind::DynamicSymbol>> copies;
  for (const unwind::LoadedFilePointer& other : files) {
    if (const auto copy = unwind::describe_dynamic_symbol(memory_, *other, global.symbol))
      copies.emplace_back(other.get(), *copy);
  }
  if (copies.size() == 1) return {};
  std::set<uint64_t> bound_addresses;
  for (const unwind::LoadedFilePointer& other : files) {
    const Bindings& bindings = get_bindings(*other);
    if (!bindings) return make_error(EIO, "cannot read the relocations of {}", other->get_name());
    for (const unwind::SymbolBinding& binding : *bindings) bound_addresses.insert(binding.bound_address);
  }
  const unwind::LoadedFile* owner = nullptr;
  for (const auto& [other, copy] : copies) {
    // The executable always uses its own copy.
    if (other != files.front().get() && !copy.is_bound_locally && !bound_addresses.contains(copy.address))
      continue;
    if (owner != nullptr) {
      return make_error(ENOTUNIQ, "the process uses a copy of {} in {} and another in {}",
                        quote_json(global.symbol), owner->get_name(), other->get_name());
    }
    owner = other;
    expression.front().number = copy.address + (own_address - own_symbol->address);
  }
  return {};
}

Result<std::optional<Variable>> find_bound_global(QueryContext& queries, VariableBinder binder,
                                                  std::vector<unwind::LoadedFilePointer> files,
                                                  std::string_view program_path, const VariablePath& path,
                                                  const std::string& name) {
  unwind::Memory& memory = binder.get_memory();
  const auto libraries = std::stable_partition(files.begin(), files.end(),
                                               [&](const auto& file) { return file->path == program_path; });
  unwind::LoadedFilePointer hiding_file;
  // The libraries, some of which have large debug files, are searched only for a name that the program lacks.
  for (const auto group : {std::span(files.begin(), libraries), std::span(libraries, files.end())}) {
    std::vector<std::pair<unwind::LoadedFilePointer, GlobalVariable>> definitions;
    bool has_all_answers = true;
    for (const unwind::LoadedFilePointer& file : group) {
      auto found = find_global_variables(queries, file, path);
      has_all_answers &= found.has_value();
      for (auto& global : std::move(found).value_or(std::vector<GlobalVariable>()))
        definitions.emplace_back(file, std::move(global));
    }
    if (!has_all_answers) return std::nullopt;
    if (definitions.empty()) continue;
    const auto is_static = [](const auto& definition) { return definition.second.symbol.empty(); };
    if (!std::ranges::all_of(definitions, is_static)) std::erase_if(definitions, is_static);
    // An external variable without debug information hides a static one too, and the program's own hides that
    // of a library unless the loader binds them together.
    const std::string& symbol = definitions.front().second.symbol;
    const std::string hidden_name = symbol.empty() ? definitions.front().second.hiding_symbol : symbol;
    const auto is_bound_to_definition = [&](const unwind::LoadedFile& file) {
      return unwind::find_dynamic_symbol(memory, file, symbol) &&
             std::ranges::any_of(definitions, [&](const auto& definition) {
               return unwind::find_dynamic_symbol(memory, *definition.first, symbol).has_value();
             });
    };
    for (const auto& file :
         std::span(files.begin(), symbol.empty() && group.data() != files.data() ? files.end() : libraries)) {
      if (!symbol.empty() && (file == definitions.front().first || is_bound_to_definition(*file))) continue;
      const std::optional<bool> is_hidden = has_external_variable(queries, file, hidden_name);
      has_all_answers &= is_hidden.has_value();
      if (is_hidden == true) hiding_file = file;
    }
    if (!has_all_answers) return std::nullopt;
    // The program's external variable may be the copy of one that a library describes.
    if (hiding_file && group.data() == files.data()) continue;
    if (hiding_file && (symbol.empty() || !is_bound_to_definition(*hiding_file))) break;
    const auto& [first_file, first_global] = definitions.front();
    for (auto& [file, global] : definitions) {
      if (const Status bound = binder.bind_global(files, *file, global); !bound) return forward_error(bound);
      if (encode_value(global.variable.location) != encode_value(first_global.variable.location) ||
          encode_value(global.variable.accessors) != encode_value(first_global.variable.accessors)) {
        return make_error(ENOTUNIQ, "the global variable {} has a definition in {} and another in {}",
                          quote_json(name), first_file->get_name(), file->get_name());
      }
    }
    return first_global.variable;
  }
  if (hiding_file) {
    return make_error(ENOENT, "{} has no debug information for its global variable {}",
                      hiding_file->get_name(), quote_json(name));
  }
  return make_error(ENOENT, "the process has no global variable {}, or no debug information for it",
                    quote_json(name));
}

}  // namespace tgfs::symbols
