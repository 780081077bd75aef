// The exact output of each built-in filter, and its options.
#include "filter/builtin/number.h"
#include "filter/predicate.h"
#include "fixture.h"

namespace tgfs {
namespace {

using testing::HasSubstr;

TEST(Classes, ListsLargestFirstAndSkipsFailedMembers) {
  EXPECT_EQ(render_members("classes", {"b\n", "a\n", "exited", "a\n", "\xff", ""}), R"([
    {"count": 2, "members": "1,3", "content": "a\n"},
    {"count": 1, "members": "0", "content": "b\n"},
    {"count": 1, "members": "4", "content_base64": "/w=="},
    {"count": 1, "members": "5", "content": ""}])");
}

TEST(Classes, IndentsAndEscapesText) {
  EXPECT_EQ(render_members("classes", {"complete\n\x1b[2J"}, Format::kText),
            "1 member: 0\n    complete\n    \\x1b[2J\n");
}

TEST(Cut, DropsLinesAfterTheFirstMatch) {
  const std::string tail(400, 'x');  // Long enough for the digest cache.
  for (const std::string pattern : {"MPI_", "^P?MPI_\\w+$"}) {
    EXPECT_EQ(render_members("classes:cut=" + pattern,
                             {"a\nMPI_Wait\nMPI_b\n", "a\nMPI_Wait\n" + tail, "a\nMPI_Wait\n" + tail, "a\nb"},
                             Format::kText),
              "3 members: 0-2\n    a\n    MPI_Wait\n1 member: 3\n    a\n    b\n");
  }
}

TEST(Cut, EndsAtTheOutermostCommunicationFrameAndKeepsTheInferenceMark) {
  EXPECT_EQ(render_members("classes:cut=@communication",
                           {"a\nompi_mpi_finalize\nusleep\n", "a\nompi_mpi_finalize\nopal_progress\n",
                            "a\nPMPI_Recv\nb\n[inferred callers]\nc\n"},
                           Format::kText),
            "2 members: 0-1\n    a\n    ompi_mpi_finalize\n"
            "1 member: 2\n    a\n    PMPI_Recv\n    [inferred callers]\n");
}

TEST(Cut, StaysCorrectBeyondTheCacheSize) {
  std::vector<std::string> members;
  for (size_t index = 0; index < 2000; ++index)
    members.push_back(std::string(300 + index % 1000, 'a') + "!\nb\n");
  EXPECT_EQ(render_members("count:cut=!", members),
            R"({"count": 2000, "line_count": 2000, "byte_count": 1603000})");
}

TEST(Field, MatchesOnlyAWholeNameAndAcceptsSavedFiles) {
  EXPECT_EQ(render_members("sum:field=rss", {"max_rss: 9\nrss_kb: 9\nx: rss: 9\nrss: 1\n",
                                             "\xEF\xBB\xBFrss:\t 20 kB\r\n", "\r\n\r\nrss\t: 300"}),
            R"({"value": 321})");
}

TEST(Field, FailsMembersWithoutAUsableValue) {
  for (const std::string name : {"sum", "min", "max", "stats", "histogram", "top"}) {
    const auto filter = create_filter(name + ":field=x").value();
    const NodeContents members =
        map_contents(*filter, {{"x: 1", "y: 1", "x: nan", "x: 1e999"}})->get_nodes()[0];
    std::vector<int> codes;
    for (const Result<Bytes>& member : members) codes.push_back(member ? 0 : member.error().code);
    EXPECT_THAT(codes, testing::ElementsAre(0, ENODATA, EINVAL, ERANGE)) << name;
  }
}

const std::vector<std::string> kStacks{"main\nspin\n", "main\nwait\npoll\n", "main\nwait\npoll", "main\n"};

TEST(Tree, RendersJson) {
  EXPECT_EQ(render_members("tree", kStacks), R"([
    {"frame": "main", "parent": null, "count": 4, "members": "3"},
    {"frame": "wait", "parent": 0, "count": 2, "members": ""},
    {"frame": "poll", "parent": 1, "count": 2, "members": "1-2"},
    {"frame": "spin", "parent": 0, "count": 1, "members": "0"}])");
}

TEST(Tree, RendersText) {
  EXPECT_EQ(render_members("tree", kStacks, Format::kText),
            "       4  main\n"
            "            members: 3\n"
            "       2  +- wait\n"
            "       2  |  poll\n"
            "          |    members: 1-2\n"
            "       1  +- spin\n"
            "               members: 0\n");
}

TEST(Tree, EscapesFramesInDotAndFolded) {
  EXPECT_EQ(render_members("tree", {"a;b\n\"\\N&lt;\n"}, Format::kDot), R"(digraph stacks {
  node [shape=box];
  n0 [label="a;b"];
  n1 [label="\"\\N&amp;lt;\n1 member: 0"];
  n0 -> n1 [label="1"];
}
)");
  EXPECT_EQ(render_members("tree", {"d\n", "a;b\nc\n", "a;b\nc\n"}, Format::kFolded), "a\\x3bb;c 2\nd 1\n");
}

TEST(Tree, HandlesDeepRecursion) {
  std::string stack;
  for (int depth = 0; depth < 100000; ++depth) stack += "f\n";
  EXPECT_THAT(render_members("tree", {stack}), testing::EndsWith(R"(99998, "count": 1, "members": "0"}])"));
}

TEST(Number, ParsesAndFormatsExactly) {
  const std::pair<std::string, std::string> cases[] = {
      {"-0.0", "0"},         {"+007", "7"},
      {"1.50", "1.5"},       {"-.025", "-0.025"},
      {"1.5E3", "1500"},     {"12 kB", "12"},
      {"1.5e-30", "15e-31"}, {"0xFFFFffffFFFFffff", "18446744073709551615"}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(format_number(parse_number(text).value()), expected);
  for (const char* text : {"", "-", ".", "0x", "1e", "12kB", "1,000", "--1", "inf", "1.2.3",
                           "1e99999999999999999999", "9999999999999999999999999999999999999999"}) {
    EXPECT_FALSE(parse_number(text)) << text;
  }
}

TEST(Sum, IsExact) {
  const std::string largest(38, '9');
  EXPECT_EQ(render_members("sum", std::vector<std::string>(10, largest)), R"({"value": )" + largest + "0}");
  EXPECT_EQ(render_members("sum", {"1e300", "0.1", "-1e300", "0.2", "-1"}), R"({"value": -0.7})");
}

TEST(Extreme, ListsEveryMemberWithTheValue) {
  const std::vector<std::string> members{"2", "1e300", "-9223372036854775809", "10e299", "1e-300", "exited"};
  EXPECT_THAT(render_members("max", members), testing::EndsWith(R"(000, "members": "1,3"})"));
  EXPECT_EQ(render_members("min", members), R"({"value": -9223372036854775809, "members": "2"})");
  EXPECT_EQ(render_members("min", {"exited"}), R"({"value": null, "members": ""})");
}

TEST(Stats, LosesNoPrecisionOnNearlyEqualValues) {
  EXPECT_EQ(render_members("stats", {"1000000000000001", "1000000000000002"}),
            R"({"count": 2, "sum": 2000000000000003, "min": 1000000000000001, "max": 1000000000000002, )"
            R"("mean": 1000000000000001.5, "stddev": 0.5})");
  EXPECT_THAT(render_members("stats", {"0.1", "0.1", "0.1"}), HasSubstr(R"("mean": 0.1, "stddev": 0})"));
  EXPECT_THAT(render_members("stats", {"exited"}), HasSubstr(R"("max": null, "mean": null)"));
}

TEST(Histogram, ChoosesRoundBounds) {
  EXPECT_EQ(render_members("histogram:buckets=4", {"-0.1", "0", "49.9", "100"}), R"([
    {"lower": -50, "upper": 0, "count": 1},
    {"lower": 0, "upper": 50, "count": 2},
    {"lower": 50, "upper": 100, "count": 0},
    {"lower": 100, "upper": 150, "count": 1}])");
  EXPECT_THAT(render_members("histogram", {"7", "7"}, Format::kText),
              testing::StartsWith("[7, 8)        2  ##"));
}

TEST(Top, ReportsOtherFields) {
  const std::vector<std::string> members{"x: 5\nname: a\n", "x: 9\nname: \"b\n", "x: 9\n", "x: 1\n",
                                         "x: 9\n"};
  EXPECT_EQ(render_members("top:field=x:k=2:fields=name", members), R"([
    {"member": "1", "value": 9, "fields": {"name": "\"b"}},
    {"member": "2", "value": 9, "fields": {"name": null}}])");
  EXPECT_EQ(render_members("top:field=x:k=2:fields=name:ascending=true", members, Format::kText),
            "    member  x  name\n    3       1  -\n    0       5  a\n");
}

TEST(Grep, AppliesItsOptions) {
  const std::pair<std::string, std::string> cases[] = {
      {"pattern=err", R"(err 1\nlast err\n)"},
      {"pattern=^err:ignore_case=true:line_numbers=true", R"(2:err 1\n4:ERR 2\n)"},
      {"pattern=err:invert=true:line_numbers=true", R"(1:ok\n3:\n4:ERR 2\n)"},
      {"pattern=err:max_count=1", R"(err 1\n)"},
      {"pattern=^$", R"(\n)"},
      {"pattern=ok\\s+err|2$", R"(ERR 2\n)"}};
  const std::string log = "ok\nerr 1\n\nERR 2\nlast err";
  for (const auto& [options, expected] : cases) {
    EXPECT_EQ(render_members("grep:" + options, {log, "", log + "\n"}),
              "[\n    {\"count\": 2, \"members\": \"0,2\", \"content\": \"" + expected + "\"}]");
  }
}

TEST(Count, CountsAllOrMatchingLines) {
  const std::vector<std::string> members{"a\nb\na\n", "b", ""};
  EXPECT_EQ(render_members("count", members), R"({"count": 3, "line_count": 4, "byte_count": 7})");
  EXPECT_EQ(render_members("count:pattern=a", members), R"({"count": 1, "line_count": 2, "byte_count": 4})");
}

TEST(Concat, ListsEachMember) {
  EXPECT_EQ(render_members("concat", {"a", "exited", "a"}), R"([
    {"member": "0", "content": "a"},
    {"member": "2", "content": "a"}])");
}

TEST(Factory, NamesTheCauseOfABadSpecification) {
  const std::pair<std::string, std::string> cases[] = {
      {"clases", "unknown filter 'clases'"},
      {"sum:feild=x", "unknown option 'feild'"},
      {"classes:cut=a(", "cut: invalid regular expression 'a(': missing )"},
      {"top:k=0", "k must be an integer from 1 to 10000, got '0'"},
      {"histogram:buckets=1", "buckets must be an integer from 2"},
      {"grep", "pattern=REGEX is required"},
      {"grep:pattern=a:invert=maybe", "invert must be true or false, got 'maybe'"}};
  for (const auto& [options, expected] : cases) {
    EXPECT_THAT(render_members(options, {}), AllOf(testing::StartsWith("EINVAL: "), HasSubstr(expected)));
  }
}

TEST(Predicate, ComparesStatusFields) {
  const std::string status = "job: 12.1\nstate: running\nrss_kb: 100\n";
  for (const char* expression : {"state=running", "state == running", "state!=stopped", "state~^run",
                                 "state!~stop", "rss_kb>99.5", "rss_kb>=100", "rss_kb<=1e2", "rss_kb<101"}) {
    EXPECT_TRUE(parse_predicate(expression).value().matches(status)) << expression;
  }
  for (const char* expression :
       {"state=run", "job=12.10", "rss_kb>100", "rss_kb<100", "state>1", "other!=1"}) {
    EXPECT_FALSE(parse_predicate(expression).value().matches(status)) << expression;
  }
}

TEST(Predicate, SearchesTheStack) {
  const Predicate predicate = parse_predicate("stack~^wait$").value();
  EXPECT_EQ(predicate.file_name, "stack");
  EXPECT_TRUE(predicate.matches("main\nwait\npoll\n"));
  EXPECT_FALSE(predicate.matches("main\nwaitall\n"));
}

TEST(Predicate, IgnoresSpacesAroundAnOperator) {
  EXPECT_FALSE(parse_predicate("stack !~ wait ").value().matches("main\nwait\n"));
  EXPECT_TRUE(parse_predicate("stack!~ wait").value().matches("main\nwait\n"));
  EXPECT_TRUE(parse_predicate(R"(stack~operator\|\||operator&&|T&&>)").value().matches("move<T&&>\n"));
}

TEST(Predicate, RefusesOperandsThatWouldSelectEveryProcess) {
  for (const char* expression :
       {"rank!=0-1", "rank!=0,1", "pid!=01", "rank!=", "stack!~f,rss_kb>2e6", "stack!~f && main",
        "stack~f||main", "state!=running && !stopped", "state!=\"sleeping\"", "stack!~'f'"})
    EXPECT_FALSE(parse_predicate(expression)) << expression;
}

TEST(Predicate, RefusesBadExpressions) {
  for (const char* expression : {"", "state", "=1", "a!b", "rss_kb>many", "stack=main", "stack~("}) {
    const auto predicate = parse_predicate(expression);
    ASSERT_FALSE(predicate) << expression;
    EXPECT_THAT(describe_error(predicate.error()), HasSubstr(fmt::format("EINVAL: where='{}'", expression)));
  }
}

}  // namespace
}  // namespace tgfs
