#include "provider/communication/nccl_report.h"

#include <re2/re2.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs::communication {
namespace {

using evidence::NcclOutlier;
using Kind = NcclOutlier::Kind;

// The formats are those of src/ras/client_support.cc in NCCL 2.24 to 2.32.
const re2::LazyRE2 kVersionLine{R"([NR]CCL version (\S+).*)"};
const re2::LazyRE2 kTableRow{R"( *\d+ +(\d+) +\d+ +[\d-]+ +(\d+) +\d+ +([A-Z]+) +([A-Z,]+))"};
const re2::LazyRE2 kHeading{R"((?:#\d+-\d+ \((\w+)\) )?([A-Z]+))"};
const re2::LazyRE2 kCountHeading{R"(  Communicator ranks have different (\w+) operation counts)"};
const re2::LazyRE2 kProcessLine{R"(  Process (\d+) on node (\S+) managing .*)"};
// Either some ranks and their value, or one rank with its own value or that of the lines before.
const re2::LazyRE2 kRanksLine{R"(  \d+ ranks (?:have )?(.*))"};
const re2::LazyRE2 kRankLine{R"(  Rank \d+ (?:has )?(.*?) ?-- (?:.* process (\d+) on node (\S+)|\[.*))"};

class ReportParser {
 public:
  evidence::NcclReport parse_response(std::string_view response) && {
    bool is_complete = false;
    for (const std::string_view line : split_fields(response, '\n')) {
      parse_line(re2::StringPiece(line.data(), line.size()));
      is_complete |= line == "Warnings";
    }
    finish_counts();
    if (!is_complete) report_.unknown_reason = "the response of RAS has an unknown format";
    limit_outliers();
    return std::move(report_);
  }

 private:
  void parse_line(re2::StringPiece line) {
    evidence::NcclCommunicators row;
    std::string text;
    std::string pid;
    std::string address;
    if (RE2::FullMatch(line, *kRankLine, &text, &pid, &address)) {
      if (!text.empty()) set_value(text);
      // The section INCOMPLETE of a communicator repeats the processes of that of the job.
      if (!pid.empty() && section_ != "INCOMPLETE") add_outlier(pid, address);
    } else if (RE2::FullMatch(line, *kRanksLine, &text)) {
      set_value(text);
    } else if (RE2::FullMatch(line, *kProcessLine, &pid, &address)) {
      current_ = {.kind = Kind::kUnresponsive, .detail = section_ == "DEAD" ? "dead" : ""};
      add_outlier(pid, address);
    } else if (RE2::FullMatch(line, *kCountHeading, &text)) {
      finish_counts();
      current_.detail = text;
    } else if (RE2::FullMatch(line, *kHeading, &text, &section_)) {
      finish_counts();
      current_ = {.communicator = text};
    } else if (RE2::FullMatch(line, *kTableRow, &row.count, &row.member_count, &row.status, &row.errors)) {
      report_.communicators.push_back(std::move(row));
    } else {
      RE2::FullMatch(line, *kVersionLine, &report_.version);
    }
  }

  void set_value(std::string_view text) {
    const bool is_error = consume_prefix(text, "reported ");
    if (is_error || consume_prefix(text, "status ")) {
      current_.kind = is_error ? Kind::kFailed : Kind::kOtherStatus;
      current_.detail = text;
      return;
    }
    consume_prefix(text, "launched up to operation ");
    current_.kind = Kind::kLagging;
    current_.collective_count = parse_leading_number(text);  // 0 for `not launched any operations`.
    counts_.insert(*current_.collective_count);
  }

  void add_outlier(std::string_view pid, std::string_view address) {
    report_.outliers.emplace_back(current_).process_id = fmt::format("{}@{}", pid, address);
  }

  // Compares the outliers of one collective of one communicator with its highest count.
  void finish_counts() {
    for (NcclOutlier& outlier : std::span(report_.outliers).subspan(finished_count_)) {
      if (!outlier.collective_count || counts_.size() < 2) continue;
      if (outlier.collective_count == *counts_.rbegin()) outlier.kind = Kind::kLeading;
      outlier.other_count = *std::next(counts_.rbegin(), outlier.kind == Kind::kLeading ? 1 : 0);
    }
    finished_count_ = report_.outliers.size();
    counts_.clear();
  }

  void limit_outliers() {
    std::vector<NcclOutlier>& outliers = report_.outliers;
    if (outliers.size() <= kMaxNcclOutlierCount) return;
    std::map<std::pair<Kind, std::string>, int64_t> counts;
    for (const NcclOutlier& outlier : outliers) ++counts[{outlier.kind, outlier.process_id}];
    std::ranges::stable_sort(outliers, {}, [&](const NcclOutlier& outlier) {
      return std::pair(outlier.kind, -counts[{outlier.kind, outlier.process_id}]);
    });
    report_.unknown_reason =
        fmt::format("{} of {} outliers are listed", kMaxNcclOutlierCount, outliers.size());
    outliers.resize(kMaxNcclOutlierCount);
  }

  evidence::NcclReport report_;
  std::string section_;
  NcclOutlier current_;  // The fields that the next listed processes share.
  std::set<int64_t> counts_;
  size_t finished_count_ = 0;
};

}  // namespace

evidence::NcclReport parse_nccl_report(std::string_view response) {
  return ReportParser().parse_response(response);
}

}  // namespace tgfs::communication
