// Passes a content through a filter's transforms in parts, so that only their output is kept in memory.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "filter/filter.h"

namespace tgfs {

// A call returns ENOMEM beyond the budget, and EFBIG if a line or the output exceeds kMaxReadBytes.
class ContentStream {
 public:
  // `chain` outlives the stream.
  ContentStream(const TransformChain& chain, const std::shared_ptr<MemoryBudget>& budget);

  // Refuses a content of `size` bytes early if it cannot be kept.
  Status expect_size(uint64_t size);
  // `part` may end anywhere.
  Status add_part(std::string_view part);
  // Returns whether further parts would not change the output.
  bool is_done() const { return is_done_; }
  // Returns the input of Filter::map_transformed. It counts toward the budget until it is destroyed.
  Result<Bytes> take_output();

 private:
  struct Buffer {
    explicit Buffer(const std::shared_ptr<MemoryBudget>& budget) : memory(budget, MemoryUse::kFileContent) {}

    Status reserve_bytes(uint64_t capacity);
    Status append_bytes(std::string_view bytes);

    MemoryReservation memory;
    std::vector<char> data;
  };

  Status transform_part(std::string_view part, bool is_last);
  Status extend_line(std::string_view bytes);

  const TransformChain& chain_;
  std::vector<TransformProgress> progress_;
  Buffer line_;  // The start of a line whose newline has not arrived.
  std::shared_ptr<Buffer> output_;
  bool is_line_shortened_ = false;
  bool is_done_ = false;
};

}  // namespace tgfs
