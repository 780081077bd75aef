#include "provider/python/arrays.h"

#include <algorithm>
#include <bit>

#include "provider/python/attribute_lookup.h"
#include "provider/python/containers.h"

namespace tgfs::python {
namespace {

using values::Array;
using Kind = values::NumberType::Kind;

constexpr uint64_t kWordBytes = sizeof(uint64_t);
constexpr uint64_t kMaxRank = 64;

struct ElementType {
  std::string_view name;
  values::NumberType number;
  std::string_view codes;  // Those of NumPy and of `array.array`.
  int torch_code = -1;     // c10::ScalarType.
};

constexpr auto kElementTypes = std::to_array<ElementType>({
    {"bool", {Kind::kBoolean, 1}, "?", 11},
    {"int8", {Kind::kSigned, 1}, "b", 1},
    {"int16", {Kind::kSigned, 2}, "h", 2},
    {"int32", {Kind::kSigned, 4}, "i", 3},
    {"int64", {Kind::kSigned, 8}, "lq", 4},
    {"uint8", {Kind::kUnsigned, 1}, "B", 0},
    {"uint16", {Kind::kUnsigned, 2}, "H", 27},
    {"uint32", {Kind::kUnsigned, 4}, "I", 28},
    {"uint64", {Kind::kUnsigned, 8}, "LQ", 29},
    {"float16", {Kind::kFloat, 2}, "e", 5},
    {"bfloat16", {Kind::kBfloat16, 2}, "", 15},
    {"float32", {Kind::kFloat, 4}, "f", 6},
    {"float64", {Kind::kFloat, 8}, "d", 7},
    {"complex64", {Kind::kComplex, 8}, "F", 9},
    {"complex128", {Kind::kComplex, 16}, "D", 10},
});

Array make_array(char type_code, values::ArrayView view) {
  Array array{.type_name = "<unavailable>",
              .notation = values::Notation::kPython,
              .parts = {{.view = std::move(view)}}};
  for (const ElementType& type : kElementTypes) {
    if (type.codes.find(type_code) == std::string_view::npos) continue;
    array.type_name = type.name;
    array.number = type.number;
  }
  if (type_code == 'O') array.type_name = "object";
  return array;
}

Array make_contiguous_array(char type_code, uint64_t address, uint64_t length) {
  Array array = make_array(type_code, {address});
  array.parts.front().view.dimensions = {
      {length, static_cast<int64_t>(array.number ? array.number->size : 0)}};
  return array;
}

std::vector<values::Dimension> read_dimensions(ObjectReader& reader, uint64_t rank, uint64_t lengths,
                                               uint64_t strides, uint64_t stride_bytes) {
  std::vector<values::Dimension> dimensions;
  for (uint64_t offset = 0; offset < rank * kWordBytes; offset += kWordBytes) {
    dimensions.push_back({reader.read_word(lengths + offset),
                          static_cast<int64_t>(reader.read_word(strides + offset) * stride_bytes)});
  }
  return dimensions;
}

// These fields are part of the ABI of NumPy 1 and 2.
std::optional<Array> read_numpy_array(ObjectReader& reader, uint64_t object) {
  struct Fields {
    uint64_t data;
    uint32_t rank;
    uint64_t lengths;
    uint64_t strides;
    uint64_t base;
    uint64_t type;
  };
  struct TypeFields {
    uint64_t scalar_class;
    char kind;
    char code;
    char byte_order;
  };
  const uint64_t header_size = reader.get_layout().object_length;
  const auto fields = reader.read_value<Fields>(object + header_size);
  const auto type = reader.read_value<TypeFields>(fields.type + header_size);
  if (fields.rank > kMaxRank) return std::nullopt;
  // The code of a type that an extension defines means nothing.
  const bool is_standard =
      reader.read_c_string(reader.read_word(type.scalar_class + reader.get_layout().type_name))
          .starts_with("numpy.");
  return make_array(is_standard && type.byte_order != '>' ? type.code : '-',
                    {fields.data, read_dimensions(reader, fields.rank, fields.lengths, fields.strides, 1)});
}

// Adds the mask of a numpy.ma.MaskedArray. Without a masked element, it may be a scalar.
std::optional<Array> add_numpy_mask(ObjectReader& reader, uint64_t object, std::optional<Array> array) {
  if (!array || !reader.read_type(object).has_flag(kHeapTypeFlag) ||
      find_attribute(reader, object, "_hardmask") == 0)
    return array;
  const uint64_t mask_object = find_attribute(reader, object, "_mask");
  if (mask_object == 0 || !has_built_in_base(reader, mask_object, "numpy.ndarray")) return array;
  const auto mask = read_numpy_array(reader, mask_object);
  if (mask && mask->type_name == "bool" && mask->format_shape() == array->format_shape()) {
    array->mask = mask->parts.front().view;
  } else {
    array->number.reset();
  }
  return array;
}

// A c10::TensorImpl has no stable layout. Its pointer to its Python object shows which one it has.
struct TensorLayout {
  uint64_t address = 0;
  uint64_t storage_offset = 0;  // Also that of the data in a c10::StorageImpl.
  uint64_t shape_offset = 0;
};

std::optional<TensorLayout> find_tensor(ObjectReader& reader, uint64_t object) {
  if (!has_built_in_base(reader, object, "torch._C.TensorBase") &&
      !has_built_in_base(reader, object, "torch._C._TensorBase"))
    return std::nullopt;
  const uint64_t body = object + reader.get_layout().object_length;
  // A c10::MaybeOwned has a flag before the pointer.
  const bool has_flag = reader.read_word(body) % kWordBytes != 0 || reader.read_word(body) == 0;
  const uint64_t address = reader.read_word(has_flag ? body + kWordBytes : body);
  // The words before the storage are the virtual table and one or two of reference counts.
  for (const auto& [object_index, storage_index] : {std::pair(6, 2), {7, 2}, {8, 3}}) {
    if ((reader.read_word(address + object_index * kWordBytes) & ~uint64_t{1}) == object)
      return TensorLayout{address, storage_index * kWordBytes, (object_index + 1) * kWordBytes};
  }
  return std::nullopt;
}

std::string format_device(int8_t type, int8_t index) {
  constexpr auto kNames = std::to_array<std::pair<int8_t, std::string_view>>(
      {{0, "cpu"}, {1, "cuda"}, {6, "hip"}, {9, "xla"}, {12, "xpu"}, {14, "meta"}});
  const auto* name = std::ranges::find(kNames, type, &std::pair<int8_t, std::string_view>::first);
  if (name == kNames.end()) return "<unavailable>";
  return index < 0 ? std::string(name->second) : fmt::format("{}:{}", name->second, index);
}

// Whether the storage of `byte_count` bytes at `start` has all elements.
bool is_within_storage(const values::ArrayView& view, uint64_t element_size, uint64_t start,
                       uint64_t byte_count) {
  if (view.count_elements() == 0) return true;
  __uint128_t end = __uint128_t{view.address - start} + element_size;
  for (const values::Dimension& dimension : view.dimensions) {
    if (dimension.byte_stride < 0 || end > byte_count) return false;
    end += __uint128_t{dimension.count.value_or(1) - 1} * static_cast<uint64_t>(dimension.byte_stride);
  }
  return start != 0 && end <= byte_count;
}

std::optional<Array> read_tensor(ObjectReader& reader, const TensorLayout& tensor) {
  constexpr size_t kInlineRank = 5;
  constexpr uint8_t kCustomShapeMask = 0x1c;  // `sizes_strides_policy_` and `has_symbolic_sizes_strides_`.
  struct Fields {
    uint64_t rank;
    std::array<uint64_t, 2 * kInlineRank> shape;  // The lengths and the strides, or a pointer to them.
    uint64_t first_index;
    uint64_t element_count;
    uint16_t type;
    std::array<uint8_t, 4> device_and_flags;
    uint8_t shape_flags;
    uint64_t dispatch_keys;
  };
  struct Storage {
    uint64_t data;
    std::array<uint64_t, 2> deleter;
    int8_t device_type;
    int8_t device_index;
    uint64_t byte_count;
  };
  const auto fields = reader.read_value<Fields>(tensor.address + tensor.shape_offset);
  if (fields.rank > kMaxRank || (fields.shape_flags & kCustomShapeMask) != 0) return std::nullopt;
  const auto* type = std::ranges::find(kElementTypes, fields.type, &ElementType::torch_code);
  const uint64_t element_size = type == kElementTypes.end() ? 0 : type->number.size;
  const uint64_t lengths =
      fields.rank > kInlineRank ? fields.shape[0] : tensor.address + tensor.shape_offset + kWordBytes;
  const uint64_t strides = lengths + std::max(fields.rank, kInlineRank) * kWordBytes;
  Array array = make_array('-', {0, read_dimensions(reader, fields.rank, lengths, strides, element_size)});
  values::ArrayView& view = array.parts.front().view;
  if (view.count_elements() != fields.element_count) return std::nullopt;
  if (element_size != 0) array.type_name = type->name;
  const uint64_t storage_address = reader.read_word(tensor.address + tensor.storage_offset);
  if (storage_address == 0) return array;  // As that of a sparse tensor.
  const auto storage = reader.read_value<Storage>(storage_address + tensor.storage_offset);
  array.device = format_device(storage.device_type, storage.device_index);
  view.address = storage.data + fields.first_index * element_size;
  // The bits of the keys depend on the version. A plain tensor has CPU, Dense and Autocast, and outside of
  // inference mode two for autograd. A further one, such as Negative or Conjugate, changes the stored values.
  const int key_count = std::popcount(fields.dispatch_keys);
  if (storage.device_type == 0 && element_size != 0 && (key_count == 3 || key_count == 5) &&
      is_within_storage(view, element_size, storage.data, storage.byte_count))
    array.number = type->number;
  return array;
}

std::optional<Array> find_unchecked_array(ObjectReader& reader, uint64_t object) {
  const Layout& layout = reader.get_layout();
  const uint64_t length_address = object + layout.object_length;
  const auto read_field = [&](uint64_t index) {
    return reader.read_word(length_address + index * kWordBytes);
  };
  if (has_built_in_base(reader, object, "numpy.ndarray"))
    return add_numpy_mask(reader, object, read_numpy_array(reader, object));
  if (const auto tensor = find_tensor(reader, object)) return read_tensor(reader, *tensor);
  if (has_built_in_base(reader, object, "array.array"))
    return make_contiguous_array(reader.read_value<char>(read_field(3)), read_field(1), read_field(0));
  const TypeInfo& type = reader.read_type(object);
  if (type.is_builtin("bytes")) return make_contiguous_array('B', object + layout.bytes_data, read_field(0));
  if (type.is_builtin("bytearray")) return make_contiguous_array('B', read_field(3), read_field(0));
  return std::nullopt;
}

}  // namespace

std::optional<Array> find_array(ObjectReader& reader, uint64_t object) {
  std::optional<Array> array = find_unchecked_array(reader, object);
  return reader.take_failure() ? std::nullopt : array;
}

std::optional<Array> find_gradient(ObjectReader& reader, uint64_t tensor) {
  // In torch::autograd::AutogradMeta, it follows the virtual table and a std::string of the C++11 ABI.
  constexpr uint64_t kNameOffset = 8;
  constexpr uint64_t kGradientOffset = 40;
  const auto array = find_array(reader, tensor);
  auto layout = find_tensor(reader, tensor);
  if (!array || !layout) return std::nullopt;
  const uint64_t metadata = reader.read_word(layout->address + layout->storage_offset + kWordBytes);
  if (metadata == 0) return Array();
  // An empty string points to its own buffer.
  if (reader.read_word(metadata + kNameOffset) != metadata + kNameOffset + 2 * kWordBytes)
    return std::nullopt;
  const uint64_t virtual_table = reader.read_word(layout->address);
  layout->address = reader.read_word(metadata + kGradientOffset);
  // None is a singleton of another class, whose references are not counted.
  std::optional<Array> gradient;
  if (reader.read_word(layout->address) == virtual_table) {
    gradient = read_tensor(reader, *layout);
    if (gradient && gradient->format_shape() != array->format_shape()) gradient.reset();
  } else if (reader.read_word(layout->address + kWordBytes) == 0) {
    gradient.emplace();
  }
  return reader.take_failure() ? std::nullopt : gradient;
}

std::optional<std::string> format_scalar(ObjectReader& reader, uint64_t object) {
  const TypeInfo& type = reader.read_type(object);
  std::string_view name = type.is_builtin("complex") ? "numpy.complex128" : std::string_view(type.name);
  if (type.has_flag(kHeapTypeFlag) || !name.starts_with("numpy.")) return std::nullopt;
  name.remove_prefix(name.find('.') + 1);
  const auto* element = std::ranges::find(kElementTypes, name == "bool_" ? "bool" : name, &ElementType::name);
  if (element == kElementTypes.end()) return std::nullopt;
  std::string bytes(element->number.size, '\0');
  if (reader.get_memory().read_bytes(object + reader.get_layout().float_value,
                                     std::as_writable_bytes(std::span(bytes))) != bytes.size())
    return std::nullopt;
  return format_number(element->number, bytes, values::Notation::kPython);
}

}  // namespace tgfs::python
