#include "protocol/overlay/content_parts.h"

#include "base/common/common_prefix.h"

namespace tgfs {
namespace {

// A shorter prefix is not worth the copy that restores the part.
constexpr size_t kMinSharedBytes = 128;

}  // namespace

void append_content_part(std::string& state, const ContentPart& part, std::string_view previous) {
  size_t shared_size = measure_common_prefix(part.bytes, previous);
  if (shared_size < kMinSharedBytes) shared_size = 0;
  ByteWriter(state).write(shared_size,
                          ContentPart{part.slot_index, part.offset, part.bytes.substr(shared_size)});
}

std::optional<ContentPart> ContentPartReader::read_part() {
  if (get_remaining_size() == 0) return std::nullopt;
  size_t shared_size = 0;
  ContentPart part;
  reader_.read(shared_size, part);
  if (shared_size > previous_.size()) throw DecodeError("shared prefix exceeds the previous part");
  if (shared_size > 0) {
    if (is_in_state()) buffer_ = previous_.substr(0, shared_size);
    buffer_.resize(shared_size);
    part.bytes = buffer_.append(part.bytes);
  }
  previous_ = part.bytes;
  return part;
}

// Only the first part of each state gets another predecessor.
Result<std::string> merge_content_parts(std::span<const std::string_view> states) {
  return catch_decode_error([states]() -> Result<std::string> {
    std::string merged;
    std::string last_bytes;
    for (const std::string_view state : states) {
      ContentPartReader reader(state);
      std::optional<ContentPart> part = reader.read_part();
      if (!part) continue;
      append_content_part(merged, *part, last_bytes);
      merged += state.substr(state.size() - reader.get_remaining_size());
      while (reader.get_remaining_size() > 0) part = reader.read_part();
      last_bytes = part.value().bytes;
    }
    return merged;
  });
}

}  // namespace tgfs
