// The ranks that a path selects in one job, and the part of an open that belongs to some of its ranks.
#pragma once

#include <optional>

#include "base/selectors/path.h"
#include "protocol/front_end/membership.h"

namespace tgfs {

// The index of RANKS in `jobs/JOB/RANKS/...`.
inline constexpr size_t kRankDepth = 2;

// Returns the literal JOB of `jobs/JOB/...`, or an empty string.
std::string_view find_job_name(const Path& path);

// Returns the ranks that a path in a job names, and all numbers for `@all`. Empty if it names none, anything
// else, or too many ranges to examine them for each call.
std::optional<RangeSet> find_selected_ranks(const Path& path);

// Returns `path` with a selector of `ranks`, which is a result of `find_selected_ranks` or a union of such.
Path replace_selected_ranks(Path path, const RangeSet& ranks);

// Returns the membership that an open of `selector` would have had, in place of that of `source`, which
// selected more ranks. Empty if that open has no member, or may have other causes of absence.
std::optional<Membership> derive_membership(const std::shared_ptr<const Membership>& source,
                                            const PathComponent& selector);

}  // namespace tgfs
