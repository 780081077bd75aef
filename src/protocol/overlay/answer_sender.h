// Groups answers into one message for each asker.
#pragma once

#include <map>

#include "base/common/environment.h"
#include "protocol/overlay/query_messages.h"

namespace tgfs {

// The link of a QueryRequest, and its gather.
using Asker = std::pair<LinkId, uint64_t>;

class AnswerSender {
 public:
  explicit AnswerSender(Environment& environment) : environment_(environment) {}

  void add_answer(const Asker& asker, const Digest& key, AnswerStatus status, const Bytes& answer = {});
  void send_answers();

 private:
  struct Batch {
    std::vector<QueryAnswer> answers;
    std::vector<std::shared_ptr<const void>> owners;
    size_t byte_count = 0;
  };

  void send_batch(const Asker& asker, Batch batch);

  Environment& environment_;
  std::map<Asker, Batch> batches_;
};

}  // namespace tgfs
