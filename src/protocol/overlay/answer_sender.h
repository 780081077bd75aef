// Groups answers into one message for each source.
#pragma once

#include <map>

#include "base/common/environment.h"
#include "protocol/overlay/query_messages.h"

namespace tgfs {

// The link of a QueryRequest, and its gather.
using QuerySource = std::pair<LinkId, uint64_t>;

class AnswerSender {
 public:
  AnswerSender(Environment& environment, uint64_t answer_version)
      : environment_(environment), answer_version_(answer_version) {}

  void add_answer(const QuerySource& source, const Digest& key, AnswerStatus status,
                  const Bytes& answer = {});
  void send_answers();

 private:
  struct Batch {
    std::vector<QueryAnswer> answers;
    std::vector<std::shared_ptr<const void>> owners;
    size_t byte_count = 0;
  };

  void send_batch(const QuerySource& source, Batch batch);

  Environment& environment_;
  uint64_t answer_version_;
  std::map<QuerySource, Batch> batches_;
};

}  // namespace tgfs
