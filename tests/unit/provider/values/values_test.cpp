#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "base/common/lines.h"
#include "provider/values/evaluation.h"

namespace tgfs::values {
namespace {

using Kind = NumberType::Kind;

class OwnMemory final : public unwind::Memory {
 public:
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override {
    std::memcpy(buffer.data(), std::bit_cast<const void*>(address), buffer.size());
    return buffer.size();
  }
};

// The value of a variable is the length of its text.
Result<Expression> parse_text(std::string_view text) {
  return parse_expression(text, [](const Expression& variable) -> Result<int64_t> {
    if (variable.text == "missing") return make_error(ENOENT, "no such variable");
    return variable.text.size();
  });
}

std::string summarize_view(const ArrayView& view, NumberType type = {Kind::kFloat, sizeof(double)}) {
  OwnMemory memory;
  return summarize_array({.number = type, .parts = {{.view = view}}}, make_range_reader(memory)).value();
}

// Returns the indexes that `subscripts` select from 10 elements, or the error.
std::string select_indexes(const std::string& subscripts, Notation notation, int64_t first_index = 0) {
  ArrayView view{0, {{10, 1, first_index}}};
  const Status status =
      apply_subscript(view, parse_text("a" + subscripts).value().steps.at(1).subscripts.at(0), notation);
  if (!status) return std::string(get_error_name(status.error().code));
  std::vector<int64_t> indexes;
  visit_elements(view, notation, [&](const std::string& /*text*/, uint64_t address) {
    indexes.push_back(first_index + static_cast<int64_t>(address));
    return true;
  });
  return fmt::to_string(fmt::join(indexes, " "));
}

TEST(ExpressionTest, AcceptsEachLanguagesSpelling) {
  const auto expected = parse_text("m.grid.next.level").value().steps;
  for (const char* text : {"m::grid->next->level", "m.grid%next%level", " ( m.grid . next).level "})
    EXPECT_EQ(parse_text(text).value().steps, expected) << text;
  EXPECT_EQ(parse_text("*p[1]").value().steps.back().kind, Step::Kind::kDereference);
  EXPECT_EQ(parse_text("(*p)[1]").value().steps.back().kind, Step::Kind::kSubscripts);
  EXPECT_EQ(parse_text("d['a.\"]']").value().steps.back().text, "a.\"]");
  EXPECT_EQ(parse_text("Pool<std::pair<int, int> >::size").value().steps.size(), 2);
}

TEST(ExpressionTest, RefusesCallsAndBadSubscripts) {
  for (const char* text : {"", "f()", "a+1", "a[1+]", "a[1", "a[]", "a[::0]", "a.", "1", "(a", "d['k]",
                           "a[1]b", "a[99999999999999999999]", "a[4000000000*4000000000]"})
    EXPECT_EQ(parse_text(text).error().code, EINVAL) << text;
  EXPECT_EQ(parse_text(std::string(100000, '(')).error().code, ENAMETOOLONG);
}

TEST(ExpressionTest, ComputesSubscriptsFromVariables) {
  EXPECT_EQ(parse_text("a[g->n - 1 - 2*-i, nx::(i+1)*2, b[i]:]").value().steps,
            parse_text("a[5,2::4,4:]").value().steps);
  EXPECT_EQ(parse_text("a[1:missing]").error().code, ENOENT);
}

TEST(ExpressionTest, MatchesLocalWithOrWithoutItsScopes) {
  const auto match = [](const char* text) {
    return match_local_name(parse_text(text).value(), "ocean.relax.grid", false);
  };
  EXPECT_EQ(match("grid.level"), 1);
  EXPECT_EQ(match("relax.grid[0]"), 2);
  EXPECT_EQ(match("ocean::relax::grid.grid"), 3);
  EXPECT_EQ(match("ocean.grid"), 0);
}

TEST(ArrayViewTest, SlicesByTheRulesOfEachLanguage) {
  EXPECT_EQ(select_indexes("[2:7:2]", Notation::kC), "2 4 6");
  EXPECT_EQ(select_indexes("[2::-1]", Notation::kC), "2 1 0");
  EXPECT_EQ(select_indexes("[5:5]", Notation::kC), "");
  EXPECT_EQ(select_indexes("[8:11]", Notation::kC), "ERANGE");
  EXPECT_EQ(select_indexes("[-1]", Notation::kC), "ERANGE");
  EXPECT_EQ(select_indexes("(:-1)", Notation::kFortran, -3), "-3 -2 -1");
  EXPECT_EQ(select_indexes("(6:2:-2)", Notation::kFortran, -3), "6 4 2");
  EXPECT_EQ(select_indexes("(7)", Notation::kFortran, -3), "ERANGE");
  EXPECT_EQ(select_indexes("[-2:99]", Notation::kPython), "8 9");
  EXPECT_EQ(select_indexes("[:-99:-4]", Notation::kPython), "9 5 1");
  EXPECT_EQ(select_indexes("[-11]", Notation::kPython), "ERANGE");
}

TEST(SummaryTest, EqualsLoopOverRandomSlices) {
  std::mt19937 generator(1);
  std::vector<double> numbers(size_t{20} * 30 * 200);
  for (double& number : numbers) number = generator() % 500 == 0 ? NAN : static_cast<int32_t>(generator());
  for (int iteration = 0; iteration < 60; ++iteration) {
    ArrayView view{std::bit_cast<uint64_t>(numbers.data()),
                   {{20, int64_t{30} * 200 * 8}, {30, int64_t{200} * 8}, {200, 8}}};
    for (int index = 0; index < 3; ++index) {
      const int64_t step = std::array{1, 1, 1, -1, 3, 70}[generator() % 6];
      ASSERT_TRUE(apply_subscript(view, {generator() % 2 * 7, true, {}, step}, Notation::kPython));
    }
    double min = INFINITY;
    double max = -min;
    std::vector<std::string> nan_indexes;
    visit_elements(view, Notation::kC, [&](const std::string& indexes, uint64_t address) {
      const double number = *std::bit_cast<const double*>(address);
      min = std::fmin(min, number);
      max = std::fmax(max, number);
      if (std::isnan(number)) nan_indexes.push_back(indexes);
      return true;
    });
    const std::string text = summarize_view(view);
    EXPECT_THAT(text, testing::HasSubstr(
                          fmt::format("min: {}\nmax: {}\nnan_count: {}\n", min, max, nan_indexes.size())));
    if (!nan_indexes.empty()) {
      EXPECT_THAT(nan_indexes, testing::Contains(find_field(text, "first_nan").value_or("")));
    }
  }
}

TEST(SummaryTest, DigestDependsOnElementsAndNotOnGaps) {
  std::vector<double> dense(50000, 1);
  std::vector<double> sparse(2 * dense.size(), 1);
  const ArrayView dense_view{std::bit_cast<uint64_t>(dense.data()), {{dense.size(), 8}}};
  sparse[1] = 7;
  const std::string expected = summarize_view({std::bit_cast<uint64_t>(sparse.data()), {{dense.size(), 16}}});
  EXPECT_EQ(summarize_view(dense_view), expected);
  dense.back() = std::nextafter(1, 2);
  EXPECT_NE(find_field(summarize_view(dense_view), "digest"), find_field(expected, "digest"));
}

TEST(SummaryTest, DigestDependsOnLengthsOfJaggedRows) {
  const auto summarize_rows = [&](uint64_t first_length) {
    const Array array{.number = NumberType{Kind::kFloat, 8},
                      .parts = {{"[0]", {0, {{first_length, 8}}}}, {"[1]", {0, {{5 - first_length, 8}}}}},
                      .outer_shape = {2}};
    const auto read_ones = [](std::span<const Range> /*ranges*/, std::span<std::byte> buffer) {
      std::ranges::fill(buffer, std::byte{1});
      return Status();
    };
    return summarize_array(array, read_ones).value();
  };
  EXPECT_EQ(summarize_rows(2), summarize_rows(2));
  EXPECT_NE(summarize_rows(2), summarize_rows(3));
}

TEST(SummaryTest, OrdersHalvesOfEitherSign) {
  constexpr uint16_t kHalf = 0x3800, kOne = 0x3c00, kTwo = 0x4000, kSign = 0x8000;
  const auto expect_extremes = [](std::array<uint16_t, 3> halves, const char* expected) {
    EXPECT_THAT(summarize_view({std::bit_cast<uint64_t>(halves.data()), {{3, 2}}}, {Kind::kFloat, 2}),
                testing::HasSubstr(expected));
  };
  expect_extremes({kOne, kTwo, kHalf}, "min: 0.5\nmax: 2\n");
  expect_extremes({kSign | kOne, kSign | kTwo, kSign | kHalf}, "min: -2\nmax: -0.5\n");
  expect_extremes({kSign | kHalf, kSign | kTwo, kOne}, "min: -2\nmax: 1\n");
}

TEST(SummaryTest, HasNoExtremesWithoutNumbers) {
  const std::array<uint16_t, 2> halves{0x7e00, 0xfe00};
  EXPECT_THAT(summarize_view({std::bit_cast<uint64_t>(halves.data()), {{2, 2}}}, {Kind::kFloat, 2}),
              testing::HasSubstr("count: 2\nnan_count: 2\ninfinity_count: 0\nfirst_nan: [0]\n"));
  EXPECT_THAT(summarize_view({0, {{3, 0}, {0, 8}}}),
              testing::HasSubstr("shape: [3, 0]\ncount: 0\nnan_count: 0\n"));
}

}  // namespace
}  // namespace tgfs::values
