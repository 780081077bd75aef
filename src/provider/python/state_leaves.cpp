#include "provider/python/state_leaves.h"

#include <algorithm>
#include <bit>
#include <unordered_set>

#include "base/common/digest.h"
#include "provider/python/bindings.h"

namespace tgfs::python {
namespace {

using Kind = Value::Kind;

constexpr unsigned kMaxDepth = 3;
constexpr size_t kMaxNodeCount = 2 * kMaxStateLeafCount;
constexpr size_t kMaxAttributeCount = 128;
constexpr size_t kMaxItemCount = 32;
constexpr size_t kMaxLoopDepth = 4;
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
        leaves_.push_back({make_key(index + 1, "loop"), position >> 2, Kind::kInteger});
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
    if (value.kind != Kind::kOther) {
      leaves_.push_back({node.key, encode_value(value), value.kind});
    } else if (value.text == "list_iterator" || value.text == "tuple_iterator" || value.text == "enumerate" ||
               value.text == "range_iterator") {
      // The position directly follows the object header.
      leaves_.push_back(
          {node.key, reader_.read_word(node.object + reader_.get_layout().object_length), Kind::kInteger});
      if (reader_.take_failure()) leaves_.pop_back();
    }
    const bool has_references = value.kind == Kind::kSized || value.kind == Kind::kOther;
    if (has_references && node.depth < kMaxDepth && nodes_.size() < kMaxNodeCount &&
        expanded_objects_.insert(node.object).second) {
      add_children(node);
    }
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
};

}  // namespace

std::vector<StateLeaf> read_state_leaves(ObjectReader& reader, const Frame& frame) {
  LeafCollector collector(reader);
  collector.add_roots(frame);
  return collector.collect_leaves();
}

}  // namespace tgfs::python
