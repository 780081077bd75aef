// The lookups that pin one file below each member of a named group.
#pragma once

#include "protocol/node_server/member_calls.h"
#include "protocol/overlay/operation.h"

namespace tgfs {

class PinCalls final : public CallBatch {
 public:
  using Entries = MemberCalls::Entries;

  PinCalls(std::shared_ptr<const Entries> members, PinOperation operation);

  size_t get_count() const override { return members_->size(); }
  uint64_t get_ordering_key(size_t index) const override;
  // Lookups have their own limit, so that none waits for a write.
  uint64_t get_device_id(size_t index) const override { return -(*members_)[index]->get_device_id(); }
  Result<Bytes> run_call(size_t index, Blocking blocking) override;

  // Returns one entry for each member. That of a failed lookup returns its error from every call.
  Entries get_files(const CallScheduler::Results& results) const;
  // `files` are from get_files.
  PinRecord describe_files(NodeId node, const Entries& files, const CallScheduler::Results& results) const;

 private:
  std::shared_ptr<const Entries> members_;
  PinOperation operation_;
  std::string path_text_;
  Entries files_;  // An element is written by its call, and read only after that call has succeeded.
  // An element is read only after its call has ended.
  std::vector<std::vector<QualifiedRank>> claimed_ranks_;
};

}  // namespace tgfs
