// Detects a variable that counts towards a limit, in contrast to one that holds the time or a measurement.
#pragma once

#include "provider/process/evidence/state_history.h"

namespace tgfs::process {

class CounterDetector {
 public:
  void add_variables(std::span<const StateWord> variables);
  // Whether a variable that holds no time has changed, and only in one direction.
  bool has_counter() const;
  size_t count_bytes() const;

 private:
  struct Series {
    int64_t last_value = 0;  // The bits of doubles with one sign have the order of integers.
    bool has_increased = false;
    bool has_decreased = false;
  };

  std::map<uint64_t, Series> series_;  // By the key of the variable.
};

}  // namespace tgfs::process
