// The minimum, the maximum and the special values of a sequence of numbers.
#pragma once

#include <memory>
#include <optional>

#include "provider/values/number.h"

namespace tgfs::values {

class Statistics {
 public:
  struct Occurrences {
    uint64_t count = 0;
    uint64_t first_position = 0;
  };

  virtual ~Statistics() = default;

  // `bytes` has whole elements.
  virtual void add_elements(std::string_view bytes) = 0;
  // Ignores NaNs. Returns nothing if no other element exists, and for complex numbers.
  virtual std::optional<std::pair<std::string, std::string>> format_extremes(Notation notation) const = 0;

  // A complex number counts if either of its parts does.
  Occurrences nans;
  Occurrences infinities;
};

// Returns null for a `long double`, whose padding has any content, and for an integer of 128 bits.
std::unique_ptr<Statistics> make_statistics(NumberType type);

}  // namespace tgfs::values
