#include "protocol/front_end/report.h"

#include "base/common/text.h"

namespace tgfs {
namespace {

constexpr std::string_view kJsonEnd = "\n}\n";
constexpr std::array<std::string_view, kOutcomeCount> kOutcomeNames{"ok", "failed", "timed_out", "unknown",
                                                                    "omitted"};

std::vector<ErrorRecord> list_errors(const Accounting& accounting) {
  std::vector<ErrorRecord> errors = accounting.get_errors();
  const std::vector<ErrorRecord>& open_errors = accounting.get_membership().undecided.causes;
  errors.insert(errors.end(), open_errors.begin(), open_errors.end());
  return errors;
}

std::string_view get_status_name(const Accounting& accounting) {
  return accounting.is_complete() ? "complete" : "partial";
}

// Folded names need no escaping.
std::string render_json_header(uint64_t operation, const Accounting& accounting) {
  const Membership& membership = accounting.get_membership();
  std::vector<std::string> outcomes;
  for (size_t index = 0; index < kOutcomeCount; ++index) {
    const RangeSet& members = accounting.get_members(static_cast<Outcome>(index));
    outcomes.push_back(
        fmt::format(R"("{}": "{}")", kOutcomeNames.at(index), membership.table.names.format_names(members)));
  }
  std::vector<std::string> errors;
  for (const ErrorRecord& record : list_errors(accounting)) {
    errors.push_back(fmt::format(R"({{"members": "{}", "nodes": "{}", "error": "{}", "message": {}}})",
                                 record.members, record.nodes, get_error_name(record.error.code),
                                 quote_json(record.error.message)));
  }
  return fmt::format(R"({{
  "operation": {},
  "status": "{}",
  "member_count": {},
  "members": {{{}}},
  "errors": [{}],
  "missing_nodes": "{}",
  "missing_members": "{}")",
                     operation, get_status_name(accounting), membership.table.names.size(),
                     fmt::join(outcomes, ", "), fmt::join(errors, ",\n    "),
                     membership.undecided.missing_nodes.names, membership.undecided.missing_members.names);
}

// Each line starts with `prefix`, which makes it a comment in the dot and folded formats.
std::string render_text_header(const Accounting& accounting, std::string_view prefix,
                               std::string_view suffix) {
  const Membership& membership = accounting.get_membership();
  std::vector<std::string> lines{fmt::format("{}: {} of {} members ok", get_status_name(accounting),
                                             accounting.get_members(Outcome::kOk).size(),
                                             membership.table.names.size())};
  const auto add_set = [&lines](std::string_view label, const FoldedSet& set) {
    if (set.count == 0) return;
    lines.front() += fmt::format(", {} {}", set.count, label);
    lines.push_back(fmt::format("{}: {}", label, set.names));
  };
  for (size_t index = 1; index < kOutcomeCount; ++index) {
    const RangeSet& members = accounting.get_members(static_cast<Outcome>(index));
    add_set(kOutcomeNames.at(index), {members.size(), membership.table.names.format_names(members)});
  }
  add_set("missing_nodes", membership.undecided.missing_nodes);
  add_set("missing_members", membership.undecided.missing_members);
  for (const ErrorRecord& record : list_errors(accounting)) lines.push_back(format_error_record(record));
  std::string header;
  for (const std::string& line : lines) header += fmt::format("{}{}{}\n", prefix, line, suffix);
  return header;
}

std::string render_header(uint64_t operation, const Accounting& accounting, Format format) {
  switch (format) {
    case Format::kJson:
      return render_json_header(operation, accounting);
    case Format::kDot:
      return render_text_header(accounting, "// ", "");
    case Format::kFolded:
      // Flame graph tools take any line that ends with a number for a sample.
      return render_text_header(accounting, "# ", ".");
    default:
      return render_text_header(accounting, "", "");
  }
}

Report make_report(uint64_t operation, const Accounting& accounting, ChunkedContent content) {
  Report report{.operation = operation,
                .content = std::move(content),
                .undecided = accounting.get_membership().undecided,
                .ok_count = accounting.get_members(Outcome::kOk).size()};
  if (!accounting.get_errors().empty()) report.member_error = accounting.get_errors().front().error;
  return report;
}

}  // namespace

Report render_write_report(uint64_t operation, const Accounting& accounting, Format format) {
  std::string text = render_header(operation, accounting, format);
  if (format == Format::kJson) text += kJsonEnd;
  return make_report(operation, accounting, Chunks{make_bytes(std::move(text))});
}

Result<Report> render_read_report(uint64_t operation, const Accounting& accounting, Format format,
                                  FilterOutput output) {
  std::string header = render_header(operation, accounting, format);
  ContentParts& parts = output.parts;
  if (format == Format::kJson) {
    header += fmt::format(",\n  \"filter\": {},\n  \"result\": ", quote_json(output.filter_name));
    parts.push_back({{kJsonEnd}});
  }
  parts.insert(parts.begin(), {make_bytes(std::move(header))});
  if (const Status status = output.memory->resize(count_storage_bytes(parts)); !status)
    return forward_error(status);
  output.memory->shrink_to_fit();
  return make_report(operation, accounting, ChunkedContent(std::move(parts), std::move(output.memory)));
}

}  // namespace tgfs
