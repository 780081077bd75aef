// The test for the members that the others wait for. See journal/profiles.md.
#pragma once

#include <array>
#include <vector>

#include "base/common/codec.h"
#include "base/evidence/time_shares.h"
#include "filter/filter.h"

namespace tgfs {

// A set of members that differ from the median member. The shares are those of its most extreme member.
struct Outliers {
  std::vector<MemberId> members;
  double share = 0;
  double median_share = 0;
};

struct StragglerVerdict {
  Outliers stragglers;  // With the shares of their time in which they wait.
  bool counts_sleep_as_wait = false;
  Outliers cpu_waiters;  // They wait less, but only for lack of a CPU. With the shares of that.
  uint64_t tested_count = 0;
  bool has_equal_helpers = false;   // Some members wait less only because they await their helpers.
  bool awaits_cpu_waiters = false;  // The others' waits for `cpu_waiters` exceed what a host's noise causes.
};

// Exact, so the order of merges changes no verdict. Its size does not grow with the number of members.
class StragglerEvidence {
 public:
  static constexpr size_t kMaxNamedCount = 256;

  void add_member(MemberId member, const evidence::TimeShares& shares);
  void merge(const StragglerEvidence& other);
  // Precedes the encoding and the verdict.
  void compact();
  StragglerVerdict find_stragglers() const;
  uint64_t count_bytes() const;

 private:
  // Each is a permille of a period. A wait is one of the time that is not a CPU wait.
  enum Metric : uint8_t {
    kWork,
    kWorkOrSleep,
    kCommunication,
    kCommunicationOrSleep,
    kCpuWait,
    kHelperWait,
    kHelperWork,
    kHelperSleep,
    kMetricCount
  };
  using Series = std::array<uint32_t, evidence::kPeriodCount>;

  // What the median and a two-way analysis of variance, by member and period, need.
  struct Moments {
    std::vector<uint64_t> period_sums = std::vector<uint64_t>(evidence::kPeriodCount);
    uint64_t square_sum = 0;
    uint64_t member_square_sum = 0;  // Of each member's sum.
    uint64_t step_square_sum = 0;    // Of each member's changes from one period to the next.
    uint64_t trend_square_sum = 0;   // Of each member's linear trend over the periods.
    std::vector<std::pair<uint32_t, uint64_t>> counts;  // Of the members, by their mean; sorted.

    void add_count(uint32_t mean, uint64_t count);
    TGFS_FIELDS(period_sums, square_sum, member_square_sum, step_square_sum, trend_square_sum, counts)
  };

  struct Candidate {
    MemberId member;
    evidence::TimeShares shares{};

    void encode(ByteWriter& writer) const;
    void decode(ByteReader& reader);
  };

  class Comparison;

  static Series get_series(const evidence::TimeShares& shares, Metric metric);
  // Returns the candidates whose `cause` is higher, and whose `wait` is lower, than the median member's.
  std::vector<const Candidate*> find_outliers(Metric cause, Metric wait) const;
  // Returns whether it has removed any.
  bool remove_helper_waiters(std::vector<const Candidate*>& outliers, Metric cause) const;
  Outliers describe_outliers(const std::vector<const Candidate*>& candidates, Metric metric, int sign) const;

  uint64_t member_count_ = 0;
  std::array<Moments, kMetricCount> moments_;
  std::vector<Candidate> candidates_;  // Those that wait least, by either metric.

 public:
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

}  // namespace tgfs
