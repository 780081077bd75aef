#include "provider/process/capture/stack_copy.h"

#include "fixture.h"

namespace tgfs::process {
namespace {

// A thread that has just moved its stack pointer to an untouched page gives a sample without bytes.
TEST(StackCopyTest, MissAfterEmptySampleIsServed) {
  static const uint64_t kExpected = 0x1122334455667788;
  const auto address = reinterpret_cast<uint64_t>(&kExpected);
  RemoteMemory memory = RemoteMemory::open(*Process::open(getpid()).value(), getpid()).value();
  StackCopy copy(memory);
  StackSample sample;
  sample.registers[unwind::kStackPointer] = address;
  copy.copy_sample(std::move(sample));
  uint64_t actual = 0;
  EXPECT_EQ(copy.read_bytes(address, std::as_writable_bytes(std::span(&actual, 1))), sizeof actual);
  EXPECT_EQ(actual, kExpected);
  EXPECT_TRUE(copy.has_missed());
}

}  // namespace
}  // namespace tgfs::process
