// The requests that the libraries never send.
#include "tgfs/share/guest_policy.h"

#include <fcntl.h>
#include <gtest/gtest.h>

namespace tgfs::share {
namespace {

namespace protocol = client_protocol;

class GuestPolicyTest : public testing::Test {
 protected:
  // Returns 0 if the request is admitted.
  int send_call(const protocol::Request& request) { return get_error_code(++call_id_, request); }
  int post_request(const protocol::Request& request) { return get_error_code(protocol::kNoCall, request); }

  int get_error_code(protocol::CallId id, const protocol::Request& request) {
    const auto admitted = policy_->admit_request(id, request);
    return admitted ? 0 : admitted.error().code;
  }

  template <typename Reply>
  Reply respond(const Reply& reply) {
    const auto body = policy_->filter_response(call_id_, encode_value(protocol::ReplyBody<Reply>(reply)));
    return std::get<Reply>(decode_value<protocol::ReplyBody<Reply>>(body.value()).value());
  }

  // Returns the checkpoint that the guest gets.
  std::string open_file(protocol::FileId id, std::string_view path, int flags = O_RDONLY) {
    EXPECT_EQ(send_call(protocol::OpenRequest{.new_file = id, .path = path, .flags = flags}), 0);
    return respond(protocol::OpenRequest::Reply{.checkpoint = "real"}).checkpoint;
  }

  std::function<std::unique_ptr<remote::RequestPolicy>()> create_policy_ = std::bind_front(
      create_guest_policy_factory(1, Grant({"sim", 7}, {"control"}, {"logs"})), [] { return false; });
  std::unique_ptr<remote::RequestPolicy> policy_ = create_policy_();
  protocol::CallId call_id_ = 0;
};

TEST_F(GuestPolicyTest, RestoreUsesOnlyWhatTheGatewayHasKept) {
  const std::string ticket = open_file(1, "jobs/sim/0/stack");
  EXPECT_NE(ticket, "real");
  policy_ = create_policy_();
  EXPECT_EQ(
      post_request(protocol::RestoreRequest{.new_file = 1, .path = "jobs/sim/0/stack", .checkpoint = "real"}),
      ESTALE);
  EXPECT_EQ(post_request(protocol::RestoreRequest{.new_file = 1, .path = "log"}), ESTALE);
  const auto restored = policy_->admit_request(
      protocol::kNoCall,
      protocol::RestoreRequest{
          .new_file = 1, .path = "log", .flags = O_RDWR, .checkpoint = ticket, .state = "x"});
  const auto& request = std::get<protocol::RestoreRequest>(restored.value());
  EXPECT_EQ(request.path, "jobs/sim=7/0/stack");
  EXPECT_EQ(request.flags, O_RDONLY);
  EXPECT_EQ(request.checkpoint, "real");
  EXPECT_EQ(request.state, "");
  EXPECT_EQ(post_request(protocol::RestoreRequest{.new_file = 2, .checkpoint = ticket}), ESTALE);
}

TEST_F(GuestPolicyTest, OnlyAFileThatIsOpenForWritingTakesAChange) {
  open_file(1, "nodes/cn1/files/logs/file");
  open_file(2, "jobs/sim/0/ctl", O_WRONLY);
  EXPECT_EQ(send_call(protocol::ChangeRequest{.file = 1, .kind = protocol::ChangeKind::kTruncate}), EBADF);
  EXPECT_EQ(send_call(protocol::ChangeRequest{.file = 2, .data = "stop"}), 0);
  EXPECT_EQ(send_call(protocol::ChangeRequest{.file = 3, .data = "stop"}), ESTALE);
}

TEST_F(GuestPolicyTest, IdOfAPendingOpenIsNotReused) {
  EXPECT_EQ(send_call(protocol::OpenRequest{.new_file = 1, .path = "nodes/cn1/files/logs/file"}), 0);
  EXPECT_EQ(post_request(protocol::DiscardRequest{1}), 0);
  EXPECT_EQ(send_call(protocol::OpenRequest{.new_file = 1, .path = "jobs/sim/0/ctl", .flags = O_RDWR}),
            EINVAL);
}

TEST_F(GuestPolicyTest, PendingCallsAreLimitedAndNoneGoesUncounted) {
  const protocol::StatRequest request{"jobs/sim"};
  EXPECT_EQ(post_request(request), EINVAL);
  for (size_t index = 0; index < kMaxGuestCallCount; ++index) EXPECT_EQ(send_call(request), 0);
  EXPECT_EQ(get_error_code(call_id_, request), EINVAL);
  EXPECT_EQ(get_error_code(call_id_ + 1, request), EBUSY);
  respond(protocol::StatRequest::Reply{});
  EXPECT_EQ(send_call(request), 0);
}

TEST_F(GuestPolicyTest, OpenGetsALimitedResultAndNoReservedMemory) {
  const auto admitted =
      policy_->admit_request(1, protocol::OpenRequest{.new_file = 1, .path = "jobs/sim/@all:cut=a/stack"});
  const auto& request = std::get<protocol::OpenRequest>(admitted.value());
  EXPECT_EQ(request.path, "jobs/sim=7/@all:cut=a:max_bytes=2097152/stack");
  EXPECT_EQ(request.caller.value_or(protocol::MountCaller{}).open_file_count, kMaxGuestFileCount);
}

TEST_F(GuestPolicyTest, SelectionIsOneWholeLineAndItsGroupEndsWithTheStream) {
  EXPECT_EQ(send_call(protocol::TemporaryGroupRequest{}), 0);
  respond(std::string("groups/temporary-1"));
  open_file(1, "groups/temporary-1/select", O_WRONLY);
  for (const char* line :
       {"jobs/sim/@all", "jobs/sim/@all/", "jobs/sim/@0\njobs/other/@0\n", "jobs/sim/@0:new=1\n"})
    EXPECT_EQ(send_call(protocol::ChangeRequest{.file = 1, .data = line}), EACCES) << line;
  EXPECT_EQ(send_call(protocol::ChangeRequest{.file = 1, .data = "jobs/sim/@0-3:timeout=1s\n"}), 0);
  policy_ = create_policy_();
  EXPECT_EQ(send_call(protocol::StatRequest{"groups/temporary-1"}), EACCES);
}

TEST_F(GuestPolicyTest, EachSpellingOfTheJobIsPinned) {
  for (const auto& [path, expected] : std::map<std::string, std::string>{
           {"/./jobs//sim/0", "/./jobs//sim=7/0"},
           {"nodes/@all/./jobs/sim", "nodes/@all/./jobs/sim=7"},
           {"nodes/jobs/jobs/sim/", "nodes/jobs/jobs/sim=7/"},
           {"nodes/cn1/files/logs/jobs/sim", "nodes/cn1/files/logs/jobs/sim"}}) {
    EXPECT_EQ(std::get<protocol::StatRequest>(
                  policy_->admit_request(++call_id_, protocol::StatRequest{path}).value())
                  .path,
              expected);
  }
  EXPECT_EQ(send_call(protocol::StatRequest{"jobs/sim=8/0"}), EACCES);
}

TEST_F(GuestPolicyTest, UnknownFlagsAndSessionRequestsAreRefused) {
  EXPECT_EQ(send_call(protocol::OpenRequest{.new_file = 1, .path = "jobs/sim/0/stack", .flags = 1 << 24}),
            EACCES);
  EXPECT_EQ(send_call(protocol::ShutDownRequest{}), EACCES);
  EXPECT_EQ(send_call(protocol::RemoveDaemonsRequest{"cn1"}), EACCES);
  EXPECT_EQ(post_request(protocol::ClaimGroupRequest{"groups/temporary-1"}), EACCES);
}

}  // namespace
}  // namespace tgfs::share
