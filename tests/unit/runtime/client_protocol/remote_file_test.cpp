// A client against a scripted front end, which can be lost at any point of a call.
#include "runtime/client_protocol/remote_file.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include "runtime/client_protocol/unix_socket.h"

namespace tgfs::client_protocol {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

template <typename Message>
const size_t kIndexOf = Request(Message{}).index();

struct ReceivedRequest {
  RequestHeader header;
  std::string body;

  Request decode() const { return decode_value<Request>(body).value(); }
};

class RemoteFileTest : public testing::Test {
 protected:
  void TearDown() override { channel_.close({ENOTCONN, "the test has ended"}); }

  Result<FileDescriptor> connect() {
    if (has_session_ended_) return make_error(ECONNREFUSED, "no session");
    auto [client, server] = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
    front_end_ = std::move(server);
    requests_.clear();
    has_answered_hello_ = false;
    input_.clear();
    return std::move(client);
  }

  // Returns the indexes in Request of what the current front end has received.
  std::vector<size_t> receive_requests() {
    std::array<char, 4096> buffer{};
    for (ssize_t size = 1; size > 0;) {
      channel_.advance();
      size = ::read(front_end_.get(), buffer.data(), buffer.size());
      input_.append(buffer.data(), std::max<ssize_t>(size, 0));
    }
    for (RequestHeader header; input_.size() >= sizeof header;
         input_.erase(0, sizeof header + header.body_size)) {
      std::memcpy(&header, input_.data(), sizeof header);
      requests_.push_back({header, input_.substr(sizeof header, header.body_size)});
    }
    if (answers_hello_ && !requests_.empty() && !std::exchange(has_answered_hello_, true)) {
      send_bytes(
          encode_frame(ResponseHeader{.call = requests_.front().header.call, .send_time = Clock::now()},
                       ReplyBody<HelloRequest::Reply>(hello_reply_)));
      return receive_requests();
    }
    std::vector<size_t> indexes;
    for (const ReceivedRequest& request : requests_) indexes.push_back(request.decode().index());
    return indexes;
  }

  template <typename Reply>
  std::string encode_response(Reply reply, const std::string& payload = "") {
    receive_requests();
    const ResponseHeader header{.payload_size = payload.size(), .call = requests_.back().header.call};
    return encode_frame(header, ReplyBody<Reply>(std::in_place_index<1>, std::move(reply))) + payload;
  }
  void send_bytes(std::string_view bytes) {
    ASSERT_TRUE(write_all(front_end_.get(), bytes));
    channel_.advance();
  }
  void crash_front_end() {
    front_end_.reset();
    channel_.advance();
  }
  void wait_until(const std::function<bool()>& is_done) {
    while (!is_done()) {
      ::poll(nullptr, 0, 10);
      channel_.advance();
    }
  }

  void open_file(const std::string& path, const FileTraits& traits = {}) {
    RemoteFile::open(channel_, path, O_RDWR, std::nullopt,
                     [this](const auto& file) { file_ = file.value(); });
    send_bytes(encode_response(OpenRequest::Reply{traits, 0, "checkpoint", "all unknown"}));
  }
  void start_write(std::string_view data = "step") {
    write_code_.reset();
    file_->apply_change({.data = data},
                        [this](const Result<uint64_t>& size) { write_code_ = size ? 0 : size.error().code; });
  }
  void start_read(uint64_t size = 100) {
    content_.reset();
    const auto allocate = [this](size_t payload_size) {
      buffer_.resize(payload_size);
      return std::span(buffer_);
    };
    file_->read(0, size, allocate, [this](const Result<size_t>& received_size) {
      content_ = received_size ? buffer_ : std::string(get_error_name(received_size.error().code));
    });
  }
  std::string read_report() {
    std::string report;
    for (; file_->has_pending_report(); report += content_.value()) start_read(/*size=*/4);
    return report;
  }

  bool has_session_ended_ = false;
  bool answers_hello_ = true;
  bool has_answered_hello_ = false;
  HelloRequest::Reply hello_reply_{.clock_digest = get_clock_digest()};
  FileDescriptor front_end_;
  std::string input_;
  std::vector<ReceivedRequest> requests_;
  std::optional<int> write_code_;
  std::string buffer_;
  std::optional<std::string> content_;
  Channel channel_{connect().value(), [this] { return connect(); }, /*is_mount=*/false};
  RemoteFile::Pointer file_;
};

TEST_F(RemoteFileTest, OnlyItsOwnReadUnblocksADescriptorAfterAPartialWrite) {
  open_file("jobs/sim/@all/ctl");
  start_write();
  send_bytes(encode_response(ChangeRequest::Reply{Error{EIO, "partial"}, false, 7}, "the report"));
  const size_t request_count = requests_.size();
  start_write();
  EXPECT_EQ(write_code_, EIO);
  EXPECT_EQ(receive_requests().size(), request_count);
  EXPECT_EQ(read_report(), "the report");
  start_write();
  EXPECT_EQ(receive_requests().size(), request_count + 1);
}

TEST_F(RemoteFileTest, SelectionThatSpansWritesHasItsTimeout) {
  open_file("groups/hang/select");
  start_write("jobs/sim/@1,2,");
  send_bytes(encode_response(ChangeRequest::Reply{}));
  start_write("3:timeout=60s\n");
  receive_requests();
  EXPECT_EQ(requests_.back().header.timeout, 60s);
}

TEST_F(RemoteFileTest, SingleFileDoesNotRepeatAWriteWithUnknownOutcome) {
  open_file("jobs/sim/0/ctl");
  start_write("signal USR1");
  send_bytes(encode_response(ChangeRequest::Reply{Error{ETIMEDOUT, "no reply"}, false, 7}, "the report"));
  const size_t request_count = requests_.size();
  start_write("signal USR1");
  EXPECT_EQ(write_code_, ETIMEDOUT);
  EXPECT_EQ(receive_requests().size(), request_count);
}

TEST_F(RemoteFileTest, ReadThatLosesItsFrontEndAtAnyByteContinuesAfterTheRestore) {
  open_file("jobs/sim/@all/stack");
  for (size_t size = 0; size < sizeof(ResponseHeader) + 10; ++size) {
    start_read();
    send_bytes(encode_response(ReadRequest::Reply{}, "old content").substr(0, size));
    crash_front_end();
    ASSERT_THAT(receive_requests(),
                ElementsAre(kIndexOf<HelloRequest>, kIndexOf<RestoreRequest>, kIndexOf<ReadRequest>));
    EXPECT_EQ(std::get<RestoreRequest>(requests_[1].decode()).checkpoint, "checkpoint");
    send_bytes(encode_response(ReadRequest::Reply{}, "new"));
    EXPECT_EQ(content_, "new");
  }
}

TEST_F(RemoteFileTest, SentWriteIsNotRepeatedButRecovered) {
  open_file("jobs/sim/@all/ctl");
  start_write();
  receive_requests();
  const WriteTag tag = std::get<ChangeRequest>(requests_.back().decode()).tag;
  EXPECT_FALSE(tag.is_recovery);
  for (int index = 0; index < 2; ++index) {
    crash_front_end();
    ASSERT_THAT(receive_requests(),
                ElementsAre(kIndexOf<HelloRequest>, kIndexOf<RestoreRequest>, kIndexOf<ChangeRequest>));
    const WriteTag recovery = std::get<ChangeRequest>(requests_.back().decode()).tag;
    EXPECT_TRUE(recovery.is_recovery);
    EXPECT_EQ(recovery.id, tag.id);
  }
  send_bytes(encode_response(ChangeRequest::Reply{.report_number = 7}, "all ok"));
  EXPECT_EQ(write_code_, 0);
  EXPECT_EQ(read_report(), "all ok");
}

TEST_F(RemoteFileTest, WriteWhoseRecoveryFailsHasAReport) {
  open_file("jobs/sim/@all/ctl");
  start_write();
  crash_front_end();
  send_bytes(encode_response(ChangeRequest::Reply{Error{ENOMEM, "no memory"}}));
  EXPECT_EQ(write_code_, EIO);
  EXPECT_FALSE(file_->is_complete());
  EXPECT_EQ(read_report(), "all unknown");
  EXPECT_EQ(receive_requests().back(), kIndexOf<AbandonChangeRequest>);
}

TEST_F(RemoteFileTest, WriteThatNoFrontEndHasReceivedGoesToTheSuccessor) {
  open_file("nodes/@all/files/data/file", {.has_repeatable_writes = false});
  start_write(std::string(8 << 20, 'x'));  // More than the socket takes.
  crash_front_end();
  EXPECT_THAT(receive_requests(),
              ElementsAre(kIndexOf<HelloRequest>, kIndexOf<RestoreRequest>, kIndexOf<ChangeRequest>));
  send_bytes(encode_response(ChangeRequest::Reply{.traits = {.state = "after the write"}}));
  EXPECT_EQ(write_code_, 0);
  crash_front_end();
  receive_requests();
  EXPECT_EQ(std::get<RestoreRequest>(requests_.at(1).decode()).state, "after the write");
}

TEST_F(RemoteFileTest, RealFileRefusesWritesAfterAnUnknownOutcome) {
  open_file("nodes/@all/files/data/file", {.has_repeatable_writes = false});
  start_write();
  crash_front_end();
  send_bytes(encode_response(ChangeRequest::Reply{Error{ENOMEM, "no memory"}}));
  EXPECT_EQ(read_report(), "all unknown");
  start_write();
  EXPECT_EQ(write_code_, ENOTCONN);
  EXPECT_FALSE(file_->needs_finish());
}

TEST_F(RemoteFileTest, WriteWaitsForTheHelloAndIsDatedByTheServersClock) {
  open_file("jobs/sim/@all/ctl");
  answers_hello_ = false;
  crash_front_end();
  start_write();
  EXPECT_THAT(receive_requests(), ElementsAre(kIndexOf<HelloRequest>, kIndexOf<RestoreRequest>));
  EXPECT_FALSE(channel_.has_output());
  const TimePoint server_time = Clock::now() + 1h;
  send_bytes(encode_frame(ResponseHeader{.call = requests_.front().header.call, .send_time = server_time},
                          ReplyBody<HelloRequest::Reply>(HelloRequest::Reply{})));
  ASSERT_EQ(receive_requests().back(), kIndexOf<ChangeRequest>);
  EXPECT_EQ(requests_.back().header.has_server_time, 1);
  EXPECT_LE(requests_.back().header.start_time, server_time);
  EXPECT_GT(requests_.back().header.start_time, server_time - 10min);
}

TEST_F(RemoteFileTest, LostWriteReturnsOnlyAtItsExpiry) {
  open_file("nodes/@all:timeout=1s/files/data/file",
            {.has_repeatable_writes = false, .has_mount_writer = true});
  start_write();
  const TimePoint expiry = channel_.get_wakeup();
  crash_front_end();
  receive_requests();
  wait_until([this] { return write_code_.has_value(); });
  EXPECT_GE(Clock::now(), expiry);
  EXPECT_THAT(receive_requests(),
              ElementsAre(kIndexOf<HelloRequest>, kIndexOf<RestoreRequest>, kIndexOf<AbandonChangeRequest>));
  EXPECT_EQ(write_code_, EIO);
}

TEST_F(RemoteFileTest, ProgressOfAWriteIsAnsweredWithItsRenewal) {
  open_file("nodes/@all/files/data/file", {.has_repeatable_writes = false});
  start_write();
  receive_requests();
  const RequestHeader write = requests_.back().header;
  send_bytes(encode_frame(ResponseHeader{.call = write.call}, std::monostate{}));
  receive_requests();
  EXPECT_EQ(std::get<RenewChangeRequest>(requests_.back().decode()).renewed_call, write.call);
  EXPECT_GT(requests_.back().header.start_time, write.start_time);
  EXPECT_EQ(requests_.back().header.start_time + write.timeout + kDeadlineTolerance, channel_.get_wakeup());
}

TEST_F(RemoteFileTest, LateResponseDoesNotCompleteTheNextCall) {
  open_file("jobs/sim/@all:timeout=1ms/stack");
  start_read();
  const std::string late_response = encode_response(ReadRequest::Reply{}, "late");
  wait_until([this] { return content_.has_value(); });
  EXPECT_EQ(content_, "ETIMEDOUT");
  start_read();
  send_bytes(late_response + encode_response(ReadRequest::Reply{}, "current"));
  EXPECT_NE(content_.value(), "late");
}

// The parameter says whether a standby forwards the connection. Otherwise, it leads through a tunnel.
class SlowLinkTest : public RemoteFileTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Routes, SlowLinkTest, testing::Bool());

TEST_P(SlowLinkTest, ResponseThatIsStillArrivingDoesNotExtendTheDeadline) {
  hello_reply_.is_forwarded = GetParam();
  if (!GetParam()) channel_.mark_as_remote();
  open_file("jobs/sim/@all:timeout=1ms/stack");
  start_read();
  const TimePoint expiry = channel_.get_wakeup();
  const std::string response = encode_response(ReadRequest::Reply{}, std::string(100, 'x'));
  size_t sent_size = response.size() - 100;
  send_bytes(response.substr(0, sent_size));
  for (bool has_expired = false; !has_expired; ::poll(nullptr, 0, 10)) {
    has_expired = Clock::now() >= expiry;
    send_bytes(response.substr(sent_size++, 1));
  }
  EXPECT_EQ(content_, "ETIMEDOUT");
  start_read();
  send_bytes(response.substr(sent_size) + encode_response(ReadRequest::Reply{}, "current"));
  EXPECT_THAT(content_.value(), testing::AnyOf("current", "ETIMEDOUT"));
}

TEST_F(RemoteFileTest, ReadThatEndsEachFrontEndIsNotRepeatedForEver) {
  open_file("jobs/sim/@all:timeout=1h/stack");
  start_read();
  for (int count = 0; count < 9; ++count) crash_front_end();
  EXPECT_EQ(content_, std::nullopt);
  crash_front_end();
  EXPECT_EQ(content_, "ECONNRESET");
  EXPECT_FALSE(channel_.is_closed());
}

TEST_F(RemoteFileTest, EndOfTheSessionFailsPendingAndLaterCalls) {
  open_file("jobs/sim/@all/stack");
  start_read();
  has_session_ended_ = true;
  crash_front_end();
  EXPECT_EQ(content_, "ECONNRESET");
  start_read();
  EXPECT_EQ(content_, "ENOTCONN");
}

TEST_F(RemoteFileTest, OtherVersionIsNamed) {
  const std::array<uint64_t, 3> old_header{1, 0, 0};
  std::optional<int> code;
  channel_.start_call(CountersRequest{}, {1h}, [&](const auto& reply) { code = reply.error().code; });
  send_bytes({reinterpret_cast<const char*>(old_header.data()), sizeof old_header});
  EXPECT_EQ(code, EPROTONOSUPPORT);
}

}  // namespace
}  // namespace tgfs::client_protocol
