#include "provider/python/frames.h"

#include <gmock/gmock.h>

#include "fake_process.h"
#include "provider/python/state_leaves.h"
#include "provider/python/variables.h"

namespace tgfs::python {
namespace {

using testing::ElementsAre;

class FramesTest : public testing::TestWithParam<unsigned> {
 protected:
  std::vector<std::string> describe_frames() {
    ObjectReader reader(process_.interpreter, process_);
    const auto stack = read_frames(reader, process_.thread_state);
    if (!stack) return {"inconsistent"};
    std::vector<std::string> frames;
    for (const Frame& frame : stack->frames)
      frames.push_back(fmt::format("{}:{}", frame.code->name, frame.line.value_or(0)));
    return frames;
  }

  std::vector<StateLeaf> read_inner_leaves() {
    ObjectReader reader(process_.interpreter, process_);
    return read_state_leaves(reader, read_frames(reader, process_.thread_state).value().frames.back());
  }

  FakeProcess process_{GetParam()};
  const Layout& layout_ = process_.interpreter.layout;
};

TEST_P(FramesTest, ReadsFramesOutermostFirst) {
  EXPECT_THAT(describe_frames(), ElementsAre("outer:11", "inner:11"));
}

TEST_P(FramesTest, RejectsCycle) {
  process_.write_value(process_.outer_frame + layout_.frame_previous, process_.inner_frame);
  EXPECT_THAT(describe_frames(), ElementsAre("inconsistent"));
}

TEST_P(FramesTest, RejectsObjectThatIsNotCode) {
  const auto integer = process_.read_value<uint64_t>(process_.outer_frame + layout_.frame_locals);
  process_.write_value(process_.outer_frame + layout_.frame_code, *integer);
  EXPECT_THAT(describe_frames(), ElementsAre("inconsistent"));
}

TEST_P(FramesTest, RejectsHugeLineTable) {
  const auto code = process_.read_value<uint64_t>(process_.outer_frame + layout_.frame_code);
  const auto table = process_.read_value<uint64_t>(*code + layout_.code_line_table);
  process_.write_value(*table + layout_.object_length, UINT64_MAX);
  EXPECT_THAT(describe_frames(), ElementsAre("inconsistent"));
}

TEST_P(FramesTest, UnreadableValueDoesNotHideOtherVariables) {
  process_.write_value(process_.outer_frame + layout_.frame_locals, 8);
  ObjectReader reader(process_.interpreter, process_);
  std::vector<std::string> lines;
  for (const auto& [name, value] :
       read_variables(reader, read_frames(reader, process_.thread_state).value(), 0))
    lines.push_back(fmt::format("{}: {}", name, value));
  EXPECT_THAT(lines, ElementsAre("outer.step: <unreadable>", "outer.items: <tuple, length 1>",
                                 "inner.step: 7", "inner.items: <tuple, length 1>"));
}

TEST_P(FramesTest, StateLeavesFollowValuesAndNotAddresses) {
  const std::vector<StateLeaf> original = read_inner_leaves();
  ASSERT_EQ(original.size(), 3);
  const uint64_t items_slot = layout_.frame_locals + sizeof(uint64_t);
  process_.write_value(process_.inner_frame + items_slot,
                       *process_.read_value<uint64_t>(process_.outer_frame + items_slot));
  EXPECT_EQ(read_inner_leaves(), original);

  const auto step = process_.read_value<uint64_t>(process_.inner_frame + layout_.frame_locals);
  process_.write_value(*step + layout_.integer_digits, 8);
  EXPECT_THAT(read_inner_leaves(),
              ElementsAre(StateLeaf{original[0].key, 8, Value::Kind::kInteger}, original[1], original[2]));
}

INSTANTIATE_TEST_SUITE_P(MinorVersions, FramesTest, testing::Range(9U, 15U));

using CframeTest = FramesTest;

TEST_P(CframeTest, IgnoresEvaluationThatHasNotStoredItsFrame) {
  for (const uint64_t stale_value : {uint64_t{0}, uint64_t{12345}, process_.outer_frame}) {
    process_.write_value(process_.inner_cframe + layout_.cframe_frame, stale_value);
    EXPECT_THAT(describe_frames(), ElementsAre("outer:11")) << stale_value;
  }
}

INSTANTIATE_TEST_SUITE_P(MinorVersions, CframeTest, testing::Values(11U, 12U));

TEST(LayoutTest, NamesWhyVersionIsUnsupported) {
  FakeProcess process(12);
  const auto get_reason = [&](uint32_t version_code) {
    return load_interpreter(process, FakeProcess::kStartAddress, version_code).error().message;
  };
  EXPECT_EQ(get_reason(0x030812f0), "the interpreter is older than CPython 3.9");
  EXPECT_EQ(get_reason(0x036301f0), "CPython 3.99.1 is newer than 3.15");
  EXPECT_EQ(get_reason(0x030c00b2), "CPython 3.12.0 is a prerelease");
  EXPECT_EQ(get_reason(0x030d02f0), "CPython 3.13.2 has no valid _Py_DebugOffsets");
}

TEST(LayoutTest, RejectsDebugOffsetsWithOtherStructureSizes) {
  FakeProcess process(12);
  process.write_value(FakeProcess::kStartAddress, 0x7970677562656478);  // "xdebugpy"
  process.write_value(FakeProcess::kStartAddress + 8, 0x030d02f0);
  EXPECT_EQ(load_interpreter(process, FakeProcess::kStartAddress, 0x030d02f0).error().message,
            "this build of CPython 3.13.2 has an unknown layout");
}

}  // namespace
}  // namespace tgfs::python
