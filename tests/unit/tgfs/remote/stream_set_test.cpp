#include "tgfs/remote/stream_set.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <csignal>
#include <random>
#include <thread>

namespace tgfs::remote {
namespace {

constexpr size_t kWindowBytes = 2 * kMaxChunkBytes;

// Half of it can be compressed.
std::string generate_bytes(size_t size, uint32_t seed) {
  std::mt19937 generator(seed);
  std::string bytes(size, 'x');
  for (size_t index = 0; index < size; ++index) {
    if (index / 300'000 % 2 == 0) bytes[index] = static_cast<char>(generator());
  }
  return bytes;
}

std::string read_to_end(const FileDescriptor& socket) {
  std::string bytes;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = ::read(socket.get(), buffer.data(), buffer.size())) > 0;)
    bytes.append(buffer.data(), size);
  return bytes;
}

// Two sides, whose link is replaced after a random number of messages, with those in transit.
class StreamSetTest : public testing::Test {
 protected:
  StreamSetTest() {
    std::signal(SIGPIPE, SIG_IGN);
    replace_link();
  }

  // Returns the blocking sockets at the two ends of a new stream.
  std::array<FileDescriptor, 2> add_stream(StreamId id) {
    std::array<FileDescriptor, 2> ends;
    for (const size_t side : {0, 1}) {
      DescriptorPair sockets = create_socket_pair(SOCK_STREAM).value();
      ::fcntl(sockets.first.get(), F_SETFL, O_NONBLOCK);
      sides_[side].add_stream(id, std::move(sockets.first));
      ends[side] = std::move(sockets.second);
    }
    return ends;
  }

  void replace_link() {
    DescriptorPair sockets = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
    remaining_message_count_ = 1 + generator_() % 12;
    ++link_count_;
    for (const size_t side : {0, 1}) {
      const auto handle_message = [this, side](const LinkMessage& message) {
        EXPECT_TRUE(sides_[side].handle_message(message));
        if (--remaining_message_count_ == 0) replace_link();
      };
      links_[side] = std::make_unique<Link>(
          *loop_, std::move(side == 0 ? sockets.first : sockets.second),
          Link::Handlers{handle_message, [this, side] { sides_[side].send_pending_messages(); },
                         [](const Error& error) { ADD_FAILURE() << error.message; }});
      sides_[side].set_link(links_[side].get());
    }
    for (const size_t side : {link_count_ % 2, 1 - link_count_ % 2}) sides_[side].send_pending_messages();
  }

  // Runs the loop until `task` has returned on another thread.
  void run_beside_loop(const std::function<void()>& task) {
    const std::jthread thread([&] {
      task();
      loop_->post_task([this] { loop_->stop(); });
    });
    loop_->run();
  }

  std::unique_ptr<EventLoop> loop_ = create_event_loop();
  std::array<std::unique_ptr<Link>, 2> links_;
  std::array<StreamSet, 2> sides_{
      {{*loop_, kWindowBytes, kWindowBytes}, {*loop_, kWindowBytes, kWindowBytes}}};
  std::mt19937 generator_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): reproducible.
  size_t remaining_message_count_ = 0;
  size_t link_count_ = 0;
};

TEST_F(StreamSetTest, BytesArriveOnceAndInOrderAndAnUnreadStreamDelaysNoOther) {
  std::array<std::array<FileDescriptor, 2>, 3> streams = {add_stream(1), add_stream(2), add_stream(3)};
  run_beside_loop([&] {
    std::vector<std::jthread> writers;
    for (uint32_t index = 0; index < streams.size(); ++index) {
      writers.emplace_back([socket = std::move(streams[index][index % 2]), index] {
        const std::string bytes = generate_bytes(5'000'000, index);
        std::string_view rest = bytes;
        EXPECT_TRUE(write_all(socket.get(), rest));
      });
    }
    for (uint32_t index = 0; index < streams.size(); ++index)
      EXPECT_TRUE(read_to_end(streams[index][1 - index % 2]) == generate_bytes(5'000'000, index));
  });
  EXPECT_GT(link_count_, 10);
}

TEST_F(StreamSetTest, DataOutsideTheWindowIsRefused) {
  const auto ends = add_stream(1);
  const std::string chunk(kMaxChunkBytes, 'x');
  EXPECT_FALSE(sides_[0].handle_message(StreamData{.stream = 1, .offset = 1, .bytes = "x"}));
  EXPECT_FALSE(sides_[0].handle_message(StreamData{.stream = 1, .is_compressed = true, .bytes = "x"}));
  uint64_t offset = 0;
  while (offset < 100 * kWindowBytes &&
         sides_[0].handle_message(StreamData{.stream = 1, .offset = offset, .bytes = chunk}))
    offset += chunk.size();
  EXPECT_LT(offset, 100 * kWindowBytes);
}

}  // namespace
}  // namespace tgfs::remote
