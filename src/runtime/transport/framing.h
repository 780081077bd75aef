// Messages on a byte stream: each frame is a 4-byte little-endian header with its type and length, and the
// message.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/common/error.h"
#include "runtime/transport/large_message.h"

namespace tgfs {

inline constexpr size_t kFrameHeaderBytes = 4;

enum class FrameType : uint8_t {
  kMessage,
  kBulkChunk,        // The chunks of a link form a second byte stream, with the frames of its bulk messages.
  kDatagramAddress,  // The first frame of the connecting end: HOST:PORT of its UDP socket.
  kReceiveOffset,    // Precedes each other frame: StreamSocket::get_receive_offset, in 8 little-endian bytes.
};

// Returns EMSGSIZE above kMaxMessageBytes.
Status check_message_size(size_t size);
std::array<char, kFrameHeaderBytes> encode_frame_header(size_t message_size,
                                                        FrameType type = FrameType::kMessage);

class FrameDecoder {
 public:
  explicit FrameDecoder(MessageReplacer replace_message = nullptr) : replace_message_(replace_message) {}

  // Consumes `input` up to the end of the next frame and returns its message, or consumes all of it and
  // returns nothing. The message is valid until the next call, and as long as the bytes of `input`.
  Result<std::optional<std::string_view>> decode_message(std::string_view& input);
  // Of the last message that `decode_message` has returned.
  FrameType get_frame_type() const { return frame_type_; }
  bool has_partial_frame() const { return !buffer_.empty() && !is_buffer_consumed_; }

 private:
  // Moves bytes from `input` until the buffer has `size` bytes. Returns whether it has.
  bool fill_buffer(std::string_view& input, size_t size);
  // Reserves the frame's memory, or replaces the message in the buffer. Returns whether all of it has
  // arrived.
  bool receive_large_frame(std::string_view& input, size_t frame_size);

  std::string buffer_;  // Holds only a frame that spans several inputs.
  bool is_buffer_consumed_ = false;
  FrameType frame_type_ = FrameType::kMessage;
  std::optional<size_t> skipped_size_;  // What is still to come of a message that has been replaced.
  MessageReplacer replace_message_;
  MemoryReservation memory_{get_process_budget()};
};

}  // namespace tgfs
