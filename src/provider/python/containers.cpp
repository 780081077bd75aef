#include "provider/python/containers.h"

namespace tgfs::python {
namespace {

constexpr uint64_t kWordBytes = sizeof(uint64_t);
constexpr size_t kMaxBaseCount = 64;
// A block of a deque has a link to the previous block, the items, and a link to the next.
constexpr uint64_t kBlockItemCount = 64;

}  // namespace

bool has_built_in_base(ObjectReader& reader, uint64_t object, std::string_view name) {
  const Layout& layout = reader.get_layout();
  const TypeInfo& own_type = reader.read_type(object);
  // The name of a class of the program has no module, unlike that of an extension's heap type.
  const bool is_qualified = name.find('.') != std::string_view::npos;
  if (own_type.is_builtin(name) || (is_qualified && own_type.name == name)) return true;
  uint64_t type = own_type.address;
  for (size_t depth = 0; depth < kMaxBaseCount; ++depth) {
    type = reader.read_word(type + layout.type_base);
    if (type == 0) break;
    if (reader.read_c_string(reader.read_word(type + layout.type_name)) == name)
      return is_qualified || (reader.read_word(type + layout.type_flags) & kHeapTypeFlag) == 0;
  }
  return false;
}

std::optional<Sequence> Sequence::open(ObjectReader& reader, uint64_t object) {
  const Layout& layout = reader.get_layout();
  const TypeInfo& type = reader.read_type(object);
  const uint64_t length_address = object + layout.object_length;
  Sequence sequence;
  if (type.has_flag(kListSubclassFlag)) {
    sequence.items_ = reader.read_word(object + layout.list_items);
  } else if (type.has_flag(kTupleSubclassFlag)) {
    sequence.items_ = object + layout.tuple_items;
  } else if (has_built_in_base(reader, object, "collections.deque")) {
    // The length precedes the first block, the last block and the first slot.
    sequence.blocks_ = {reader.read_word(length_address + kWordBytes)};
    sequence.first_slot_ = reader.read_word(length_address + 3 * kWordBytes) % kBlockItemCount;
  } else {
    return std::nullopt;
  }
  sequence.length_ = reader.read_word(length_address);
  return sequence;
}

uint64_t Sequence::read_item(ObjectReader& reader, uint64_t index) {
  if (blocks_.empty()) return reader.read_word(items_ + index * kWordBytes);
  const uint64_t slot = first_slot_ + index;
  while (blocks_.size() <= slot / kBlockItemCount) {
    const uint64_t next = reader.read_word(blocks_.back() + (1 + kBlockItemCount) * kWordBytes);
    if (next == 0) return 0;
    blocks_.push_back(next);
  }
  return reader.read_word(blocks_[slot / kBlockItemCount] + (1 + slot % kBlockItemCount) * kWordBytes);
}

std::optional<std::vector<uint64_t>> list_set_elements(ObjectReader& reader, uint64_t object,
                                                       size_t max_count) {
  if (!has_built_in_base(reader, object, "set") && !has_built_in_base(reader, object, "frozenset"))
    return std::nullopt;
  struct Entry {
    uint64_t key;
    int64_t hash;  // -1 after a removal.
  };
  // The length precedes the mask and the table.
  const uint64_t length_address = object + reader.get_layout().set_length;
  const uint64_t mask = reader.read_word(length_address + kWordBytes);
  const uint64_t table = reader.read_word(length_address + 2 * kWordBytes);
  std::vector<uint64_t> elements;
  for (uint64_t index = 0; index <= mask && elements.size() < max_count && !reader.has_failed(); ++index) {
    const auto entry = reader.read_value<Entry>(table + index * sizeof(Entry));
    if (entry.key != 0 && entry.hash != -1) elements.push_back(entry.key);
  }
  return elements;
}

}  // namespace tgfs::python
