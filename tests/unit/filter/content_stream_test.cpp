// A content that is read in parts gives the result of the whole content, within a memory budget.
#include "filter/content_stream.h"

#include <random>

#include "fixture.h"

namespace tgfs {
namespace {

using testing::HasSubstr;

std::shared_ptr<MemoryBudget> create_budget(uint64_t limit_bytes) {
  return std::make_shared<MemoryBudget>("the test", limit_bytes);
}

Result<Bytes> stream_content(const Filter& filter, std::string_view content, size_t part_size,
                             const std::shared_ptr<MemoryBudget>& budget) {
  TransformChain chain;
  filter.append_transforms(chain);
  ContentStream stream(chain, budget);
  for (size_t offset = 0; offset < content.size() && !stream.is_done(); offset += part_size) {
    if (const Status status = stream.add_part(content.substr(offset, part_size)); !status)
      return forward_error(status);
  }
  return stream.take_output();
}

TEST(ContentStream, GivesTheStateOfTheWholeContent) {
  const std::array<std::string, 7> tokens{"a", "b", "\n", "\n", "key: 12", "stop", " "};
  std::mt19937 generator(1);
  for (const char* options :
       {"classes", "tree", "count", "tree:cut=stop", "classes:field=key", "sum:field=key:cut=stop",
        "tree:field=key", "grep:pattern=a:line_numbers=true",
        "grep:pattern=^$:invert=true:line_numbers=true:max_count=3", "count:pattern=ab*$",
        "count:pattern=b:invert=true:cut=stop", "count:field=key"}) {
    const auto filter = create_filter(options).value();
    for (int trial = 0; trial < 500; ++trial) {
      std::string content;
      for (size_t count = generator() % 30; count > 0; --count)
        content += tokens.at(generator() % tokens.size());
      NodeContents whole{make_bytes(content)};
      NodeContents streamed{stream_content(*filter, content, 1 + generator() % 12, create_budget(1 << 20))};
      std::vector<RetainedContent> retained;
      ASSERT_EQ(filter->map_transformed(0, streamed, retained), filter->map_members(0, whole, retained))
          << options << " on " << content;
      ASSERT_EQ(streamed[0].has_value(), whole[0].has_value()) << options << " on " << content;
    }
  }
}

TEST(ContentStream, HoldsOnlyTheOutput) {
  const auto budget = create_budget(64 << 10);
  std::string content;
  while (content.size() < size_t{4} << 20) content += "nothing here\n";
  content += "needle\n";
  auto output = stream_content(*create_filter("grep:pattern=needle").value(), content, 4096, budget);
  EXPECT_EQ(output.value().view, "needle\n");
  EXPECT_GT(budget->get_used_bytes(), 0U);
  output = stream_content(*create_filter("classes").value(), content, 4096, budget);
  EXPECT_THAT(describe_error(output.error()),
              HasSubstr("ENOMEM: the memory budget of the test is exhausted"));
  EXPECT_EQ(budget->get_used_bytes(), 0U);
}

TEST(MemoryBudget, LargeReservationsLeaveRoomForSmallOnes) {
  const auto budget = create_budget(9000);
  MemoryReservation large(budget);
  EXPECT_FALSE(large.resize(8001));
  EXPECT_TRUE(large.resize(8000));
  EXPECT_FALSE(MemoryReservation(budget).resize(400));
  EXPECT_TRUE(MemoryReservation(budget).resize(300));
}

}  // namespace
}  // namespace tgfs
