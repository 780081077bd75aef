// Reads beside an upload.
#include "race_fixture.h"
#include "simulator/upload_client.h"

namespace tgfs::simulation {
namespace {

const GroupSpec kStackSpec{.file = "stack"};

class UploadTest : public RaceTest {
 protected:
  void SetUp() override {
    RaceTest::SetUp();
    upload_.open_upload(5s);
    wait_for_upload();
  }

  Duration wait_for_upload() {
    const TimePoint start_time = scheduler_.get_time();
    EXPECT_TRUE(scheduler_.run_until([&] { return upload_.is_idle(); }, 1min));
    return scheduler_.get_time() - start_time;
  }

  // Returns a group whose reads take 100 ms, after the front end has learned that duration.
  Group& open_slow_group() {
    Group& group = open_group(kStackSpec);
    get_process(0).delay = 100ms;
    for (int count = 0; count < 20; ++count) wait_for_result(recorder_.read_group(group));
    return group;
  }

  const Operation& start_read(Group& group) {
    const Operation& read = recorder_.read_group(group);
    scheduler_.run_for(10ms);
    return read;
  }

  UploadClient upload_{scheduler_, cluster_, recorder_.get_history()};
};

TEST_F(UploadTest, OpenBesideAnUploadTakesTheSampleOfItsRead) {
  upload_.write_part(UploadClient::kLargePartBytes);
  Group& group = open_group(kStackSpec);
  EXPECT_EQ(get_process(5).reads.size(), 1);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  EXPECT_EQ(get_process(5).reads.size(), 1);
}

TEST_F(UploadTest, ReadAfterTheLastPartIsFresh) {
  Group& group = open_group(kStackSpec);
  upload_.write_part(20, /*is_last=*/true);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  EXPECT_EQ(get_process(5).reads.size(), 2);
}

TEST_F(UploadTest, PartOfAnySizeWaitsUntilTheEndOfARead) {
  Group& group = open_slow_group();
  size_t written_count = 0;
  model_.on_upload = [&, on_upload = model_.on_upload](uint32_t node, const std::string& data) {
    ++written_count;
    on_upload(node, data);
  };
  for (const size_t byte_count : {size_t{20}, UploadClient::kLargePartBytes}) {
    scheduler_.run_for(2s);
    written_count = 0;
    const Operation& read = start_read(group);
    upload_.write_part(byte_count);
    wait_for_result(read);
    EXPECT_EQ(written_count, 0) << byte_count;
    EXPECT_LT(wait_for_upload(), 50ms);
  }
  EXPECT_EQ(upload_.get_ok_count(), 16);
}

TEST_F(UploadTest, PartEndsInTimeBesideContinuousReads) {
  Group& group = open_slow_group();
  start_read(group);
  upload_.write_part(UploadClient::kLargePartBytes);
  while (!upload_.is_idle()) wait_for_result(recorder_.read_group(group));
  EXPECT_EQ(upload_.get_ok_count(), 8);
}

TEST_F(UploadTest, PauseEndsAlthoughARelayMissesItsLimit) {
  const Operation& read = start_read(open_slow_group());
  upload_.write_part(20);
  scheduler_.run_for(50ms);
  pause_daemon(kUpperRelay);
  wait_for_result(read);
  wait_for_upload();
  EXPECT_EQ(upload_.get_ok_count(), 8);
}

}  // namespace
}  // namespace tgfs::simulation
