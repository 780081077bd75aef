// Recognizes a group's merged result in what a program writes to a group. It is no member's content.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string_view>

#include "base/common/chunked_content.h"

namespace tgfs {

class MergedResults {
 public:
  // `content` is the start of a result that a client has read from a group of real files.
  void record_result(const ChunkedContent& content);
  // Returns whether `data` starts with a result's header, or consists of indented lines of recent results, as
  // the output of `grep` does.
  bool is_merged_text(std::string_view data) const;

 private:
  absl::flat_hash_set<size_t> line_hashes_;
  absl::flat_hash_set<size_t> older_line_hashes_;  // Until `line_hashes_` is full again.
};

}  // namespace tgfs
