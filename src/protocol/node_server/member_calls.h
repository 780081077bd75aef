// The calls that read or write one file of each member of a group.
#pragma once

#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "protocol/node_server/query_client.h"
#include "protocol/overlay/operation.h"

namespace tgfs {

WriteAccess get_write_access(std::span<const EntryPointer> files);

// Reads `file` as the call `index` of a batch. Worker threads may call it.
using MemberReader =
    std::function<Result<Bytes>(SuspendedReads& reads, size_t index, Entry& file, Blocking blocking)>;

class MemberCalls final : public CallBatch {
 public:
  using Entries = std::vector<EntryPointer>;
  using Access = std::variant<MemberReader, WriteRequest>;

  MemberCalls(std::shared_ptr<const Entries> members, std::vector<std::string> relative_path, Access access,
              std::shared_ptr<AnswerCache> answers = nullptr)
      : members_(std::move(members)),
        relative_path_(std::move(relative_path)),
        access_(std::move(access)),
        suspended_reads_(std::move(answers)) {}

  static std::shared_ptr<SuspendedReads> get_suspended_reads(const std::shared_ptr<MemberCalls>& calls) {
    return {calls, &calls->suspended_reads_};
  }

  size_t get_count() const override { return members_->size(); }
  Duration get_delay(size_t index) const override { return (*members_)[index]->get_delay(); }
  uint64_t get_ordering_key(size_t index) const override;
  uint64_t get_device_id(size_t index) const override;
  Result<Bytes> run_call(size_t index, Blocking blocking) override;
  CallSteps take_steps() override { return suspended_reads_.take_steps(); }

 private:
  Result<EntryPointer> find_file(size_t index, Blocking blocking) const;
  Result<Bytes> access_file(size_t index, Entry& file, Blocking blocking);

  std::shared_ptr<const Entries> members_;
  std::vector<std::string> relative_path_;
  Access access_;
  SuspendedReads suspended_reads_;
};

}  // namespace tgfs
