// The interface of every filter. A node maps its members' bytes to a state, relays merge states, and the
// front end collects and renders them. The overlay merges each node's state exactly once, so a filter handles
// no failures; its result must not depend on the order or grouping of merges.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <functional>
#include "base/common/bytes.h"
#include "base/common/chunked_content.h"
#include "base/common/digest.h"
#include "base/common/error.h"
#include "base/common/memory_budget.h"
#include "base/common/parallel.h"
#include "base/common/time.h"
#include "base/selectors/options.h"
#include "base/sets/member_table.h"

namespace tgfs {

// Content that a state names by digest. Its node retains it until the read ends, for the front end to fetch.
struct RetainedContent {
  Digest digest;
  Bytes bytes;
};

enum class ContentState : uint8_t {
  kMissing,    // Initial state of content that the filter's state does not hold inline.
  kAvailable,  // `bytes` is set. Initial state of inline content.
  kOmitted,    // Beyond `max_bytes`.
};

// One distinct content of a result. The front end sets `state` and `bytes`.
struct ContentSlot {
  Digest digest;
  Bytes bytes;
  uint32_t size = 0;
  uint32_t member_count = 0;
  NodeId holder = kNoNode;  // A node that retains the content.
  // With a larger slot, 512,000 distinct stacks exceed the default memory budget.
  uint32_t first_index : 29 = 0;  // The lowest table index of the members.
  ContentState state : 2 = ContentState::kMissing;
  bool is_inline : 1 = false;  // It came with a state, and no node retains it.

  ContentState get_state() const { return state; }
};

// Returns the indexes of `slots` in the order in which `max_bytes` keeps them: most members first.
std::vector<uint32_t> sort_by_priority(std::span<const ContentSlot> slots);

// Stores the common prefixes of a collector's contents once. `max_bytes` then applies to the merged size of a
// selection of the contents.
class ContentMerger {
 public:
  virtual ~ContentMerger() = default;

  // Takes the bytes of a kAvailable slot, unless it has done so.
  virtual void take_content(uint32_t slot_index) = 0;
  // Also adds that content to the selection.
  virtual void select_content(uint32_t slot_index) = 0;
  virtual void clear_selection() = 0;
  virtual uint64_t get_selected_bytes() const = 0;
  // Returns the merged size of all contents that it has taken.
  virtual uint64_t get_stored_bytes() const = 0;
};

// The content of one of the processes in a member's `children/`.
struct ChildContent {
  uint32_t member_index = 0;
  Bytes bytes;
};

// What a transform knows about a content that it gets in parts. The defaults describe a whole content.
struct TransformProgress {
  bool is_streaming = false;  // The call may come from any thread, so it must not use a cache.
  bool is_last = true;        // No part follows. A transform sets it when it needs no further part.
  uint64_t line_count = 0;    // These three are the transform's own, and carry over to the next part.
  uint64_t byte_count = 0;
  uint64_t selected_count = 0;
  std::shared_ptr<void> state;  // Anything else that carries over.
};

// Replaces a member's content, or its next part, with other bytes or an error. An empty function does
// nothing.
using Transform = std::function<void(Result<Bytes>& part, TransformProgress& progress)>;

// The transforms of a filter, in order. They live as long as the filter.
struct TransformChain {
  std::vector<const Transform*> transforms;
  bool needs_whole_lines = false;   // Every part but the last must end with a newline.
  bool may_shorten_lines = false;   // In a line above kMaxReadBytes, one NUL may replace each run of them.
  uint64_t max_steps_per_byte = 0;  // Of the regular expressions together.
};

// Some members of a group.
struct MemberSelection {
  const MemberTable& table;
  const RangeSet& nodes;    // Each has one of `indexes`.
  const RangeSet& indexes;  // In `table`. Those of other nodes are not selected.
};

// The front end's side of one read. The defaults suit a filter whose states name no content.
class Collector {
 public:
  virtual ~Collector() = default;

  // Adds the state of nodes that no earlier state covers. An error leaves the collector unchanged.
  virtual Status add_state(std::string_view state) = 0;
  // Adds several states faster than `add_state` would, or returns false and leaves the collector unchanged.
  virtual bool try_add_states(std::span<const std::string_view> /*states*/) { return false; }

  // Returns the distinct contents so far. `add_state` only appends slots, and invalidates the span.
  virtual std::span<ContentSlot> get_contents() { return {}; }
  // Returns null unless the output in `format` has merged contents. The caller may leave more than
  // `max_bytes` of them available; `find_members` then omits the excess.
  virtual ContentMerger* get_merger(Format /*format*/) { return nullptr; }
  // Sets the holder of each kMissing slot to a node outside `excluded_nodes`, or to kNoNode if none has it.
  virtual void reassign_holders(const RangeSet& /*excluded_nodes*/) {}
  // Returns the table indexes of the members whose content is in `state` (kMissing or kOmitted). Called after
  // the last change to a slot. A filter may omit further members to keep its output within `max_bytes`.
  virtual RangeSet find_members(ContentState /*state*/) { return {}; }

  // Renders the members that `find_members` does not return. For kJson this is the value of "result".
  // Call it once: it may release the contents.
  virtual Result<Chunks> render(Format format) = 0;
  // As `render`, for a caller whose `memory` counts the contents. A filter whose output grows with them adds
  // the output to `memory`, subtracts the contents that it releases, and stops with ENOMEM.
  virtual Result<ContentParts> render_within(Format format, MemoryReservation& /*memory*/) {
    return render(format).map(make_parts);
  }
  // Does the work of `render_within` for the contents so far, but discards the output and changes no later
  // result. Ends early once `is_canceled` is set.
  virtual void run_trial_rendering(Format /*format*/, MemoryReservation& /*memory*/,
                                   const std::atomic<bool>& /*is_canceled*/) {}
  // Lets `add_state` and the rendering use several cores.
  virtual void set_parallel_runner(ParallelRunner /*run_tasks*/) {}
  // Returns the memory that it holds besides the contents.
  virtual uint64_t count_overhead_bytes() const { return 0; }
  // Returns the number of members in its states, if it knows them.
  virtual std::optional<uint64_t> count_members() const { return std::nullopt; }
  // Returns how many bytes of contents the output has beyond one copy of each.
  virtual uint64_t count_repeated_bytes() { return 0; }
};

// `map_members` is for one thread, and the other calls for any. States are opaque bytes; a malformed one
// gives EBADMSG.
class Filter {
 public:
  virtual ~Filter() = default;

  // Returns the state of `node`. members[index] is the content of MemberId{node, index}, or the error that
  // kept it from contributing. The filter replaces a content that it cannot use with an error. A returned
  // error fails every member of the node.
  virtual Result<std::string> map_members(NodeId node, std::span<Result<Bytes>> members,
                                          std::vector<RetainedContent>& retained) = 0;

  // `map_members` in two steps, for contents that are read in parts (content_stream.h): the transforms that
  // it applies to each content, and the rest.
  virtual void append_transforms(TransformChain& /*chain*/) const {}
  virtual Result<std::string> map_transformed(NodeId node, std::span<Result<Bytes>> members,
                                              std::vector<RetainedContent>& retained) {
    return map_members(node, members, retained);
  }

  // Whether it also takes the same file of each member's children. A node then calls `map_with_children`
  // instead, with the children in the order of their members. Only the event loop passes `may_use_cache`.
  virtual bool reads_children() const { return false; }
  virtual Result<std::string> map_with_children(NodeId node, std::span<Result<Bytes>> members,
                                                std::span<const ChildContent> /*children*/,
                                                std::vector<RetainedContent>& retained,
                                                bool /*may_use_cache*/) {
    return map_transformed(node, members, retained);
  }

  // Merges one or more states of disjoint node sets. The overlay sorts them by their lowest node, which a
  // filter may use for speed only. An error fails every member that the states cover.
  virtual Result<std::string> merge_states(std::span<const std::string_view> states) = 0;

  // `members` and this filter outlive the collector.
  virtual std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t max_bytes) = 0;

  // Returns the part of `state` that a group of only the selected members would have had from their nodes.
  virtual bool can_select_members() const { return false; }
  virtual Result<std::string> select_members(std::string_view /*state*/,
                                             const MemberSelection& /*selection*/) {
    return make_error(ENOTSUP, "the filter's state does not keep its members apart");
  }

  virtual bool supports_format(Format format) const {
    return format == Format::kText || format == Format::kJson;
  }

  // Whether it takes stack files with the IDs of their functions (function_ids.h).
  virtual bool needs_function_ids() const { return false; }

  // Whether mapping, merging, rendering and `check_options` wait for another process. A daemon then calls
  // them only from worker threads.
  virtual bool may_block() const { return false; }
  // Returns EINVAL if the filter cannot run with its options. Every other call that may block checks this
  // first.
  virtual Status check_options() { return {}; }
  virtual bool has_valid_options() const { return true; }  // `check_options` has succeeded.
};

}  // namespace tgfs
