#include "base/sets/name_set.h"

#include <gmock/gmock.h>

namespace tgfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Names = std::vector<std::string>;

Names expand_set(std::string_view text) { return NameSet::parse(text).value().expand(); }

TEST(NameSetTest, ExpandsInWrittenOrderWithoutRepetition) {
  EXPECT_THAT(expand_set("7,0-2,1"), ElementsAre("7", "0", "1", "2"));
  EXPECT_THAT(expand_set("cn[099-101],login1"), ElementsAre("cn099", "cn100", "cn101", "login1"));
  EXPECT_THAT(expand_set("r[0-1]n[2,4]"), ElementsAre("r0n2", "r0n4", "r1n2", "r1n4"));
  EXPECT_THAT(expand_set("a-[1-2].b-c.org"), ElementsAre("a-1.b-c.org", "a-2.b-c.org"));
  EXPECT_THAT(expand_set(""), ElementsAre());
}

TEST(NameSetTest, AcceptsAStepWithAnEscapedSlash) {
  EXPECT_THAT(expand_set("0-5/2"), ElementsAre("0", "2", "4"));
  EXPECT_THAT(expand_set("n[0-5%2F3]"), ElementsAre("n0", "n3"));
}

TEST(NameSetTest, ContainsTheNamesOfManyInterleavedRangesWithSteps) {
  for (const int range_count : {4, 100}) {
    std::string text = "n[1990-1999,5";
    for (int index = 0; index < range_count; ++index)
      text += fmt::format(",{0:0{1}}-{2:0{1}}/{3}", 3 * index, 1 + index % 3, 1500 + index, 301 + index);
    const NameSet set = NameSet::parse(text + "]").value();
    const Names names = set.expand();
    for (int number = 0; number < 2100; ++number) {
      for (int width = 1; width <= 5; ++width) {
        const std::string name = fmt::format("n{:0{}}", number, width);
        ASSERT_EQ(set.contains(name), std::ranges::count(names, name) > 0) << name;
      }
    }
  }
}

TEST(NameSetTest, KeepsZeroPaddingApart) {
  const NameSet set = NameSet::parse("n[01-10],0").value();
  for (const char* name : {"n01", "n10", "0"}) EXPECT_TRUE(set.contains(name)) << name;
  for (const char* name : {"n1", "n001", "n010", "00", "n", ""}) EXPECT_FALSE(set.contains(name)) << name;
  EXPECT_EQ(fold_names(Names{"n001", "n1", "0", "n01", "n"}), "0,n,n[1,01,001]");
}

TEST(NameSetTest, NamesTheCauseOfBadSyntax) {
  const std::vector<std::pair<std::string, std::string>> causes = {{"5-3", "ends before its start"},
                                                                   {"n[1-3", "no matching ']'"},
                                                                   {"n1]", "no matching '['"},
                                                                   {"n[]", "range ''"},
                                                                   {"n[a]", "range 'a'"},
                                                                   {"1,,2", "empty"},
                                                                   {"1,", "empty"},
                                                                   {"0-9/0", "step"},
                                                                   {"1-010", "zero padding"},
                                                                   {"a%00", "NUL"},
                                                                   {"n[[1]]", "range '[1'"}};
  for (const auto& [text, cause] : causes) {
    const auto set = NameSet::parse(text);
    ASSERT_FALSE(set) << text;
    EXPECT_EQ(set.error().code, EINVAL);
    EXPECT_THAT(set.error().message, HasSubstr(cause));
  }
}

TEST(NameSetTest, RefusesOversizedSetsWithoutExpandingThem) {
  for (const char* text :
       {"0-999999999999999999", "a[0-99999]b[0-99999]c[0-99999]d[0-99999]", "n[0-9999999]x1"}) {
    const auto set = NameSet::parse(text);
    ASSERT_FALSE(set) << text;
    EXPECT_EQ(set.error().code, E2BIG);
  }
  EXPECT_EQ(NameSet::parse("0-33554431").value().get_runs().size(), 1);
}

TEST(NameSetTest, RefusesSelectorsWhoseExpansionIsTooLarge) {
  std::string scattered = "0";
  for (int count = 0; count < 600'000; ++count) scattered += ",7";
  for (const std::string& text : {std::string("0-60000000/2"), std::string("r[0-999]n[0-999]x1"),
                                  std::string(900, 'n') + "[0-49999]x1", scattered}) {
    ASSERT_TRUE(NameSet::parse(text));
    EXPECT_EQ(NameSet::parse_selector(text).error().code, E2BIG) << text.substr(0, 20);
  }
  for (const char* text : {"0-33554431", "0-2047999/2", "cn[00000-15999]/[0-31]"})
    EXPECT_TRUE(NameSet::parse_selector(text)) << text;
}

TEST(FoldNamesTest, PrintsAscendingRanges) {
  EXPECT_EQ(fold_names(expand_set("6-1005,0-4")), "0-4,6-1005");
  EXPECT_EQ(fold_names(expand_set("sim7,sim3,sim[5-6]")), "sim[3,5-7]");
  EXPECT_EQ(fold_names(expand_set("cn[001-128].a-b.org,login1")), "cn[001-128].a-b.org,login1");
  EXPECT_EQ(fold_names(expand_set("sim10/7,sim9/[100-131]")), "sim9/[100-131],sim10/7");
  EXPECT_EQ(fold_names(expand_set("99999998-100000001")), "99999998-100000001");
}

TEST(FoldNamesTest, FoldsHostNamesThatEndInAConstantNumber) {
  for (const char* text : {"a,node[1-12,15]-ib0,z1-ib0", "cn[001-128].site2.org", "10.0.[3-4].1"}) {
    EXPECT_EQ(fold_names(expand_set(text)), text);
  }
}

TEST(FoldNamesTest, EscapesNamesThatWouldBeMisread) {
  EXPECT_EQ(fold_names(Names{"all"}), "%61ll");
  EXPECT_EQ(fold_names(Names{"1-5"}), "1%2D5");
  EXPECT_EQ(fold_names(Names{"1-5/2"}), "1%2D5/2");
  EXPECT_EQ(fold_names(Names{"@a,b:[%]\"\n\xff"}), "%40a%2Cb%3A%5B%25%5D%22%0A%FF");
}

TEST(RangeListTest, ParsesAndFormats) {
  EXPECT_EQ(format_range_list(parse_range_list("9,0-6/3,7-8").value()), "0,3,6-9");
  EXPECT_TRUE(parse_range_list("").value().empty());
  EXPECT_EQ(parse_range_list("1,x").error().code, EINVAL);
  EXPECT_EQ(parse_range_list("0-99999999999/2").error().code, E2BIG);
}

}  // namespace
}  // namespace tgfs
