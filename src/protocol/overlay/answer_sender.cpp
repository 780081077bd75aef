#include "protocol/overlay/answer_sender.h"

#include "protocol/overlay/messages.h"

namespace tgfs {

static_assert(kMaxAnswerBatchBytes + kMaxAnswerBytes < kMaxMessageBytes / 2);

void AnswerSender::add_answer(const QuerySource& source, const Digest& key, AnswerStatus status,
                              const Bytes& answer) {
  Batch& batch = batches_[source];
  batch.answers.push_back({key, status, answer.view});
  batch.owners.push_back(answer.owner);
  batch.byte_count += sizeof key + answer.view.size();
  if (batch.byte_count >= kMaxAnswerBatchBytes)
    send_batch(source, std::move(batches_.extract(source).mapped()));
}

void AnswerSender::send_answers() {
  for (auto& [source, batch] : std::exchange(batches_, {})) send_batch(source, std::move(batch));
}

void AnswerSender::send_batch(const QuerySource& source, Batch batch) {
  send_message(environment_, source.first,
               QueryReply{source.second, answer_version_, std::move(batch.answers)});
}

}  // namespace tgfs
