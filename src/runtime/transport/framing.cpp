#include "runtime/transport/framing.h"

#include <endian.h>

#include <bit>
#include <cstring>
#include <utility>

#include "base/common/environment.h"

namespace tgfs {
namespace {

size_t decode_frame_size(std::string_view frame) {
  uint32_t message_size = 0;
  std::memcpy(&message_size, frame.data(), kFrameHeaderBytes);
  return kFrameHeaderBytes + le32toh(message_size);
}

}  // namespace

Status check_message_size(size_t size) {
  if (size <= kMaxMessageBytes) return {};
  return make_error(EMSGSIZE, "a message of {} bytes exceeds the limit of {}", size, kMaxMessageBytes);
}

std::array<char, kFrameHeaderBytes> encode_frame_header(size_t message_size) {
  return std::bit_cast<std::array<char, kFrameHeaderBytes>>(htole32(message_size));
}

Result<std::optional<std::string_view>> FrameDecoder::decode_message(std::string_view& input) {
  if (std::exchange(is_buffer_consumed_, false)) std::string().swap(buffer_);
  if (input.empty()) return std::nullopt;
  if (buffer_.empty() && input.size() >= kFrameHeaderBytes && input.size() >= decode_frame_size(input)) {
    const std::string_view frame = input.substr(0, decode_frame_size(input));
    input.remove_prefix(frame.size());
    return frame.substr(kFrameHeaderBytes);
  }
  if (!fill_buffer(input, kFrameHeaderBytes)) return std::nullopt;
  const size_t frame_size = decode_frame_size(buffer_);
  if (const Status status = check_message_size(frame_size - kFrameHeaderBytes); !status) {
    return forward_error(status);
  }
  if (!fill_buffer(input, frame_size)) return std::nullopt;
  is_buffer_consumed_ = true;
  return std::string_view(buffer_).substr(kFrameHeaderBytes);
}

bool FrameDecoder::fill_buffer(std::string_view& input, size_t size) {
  if (buffer_.size() >= size) return true;
  const std::string_view part = input.substr(0, size - buffer_.size());
  buffer_.reserve(size);
  buffer_ += part;
  input.remove_prefix(part.size());
  return buffer_.size() == size;
}

}  // namespace tgfs
