// The paths and options that a credential allows. Everything that is not listed in grant.cpp is refused.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/error.h"
#include "base/common/pinned_job.h"
#include "base/sets/listing.h"

namespace tgfs::share {

// The default and the highest `max_bytes` of a guest's result.
inline constexpr uint64_t kMaxGuestResultBytes = uint64_t{2} << 20;

// Returns the values of `tgfs share --allow`.
std::vector<std::string> list_permissions();

class Grant {
 public:
  // Allows the job's stacks, status and diagnosis, its files of `permissions`, and reads of `exports`.
  Grant(PinnedJob job, const std::set<std::string>& permissions, const std::set<std::string>& exports);

  const std::string& get_job() const { return job_.name; }
  // For a `stat` or a listing. These checks return EACCES whether or not the path exists.
  Status check_lookup(std::string_view path) const;
  // Returns the path to open in place of `path`, which limits the size of a result.
  Result<std::string> check_open(std::string_view path, bool is_write) const;
  // For what is written to the `select` of a temporary group: one whole line that selects ranks of the job.
  Status check_selection(std::string_view line) const;
  // Returns `path`, which has passed a check, with the PinnedJob in place of the job's name.
  std::string pin_job(std::string_view path) const;
  // The inverse, for a message.
  std::string unpin_job(std::string_view text) const;
  // Keeps the entries that `check_lookup` allows. `directory` has passed it.
  Listing filter_listing(std::string_view directory, Listing listing) const;

 private:
  // A name matches only itself, and never a selector. `*` matches one component, and a last `**` any number.
  struct Rule {
    std::vector<std::string> pattern;
    std::string_view permission;  // Empty for the default.
    bool is_granted = false;
    bool is_writable = false;
  };

  void add_process_rules(const std::vector<std::string>& directory, const std::set<std::string>& permissions);
  // `needs_file` is false if the path may also be a directory above a rule's files.
  Status check_path(std::string_view text, bool needs_file, bool is_write) const;

  PinnedJob job_;
  std::vector<Rule> rules_;
};

}  // namespace tgfs::share
