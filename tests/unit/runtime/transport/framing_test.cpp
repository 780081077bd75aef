#include "runtime/transport/framing.h"

#include <gtest/gtest.h>

#include "base/common/environment.h"

namespace tgfs {
namespace {

TEST(Framing, DecodesMessagesFromChunksOfAnySize) {
  const std::vector<std::string> expected = {"a", "", std::string(40, 'b'), "", "cde"};
  std::string stream;
  for (const std::string& message : expected) {
    stream.append(encode_frame_header(message.size()).data(), kFrameHeaderBytes).append(message);
  }
  for (size_t chunk_size = 1; chunk_size <= stream.size(); ++chunk_size) {
    FrameDecoder decoder;
    std::vector<std::string> messages;
    for (size_t offset = 0; offset < stream.size(); offset += chunk_size) {
      std::string_view chunk = std::string_view(stream).substr(offset, chunk_size);
      while (const auto message = decoder.decode_message(chunk).value()) messages.emplace_back(*message);
    }
    EXPECT_EQ(messages, expected) << "chunk_size " << chunk_size;
  }
}

TEST(Framing, RefusesOversizedFrameAtItsHeader) {
  const auto header = encode_frame_header(kMaxMessageBytes + 1);
  std::string_view input(header.data(), header.size());
  EXPECT_EQ(FrameDecoder().decode_message(input).error().code, EMSGSIZE);
}

}  // namespace
}  // namespace tgfs
