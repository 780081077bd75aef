#include "protocol/node_server/direct_read.h"

#include <utility>

#include "protocol/node_server/process_files.h"

namespace tgfs {
namespace {

// The general path decides whether more than this needs a worker thread.
constexpr uint64_t kMaxDirectBytes = uint64_t{1} << 20;

}  // namespace

bool try_direct_read(NodeResources& resources, const OperationContext& context, const ByteRange& range,
                     std::span<const EntryPointer> members, Filter& filter) {
  std::vector<EntryPointer> files;
  std::optional<ChildFiles> children;
  if (filter.reads_children()) {
    files.assign(members.begin(), members.end());
    if (children = append_children_at_once(files); !children) return false;
  }
  ImmediateContents contents;
  if (filter.may_block() || !resources.queries.read_at_once(children ? files : members, range, context.number,
                                                            contents, filter.needs_function_ids()))
    return false;
  uint64_t byte_count = 0;
  for (const Result<Bytes>& content : contents) byte_count += content->owner ? content->view.size() : 0;
  TransformChain chain;
  filter.append_transforms(chain);
  if (byte_count > kMaxDirectBytes || needs_search_thread(contents, chain.max_steps_per_byte)) return false;
  auto memory = byte_count > 0 ? reserve_memory(resources.budget, byte_count) : nullptr;
  if (!memory) return false;

  Result<NodeResult> result;
  const std::span member_contents(contents.data(), members.size());
  auto state =
      children ? filter.map_with_children(context.node, member_contents, children->take_contents(contents),
                                          result->retained, /*may_use_cache=*/true)
               : filter.map_members(context.node, contents, result->retained);
  if (!state) return false;
  result->state = std::move(*state);
  result->hold_reservation(std::move(*memory));
  result->failures = collect_failures(context.node, member_contents, /*is_write=*/false);
  resources.handler.finish_operation(context, std::move(result));
  return true;
}

}  // namespace tgfs
