#include "protocol/front_end/large_reads.h"

#include <gtest/gtest.h>

namespace tgfs {
namespace {

class LargeReadsTest : public testing::Test {
 protected:
  void SetUp() override { reads_.raise_size(key_, {}, first_memory_, 600); }

  // Returns the error code of the admission, or 0.
  int admit_read(const Digest& key, Duration delay = {}) {
    const Status status =
        reads_.admit_read(key, TimePoint(delay), std::make_shared<MemoryReservation>(budget_));
    return status ? 0 : status.error().code;
  }

  std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>("the front end", 1000);
  SharedReservation first_memory_ = reserve_memory(budget_, 600).value();
  Digest key_ = compute_digest("large");
  LargeReads reads_;
};

TEST_F(LargeReadsTest, RefusesOnlyAnEqualReadWhileItsPredecessorHoldsTheMemory) {
  EXPECT_EQ(admit_read(key_), ENOMEM);
  EXPECT_EQ(admit_read(compute_digest("small")), 0);
  EXPECT_EQ(admit_read(key_, std::chrono::seconds(10)), 0);
}

TEST_F(LargeReadsTest, AdmitsAReadThatMayHaveShrunkIfNoOtherHoldsMemory) {
  reads_.raise_size(key_, {}, first_memory_, 2000);
  first_memory_.reset();
  EXPECT_EQ(admit_read(key_), 0);
}

}  // namespace
}  // namespace tgfs
