#include "protocol/node_server/member_calls.h"

namespace tgfs {

uint64_t MemberCalls::get_ordering_key(size_t index) const {
  const EntryPointer& member = (*members_)[index];
  const uint64_t key = member->get_call_key(relative_path_);
  return key != 0 ? key : std::hash<EntryPointer>{}(member);
}

Result<Bytes> MemberCalls::run_call(size_t index, Blocking blocking) {
  if (relative_path_.empty()) return access_file(index, *(*members_)[index], blocking);
  return find_file(index, blocking).and_then([&](const EntryPointer& file) {
    return access_file(index, *file, blocking);
  });
}

bool MemberCalls::can_prepare_call(size_t index) const {
  if (!answers_) return false;
  const auto file = find_file(index, Blocking::kForbidden);
  return file && (*file)->get_batch_sampler() != nullptr;
}

std::vector<CallBatch::PreparedCall> MemberCalls::prepare_calls(std::span<const size_t> indexes,
                                                                const std::atomic<bool>& is_canceled) {
  std::vector<PreparedCall> calls(indexes.size());
  Entries files;
  BatchSampler sampler = nullptr;
  for (const size_t index : indexes) {
    auto file = find_file(index, Blocking::kForbidden);
    const auto file_sampler = file ? (*file)->get_batch_sampler() : nullptr;
    if (file_sampler == nullptr || (sampler != nullptr && file_sampler != sampler)) return calls;
    sampler = file_sampler;
    files.push_back(std::move(*file));
  }
  const Entries samples = sampler(files, *answers_, is_canceled);
  for (size_t position = 0; position < samples.size(); ++position) {
    if (!samples[position]) continue;
    calls[position] = [this, index = indexes[position], sample = samples[position]] {
      return access_file(index, *sample, Blocking::kAllowed);
    };
  }
  return calls;
}

Result<EntryPointer> MemberCalls::find_file(size_t index, Blocking blocking) const {
  Result<EntryPointer> file = (*members_)[index];
  for (const std::string& name : relative_path_) {
    if (file) file = (*file)->find_child(name, blocking);
  }
  return file;
}

Result<Bytes> MemberCalls::access_file(size_t index, Entry& file, Blocking blocking) {
  if (const auto* reader = std::get_if<MemberReader>(&access_)) {
    return (*reader)(suspended_reads_, index, file, blocking);
  }
  const auto& request = std::get<WriteRequest>(access_);
  if (!has_data(request.mode) && !file.get_size()) return Bytes{};
  return file.write(request, blocking).map([] { return Bytes{}; });
}

}  // namespace tgfs
