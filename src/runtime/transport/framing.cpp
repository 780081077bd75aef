#include "runtime/transport/framing.h"

#include <endian.h>

#include <bit>
#include <cstring>
#include <utility>

#include "base/common/environment.h"

namespace tgfs {
namespace {

constexpr int kSizeBitCount = 30;
static_assert(kMaxMessageBytes >> kSizeBitCount == 0);

uint32_t decode_header(std::string_view frame) {
  uint32_t header = 0;
  std::memcpy(&header, frame.data(), kFrameHeaderBytes);
  return le32toh(header);
}

size_t decode_frame_size(std::string_view frame) {
  return kFrameHeaderBytes + decode_header(frame) % (1U << kSizeBitCount);
}

FrameType decode_frame_type(std::string_view frame) {
  return static_cast<FrameType>(decode_header(frame) >> kSizeBitCount);
}

}  // namespace

Status check_message_size(size_t size) {
  if (size <= kMaxMessageBytes) return {};
  return make_error(EMSGSIZE, "a message of {} bytes exceeds the limit of {}", size, kMaxMessageBytes);
}

std::array<char, kFrameHeaderBytes> encode_frame_header(size_t message_size, FrameType type) {
  return std::bit_cast<std::array<char, kFrameHeaderBytes>>(
      htole32(message_size | static_cast<uint32_t>(type) << kSizeBitCount));
}

Result<std::optional<std::string_view>> FrameDecoder::decode_message(std::string_view& input) {
  if (std::exchange(is_buffer_consumed_, false)) {
    std::string().swap(buffer_);
    memory_.force_size(0);
    skipped_size_.reset();
  }
  if (input.empty()) return std::nullopt;
  if (buffer_.empty() && input.size() >= kFrameHeaderBytes && input.size() >= decode_frame_size(input)) {
    const std::string_view frame = input.substr(0, decode_frame_size(input));
    input.remove_prefix(frame.size());
    frame_type_ = decode_frame_type(frame);
    return frame.substr(kFrameHeaderBytes);
  }
  if (!fill_buffer(input, kFrameHeaderBytes)) return std::nullopt;
  const size_t frame_size = decode_frame_size(buffer_);
  if (const Status status = check_message_size(frame_size - kFrameHeaderBytes); !status) {
    return forward_error(status);
  }
  if (!(frame_size > kMaxSmallMessageBytes ? receive_large_frame(input, frame_size)
                                           : fill_buffer(input, frame_size)))
    return std::nullopt;
  is_buffer_consumed_ = true;
  frame_type_ = decode_frame_type(buffer_);
  return std::string_view(buffer_).substr(kFrameHeaderBytes);
}

bool FrameDecoder::receive_large_frame(std::string_view& input, size_t frame_size) {
  if (memory_.size() == 0 && !skipped_size_) {
    if (!fill_buffer(input, kMaxSmallMessageBytes)) return false;
    const uint64_t byte_count = 2 * frame_size;  // With the decoded copy.
    if (const auto replacement = replace_refused_message(
            replace_message_, std::string_view(buffer_).substr(kFrameHeaderBytes), byte_count)) {
      skipped_size_ = frame_size - buffer_.size();
      buffer_.replace(kFrameHeaderBytes, std::string::npos, *replacement);
    } else {
      memory_.force_size(byte_count);
    }
  }
  if (!skipped_size_) return fill_buffer(input, frame_size);
  const size_t size = std::min(*skipped_size_, input.size());
  input.remove_prefix(size);
  return (*skipped_size_ -= size) == 0;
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
