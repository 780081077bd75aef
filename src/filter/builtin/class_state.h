// The state of the filters that group members by equal content: a table of the distinct contents, then the
// label of each member (label_codec.h). Label `n` is element `n - 1` of the table.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/codec.h"
#include "filter/builtin/label_codec.h"
#include "filter/filter.h"
#include "filter/filter_options.h"

namespace tgfs {

// A content of at most this size is inline in every state, so no node retains it.
inline constexpr size_t kMaxAlwaysInlineBytes = 32;
// A node whose distinct contents total at most this size sends them all inline, which saves the fetch.
inline constexpr size_t kMaxInlineBytesPerNode = 512;

// A content, named by its digest or held inline.
struct ClassEntry {
  Digest digest;
  const char* data = nullptr;  // Points to a member's content, or into a state that holds it inline.
  uint32_t size = 0;
  bool is_inline = false;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

struct ClassState {
  std::vector<ClassEntry> entries;
  EncodedLabels labels;

  void decode(ByteReader& reader);
};

// The distinct contents of one node's members, in the order of their first members.
struct NodeClasses {
  absl::InlinedVector<ClassEntry, 32> entries;
  NodeLabels labels;
};

NodeClasses classify_members(std::span<const Result<Bytes>> members);

// The option `function_ids`: which named functions of a stack file have their ID in the result.
enum class FunctionIdMode : uint8_t { kNone, kAmbiguous, kAll };
FunctionIdMode get_function_id_mode(FilterOptions& options);

// The node and relay parts of such a filter. A subclass supplies the collector.
class ClassStateFilter : public Filter {
 public:
  explicit ClassStateFilter(FunctionIdMode id_mode = FunctionIdMode::kNone) : id_mode_(id_mode) {}

  bool needs_function_ids() const final { return id_mode_ != FunctionIdMode::kNone; }
  Result<std::string> map_members(NodeId node, std::span<Result<Bytes>> members,
                                  std::vector<RetainedContent>& retained) final;
  Result<std::string> merge_states(std::span<const std::string_view> states) final;
  bool can_select_members() const final { return true; }
  Result<std::string> select_members(std::string_view state, const MemberSelection& selection) final;

 protected:
  FunctionIdMode get_id_mode() const { return id_mode_; }

 private:
  FunctionIdMode id_mode_;
};

}  // namespace tgfs
