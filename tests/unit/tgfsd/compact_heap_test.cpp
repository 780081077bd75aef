#include "tgfsd/compact_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace tgfs {
namespace {

class CompactHeapTest : public testing::Test {
 protected:
  CompactHeapTest() { heap_.reserve_storage(CompactHeap::kMaxCapacityBytes); }

  std::vector<void*> allocate_until_full(size_t size) {
    std::vector<void*> pointers;
    while (void* pointer = heap_.allocate(size)) pointers.push_back(pointer);
    std::ranges::sort(pointers);
    return pointers;
  }

  CompactHeap heap_;
};

TEST_F(CompactHeapTest, EverySizeGetsAlignedBlocksThatDoNotOverlap) {
  for (size_t size = 0; size <= CompactHeap::kMaxAllocationBytes; ++size) {
    const auto heap = std::make_unique<CompactHeap>();
    heap->reserve_storage(CompactHeap::kMaxCapacityBytes);
    const auto first = std::bit_cast<uintptr_t>(heap->allocate(size));
    const auto second = std::bit_cast<uintptr_t>(heap->allocate(size));
    ASSERT_EQ((first | second) % alignof(std::max_align_t), 0) << size;
    ASSERT_GT(second - first, size);
    ASSERT_LE(second - first, size + size / 4 + 32);
  }
}

TEST_F(CompactHeapTest, BlocksKeepTheirContentsWhileOthersAreAllocatedAndFreed) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp, cert-msc32-c)
  std::vector<std::span<uint8_t>> blocks(256);
  for (int step = 0; step < 20000; ++step) {
    const auto index = static_cast<uint8_t>(random());
    std::span<uint8_t>& block = blocks[index];
    ASSERT_EQ(std::ranges::count(block, index), block.size());
    if (!block.empty()) heap_.deallocate(block.data());
    const size_t size = 1 + random() % (size_t{2} << (random() % 13));
    auto* const data = static_cast<uint8_t*>(heap_.allocate(size));
    block = {data, data != nullptr ? size : 0};
    ASSERT_TRUE(block.empty() || (heap_.contains(data) && heap_.contains(&block.back())));
    std::ranges::fill(block, index);
  }
}

TEST_F(CompactHeapTest, RefusesWhatExceedsItsLimits) {
  EXPECT_EQ(heap_.allocate(CompactHeap::kMaxAllocationBytes + 1), nullptr);
  EXPECT_EQ(heap_.allocate(SIZE_MAX), nullptr);
  EXPECT_FALSE(heap_.contains(nullptr));
  EXPECT_EQ(allocate_until_full(56).size(), CompactHeap::kMaxCapacityBytes / 64);
}

TEST_F(CompactHeapTest, ReusesEachBlockThatOtherThreadsFreeOnce) {
  const std::vector<void*> pointers = allocate_until_full(24);
  std::vector<std::jthread> threads;
  for (const size_t first_index : {0, 1}) {
    threads.emplace_back([&, first_index] {
      for (size_t index = first_index; index < pointers.size(); index += 2)
        heap_.deallocate_from_other_thread(pointers[index]);
    });
  }
  std::vector<void*> reused = allocate_until_full(24);
  threads.clear();
  std::ranges::copy(allocate_until_full(24), std::back_inserter(reused));
  std::ranges::sort(reused);
  EXPECT_EQ(reused, pointers);
}

}  // namespace
}  // namespace tgfs
