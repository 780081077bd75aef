#include "protocol/overlay/route.h"

namespace tgfs {
namespace {

void write_daemon(ByteWriter& writer, const Route& route) {
  writer.write(route.id, route.role, route.incarnation, route.address, route.children.size());
}

void write_subtree(ByteWriter& writer, const Route& route) {
  write_daemon(writer, route);
  for (const RoutePointer& child : route.children) write_subtree(writer, *child);
}

RoutePointer read_subtree(ByteReader& reader, size_t depth) {
  if (depth > kMaxTreeDepth) throw DecodeError("route is too deep");
  Route route;
  reader.read(route.id, route.role, route.incarnation, route.address);
  for (size_t count = reader.read_count(); count > 0; --count) {
    route.children.push_back(read_subtree(reader, depth + 1));
  }
  return seal_route(std::move(route));
}

}  // namespace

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

std::string encode_route(const Route& route) {
  std::string bytes;
  ByteWriter writer(bytes);
  write_subtree(writer, route);
  return bytes;
}

Result<RoutePointer> decode_route(std::string_view bytes) {
  return catch_decode_error([bytes]() -> Result<RoutePointer> {
    ByteReader reader(bytes);
    return read_subtree(reader, 0);
  });
}

}  // namespace tgfs
