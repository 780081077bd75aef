#include "base/common/lru_cache.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace tgfs {
namespace {

TEST(LruCacheTest, KeepsTheRecentValuesAndAtMostAsManyOthers) {
  constexpr size_t kCapacity = 8;
  LruCache<int, int> cache(kCapacity);
  const auto value = std::make_shared<int>();
  std::deque<int> recent_keys;
  std::mt19937 random(1);
  for (int step = 0; step < 10000; ++step) {
    const int key = std::uniform_int_distribution(0, 40)(random);
    const bool is_recent = std::erase(recent_keys, key) > 0;
    cache.find_or_create(key, [&] {
      EXPECT_FALSE(is_recent);
      return std::shared_ptr(value);
    });
    recent_keys.push_back(key);
    if (recent_keys.size() > kCapacity) recent_keys.pop_front();
    ASSERT_LE(value.use_count() - 1, 2 * kCapacity);
  }
  cache.erase_values([](int /*cached_value*/) { return true; });
  EXPECT_EQ(value.use_count(), 1);
}

}  // namespace
}  // namespace tgfs
