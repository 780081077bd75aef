#include "protocol/overlay/route.h"

#include <unordered_map>

namespace tgfs {
namespace {

void write_daemon(ByteWriter& writer, const Route& route) {
  writer.write(route.id, route.role, route.incarnation, route.address, route.revival_count,
               route.children.size());
}

// Each child starts with one more than the index of the same daemon among the children of `base`, or with 0.
void write_subtree(ByteWriter& writer, const Route& route, const Route* base) {
  write_daemon(writer, route);
  std::unordered_map<uint64_t, size_t> base_numbers;  // By incarnation.
  for (size_t index = 0; base != nullptr && index < base->children.size(); ++index)
    base_numbers[base->children[index]->incarnation] = index + 1;
  for (const RoutePointer& child : route.children) {
    const size_t number = base == nullptr ? 0 : base_numbers[child->incarnation];
    const Route* base_child = number == 0 ? nullptr : base->children[number - 1].get();
    const bool is_unchanged = base_child != nullptr && base_child->digest == child->digest;
    writer.write(number, is_unchanged);
    if (!is_unchanged) write_subtree(writer, *child, base_child);
  }
}

RoutePointer read_subtree(ByteReader& reader, const Route* base, size_t depth) {
  if (depth > kMaxTreeDepth) throw DecodeError("route is too deep");
  Route route;
  reader.read(route.id, route.role, route.incarnation, route.address, route.revival_count);
  for (size_t count = reader.read_count(); count > 0; --count) {
    size_t number = 0;
    bool is_unchanged = false;
    reader.read(number, is_unchanged);
    if (number > (base == nullptr ? 0 : base->children.size()) || (is_unchanged && number == 0))
      throw DecodeError("route refers to an unknown subtree");
    const RoutePointer base_child = number == 0 ? nullptr : base->children[number - 1];
    route.children.push_back(is_unchanged ? base_child : read_subtree(reader, base_child.get(), depth + 1));
  }
  return seal_route(std::move(route));
}

}  // namespace

size_t get_height(const Route& route) {
  size_t height = 0;
  for (const Route* level = &route; !level->children.empty(); level = level->children.front().get()) ++height;
  return height;
}

RangeSet find_colocated_daemons(const Route& route, const RangeSet& targets) {
  RangeSet daemons = RangeSet::from_value(route.id);
  for (const RoutePointer& child : route.children) {
    if (get_host(child->address) == get_host(route.address) && !(child->nodes & targets).empty())
      daemons |= find_colocated_daemons(*child, targets);
  }
  return daemons;
}

RoutePointer seal_route(Route route) {
  std::string description;
  ByteWriter writer(description);
  write_daemon(writer, route);
  if (route.role == Role::kNode) route.nodes.insert(route.id);
  for (const RoutePointer& child : route.children) {
    writer.write(child->digest);
    route.nodes |= child->nodes;
  }
  route.digest = compute_digest(description);
  return std::make_shared<const Route>(std::move(route));
}

std::string encode_route(const Route& route, const Route* base) {
  std::string bytes;
  ByteWriter writer(bytes);
  write_subtree(writer, route, base);
  return bytes;
}

Result<RoutePointer> decode_route(std::string_view bytes, const Route* base) {
  return catch_decode_error([bytes, base]() -> Result<RoutePointer> {
    ByteReader reader(bytes);
    return read_subtree(reader, base, 0);
  });
}

}  // namespace tgfs
