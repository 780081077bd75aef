// The state of the filters that group members by equal content: a table of the distinct contents, then the
// label of each member (label_codec.h). Label `n` is element `n - 1` of the table.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "filter/filter.h"
#include "filter/label_codec.h"

namespace tgfs {

// A content, named by its digest or held inline.
struct ClassEntry {
  Digest digest;
  const char* inline_data = nullptr;  // Points into a state or a member's content.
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

// The node and relay parts of such a filter. A subclass supplies the collector.
class ClassStateFilter : public Filter {
 public:
  Result<std::string> map_members(NodeId node, std::span<Result<Bytes>> members,
                                  std::vector<RetainedContent>& retained) final;
  Result<std::string> merge_states(std::span<const std::string_view> states) final;
};

}  // namespace tgfs
