// Tells which writes of files may concern the same file, by their paths alone. Another export or a view can
// lead to the same directory, so only the last names count.
#pragma once

#include <string>
#include <vector>

#include "base/selectors/path.h"

namespace tgfs {

class WriteScope {
 public:
  // With `is_name`, `data` is a NameCommand.
  WriteScope(const Path& path, bool is_name, std::string_view data);

  bool may_overlap(const WriteScope& other) const { return may_change(other) || other.may_change(*this); }

 private:
  // Whether this write may change the file of `other`, or a directory above it.
  bool may_change(const WriteScope& other) const;

  // An empty name stands for a selector, which matches any.
  std::vector<std::string> changed_names_;
  std::vector<std::string> path_names_;  // These include the changed ones.
};

}  // namespace tgfs
