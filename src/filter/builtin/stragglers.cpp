#include "filter/builtin/stragglers.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tgfs {
namespace {

using evidence::kPeriodCount;
using evidence::kWholePermille;

// Of naming any member of a job whose members are alike. Each of the two readings of a sleep has half.
constexpr double kErrorProbability = 0.01;
// Smaller differences can be significant, but equal code on two cores differs as much.
constexpr double kMinWaitDifference = 50;  // Permille.
constexpr double kMinWorkRatio = 1.15;
constexpr double kMinCpuWaitRatio = 2;
// In permille, of both the CPU wait and the other waits. Other processes of a host cause smaller differences.
constexpr double kMinAwaitedCpuWaiterDifference = 150;
constexpr double kMinAwaitedCpuWaitRatio = 4;
// A change of the host's load is correlated too, and must not hide a straggler with twice the work.
constexpr double kMaxCorrelation = 0.5;
// A difference lasts only if it exceeds this many times the drift of the other members during the profile.
constexpr double kMinDriftRatio = 3;
// Trends are a drift if their variance is this many times that of the rest.
constexpr double kMinTrendVarianceRatio = 8;

template <typename Values>
double compute_sum(const Values& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

// Returns the sum of `values`, each weighted by twice its distance from the middle period.
template <typename Values>
int64_t compute_trend(const Values& values) {
  int64_t trend = 0;
  for (int64_t weight = 1 - int64_t{kPeriodCount}; const auto value : values)
    trend += std::exchange(weight, weight + 2) * static_cast<int64_t>(value);
  return trend;
}

// `values` descend. The largest counts as the second.
double compute_variance(std::array<double, kPeriodCount> values) {
  values[0] = values[1];
  const double mean = compute_sum(values) / kPeriodCount;
  double square_sum = 0;
  for (const double value : values) square_sum += std::pow(value - mean, 2);
  return square_sum / (kPeriodCount - 1);
}

// Returns the upper tail of Student's t distribution, by Wallace's approximation (1959).
double compute_tail_probability(double t_value, double freedom) {
  const double z_value =
      (8 * freedom + 1) / (8 * freedom + 3) * std::sqrt(freedom * std::log1p(t_value * t_value / freedom));
  return t_value <= 0 ? 1 : std::erfc(z_value / std::sqrt(2.0)) / 2;
}

}  // namespace

// Compares members with the median member, in one metric. `sign` is 1 to test for higher values, or else -1.
class StragglerEvidence::Comparison {
 public:
  Comparison(const StragglerEvidence& evidence, Metric metric, int sign)
      : moments_(evidence.moments_[metric]),
        member_count_(static_cast<double>(evidence.member_count_)),
        metric_(metric),
        sign_(sign) {
    // Of two middle members, the one that is further from the outliers, which may be half of all.
    const uint64_t median_index = (evidence.member_count_ - (sign > 0 ? 1 : 0)) / 2;
    uint64_t lower_count = 0;
    for (const auto& [mean, count] : moments_.counts) {
      if (std::exchange(lower_count, lower_count + count) <= median_index) median_ = mean;
    }
    // The residuals exclude what is constant in a member, and what all members share in a period.
    const double total = compute_sum(moments_.period_sums);
    double residual = static_cast<double>(moments_.square_sum) +
                      total * total / (member_count_ * kPeriodCount) -
                      static_cast<double>(moments_.member_square_sum) / kPeriodCount;
    for (const uint64_t sum : moments_.period_sums)
      residual -= std::pow(static_cast<double>(sum), 2) / member_count_;
    residual_ = residual;
    // A share has been rounded.
    variance_ = std::max(residual / get_freedom(), 1.0);
    // Von Neumann's ratio gives the correlation of successive periods. A load that drifts has fewer
    // independent ones.
    auto step_residual = static_cast<double>(moments_.step_square_sum);
    for (size_t index = 1; index < kPeriodCount; ++index) {
      step_residual -= std::pow(static_cast<double>(moments_.period_sums[index]) -
                                    static_cast<double>(moments_.period_sums[index - 1]),
                                2) /
                       member_count_;
    }
    const double correlation =
        std::clamp(1 - step_residual / 2 / get_freedom() / variance_, 0.0, kMaxCorrelation);
    variance_ *= (1 + correlation) / (1 - correlation);
  }

  double get_median() const { return median_; }
  double get_mean(const Candidate& candidate) const {
    return compute_sum(get_series(candidate.shares, metric_)) / kPeriodCount;
  }
  double get_excess(const Candidate& candidate) const { return sign_ * (get_mean(candidate) - median_); }

  // The period that favors the difference most counts as the second such, so that one pause is no evidence.
  double get_lasting_excess(const Candidate& candidate) const {
    const std::array<double, kPeriodCount> excesses = sort_excesses(candidate);
    return get_excess(candidate) - (excesses[0] - excesses[1]) / kPeriodCount;
  }

  bool is_significant(const Candidate& candidate, double probability) const {
    // Among many members, the pooled variance would hide that of one whose load comes and goes. An excess
    // that only follows the speed of the whole job has none.
    const double own_variance = std::min(compute_variance(sort_excesses(candidate)),
                                         compute_variance(sort_excesses(candidate, /*is_scaled=*/true))) *
                                (1 - 1 / member_count_);
    // The median has an error too.
    const double error =
        std::sqrt(std::max(variance_, own_variance) / kPeriodCount * (1 + 2 / member_count_));
    return compute_tail_probability(get_lasting_excess(candidate) / error, get_freedom()) < probability;
  }

  // Returns the standard deviation of the other members' linear changes during the profile, or 0 if that is
  // noise. The candidate's own trend does not count, since a straggler can become slower.
  double compute_drift(const Candidate& candidate) const {
    constexpr double kWeightSquareSum = kPeriodCount * (kPeriodCount * kPeriodCount - 1) / 3.0;
    if (member_count_ < 3) return 0;
    const auto own_trend = static_cast<double>(compute_trend(get_series(candidate.shares, metric_)));
    const auto trend_sum = static_cast<double>(compute_trend(moments_.period_sums));
    const auto square_sum = static_cast<double>(moments_.trend_square_sum);
    const double noise =
        (residual_ - (square_sum - trend_sum * trend_sum / member_count_) / kWeightSquareSum) /
        ((member_count_ - 1) * (kPeriodCount - 2));
    const double variance =
        (square_sum - own_trend * own_trend - std::pow(trend_sum - own_trend, 2) / (member_count_ - 1)) /
        kWeightSquareSum / (member_count_ - 2);
    return variance > kMinTrendVarianceRatio * std::max(noise, 1.0)
               ? 2 * kPeriodCount * std::sqrt(variance / kWeightSquareSum)
               : 0;
  }

 private:
  // Returns the differences from the other members' mean in each period, the largest first. `is_scaled`
  // converts each to the members' mean over all periods.
  std::array<double, kPeriodCount> sort_excesses(const Candidate& candidate, bool is_scaled = false) const {
    const Series series = get_series(candidate.shares, metric_);
    std::array<double, kPeriodCount> excesses{};
    for (size_t index = 0; index < kPeriodCount; ++index) {
      const double others = static_cast<double>(moments_.period_sums[index]) - series[index];
      excesses[index] = sign_ * (series[index] - others / (member_count_ - 1));
      if (is_scaled)
        excesses[index] *=
            compute_sum(moments_.period_sums) / kPeriodCount / std::max(others + series[index], 1.0);
    }
    std::ranges::sort(excesses, std::greater());
    return excesses;
  }

  double get_freedom() const { return (member_count_ - 1) * (kPeriodCount - 1); }

  const Moments& moments_;
  double member_count_;
  Metric metric_;
  int sign_;
  double median_ = 0;
  double residual_ = 0;  // The sum of the squares.
  double variance_ = 0;
};

StragglerEvidence::Series StragglerEvidence::get_series(const evidence::TimeShares& shares, Metric metric) {
  Series series{};
  for (size_t index = 0; index < kPeriodCount; ++index) {
    const auto [work, sleep, communication, cpu_wait, hidden_work, helper_wait, helper_work, helper_sleep] =
        shares[index];
    const uint32_t own_time = std::max(work + sleep + communication, 1);
    series[index] =
        std::array<uint32_t, kMetricCount>{work,
                                           uint32_t{work} + sleep,
                                           communication * uint32_t{kWholePermille} / own_time,
                                           (uint32_t{communication} + sleep) * kWholePermille / own_time,
                                           cpu_wait,
                                           helper_wait,
                                           helper_work,
                                           helper_sleep}[metric];
  }
  return series;
}

void StragglerEvidence::Moments::add_count(uint32_t mean, uint64_t count) {
  auto position = std::ranges::lower_bound(counts, std::pair(mean, uint64_t{0}));
  if (position == counts.end() || position->first != mean) position = counts.insert(position, {mean, 0});
  position->second += count;
}

void StragglerEvidence::add_member(MemberId member, const evidence::TimeShares& shares) {
  ++member_count_;
  candidates_.push_back({member, shares});
  // A candidate's least work must exceed the median of the most work.
  uint64_t hidden_work = 0;
  for (const auto& period : shares)
    hidden_work += period[static_cast<size_t>(evidence::TimeUse::kHiddenWork)];
  for (size_t metric = 0; metric < kMetricCount; ++metric) {
    Moments& moments = moments_[metric];
    const Series series = get_series(shares, static_cast<Metric>(metric));
    uint64_t sum = 0;
    for (size_t index = 0; index < kPeriodCount; ++index) {
      sum += series[index];
      moments.period_sums[index] += series[index];
      moments.square_sum += uint64_t{series[index]} * series[index];
      const int64_t step = index == 0 ? 0 : int64_t{series[index]} - series[index - 1];
      moments.step_square_sum += step * step;
    }
    moments.member_square_sum += sum * sum;
    moments.trend_square_sum += compute_trend(series) * compute_trend(series);
    if (metric == kWork || metric == kWorkOrSleep) sum += hidden_work;
    moments.add_count((sum + kPeriodCount / 2) / kPeriodCount, 1);
  }
}

void StragglerEvidence::merge(const StragglerEvidence& other) {
  member_count_ += other.member_count_;
  candidates_.insert(candidates_.end(), other.candidates_.begin(), other.candidates_.end());
  for (size_t metric = 0; metric < kMetricCount; ++metric) {
    Moments& moments = moments_[metric];
    const Moments& added = other.moments_[metric];
    for (size_t index = 0; index < kPeriodCount; ++index)
      moments.period_sums[index] += added.period_sums[index];
    moments.square_sum += added.square_sum;
    moments.member_square_sum += added.member_square_sum;
    moments.step_square_sum += added.step_square_sum;
    moments.trend_square_sum += added.trend_square_sum;
    for (const auto& [mean, count] : added.counts) moments.add_count(mean, count);
  }
  if (candidates_.size() > 8 * kMaxNamedCount) compact();
}

void StragglerEvidence::compact() {
  std::ranges::sort(candidates_, {}, &Candidate::member);
  if (candidates_.size() <= kMaxNamedCount) return;
  std::vector<bool> is_kept(candidates_.size());
  for (const Metric metric : {kCommunication, kCommunicationOrSleep}) {
    std::vector<std::pair<double, size_t>> order;
    for (size_t index = 0; index < candidates_.size(); ++index)
      order.emplace_back(compute_sum(get_series(candidates_[index].shares, metric)), index);
    std::ranges::nth_element(order, order.begin() + kMaxNamedCount);
    for (size_t position = 0; position < kMaxNamedCount; ++position) is_kept[order[position].second] = true;
  }
  std::vector<Candidate> kept;
  for (size_t index = 0; index < candidates_.size(); ++index) {
    if (is_kept[index]) kept.push_back(candidates_[index]);
  }
  candidates_ = std::move(kept);
}

std::vector<const StragglerEvidence::Candidate*> StragglerEvidence::find_outliers(Metric cause,
                                                                                  Metric wait) const {
  const Comparison causes(*this, cause, 1);
  const Comparison waits(*this, wait, -1);
  const double min_cause = cause == kCpuWait
                               ? std::max(causes.get_median() * (kMinCpuWaitRatio - 1), kMinWaitDifference)
                               : causes.get_median() * (kMinWorkRatio - 1);
  // Bonferroni's correction: any member could have been the extreme one, but only these have the second test.
  std::vector<const Candidate*> outliers;
  for (const Candidate& candidate : candidates_) {
    if (causes.get_lasting_excess(candidate) >= min_cause &&
        causes.is_significant(candidate, kErrorProbability / 2 / static_cast<double>(member_count_)))
      outliers.push_back(&candidate);
  }
  const double probability = kErrorProbability / 2 / static_cast<double>(outliers.size());
  std::erase_if(outliers, [&](const Candidate* candidate) {
    // A host's load changes the waits too, but does not make a member's work and its waits drift together.
    const bool may_be_overtaken =
        cause != kCpuWait &&
        waits.get_excess(*candidate) < kMinDriftRatio * waits.compute_drift(*candidate) &&
        causes.get_excess(*candidate) < kMinDriftRatio * causes.compute_drift(*candidate);
    return may_be_overtaken || waits.get_lasting_excess(*candidate) < kMinWaitDifference ||
           !waits.is_significant(*candidate, probability);
  });
  return outliers;
}

// A wait for a helper that works ahead, such as a data loader, does not measure its work. If all loaders are
// equally slow, the member whose loader started last has all of that wait, in every period. So the helpers
// themselves must differ: equal ones complete the same steps, and so have the same work and the same sleeps.
bool StragglerEvidence::remove_helper_waiters(std::vector<const Candidate*>& outliers, Metric cause) const {
  const Comparison causes(*this, cause, 1);
  const Comparison waits(*this, kHelperWait, 1);
  const double probability = kErrorProbability / 2 / static_cast<double>(outliers.size());
  const auto has_difference = [&](const Candidate& candidate, Metric metric, int sign, double min_excess) {
    const Comparison helpers(*this, metric, sign);
    return helpers.get_lasting_excess(candidate) >=
               std::max(helpers.get_median() * (kMinWorkRatio - 1), min_excess) &&
           helpers.is_significant(candidate, probability);
  };
  return std::erase_if(outliers, [&](const Candidate* candidate) {
           const double wait = waits.get_excess(*candidate);
           // A helper that sleeps between its tasks is never idle, so only its sleeps show longer tasks.
           return wait >= causes.get_excess(*candidate) / 2 &&
                  !has_difference(*candidate, kHelperWork, 1, 0) &&
                  !has_difference(*candidate, kHelperSleep, 1, wait / 2) &&
                  !has_difference(*candidate, kHelperSleep, -1, wait / 2);
         }) > 0;
}

// Keeps the members with at least half of the largest difference.
Outliers StragglerEvidence::describe_outliers(const std::vector<const Candidate*>& candidates, Metric metric,
                                              int sign) const {
  const Comparison comparison(*this, metric, sign);
  double max_excess = 0;
  for (const Candidate* candidate : candidates)
    max_excess = std::max(max_excess, comparison.get_excess(*candidate));
  Outliers outliers{.share = (comparison.get_median() + sign * max_excess) / kWholePermille,
                    .median_share = comparison.get_median() / kWholePermille};
  for (const Candidate* candidate : candidates) {
    if (comparison.get_excess(*candidate) >= max_excess / 2 && outliers.members.size() < kMaxNamedCount)
      outliers.members.push_back(candidate->member);
  }
  return outliers;
}

StragglerVerdict StragglerEvidence::find_stragglers() const {
  StragglerVerdict verdict{.tested_count = member_count_};
  if (member_count_ < 2) return verdict;
  // A sleep is a wait, as in a poll. But a member that communicates more than the others waits for their
  // sleep.
  std::vector<const Candidate*> stragglers = find_outliers(kWork, kCommunicationOrSleep);
  const Comparison communication(*this, kCommunication, 1);
  std::erase_if(stragglers, [&](const Candidate* candidate) {
    return communication.get_excess(*candidate) > kMinWaitDifference;
  });
  bool has_equal_helpers = remove_helper_waiters(stragglers, kWork);
  verdict.counts_sleep_as_wait = !stragglers.empty();
  if (stragglers.empty()) {
    // A sleep stands for work. But a member that sleeps instead of the others' work is idle, as a manager is.
    stragglers = find_outliers(kWorkOrSleep, kCommunication);
    const Comparison work(*this, kWork, 1);
    std::erase_if(stragglers, [&](const Candidate* candidate) {
      return -work.get_excess(*candidate) > std::max(work.get_median() / 2, kMinWaitDifference);
    });
    has_equal_helpers |= remove_helper_waiters(stragglers, kWorkOrSleep);
  }
  verdict.stragglers = describe_outliers(
      stragglers, verdict.counts_sleep_as_wait ? kCommunicationOrSleep : kCommunication, -1);
  if (!stragglers.empty()) return verdict;
  verdict.has_equal_helpers = has_equal_helpers;
  for (const Candidate& candidate : candidates_) {
    verdict.stragglers.share =
        std::min(verdict.stragglers.share, communication.get_mean(candidate) / kWholePermille);
  }
  std::vector<const Candidate*> cpu_waiters = find_outliers(kCpuWait, kCommunicationOrSleep);
  verdict.cpu_waiters = describe_outliers(cpu_waiters, kCpuWait, 1);
  const Comparison cpu_waits(*this, kCpuWait, 1);
  const Comparison waits(*this, kCommunicationOrSleep, -1);
  std::erase_if(cpu_waiters, [&](const Candidate* candidate) {
    // A binding lasts for all periods, and leaves the others their CPUs. A scheduler's choice does neither.
    const double min_cpu_wait = std::ranges::min(get_series(candidate->shares, kCpuWait));
    return cpu_waits.get_mean(*candidate) < cpu_waits.get_median() * kMinAwaitedCpuWaitRatio ||
           std::min(min_cpu_wait - cpu_waits.get_median(), waits.get_lasting_excess(*candidate)) <
               kMinAwaitedCpuWaiterDifference;
  });
  verdict.awaits_cpu_waiters = !cpu_waiters.empty();
  if (verdict.awaits_cpu_waiters) verdict.cpu_waiters = describe_outliers(cpu_waiters, kCpuWait, 1);
  return verdict;
}

uint64_t StragglerEvidence::count_bytes() const { return 2 * candidates_.size() * sizeof(Candidate); }

void StragglerEvidence::Candidate::encode(ByteWriter& writer) const {
  writer.write(member);
  for (const auto& period : shares) {
    for (const uint16_t share : period) writer.write(share);
  }
}

void StragglerEvidence::Candidate::decode(ByteReader& reader) {
  reader.read(member);
  for (auto& period : shares) {
    for (uint16_t& share : period) reader.read(share);
  }
}

void StragglerEvidence::encode(ByteWriter& writer) const {
  writer.write(member_count_, candidates_);
  for (const Moments& moments : moments_) writer.write(moments);
}

void StragglerEvidence::decode(ByteReader& reader) {
  reader.read(member_count_, candidates_);
  for (Moments& moments : moments_) {
    reader.read(moments);
    if (moments.period_sums.size() != kPeriodCount) throw DecodeError("wrong number of periods");
  }
}

}  // namespace tgfs
