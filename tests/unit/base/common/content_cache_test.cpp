#include "base/common/content_cache.h"

#include <gtest/gtest.h>

namespace tgfs {
namespace {

constexpr uint64_t kContentBytes = 1 << 20;

class ContentCacheTest : public testing::Test {
 protected:
  void add_contents(uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      const Bytes content = make_bytes(std::string(kContentBytes, 'x'));
      owners_.push_back(content.owner);
      cache_.add_content({index}, content);
    }
  }
  int64_t count_live_contents() const {
    return std::ranges::count_if(owners_, [](const auto& owner) { return !owner.expired(); });
  }

  std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>("the test", 120 * kContentBytes);
  ContentCache cache_{budget_};
  std::vector<std::weak_ptr<const void>> owners_;
};

TEST_F(ContentCacheTest, KeepsTheLatestContentsInAPartOfTheBudget) {
  add_contents(100);
  EXPECT_EQ(count_live_contents(), 20);
  EXPECT_FALSE(cache_.find_content({79}));
  EXPECT_TRUE(cache_.find_content({80}));
}

TEST_F(ContentCacheTest, ReservationsEvictContents) {
  add_contents(20);
  MemoryReservation memory(budget_);
  ASSERT_TRUE(memory.resize(105 * kContentBytes));
  EXPECT_EQ(count_live_contents(), 10);
  memory.force_size(120 * kContentBytes);
  add_contents(1);
  EXPECT_EQ(count_live_contents(), 0);
}

}  // namespace
}  // namespace tgfs
