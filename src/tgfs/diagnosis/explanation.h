// The sentences and frames that explain a diagnosis.
#pragma once

#include "tgfs/diagnosis/suspects.h"

namespace tgfs::diagnosis {

class Explainer {
 public:
  // The arguments outlive it.
  Explainer(const Observation& observation, const std::vector<RankGroup>& groups,
            const SetFormatter& format_set)
      : observation_(observation), groups_(groups), format_set_(format_set) {}

  // Returns `Rank 4 SINGULAR` or `Ranks 4-5 PLURAL`.
  std::string format_subject(const RangeSet& ranks, std::string_view singular, std::string_view plural) const;
  // Returns a clause such as `Rank 4 has not left solve at eos.f90:21 in 5 samples`.
  std::string describe_group(const RankGroup& group) const;
  Suspect explain_suspect(const Culprits& culprits) const;

 private:
  std::string describe_other_ranks(const RankGroup& suspect) const;
  std::string describe_mismatch(const Mismatch& mismatch) const;

  const Observation& observation_;
  const std::vector<RankGroup>& groups_;
  const SetFormatter& format_set_;
};

}  // namespace tgfs::diagnosis
