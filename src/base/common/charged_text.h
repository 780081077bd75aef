// Text whose memory is charged to the process's budget before it is allocated.
#pragma once

#include "base/common/memory_budget.h"

namespace tgfs {

struct ChargedTextDeleter {
  void operator()(const std::string* text) {
    delete text;
    memory.reset();  // A weak pointer keeps the deleter.
  }

  std::shared_ptr<MemoryReservation> memory;
};

// Returns an empty string with a capacity of `size`.
inline Result<std::shared_ptr<std::string>> allocate_charged_text(size_t size) {
  const auto memory = std::make_shared<MemoryReservation>(get_process_budget());
  return memory->resize(size).map([&] {
    std::shared_ptr<std::string> text(new std::string(), ChargedTextDeleter{memory});
    text->reserve(size);
    return text;
  });
}

inline bool is_charged_text(const Bytes& bytes) {
  return std::get_deleter<ChargedTextDeleter>(bytes.owner) != nullptr;
}

}  // namespace tgfs
