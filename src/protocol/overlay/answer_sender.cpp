#include "protocol/overlay/answer_sender.h"

#include "protocol/overlay/messages.h"

namespace tgfs {

static_assert(kMaxAnswerBatchBytes + kMaxAnswerBytes < kMaxMessageBytes / 2);

void AnswerSender::add_answer(const Asker& asker, const Digest& key, const std::optional<Bytes>& answer,
                              bool is_cacheable) {
  Batch& batch = batches_[asker];
  batch.answers.push_back({key, answer ? std::optional(answer->view) : std::nullopt, answer && is_cacheable});
  if (answer) batch.owners.push_back(answer->owner);
  batch.byte_count += sizeof key + (answer ? answer->view.size() : 0);
  if (batch.byte_count >= kMaxAnswerBatchBytes)
    send_batch(asker, std::move(batches_.extract(asker).mapped()));
}

void AnswerSender::send_answers() {
  for (auto& [asker, batch] : std::exchange(batches_, {})) send_batch(asker, std::move(batch));
}

void AnswerSender::send_batch(const Asker& asker, Batch batch) {
  send_message(environment_, asker.first, QueryReply{asker.second, std::move(batch.answers)});
}

std::optional<Bytes> copy_answer(const QueryAnswer& answer) {
  return answer.bytes ? std::optional(make_bytes(std::string(*answer.bytes))) : std::nullopt;
}

}  // namespace tgfs
