// The state of a fetch: a sequence of ContentPart values. Each omits the prefix that it shares with the
// previous one, so the common frames of many stacks cross each link once for each batch.
#pragma once

#include <span>

#include "protocol/overlay/operation.h"

namespace tgfs {

// Appends `part`, which follows one with the bytes `previous`.
void append_content_part(std::string& state, const ContentPart& part, std::string_view previous);

// Throws DecodeError.
class ContentPartReader {
 public:
  explicit ContentPartReader(std::string_view state) : reader_(state) {}

  // The bytes of the result are valid until the next call, unless `is_in_state`.
  std::optional<ContentPart> read_part();
  // Whether the bytes of the latest part point into the state.
  bool is_in_state() const { return previous_.data() != buffer_.data(); }
  size_t get_remaining_size() const { return reader_.get_remaining_size(); }

 private:
  ByteReader reader_;
  std::string buffer_;
  std::string_view previous_;
};

Result<std::string> merge_content_parts(std::span<const std::string_view> states);

}  // namespace tgfs
