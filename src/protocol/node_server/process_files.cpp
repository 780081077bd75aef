#include "protocol/node_server/process_files.h"

#include "provider/entry/basic_entries.h"
#include "provider/entry/composition.h"

namespace tgfs {
namespace {

// One call for each member.
class ChildLookups final : public CallBatch {
 public:
  ChildLookups(std::shared_ptr<const std::vector<EntryPointer>> members,
               std::vector<std::string> relative_path)
      : members_(std::move(members)), relative_path_(std::move(relative_path)), found_(members_->size()) {}

  size_t get_count() const override { return members_->size(); }
  // A lookup does not touch its process, so it waits for no hung read of it.
  uint64_t get_ordering_key(size_t index) const override { return ~(*members_)[index]->get_ordering_key(); }

  Result<Bytes> run_call(size_t index, Blocking blocking) override {
    return find_descendant((*members_)[index], relative_path_, blocking)
        .and_then([&](const EntryPointer& file) {
          found_[index] = {file};
          return file->append_child_files(found_[index], blocking).map([] { return Bytes{}; });
        });
  }

  // A call without a result may still be running.
  ChildFiles collect_files(const CallScheduler::Results& results, std::vector<EntryPointer>& files) const {
    ChildFiles children;
    files = *members_;
    for (uint32_t index = 0; index < results.size(); ++index) {
      if (results[index]) {
        files[index] = found_[index].front();
        files.insert(files.end(), found_[index].begin() + 1, found_[index].end());
        children.parent_indexes.resize(files.size() - results.size(), index);
        continue;
      }
      const Error& error = results[index].error();
      children.causes[index] = {error.code, "its children could not be listed: " + error.message};
      if (!relative_path_.empty())
        files[index] = make_generated_file([error](Blocking) { return tl::unexpected(error); });
    }
    return children;
  }

 private:
  std::shared_ptr<const std::vector<EntryPointer>> members_;
  std::vector<std::string> relative_path_;
  std::vector<std::vector<EntryPointer>> found_;  // By member: its own file, then those of its children.
};

}  // namespace

std::vector<ChildContent> ChildFiles::take_contents(std::span<Result<Bytes>> contents) {
  std::vector<ChildContent> children;
  children.reserve(parent_indexes.size());
  for (size_t index = 0; Result<Bytes> & content : contents.last(parent_indexes.size())) {
    if (content) {
      children.push_back({parent_indexes[index], std::move(*content)});
    } else if (content.error().code != ESRCH && content.error().code != ENOENT) {
      add_cause(index, content.error());
    }
    ++index;
  }
  return children;
}

void ChildFiles::add_cause(size_t child_index, const Error& cause) {
  causes.try_emplace(parent_indexes[child_index], Error{cause.code, "a child process: " + cause.message});
}

void ChildFiles::report_causes(NodeId node, std::span<const Result<Bytes>> members,
                               std::vector<Failure>& failures) const {
  for (auto [index, cause] : causes) {
    if (cause.code == kNotStartedCode) cause.code = ETIMEDOUT;
    if (members[index])
      add_failure(failures, {Outcome::kOk, cause, {}, RangeSet::from_value(pack_member_id({node, index}))});
  }
}

std::optional<ChildFiles> append_children_at_once(std::vector<EntryPointer>& files) {
  ChildFiles children;
  const size_t member_count = files.size();
  for (uint32_t index = 0; index < member_count; ++index) {
    if (!files[index]->append_child_files(files, Blocking::kForbidden)) return std::nullopt;
    children.parent_indexes.resize(files.size() - member_count, index);
  }
  return children;
}

void find_process_files(NodeResources& resources, const OperationContext& context,
                        std::shared_ptr<const std::vector<EntryPointer>> members,
                        std::vector<std::string> relative_path,
                        std::function<void(std::vector<EntryPointer>, ChildFiles)> on_done) {
  const auto lookups = std::make_shared<ChildLookups>(std::move(members), std::move(relative_path));
  const TimePoint now = resources.environment.get_time();
  resources.queries.run_batch(
      {.node = context.node,
       .operation_number = context.number,
       .deadline = now + (context.deadline - now) / 2,
       .calls = lookups,
       .suspended_reads = std::make_shared<SuspendedReads>(nullptr),
       .on_done = [lookups, on_done = std::move(on_done)](const CallScheduler::Results& results) {
         std::vector<EntryPointer> files;
         ChildFiles children = lookups->collect_files(results, files);
         on_done(std::move(files), std::move(children));
       }});
}

}  // namespace tgfs
