#include "provider/python/state_leaves.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <unordered_set>

#include "base/common/digest.h"
#include "provider/python/arrays.h"
#include "provider/python/bindings.h"

namespace tgfs::python {
namespace {

using Kind = Value::Kind;
using Origin = StateLeaf::Origin;

constexpr unsigned kMaxDepth = 3;
constexpr size_t kMaxNodeCount = 2 * kMaxStateLeafCount;
constexpr size_t kMaxAttributeCount = 128;
constexpr size_t kMaxItemCount = 32;
constexpr size_t kMaxLoopDepth = 4;
constexpr size_t kMaxArrayCount = 16;
constexpr size_t kMaxOperandCount = 16;
constexpr uint64_t kIntegerTag = 3;  // Py_INT_TAG.

struct Node {
  uint64_t key;
  uint64_t object;
  unsigned depth;
};

uint64_t make_key(uint64_t parent_key, std::string_view name) {
  return std::rotl(parent_key, 1) * 3 + compute_digest(name).low;
}

uint64_t encode_value(const Value& value) {
  if (value.kind == Kind::kFloat) return std::bit_cast<uint64_t>(value.real);
  return value.kind == Kind::kString ? compute_digest(value.text).low : static_cast<uint64_t>(value.integer);
}

bool is_iterator_name(std::string_view name) {
  return name.ends_with("iterator") || name.ends_with("Iter") || name.ends_with("Iterator") ||
         name == "enumerate" || name == "generator" || name == "zip";
}

std::vector<uint64_t> read_name_objects(ObjectReader& reader, const Frame& frame) {
  const uint64_t tuple = reader.read_word(frame.code->address + reader.get_layout().code_global_names);
  std::vector<uint64_t> names = reader.read_items(tuple, kMaxLocalCount);
  reader.take_failure();
  return names;
}

class LeafCollector {
 public:
  explicit LeafCollector(ObjectReader& reader) : reader_(reader) {}

  void add_roots(const Frame& frame) {
    const Locals locals = read_locals(reader_, frame);
    add_attributes(0, locals.variables, 0);
    add_attributes(make_key(0, "globals"), read_names(reader_, list_named_globals(frame)), 0);
    // The iterators of the enclosing loops are at the bottom of the value stack. Its top is not recorded
    // while the frame runs, and a slot above the top is stale, so the first other object ends the search.
    // From 3.15 on, a loop has a second slot. Over a sequence, it has no iterator, and a tagged index there.
    const size_t slot_count = reader_.get_minor_version() >= 15 ? 2 : 1;
    for (size_t index = 0; index < kMaxLoopDepth && locals.value_stack != 0; ++index) {
      const uint64_t slot = locals.value_stack + index * slot_count * sizeof(uint64_t);
      const uint64_t object = remove_reference_tag(reader_.read_word(slot));
      const uint64_t position = slot_count == 2 ? reader_.read_word(slot + sizeof(uint64_t)) : 0;
      const bool has_index = (position & kIntegerTag) == kIntegerTag;
      const bool is_iterator = is_iterator_name(reader_.read_type(object).name);
      if (reader_.take_failure() || (!is_iterator && !has_index)) break;
      if (is_iterator) {
        add_node({make_key(index + 1, "loop"), object, 0});
      } else {
        leaves_.push_back({make_key(index + 1, "loop"), position >> 2, Kind::kInteger, Origin::kIterator});
      }
    }
  }

  std::vector<StateLeaf> collect_leaves() {
    for (size_t index = 0; index < nodes_.size() && leaves_.size() < kMaxStateLeafCount; ++index)
      visit_node(Node(nodes_[index]));
    return std::move(leaves_);
  }

 private:
  std::vector<Binding> list_named_globals(const Frame& frame) {
    std::vector<uint64_t> names = read_name_objects(reader_, frame);
    std::ranges::sort(names);
    // Both sides intern their names.
    std::vector<Binding> globals = list_globals(reader_, frame);
    std::erase_if(globals,
                  [&](const Binding& global) { return !std::ranges::binary_search(names, global.name); });
    return globals;
  }

  void add_node(const Node& node) {
    if (nodes_.size() < kMaxNodeCount) nodes_.push_back(node);
  }

  void add_attributes(uint64_t key, std::span<const Attribute> attributes, unsigned depth) {
    for (const Attribute& attribute : attributes)
      add_node({make_key(key, attribute.name), attribute.value, depth});
  }

  void visit_node(const Node& node) {
    const Value value = read_value(reader_, node.object);
    if (value.kind == Kind::kUnreadable || value.kind == Kind::kDefinition) return;
    // A string that has no other reference is no item of the program's input. The count is the first field,
    // except without the GIL.
    if (value.kind == Kind::kString && reader_.read_value<uint32_t>(node.object) == 1) {
      add_text(node.key, value.text);
    } else if (value.kind != Kind::kOther) {
      leaves_.push_back({node.key, encode_value(value), value.kind});
    } else if (value.text == "list_iterator" || value.text == "tuple_iterator" || value.text == "enumerate" ||
               value.text == "range_iterator") {
      // The position directly follows the object header.
      leaves_.push_back({node.key, reader_.read_word(node.object + reader_.get_layout().object_length),
                         Kind::kInteger, Origin::kIterator});
      if (reader_.take_failure()) leaves_.pop_back();
    } else if (value.text == "numpy.ndarray" || value.text == "array.array" || value.text == "Tensor" ||
               value.text == "Parameter") {
      add_array(node);
    } else if (const auto text = format_scalar(reader_, node.object)) {
      leaves_.push_back({node.key, compute_digest(*text).low, Kind::kOther});
    }
    const bool has_references = value.kind == Kind::kSized || value.kind == Kind::kOther;
    if (has_references && node.depth < kMaxDepth && nodes_.size() < kMaxNodeCount &&
        expanded_objects_.insert(node.object).second) {
      add_children(node);
    }
  }

  void add_text(uint64_t key, std::string_view text) {
    constexpr size_t kMaxDigitCount = 15;  // A double has them exactly.
    std::string remainder;
    for (uint64_t number_key = key; !text.empty();) {
      if (text.front() < '0' || text.front() > '9') {
        remainder += text.front();
        text.remove_prefix(1);
        continue;
      }
      const std::string_view digits = text.substr(0, kMaxDigitCount);
      double real = 0;
      const size_t size =
          std::from_chars(digits.begin(), digits.end(), real, std::chars_format::fixed).ptr - digits.begin();
      const bool is_integer = digits.substr(0, size - 1).find('.') == std::string_view::npos;
      number_key = make_key(number_key, "number");
      leaves_.push_back({number_key, is_integer ? static_cast<uint64_t>(real) : std::bit_cast<uint64_t>(real),
                         is_integer ? Kind::kInteger : Kind::kFloat, Origin::kText});
      remainder += '0';
      text.remove_prefix(size);
    }
    leaves_.push_back({key, compute_digest(remainder).low, Kind::kString});
  }

  void add_array(const Node& node) {
    const auto array = array_count_++ < kMaxArrayCount ? find_array(reader_, node.object) : std::nullopt;
    if (!array || !array->number) return;
    const values::ArrayView& view = array->parts.front().view;
    // With positive strides, the array's memory has at least as many bytes from the first element on.
    if (std::ranges::any_of(view.dimensions, [](const values::Dimension& dimension) {
          return dimension.byte_stride <= 0 && dimension.count != 1;
        }))
      return;
    leaves_.push_back({make_key(node.key, "buffer"), view.address, Kind::kOther, Origin::kBuffer,
                       std::min<uint64_t>(view.count_elements(), UINT32_MAX) * array->number->size});
  }

  void add_children(const Node& node) {
    add_attributes(node.key, list_attributes(reader_, node.object, kMaxAttributeCount), node.depth + 1);
    for (const Binding& item : list_dict_items(reader_, node.object, kMaxItemCount))
      add_node(
          {make_key(node.key, format_value(read_value(reader_, item.name))), item.value, node.depth + 1});
    uint64_t key = make_key(node.key, "[]");
    for (const uint64_t item : reader_.read_items(node.object, kMaxItemCount))
      add_node({key++, item, node.depth + 1});
    reader_.take_failure();
  }

  ObjectReader& reader_;
  std::vector<Node> nodes_;  // The queue of the search.
  std::unordered_set<uint64_t> expanded_objects_;
  std::vector<StateLeaf> leaves_;
  size_t array_count_ = 0;
};

}  // namespace

std::vector<StateLeaf> read_state_leaves(ObjectReader& reader, const Frame& frame) {
  LeafCollector collector(reader);
  collector.add_roots(frame);
  return collector.collect_leaves();
}

std::optional<double> read_numeric_argument(ObjectReader& reader, const Frame& frame) {
  const uint64_t value_stack = read_locals(reader, frame).value_stack;
  for (size_t index = 0; index < kMaxOperandCount && value_stack != 0; ++index) {
    const uint64_t object = remove_reference_tag(reader.read_word(value_stack + index * sizeof(uint64_t)));
    if (reader.take_failure()) break;
    const Value value = object == 0 ? Value() : read_value(reader, object);
    if (value.kind == Kind::kFloat) return value.real;
    if (value.kind == Kind::kInteger) return static_cast<double>(value.integer);
  }
  return std::nullopt;
}

}  // namespace tgfs::python
