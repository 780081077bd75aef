#include "base/selectors/path.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace tgfs {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(PathTest, ParsesLiteralsAndSelectors) {
  const Path path = parse_path("/nodes//@sim[0-3]/./@@x:y/@all/").value();
  ASSERT_EQ(path.components.size(), 4);
  EXPECT_EQ(path.get_selector_count(), 2);
  EXPECT_TRUE(path.components[1].names->contains("sim3"));
  EXPECT_EQ(path.components[2].text, "@x:y");
  EXPECT_FALSE(path.components[3].names);
  EXPECT_EQ(format_components(path), "nodes/@sim[0-3]/@@x:y/@all");
}

TEST(PathTest, CollectsTheOptionsOfAllSelectors) {
  const GroupOptions options = parse_path(
                                   "@all:filter=tree:cut=a%3A%3Ab=%2F:quorum=99.5%/"
                                   "@1:timeout=1.5s:format=dot:tail=9:max_bytes=7:where=x>1")
                                   .value()
                                   .options;
  EXPECT_EQ(options.filter.name, "tree");
  EXPECT_THAT(options.filter.options, ElementsAre(Pair("cut", "a::b=/")));
  EXPECT_EQ(options.quorum.percent, 99.5);
  EXPECT_EQ(options.timeout, milliseconds(1500));
  EXPECT_EQ(options.format, Format::kDot);
  EXPECT_TRUE(options.range.is_tail);
  EXPECT_EQ(options.range.length, 9);
  EXPECT_EQ(options.max_bytes, 7);
  EXPECT_EQ(options.where, "x>1");
}

TEST(PathTest, NamesTheCauseOfAnError) {
  const std::vector<std::pair<std::string, std::string>> causes = {
      {"a/../b", "'..'"},
      {"@%2E%2E", "'..'"},
      {"@", "no set"},
      {"@3-1", "3-1"},
      {"@all:", "KEY=VALUE"},
      {"@all:json", "'json'"},
      {"@all:filter=", "empty"},
      {"@all:format=xml", "'xml'"},
      {"@all:timeout=0s", "'0s'"},
      {"@all:timeout=5", "'5'"},
      {"@all:timeout=-1s", "'-1s'"},
      {"@all:timeout=99999999999999999999s", "timeout"},
      {"@all:quorum=101%", "'101%'"},
      {"@all:quorum=nan%", "'nan%'"},
      {"@all:quorum=-1", "'-1'"},
      {"@all:stragglers=1", "wait or skip"},
      {"@all:max_bytes=1e3", "max_bytes"},
      {"@all:offset=18446744073709551615", "offset"},
      {"@all:tail=1:offset=2", "conflicts"},
      {"@all:cut=a/@all:cut=b", "more than once"},
      {std::string("a\0b", 3), "NUL"}};
  for (const auto& [text, cause] : causes) {
    const auto path = parse_path(text);
    ASSERT_FALSE(path) << text;
    EXPECT_EQ(path.error().code, EINVAL);
    EXPECT_THAT(path.error().message, HasSubstr(cause));
  }
}

TEST(DurationTest, ParsesEachUnit) {
  EXPECT_EQ(parse_duration("500ms").value(), milliseconds(500));
  EXPECT_EQ(parse_duration("0.3s").value(), milliseconds(300));
  EXPECT_EQ(parse_duration("3m").value(), std::chrono::minutes(3));
  EXPECT_EQ(parse_duration("2h").value(), std::chrono::hours(2));
  for (const char* text : {"", "s", "1", "1.2.3s", "1 s", "infs"}) EXPECT_FALSE(parse_duration(text)) << text;
}

RC_GTEST_PROP(PathTest, AcceptsEveryFoldedSetAsASelector, (std::set<std::string> names)) {
  for (const char* invalid_name : {"", ".", ".."}) names.erase(invalid_name);
  RC_PRE(!names.empty());
  const Path path{{{.is_selector = true, .text = fold_names(std::vector(names.begin(), names.end()))}}};
  const auto parsed = parse_path(format_components(path)).value().components.at(0).names.value().expand();
  RC_ASSERT(std::set(parsed.begin(), parsed.end()) == names);
}

}  // namespace
}  // namespace tgfs
