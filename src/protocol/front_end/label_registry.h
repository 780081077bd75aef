// Decides the LabelClaims of a session: one label for each function, and one function for each label.
#pragma once

#include <map>
#include <string>

#include "provider/entry/file_query.h"

namespace tgfs {

class LabelRegistry {
 public:
  const std::string& assign_label(const LabelClaim& claim);
  // No label can be evicted while an answer with it is cached, so the owner replaces a full registry.
  size_t get_byte_count() const { return byte_count_; }

 private:
  struct Owner {
    std::string label;
    std::vector<LabelOrigin> origins;  // One for each name that copies of its file have.
  };
  using Function = std::vector<const Owner*>;  // One for each build.

  std::map<Digest, Owner> owners_;
  std::map<Digest, std::vector<Function>> functions_;  // By claimed label, in the order of their ordinals.
  size_t byte_count_ = 0;
};

}  // namespace tgfs
