#include "base/common/text.h"

#include <gmock/gmock.h>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "base/common/text_table.h"

namespace tgfs {
namespace {

TEST(Text, EscapesAtEveryOffsetOfALongString) {
  for (size_t offset = 0; offset < 40; ++offset) {
    const std::string padding(offset, 'a');
    const std::string text = fmt::format("{0}\"\\\n\x1b\u009bé\xff{0}", padding);
    EXPECT_EQ(quote_json(text), fmt::format("\"{0}\\\"\\\\\\n\\u001b\\u009bé\uFFFD{0}\"", padding));
    EXPECT_EQ(escape_control_characters(text), fmt::format(R"({0}"\\x0a\x1b\xc2\x9bé\xff{0})", padding));
  }
}

TEST(Text, SplitsFieldsAndDropsOnlyAnEmptyLastOne) {
  EXPECT_THAT(split_fields(",a,,b,", ','), testing::ElementsAre("", "a", "", "b"));
  EXPECT_THAT(split_fields("", ','), testing::IsEmpty());
}

TEST(Text, AlignsColumnsAfterEscaping) {
  EXPECT_EQ(format_table({{"a", "b"}, {"\n", "long"}}, " "), " a     b\n \\x0a  long\n");
}

TEST(Parsing, AcceptsOnlyAWholeUnsignedNumberThatFits) {
  EXPECT_EQ(parse_unsigned<uint8_t>("255"), 255);
  EXPECT_EQ(parse_unsigned<int>("17", 8), 15);
  for (const char* text : {"", "-1", "+1", " 1", "1x", "2147483648"}) {
    EXPECT_FALSE(parse_unsigned<int>(text)) << text;
  }
}

TEST(Parsing, ReadsALeadingNumber) {
  EXPECT_EQ(parse_leading_number("12 kB"), 12);
  EXPECT_EQ(parse_leading_number("0x1f\n", 16), 31);
  EXPECT_EQ(parse_leading_number("running"), 0);
}

}  // namespace
}  // namespace tgfs
