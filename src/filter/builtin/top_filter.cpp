// The filter `top`: the `k` members with the largest or smallest values.
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/common/lines.h"
#include "base/common/text.h"
#include "base/common/text_table.h"
#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/number.h"
#include "filter/builtin/reduction.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

constexpr uint32_t kDefaultRowCount = 10;
constexpr uint32_t kMaxRowCount = 10000;
constexpr size_t kMaxFieldCount = 16;
constexpr size_t kMaxFieldBytes = 256;

struct Row {
  Number value;
  MemberId member;
  std::vector<std::optional<std::string>> fields;
  std::string_view content;  // At the node, until the row is known to be among the first `k`.

  TGFS_FIELDS(value, member, fields)
};

std::string format_member_name(const MemberTable& members, MemberId member) {
  if (!members.contains(member)) throw DecodeError("member is not in the group");
  return members.names.format_names(RangeSet::from_value(members.get_index(member)));
}

struct TopReduction {
  using State = std::vector<Row>;

  std::string value_field;  // Empty: the whole content is the value.
  uint32_t row_count = 0;
  bool is_ascending = false;
  std::vector<std::string> field_names;

  Status add_member(State& rows, MemberId member, std::string_view content) const {
    return (value_field.empty() ? content : get_field(content, value_field))
        .and_then(parse_number)
        .map([&](const Number& value) {
          rows.push_back({value, member, {}, content});
        });
  }

  void merge_state(State& rows, State&& other) const {
    std::ranges::move(other, std::back_inserter(rows));
    if (rows.size() > size_t{2} * kMaxRowCount) compact_state(rows);
  }

  // The rendered rows take as much again.
  static uint64_t count_state_bytes(const State& rows) {
    uint64_t byte_count = rows.capacity() * sizeof(Row);
    for (const Row& row : rows) {
      for (const std::optional<std::string>& field : row.fields)
        byte_count += 2 * (sizeof(field) + (field ? field->size() : 0));
    }
    return byte_count;
  }

  void compact_state(State& rows) const {
    const auto end = rows.begin() + std::min<ptrdiff_t>(std::ssize(rows), row_count);
    std::ranges::partial_sort(rows, end, [this](const Row& left, const Row& right) {
      const auto order = left.value <=> right.value;
      return std::is_eq(order) ? left.member < right.member : std::is_lt(order) == is_ascending;
    });
    rows.erase(end, rows.end());
    for (Row& row : rows) {
      while (row.fields.size() < field_names.size()) {
        const auto value = find_field(row.content, field_names[row.fields.size()]);
        row.fields.emplace_back(value ? value->substr(0, kMaxFieldBytes) : value);
      }
    }
  }

  void render(const State& rows, const MemberTable& members, Format format, Output& output) const {
    if (format == Format::kJson) {
      output.append_json_array(rows, [&](const Row& row) { append_json_row(output, row, members); });
    } else {
      output.append_owned(format_table(build_table(rows, members), "    "));
    }
  }

  void append_json_row(Output& output, const Row& row, const MemberTable& members) const {
    output.append_formatted(R"({{"member": "{}", "value": {}, "fields": {{)",
                            format_member_name(members, row.member), format_number(row.value));
    for (size_t index = 0; index < field_names.size(); ++index) {
      const std::optional<std::string>& value = row.fields[index];
      output.append_formatted("{}{}: {}", index == 0 ? "" : ", ", quote_json(field_names[index]),
                              value ? quote_json(*value) : "null");
    }
    bool has_binary_field = false;
    for (size_t index = 0; index < field_names.size(); ++index) {
      if (!row.fields[index] || is_valid_utf8(*row.fields[index])) continue;
      output.append(std::exchange(has_binary_field, true) ? ", " : R"(}, "fields_base64": {)");
      output.append_formatted("{}: ", quote_json(field_names[index]));
      output.append_base64_string(*row.fields[index]);
    }
    output.append("}}");
  }

  TextTable build_table(const State& rows, const MemberTable& members) const {
    TextTable table{{"member", value_field.empty() ? "value" : value_field}};
    table[0].insert(table[0].end(), field_names.begin(), field_names.end());
    for (const Row& row : rows) {
      table.push_back({format_member_name(members, row.member), format_number(row.value)});
      for (size_t index = 0; index < field_names.size(); ++index) {
        table.back().push_back(row.fields[index].value_or("-"));
      }
    }
    return table;
  }
};

// Reduces a content that comes in parts to the first line of each field. `selected_count` has a bit for each
// name.
void select_field_lines(const std::vector<std::string>& names, Result<Bytes>& member,
                        TransformProgress& progress) {
  if (!progress.is_streaming) return;
  std::string lines;
  for (size_t index = 0; index < names.size(); ++index) {
    const auto value =
        (progress.selected_count >> index & 1) == 0 ? find_field(member->view, names[index]) : std::nullopt;
    if (!value) continue;
    progress.selected_count |= uint64_t{1} << index;
    lines += fmt::format("{}: {}\n", names[index], *value);
  }
  progress.is_last |= progress.selected_count + 1 == uint64_t{1} << names.size();
  member = lines.empty() ? Bytes{""} : make_bytes(std::move(lines));
}

std::vector<std::string> get_field_names(FilterOptions& options) {
  std::vector<std::string> names;
  const std::string list(options.get_text("fields").value_or(""));
  for (const absl::string_view name : absl::StrSplit(list, ',', absl::SkipEmpty())) {
    if (std::find(names.begin(), names.end(), name) == names.end()) names.emplace_back(name);
  }
  if (names.size() > kMaxFieldCount) {
    options.report_error(
        fmt::format("fields must have at most {} names, got {}", kMaxFieldCount, names.size()));
  }
  return names;
}

}  // namespace

std::shared_ptr<Filter> create_top_filter(FilterOptions& options) {
  TopReduction reduction{std::string(options.get_text("field").value_or("")),
                         options.get_count("k", kDefaultRowCount, {1, kMaxRowCount}),
                         options.get_flag("ascending"), get_field_names(options)};
  Transform transform;
  if (!reduction.value_field.empty() && reduction.field_names.size() <= kMaxFieldCount) {
    std::vector<std::string> names = reduction.field_names;
    names.push_back(reduction.value_field);
    transform = std::bind_front(select_field_lines, std::move(names));
  }
  return prepend_transform(std::move(transform),
                           std::make_shared<ReductionFilter<TopReduction>>(std::move(reduction)));
}

}  // namespace tgfs
