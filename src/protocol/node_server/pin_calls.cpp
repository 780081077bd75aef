#include "protocol/node_server/pin_calls.h"

#include <absl/strings/str_join.h>

#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

class FailedFile final : public Entry {
 public:
  explicit FailedFile(Error error) : error_(std::move(error)) {
    // No write reaches the file, so none has an unknown outcome.
    if (error_.code == ETIMEDOUT) error_.code = kNotStartedCode;
  }

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }
  // A file without a size would confirm a truncation.
  std::optional<uint64_t> get_size() const override { return 0; }
  Result<Bytes> read(const ByteRange& /*range*/, Blocking /*blocking*/) override {
    return tl::unexpected(error_);
  }
  Status write(const WriteRequest& /*request*/, Blocking /*blocking*/) override {
    return tl::unexpected(error_);
  }

 private:
  Error error_;
};

}  // namespace

PinCalls::PinCalls(std::shared_ptr<const Entries> members, PinOperation operation)
    : members_(std::move(members)),
      operation_(std::move(operation)),
      path_text_(absl::StrJoin(operation_.files.relative_path, "/")),
      files_(members_->size()),
      claimed_ranks_(members_->size()) {}

// Lookups of one path run in order, so a hung mount holds one thread for each member, and delays no other
// path.
uint64_t PinCalls::get_ordering_key(size_t index) const {
  const EntryPointer& member = (*members_)[index];
  const uint64_t key = member->get_ordering_key();
  return compute_digest(path_text_).high + (key != 0 ? key : std::hash<EntryPointer>{}(member));
}

Result<Bytes> PinCalls::run_call(size_t index, Blocking blocking) {
  const std::vector<std::string>& names = operation_.files.relative_path;
  Result<EntryPointer> file = (*members_)[index];
  if (operation_.checks_exits && (*file)->has_exited()) return make_exited_error();
  const bool is_member_in_rank = (*file)->get_qualified_rank() != nullptr;
  for (const std::string& name : names) {
    if (const Status status = (*file)->append_source_ranks(claimed_ranks_[index], blocking); !status)
      return forward_error(status);
    const bool is_last = &name == &names.back();
    const EntryPointer directory = *file;
    file = operation_.mode == OpenMode::kName ? directory->prepare_name(name, is_last, blocking)
           : operation_.mode == OpenMode::kCreate && is_last ? directory->prepare_child(name, blocking)
                                                             : directory->find_child(name, blocking);
    if (const QualifiedRank* rank = file ? (*file)->get_qualified_rank() : nullptr;
        rank && !is_member_in_rank)
      claimed_ranks_[index].push_back(*rank);
    if (const auto rank = parse_numeric_name(name); rank && !file && file.error().code == ENOTUNIQ) {
      const auto job = directory->describe_job(blocking);
      if (!job && job.error().code == EWOULDBLOCK) return forward_error(job);
      if (job && *job) claimed_ranks_[index].push_back({(*job)->name, *rank});
    }
    if (!file) return forward_error(file);
  }
  if ((*file)->get_attributes().type != FileType::kFile)
    return make_error(EISDIR, "'{}' is a directory", path_text_);
  if (const Status status =
          operation_.mode == OpenMode::kWrite ? (*file)->pin_for_writing(blocking) : Status();
      !status)
    return forward_error(status);
  files_[index] = std::move(*file);
  return Bytes{};
}

PinCalls::Entries PinCalls::get_files(const CallScheduler::Results& results) const {
  Entries files;
  for (size_t index = 0; index < results.size(); ++index)
    files.push_back(results[index] ? files_[index] : std::make_shared<FailedFile>(results[index].error()));
  return files;
}

PinRecord PinCalls::describe_files(NodeId node, const Entries& files,
                                   const CallScheduler::Results& results) const {
  ClaimBuilder claims;
  for (uint32_t index = 0; index < files.size(); ++index) {
    const QualifiedRank* rank = files[index]->get_qualified_rank();
    if (rank != nullptr && (*members_)[index]->get_qualified_rank() == nullptr)
      claims.add_member(*rank, index);
    // After another error, such as a timeout, the call may still be running.
    if (const int code = results[index] ? 0 : results[index].error().code;
        code == 0 || code == ENOENT || code == ENOTUNIQ) {
      for (const QualifiedRank& claimed_rank : claimed_ranks_[index]) claims.add_claim(claimed_rank);
    }
  }
  return {node, get_write_access(files), claims.build_claims(0)};
}

}  // namespace tgfs
