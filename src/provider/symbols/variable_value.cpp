#include "provider/symbols/variable_value.h"

#include <dwarf.h>

#include <algorithm>

#include "base/common/text.h"

namespace tgfs::symbols {
namespace {

using values::ArrayView;
using values::Form;
using values::Notation;
using AccessorKind = Accessor::Kind;
using Extent = ArrayDimension::Extent;
using NumberKind = values::NumberType::Kind;
using TypeKind = VariableType::Kind;

constexpr size_t kMaxLineStringBytes = 80;
constexpr size_t kMaxStringBytes = 4096;

std::string format_opaque_value(const VariableType& type) { return fmt::format("<{}>", type.name); }

std::string format_number(std::string_view bytes, const VariableType& type, Notation notation) {
  if (type.bit_size == 0 && type.enumerators.empty())
    return values::format_number({type.number_kind, type.size}, bytes, notation);
  __uint128_t word = 0;
  const uint64_t bit_size = type.bit_size != 0 ? type.bit_size : 8 * type.size;
  if (bytes.size() > sizeof word || bit_size > 8 * bytes.size() || type.bit_offset >= 8)
    return format_opaque_value(type);
  std::memcpy(&word, bytes.data(), bytes.size());
  const uint64_t unused_bit_count = 8 * sizeof word - bit_size;
  word = word >> type.bit_offset << unused_bit_count;
  word = type.number_kind == NumberKind::kSigned ? static_cast<__int128_t>(word) >> unused_bit_count
                                                 : word >> unused_bit_count;
  const auto enumerator = std::ranges::find(type.enumerators, static_cast<uint64_t>(word),
                                            &std::pair<uint64_t, std::string>::first);
  if (enumerator != type.enumerators.end()) return enumerator->second;
  return values::format_number({type.number_kind, sizeof word}, values::get_bytes(word), notation);
}

bool is_constant(const std::optional<Quantity>& quantity) {
  return !quantity || quantity->location.kind == VariableLocation::Kind::kConstant;
}

// Whether `accessor` changes the addresses of all elements of a slice by the same amount.
bool is_linear(const Accessor& accessor) {
  const VariableType& type = accessor.type;
  const auto is_offset = [](const Dwarf_Op& operation) { return operation.atom == DW_OP_plus_uconst; };
  const auto is_static = [](const ArrayDimension& dimension) {
    return is_constant(dimension.lower_bound) && is_constant(dimension.extent) &&
           is_constant(dimension.byte_stride);
  };
  return accessor.kind != AccessorKind::kDereference && !type.data_address &&
         std::ranges::all_of(type.member_offset.operations, is_offset) &&
         std::ranges::all_of(type.dimensions, is_static);
}

class Evaluator {
 public:
  Evaluator(const Variable& variable, const ValueRequest& request, const ValueContext& context)
      : variable_(variable), form_(request.form), memory_(context) {
    for (const values::Step& step : request.steps)
      subscripts_.insert(subscripts_.end(), step.subscripts.begin(), step.subscripts.end());
  }

  Result<values::Evaluation> evaluate() && {
    const VariableType& type = variable_.type;
    const bool is_optimized_out = variable_.location.kind == VariableLocation::Kind::kOptimizedOut;
    if (form_ == Form::kLine && type.kind == TypeKind::kOpaque && !is_optimized_out)
      return escape_control_characters(format_opaque_value(type)) + '\n';
    const Marked<uint64_t> address = memory_.find_address(variable_.location);
    parts_.push_back({{.view = {address.value_or(0)}}, address ? Mark() : address.error()});
    for (const Accessor& accessor : variable_.accessors) {
      if (const Status status = apply_accessor(accessor); !status) return forward_error(status);
    }
    const auto has_dimensions = [](const Part& part) { return !part.view.dimensions.empty(); };
    if (form_ == Form::kLine && std::ranges::any_of(parts_, has_dimensions))
      return make_error(ENOENT, "an array has no members; `values/` selects them in its elements");
    return form_ == Form::kSummary ? summarize_parts(&type) : format_parts();
  }

 private:
  struct Part : values::ArrayPart {
    Mark mark;  // Unless it is empty, `view` is meaningless.
  };

  // Makes a part of each element.
  Status expand_parts() {
    std::vector<Part> elements;
    const values::Array array = get_array(variable_.type);
    if (Status status = check_counts(); !status) return status;
    if (array.count_elements() > values::kMaxLeafCount) {
      return make_error(E2BIG,
                        "the expression follows {} pointers or descriptors; select at most {} with a slice",
                        array.count_elements(), values::kMaxLeafCount);
    }
    for (size_t index = 0; !array.parts.empty() && index < array.parts.front().view.dimensions.size();
         ++index)
      outer_shape_.push_back(array.find_common_length(index).value_or(UINT64_MAX));
    for (const Part& part : parts_) {
      if (!part.mark.empty()) elements.push_back(part);
      if (!part.mark.empty()) continue;
      visit_elements(part.view, variable_.notation, [&](const std::string& indexes, uint64_t address) {
        elements.push_back({{part.indexes + indexes, {address}}});
        return true;
      });
    }
    parts_ = std::move(elements);
    return {};
  }

  Status apply_accessor(const Accessor& accessor) {
    if (accessor.kind == AccessorKind::kSubscript && next_subscript_ == subscripts_.size())
      return make_error(EINVAL, "a subscript is missing");
    if (Status status = is_linear(accessor) ? Status() : expand_parts(); !status) return status;
    for (Part& part : parts_) {
      if (!part.mark.empty()) continue;
      if (accessor.kind == AccessorKind::kSubscript) {
        if (Status status = apply_subscript(part.view, subscripts_[next_subscript_], variable_.notation);
            !status)
          return status;
      } else if (const Marked<void> result = advance_view(part.view, accessor); !result) {
        part.mark = result.error();
      }
    }
    next_subscript_ += accessor.kind == AccessorKind::kSubscript ? 1 : 0;
    return {};
  }

  Marked<void> advance_view(ArrayView& view, const Accessor& accessor) {
    if (accessor.kind == AccessorKind::kOpenArray) {
      return open_array(accessor.type, view.address).map([&](const ArrayView& inner) {
        view.address = inner.address;
        view.sliced_count = view.dimensions.size();
        view.dimensions.insert(view.dimensions.end(), inner.dimensions.begin(), inner.dimensions.end());
      });
    }
    const Marked<uint64_t> address =
        accessor.kind == AccessorKind::kMember
            ? memory_.find_member_address(accessor.type.member_offset, view.address)
            : memory_.read_word(view.address);
    if (!address) return tl::unexpected(address.error());
    if (*address == 0) return tl::unexpected(kUnreadableMark);
    view.address = *address;
    return {};
  }

  Marked<uint64_t> find_data(const VariableType& type, uint64_t address) {
    const Marked<int64_t> is_allocated =
        type.is_allocated ? memory_.read_quantity(*type.is_allocated, address) : 1;
    if (!is_allocated) return tl::unexpected(is_allocated.error());
    if (*is_allocated == 0) return tl::unexpected(kUnallocatedMark);
    if (!type.data_address) return address;
    return memory_.read_quantity(*type.data_address, address).map([](int64_t data) {
      return static_cast<uint64_t>(data);
    });
  }

  // `default_stride` is 0 if it is unknown.
  Marked<values::Dimension> read_dimension(const ArrayDimension& type, uint64_t address,
                                           int64_t default_stride) {
    const auto read = [&](const std::optional<Quantity>& quantity, int64_t default_value) {
      return quantity ? memory_.read_quantity(*quantity, address) : default_value;
    };
    const Marked<int64_t> lower_bound =
        read(type.lower_bound, variable_.notation == Notation::kFortran ? 1 : 0);
    const Marked<int64_t> stride = read(type.byte_stride, default_stride);
    const Marked<int64_t> extent = read(type.extent, 0);
    if (!lower_bound) return tl::unexpected(lower_bound.error());
    if (!stride) return tl::unexpected(stride.error());
    values::Dimension dimension{.byte_stride = *stride, .first_index = *lower_bound};
    // The elements of a dimension whose extent is lost remain accessible.
    if (!extent) lost_extent_mark_ = extent.error();
    if (!type.extent || !extent) return dimension;
    __int128_t count = *extent;
    if (type.extent_kind == Extent::kUpperBound) count = std::max<__int128_t>(0, count - *lower_bound + 1);
    if (type.extent_kind == Extent::kByteCount) count = *stride > 0 ? count / *stride : -1;
    if (count < 0 || count > INT64_MAX) return tl::unexpected(kUnavailableMark);
    dimension.count = count;
    return dimension;
  }

  Marked<ArrayView> open_array(const VariableType& type, uint64_t address) {
    const Marked<uint64_t> data = find_data(type, address);
    if (!data) return tl::unexpected(data.error());
    const size_t rank = type.dimensions.size();
    ArrayView view{*data, std::vector<values::Dimension>(rank)};
    std::optional<uint64_t> stride = type.children.empty() ? 1 : type.children.front().size;
    if (stride == 0) stride.reset();
    for (size_t level = 0; level < rank; ++level) {
      const size_t index = variable_.notation == Notation::kFortran ? level : rank - 1 - level;
      if (!stride && !type.dimensions[index].byte_stride)
        return tl::unexpected(lost_extent_mark_.empty() ? kUnavailableMark : lost_extent_mark_);
      const auto dimension =
          read_dimension(type.dimensions[index], address, static_cast<int64_t>(stride.value_or(0)));
      if (!dimension) return tl::unexpected(dimension.error());
      view.dimensions[index] = *dimension;
      stride = dimension->count ? std::optional(*dimension->count * dimension->byte_stride) : std::nullopt;
    }
    if (view.address == 0 && view.count_elements() != 0) return tl::unexpected(kUnreadableMark);
    return view;
  }

  Status check_counts() const {
    for (const Part& part : parts_) {
      if (part.mark.empty() && !has_counts(part.view))
        return make_error(EINVAL, "the length of the array is unknown; select a slice with both bounds");
    }
    return {};
  }

  static bool has_counts(const ArrayView& view) {
    return std::ranges::all_of(view.dimensions,
                               [](const auto& dimension) { return dimension.count.has_value(); });
  }

  values::Array get_array(const VariableType& element) const {
    values::Array array{
        .type_name = element.name, .notation = variable_.notation, .outer_shape = outer_shape_};
    if (element.kind == TypeKind::kNumber && element.bit_size == 0 && !element.data_address)
      array.number = {element.number_kind, element.size};
    for (const Part& part : parts_) {
      if (part.mark.empty()) array.parts.push_back(part);
    }
    return array;
  }

  Status open_parts(const VariableType& type) {
    VariableType header{
        .data_address = type.data_address, .is_allocated = type.is_allocated, .dimensions = type.dimensions};
    header.children.push_back({.size = type.children.front().size});
    return apply_accessor({AccessorKind::kOpenArray, std::move(header)});
  }

  // `type` is that of the parts.
  Result<values::Evaluation> summarize_parts(const VariableType* type) {
    for (; !type->children.empty() && type->kind != TypeKind::kStructure; type = type->children.data()) {
      if (const Status status = open_parts(*type); !status) return forward_error(status);
    }
    for (const Part& part : parts_) {
      if (part.mark.empty()) continue;
      lines_.add_leaf(part.indexes, part.mark);
      return std::move(lines_).take_text();
    }
    if (const Status status = check_counts(); !status) return forward_error(status);
    const values::Array array = get_array(*type);
    if (array.format_shape() == "[]" && !array.number) {
      return make_error(
          EINVAL, "a summary needs an array, and the type is {}{}", quote_json(type->name),
          type->kind == TypeKind::kPointer ? "; select a slice of the pointer, such as [0:100]" : "");
    }
    return request_summary(array, memory_);
  }

  Result<values::Evaluation> format_parts() {
    const VariableType* type = &variable_.type;
    // An array of `char` is text, unless it is the result of a slice.
    const bool is_text = type->kind == TypeKind::kArray && has_text_rows(*type);
    if (type->kind == TypeKind::kArray && !is_text && parts_.size() == 1 &&
        parts_.front().view.dimensions.empty()) {
      if (const Status status = open_parts(*type); !status) return forward_error(status);
      if (!lost_extent_mark_.empty()) parts_.front().mark = lost_extent_mark_;
      type = type->children.data();
    }
    if (const Status status = check_counts(); !status) return forward_error(status);
    const values::Array array = get_array(*type);
    if (array.number && array.count_elements() > values::kMaxLeafCount) return summarize_parts(type);
    if (array.count_elements() == 0 && array.parts.size() == parts_.size())
      lines_.add_leaf("", fmt::format("<{}[], length 0>", type->name));
    for (const Part& part : parts_) {
      if (!(part.mark.empty() ? add_elements(part.indexes, *type, part.view)
                              : lines_.add_leaf(part.indexes, part.mark)))
        break;
    }
    return std::move(lines_).take_text();
  }

  static bool has_text_rows(const VariableType& array) {
    return array.children.front().name == "char" && !array.data_address && array.size != 0;
  }

  // These return false once the lines have reached their limit.
  bool add_elements(const std::string& path, const VariableType& type, const ArrayView& view) {
    bool has_room = true;
    visit_elements(view, variable_.notation, [&](const std::string& indexes, uint64_t address) {
      return has_room = add_leaves(path + indexes, type, address);
    });
    return has_room;
  }

  bool add_nested_array(const std::string& path, const VariableType& type, uint64_t address) {
    Marked<ArrayView> view = open_array(type, address);
    if (!view) return lines_.add_leaf(path, view.error());
    const VariableType& element = type.children.front();
    if (!has_counts(*view)) return lines_.add_leaf(path, format_opaque_value(type));
    const uint64_t count = view->count_elements();
    std::optional<VariableType> row;
    if (has_text_rows(type) && count != 0) {
      row = {TypeKind::kString, "char[]", view->dimensions.back().count.value_or(0)};
      view->dimensions.pop_back();
    }
    if (count == 0 || (view->count_elements() > values::kMaxNestedElementCount && !path.empty()))
      return lines_.add_leaf(path, fmt::format("<{}[], length {}>", element.name, count));
    return add_elements(path, row ? *row : element, *view);
  }

  bool add_members(const std::string& path, const VariableType& type, uint64_t address) {
    const Marked<uint64_t> data = find_data(type, address);
    if (!data) return lines_.add_leaf(path, data.error());
    return std::ranges::all_of(type.children, [&](const VariableType& member) {
      const std::string member_path = append_member(path, member.member_name, variable_.notation);
      const Marked<uint64_t> member_address = memory_.find_member_address(member.member_offset, *data);
      return member_address ? add_leaves(member_path, member, *member_address)
                            : lines_.add_leaf(member_path, member_address.error());
    });
  }

  bool add_leaves(const std::string& path, const VariableType& type, uint64_t address) {
    if (type.kind == TypeKind::kArray) return add_nested_array(path, type, address);
    if (type.kind == TypeKind::kStructure && !type.children.empty()) return add_members(path, type, address);
    const Marked<std::string> text = format_leaf(type, address);
    return lines_.add_leaf(path, text ? *text : text.error());
  }

  Marked<std::string> format_leaf(const VariableType& type, uint64_t address) {
    switch (type.kind) {
      case TypeKind::kNumber:
        return find_data(type, address)
            .and_then([&](uint64_t data) { return memory_.read_object(data, type.size); })
            .map([&](const std::string& bytes) { return format_number(bytes, type, variable_.notation); });
      case TypeKind::kPointer:
      case TypeKind::kStringPointer:
        return memory_.read_word(address).map([&](uint64_t target) { return format_pointer(type, target); });
      case TypeKind::kString:
      case TypeKind::kPaddedString:
      case TypeKind::kCountedString:
        return format_string(type, address);
      default:
        return format_opaque_value(type);
    }
  }

  size_t get_max_string_size() const { return form_ == Form::kLine ? kMaxLineStringBytes : kMaxStringBytes; }

  std::string format_pointer(const VariableType& type, uint64_t target) {
    if (target == 0) return "null";
    if (type.kind != TypeKind::kStringPointer) return format_opaque_value(type);
    std::string text(get_max_string_size() + 1, '\0');
    text.resize(memory_.read_bytes(target, std::as_writable_bytes(std::span(text))));
    const size_t end = text.find('\0');
    return end == std::string::npos ? format_opaque_value(type) : quote_json(text.substr(0, end));
  }

  Marked<std::string> format_string(const VariableType& type, uint64_t address) {
    const Marked<uint64_t> data = find_data(type, address);
    if (!data) return tl::unexpected(data.error());
    const auto extent = type.kind == TypeKind::kString || type.dimensions.empty()
                            ? std::nullopt
                            : type.dimensions.front().extent;
    const Marked<int64_t> length =
        extent ? memory_.read_quantity(*extent, address) : static_cast<int64_t>(type.size);
    if (!length) return tl::unexpected(length.error());
    auto size = static_cast<uint64_t>(*length);
    if (type.kind == TypeKind::kString) size = std::min(size, get_max_string_size() + 1);
    if (size > kMaxStringBytes + 1) return format_opaque_value(type);
    return memory_.read_object(*data, size).map([&](std::string text) {
      if (type.kind == TypeKind::kString) text.resize(std::min(text.size(), text.find('\0')));
      if (type.kind == TypeKind::kPaddedString) text.resize(text.find_last_not_of(' ') + 1);
      return text.size() <= get_max_string_size() ? quote_json(text) : format_opaque_value(type);
    });
  }

  const Variable& variable_;
  const Form form_;
  ObjectMemory memory_;
  std::vector<values::Subscript> subscripts_;
  size_t next_subscript_ = 0;
  std::vector<Part> parts_;
  std::vector<uint64_t> outer_shape_;
  Mark lost_extent_mark_;
  values::LeafLines lines_;
};

}  // namespace

VariablePath make_variable_path(const ValueRequest& request) {
  VariablePath path{.needs_parts = request.form != Form::kLine};
  for (const values::Step& step : request.steps) {
    if (step.kind == values::Step::Kind::kSubscripts) {
      path.names.insert(path.names.end(), step.subscripts.size(), std::string(kSubscriptName));
    } else {
      path.names.emplace_back(step.kind == values::Step::Kind::kDereference ? kDereferenceName : step.text);
    }
  }
  return path;
}

Result<values::Evaluation> evaluate_variable(const Variable& variable, const ValueRequest& request,
                                             const ValueContext& context) {
  return Evaluator(variable, request, context).evaluate();
}

}  // namespace tgfs::symbols
