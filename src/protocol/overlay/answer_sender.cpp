#include "protocol/overlay/answer_sender.h"

#include "protocol/overlay/messages.h"

namespace tgfs {

static_assert(kMaxAnswerBatchBytes + kMaxAnswerBytes < kMaxMessageBytes / 2);

void AnswerSender::add_answer(const Asker& asker, const Digest& key, AnswerStatus status,
                              const Bytes& answer) {
  Batch& batch = batches_[asker];
  batch.answers.push_back({key, status, answer.view});
  batch.owners.push_back(answer.owner);
  batch.byte_count += sizeof key + answer.view.size();
  if (batch.byte_count >= kMaxAnswerBatchBytes)
    send_batch(asker, std::move(batches_.extract(asker).mapped()));
}

void AnswerSender::send_answers() {
  for (auto& [asker, batch] : std::exchange(batches_, {})) send_batch(asker, std::move(batch));
}

void AnswerSender::send_batch(const Asker& asker, Batch batch) {
  send_message(environment_, asker.first, QueryReply{asker.second, std::move(batch.answers)});
}

}  // namespace tgfs
