#include "provider/symbols/variable.h"

namespace tgfs::symbols {
namespace {

using LocationVisitor = absl::FunctionRef<void(VariableLocation&)>;

void visit_location(VariableLocation& location, LocationVisitor visit) {
  visit(location);
  for (VariableLocation& piece : location.pieces) visit(piece);
}

void visit_type(VariableType& type, LocationVisitor visit) {
  const auto visit_quantities = [&](auto&... quantities) {
    ((quantities ? visit_location(quantities->location, visit) : void()), ...);
  };
  visit_quantities(type.data_address, type.is_allocated);
  for (ArrayDimension& dimension : type.dimensions)
    visit_quantities(dimension.lower_bound, dimension.extent, dimension.byte_stride);
  for (VariableType& child : type.children) visit_type(child, visit);
}

}  // namespace

void Variable::visit_locations(LocationVisitor visit) {
  visit_location(location, visit);
  for (Accessor& accessor : accessors) visit_type(accessor.type, visit);
  visit_type(type, visit);
}

}  // namespace tgfs::symbols
