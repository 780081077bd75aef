#include "protocol/node_server/node_read.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <unordered_map>
#include <unordered_set>

#include "base/common/charged_text.h"
#include "filter/content_stream.h"
#include "protocol/node_server/member_calls.h"
#include "protocol/node_server/process_files.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

// A read takes at most this many bytes of real files on the event loop, and maps at most this many there.
constexpr uint64_t kMaxEventLoopBytes = uint64_t{4} << 20;
// On a saturated host the loop gets a small share of a core, and every other request waits for it.
constexpr uint64_t kMaxEventLoopFileBytes = uint64_t{256} << 10;
// A larger content is shared by the members that have it.
constexpr uint64_t kMaxSmallContentBytes = uint64_t{16} << 10;
// The time limit of a plug-in's call.
constexpr Duration kMaxMapTime = std::chrono::seconds(1);

class NodeRead : public std::enable_shared_from_this<NodeRead> {
 public:
  using Members = MemberCalls::Entries;

  // The last of `members` are those that `children` describes.
  NodeRead(NodeResources& resources, const OperationContext& context, ReadOperation&& operation,
           std::shared_ptr<const Members> members, std::shared_ptr<Filter> filter, ChildFiles children = {})
      : resources_(resources),
        budget_(resources.budget),
        device_budgets_(resources.device_budgets),
        context_(context),
        range_(operation.range),
        relative_path_(std::move(operation.files.relative_path)),
        filter_name_(std::move(operation.filter.name)),
        filter_(std::move(filter)),
        members_(std::move(members)),
        children_(std::move(children)),
        calls_(
            members_, relative_path_,
            [this](SuspendedReads& reads, size_t index, Entry& file, Blocking blocking) {
              return read_member(index, reads, index, file, blocking);
            },
            resources.queries.get_cache()),
        is_transformed_(members_->size()) {
    filter_->append_transforms(chain_);
  }

  void read_all_members() {
    TimePoint early_map_time = kNever;
    if (filter_->may_block()) {
      const Duration timeout = context_.deadline - resources_.environment.get_time();
      early_map_time = context_.deadline - std::min(kMaxMapTime, timeout * 3 / 4);
    }
    run_calls(
        {shared_from_this(), &calls_},
        [this](size_t index, const Error& cause) { undecided_causes_[index] = cause; },
        [this](CallScheduler::Results contents) {
          contents_ = std::move(contents);
          retry_refused_members(contents_.size());
        },
        early_map_time);
  }

 private:
  // The state of the members that were mapped while others were pending.
  struct EarlyState {
    std::string state;
    std::map<size_t, Bytes> contents;  // By member index, before the transforms.
  };

  // `calls` shares the ownership of this object, so the callbacks need none, and take no allocation.
  void run_calls(const std::shared_ptr<MemberCalls>& calls,
                 std::function<void(size_t, const Error&)> on_undecided,
                 std::function<void(CallScheduler::Results)> on_done, TimePoint early_map_time = kNever) {
    decltype(QueryingBatch::on_preview) on_preview;
    if (calls.get() == &calls_ && !filter_->may_block() && !filter_->reads_children()) {
      on_preview = [this](const OperationContext& preview, CallScheduler::Results contents) {
        map_preview(preview, std::move(contents));
      };
    }
    resources_.queries.run_batch(
        {.node = context_.node,
         .operation_number = context_.number,
         .deadline = context_.deadline,
         .calls = calls,
         .suspended_reads = MemberCalls::get_suspended_reads(calls),
         .on_undecided = std::move(on_undecided),
         .on_done = std::move(on_done),
         .early_result_time = early_map_time,
         .on_early_results =
             [this](CallScheduler::Results contents) { map_early_contents(std::move(contents)); },
         .on_preview = std::move(on_preview)});
  }

  void map_preview(const OperationContext& context, CallScheduler::Results contents) {
    const auto preview = std::make_shared<NodeRead>(
        resources_, context, ReadOperation{.filter = {.name = filter_name_}}, members_, filter_);
    uint64_t byte_count = 0;
    for (size_t index = 0; index < contents.size(); ++index) {
      if (!contents[index]) continue;
      preview->is_transformed_[index] = is_transformed_[index];
      byte_count += contents[index]->view.size();
    }
    // The read itself may reserve these contents again.
    if (byte_count > budget_->get_limit_bytes() / 4)
      return resources_.handler.finish_operation(context, make_error(EFBIG, "the preview is too large"));
    preview->contents_ = std::move(contents);
    preview->map_contents();
  }

  // A stuck member would otherwise leave a plug-in no time for the others. After a failure, `map_contents`
  // maps them again.
  void map_early_contents(CallScheduler::Results contents) {
    if (std::ranges::none_of(contents, [](const Result<Bytes>& content) { return content.has_value(); }))
      return;
    is_early_map_running_ = true;
    resources_.filter_jobs.run_job<EarlyState>(
        filter_name_, context_.deadline,
        [self = shared_from_this(), contents = std::move(contents)] {
          return self->compute_early_state(contents);
        },
        [this, self = shared_from_this()](Result<EarlyState> state) {
          is_early_map_running_ = false;
          if (state) early_state_ = std::move(*state);
          if (has_ended_) map_contents();
        });
  }

  Result<EarlyState> compute_early_state(const CallScheduler::Results& inputs) const {
    CallScheduler::Results contents = inputs;
    transform_generated_contents(contents);
    MemoryReservation request_memory(budget_);
    reserve_copies(contents, request_memory);
    std::vector<RetainedContent> retained;
    auto state = filter_->map_transformed(context_.node, contents, retained);
    if (!state) return forward_error(state);
    EarlyState early{std::move(*state)};
    for (size_t index = 0; index < contents.size(); ++index) {
      if (contents[index]) early.contents[index] = *inputs[index];
    }
    return early;
  }

  // Invariant: each member is in one state. Those of the early one get an error, which a filter skips.
  EarlyState take_early_state(CallScheduler::Results& contents) {
    EarlyState early = std::exchange(early_state_, {});
    for (const auto& [index, content] : early.contents) {
      if (!contents[index] || contents[index]->view != content.view) return {};
    }
    for (const auto& [index, content] : early.contents)
      contents[index] = make_error(EALREADY, "already mapped");
    return early;
  }

  Result<Bytes> read_member(size_t index, SuspendedReads& reads, size_t call_index, Entry& file,
                            Blocking blocking) {
    if (range_.is_time && !file.get_size())
      return make_error(ENODATA, "a generated file has no modification time");
    return file.get_size() ? read_real_file(index, file, blocking)
                           : reads.read_file(call_index, file, range_, blocking, needs_function_ids_);
  }

  bool is_search_slow(uint64_t byte_count) const {
    return byte_count * chain_.max_steps_per_byte > kMaxEventLoopSearchSteps;
  }

  Result<Bytes> read_real_file(size_t index, Entry& file, Blocking blocking) {
    if (blocking == Blocking::kForbidden && event_loop_byte_count_ > kMaxEventLoopBytes) {
      return make_would_block_error();
    }
    Result<Bytes> output = stream_file(file, blocking);
    if (!output) return output;
    is_transformed_[index] = 1;
    ++streamed_count_;
    return output->view.size() > kMaxSmallContentBytes ? share_content(std::move(*output)) : output;
  }

  Result<Bytes> stream_file(Entry& file, Blocking blocking) {
    MemoryReservation part_memory(budget_, MemoryUse::kFileContent);
    MemoryReservation device_memory(
        device_budgets_->get_budget(file.get_version().value_or(FileVersion()).device_id));
    for (MemoryReservation* memory : {&device_memory, &part_memory}) {
      if (const Status status = memory->resize(kMaxPartBytes); !status) return forward_error(status);
    }
    ContentStream stream(chain_, budget_);
    const auto add_part = [&](std::string_view part, uint64_t expected_size) -> Result<bool> {
      if (has_ended_) return make_error(ETIMEDOUT, "the read has ended");
      if (blocking == Blocking::kForbidden && is_search_slow(event_loop_byte_count_ += part.size()))
        return make_would_block_error();
      return stream.expect_size(expected_size).and_then([&] { return stream.add_part(part); }).map([&] {
        return !stream.is_done();
      });
    };
    return file.read_parts(range_, blocking, add_part).and_then([&] { return stream.take_output(); });
  }

  // Returns the equal content of an earlier member if there is one, so that the node holds a single copy.
  Bytes share_content(Bytes content) {
    const Digest digest = compute_digest(content.view);
    const std::lock_guard lock(mutex_);
    return has_ended_ ? content : shared_contents_.try_emplace(digest, content).first->second;
  }

  // Members that are read at the same time can exhaust memory or descriptors that they need only briefly.
  // The refused ones are read again as long as some succeed; after a round without success, one is tried
  // alone.
  void retry_refused_members(size_t previous_call_count) {
    std::vector<size_t> indexes;
    size_t descriptor_failure_count = 0;
    for (size_t index = 0; index < contents_.size(); ++index) {
      const int code = contents_[index] ? 0 : contents_[index].error().code;
      if (code == ENOMEM || code == EMFILE) indexes.push_back(index);
      descriptor_failure_count += code == EMFILE ? 1 : 0;
    }
    const size_t previous_failure_count = std::exchange(descriptor_failure_count_, descriptor_failure_count);
    const bool has_progress =
        streamed_count_.exchange(0) > 0 ||
        (descriptor_failure_count > 0 && descriptor_failure_count < previous_failure_count);
    if (indexes.empty() || (!has_progress && previous_call_count == 1) ||
        resources_.environment.get_time() >= context_.deadline) {
      return map_contents();
    }
    if (!has_progress) indexes.erase(indexes.begin() + 1, indexes.end());
    auto members = std::make_shared<Members>();
    for (const size_t index : indexes) members->push_back((*members_)[index]);
    auto reader = [self = shared_from_this(), indexes](SuspendedReads& reads, size_t call_index, Entry& file,
                                                       Blocking blocking) {
      return self->read_member(indexes[call_index], reads, call_index, file, blocking);
    };
    run_calls(
        std::make_shared<MemberCalls>(std::move(members), relative_path_, std::move(reader),
                                      resources_.queries.get_cache()),
        [this, indexes](size_t call_index, const Error& cause) {
          undecided_causes_[indexes[call_index]] = cause;
        },
        [this, indexes](CallScheduler::Results contents) {
          for (size_t call_index = 0; call_index < indexes.size(); ++call_index)
            contents_[indexes[call_index]] = std::move(contents[call_index]);
          retry_refused_members(indexes.size());
        });
  }

  void map_contents() {
    has_ended_ = true;
    if (is_early_map_running_) return;
    {
      const std::lock_guard lock(mutex_);
      shared_contents_.clear();
    }
    uint64_t byte_count = 0;
    uint64_t file_byte_count = 0;
    uint64_t generated_byte_count = 0;
    bool has_transformed_member = false;
    for (size_t index = 0; index < contents_.size(); ++index) {
      if (!contents_[index]) continue;
      byte_count += contents_[index]->owner ? contents_[index]->view.size() : 0;
      (is_transformed_[index] != 0 ? file_byte_count : generated_byte_count) += contents_[index]->view.size();
      has_transformed_member |= is_transformed_[index] != 0;
    }
    if (!filter_->may_block() && byte_count <= kMaxEventLoopBytes && !is_search_slow(generated_byte_count) &&
        file_byte_count <= kMaxEventLoopFileBytes)
      return resources_.handler.finish_operation(context_,
                                                 apply_filter(/*is_whole=*/!has_transformed_member));
    resources_.filter_jobs.run_job<NodeResult>(
        filter_name_, context_.deadline + kMaxFilterJobWait,
        [self = shared_from_this()] { return self->apply_filter(/*is_whole=*/false); },
        std::bind_front(&NodeResultHandler::finish_operation, &resources_.handler, context_));
  }

  // With `is_whole`, no content has been transformed, and the caller is the event loop.
  Result<NodeResult> apply_filter(bool is_whole) {
    // A call that is still blocked keeps this object, so it gives up the contents now.
    CallScheduler::Results contents = std::exchange(contents_, {});
    NodeResult result;
    const EarlyState early = take_early_state(contents);
    const auto memory = reserve_generated_contents(contents);
    if (!is_whole) transform_generated_contents(contents);
    // A plug-in's request holds a copy of the contents.
    MemoryReservation request_memory(budget_);
    if (filter_->may_block()) reserve_copies(contents, request_memory);
    const std::vector<ChildContent> children = children_.take_contents(contents);
    contents.resize(contents.size() - children_.parent_indexes.size());
    auto state = !children.empty() ? filter_->map_with_children(context_.node, contents, children,
                                                                result.retained, is_whole)
                 : is_whole        ? filter_->map_members(context_.node, contents, result.retained)
                                   : filter_->map_transformed(context_.node, contents, result.retained);
    if (state && !early.state.empty()) {
      state = state->empty() ? early.state
                             : filter_->merge_states(std::array<std::string_view, 2>{early.state, *state});
    }
    if (!state) return forward_error(state);
    for (const auto& [index, content] : early.contents) contents[index] = content;
    result.state = std::move(*state);
    result.hold_reservation(memory);
    result.failures = collect_failures(context_.node, contents, /*is_write=*/false);
    for (const auto& [index, cause] : undecided_causes_) {
      if (index >= contents.size()) {
        children_.add_cause(index - contents.size(), cause);
        continue;
      }
      add_failure(result.failures,
                  {Outcome::kOk, cause, {}, RangeSet::from_value(pack_member_id({context_.node, index}))});
    }
    children_.report_causes(context_.node, contents, result.failures);
    return result;
  }

  void transform_generated_contents(CallScheduler::Results& contents) const {
    for (size_t index = 0; index < contents.size(); ++index) {
      if (!contents[index] || is_transformed_[index] != 0) continue;
      for (const Transform* transform : chain_.transforms) {
        TransformProgress progress{.is_streaming = true};
        if (contents[index]) (*transform)(contents[index], progress);
      }
    }
  }

  static void reserve_copies(CallScheduler::Results& contents, MemoryReservation& memory) {
    std::unordered_set<const char*> seen;
    for (Result<Bytes>& content : contents) {
      if (!content || seen.contains(content->view.data())) continue;
      if (const Status status = memory.resize(memory.size() + content->view.size()); status) {
        seen.insert(content->view.data());
      } else {
        content = forward_error(status);
      }
    }
  }

  // Fails the members beyond the budget. Returns null if no content has memory of its own.
  std::shared_ptr<MemoryReservation> reserve_generated_contents(CallScheduler::Results& contents) const {
    std::shared_ptr<MemoryReservation> memory;
    for (size_t index = 0; index < contents.size(); ++index) {
      if (!contents[index] || !contents[index]->owner || is_transformed_[index] != 0 ||
          is_charged_text(*contents[index]))
        continue;
      if (!memory) memory = std::make_shared<MemoryReservation>(budget_);
      const Status status = memory->resize(memory->size() + contents[index]->view.size());
      if (!status) contents[index] = forward_error(status);
    }
    return memory;
  }

  NodeResources& resources_;  // For the event loop only.
  std::shared_ptr<MemoryBudget> budget_;
  std::shared_ptr<DeviceBudgets> device_budgets_;
  OperationContext context_;
  ByteRange range_;
  std::vector<std::string> relative_path_;
  std::string filter_name_;
  std::shared_ptr<Filter> filter_;
  bool needs_function_ids_ = filter_->needs_function_ids();
  std::shared_ptr<const Members> members_;
  ChildFiles children_;
  MemberCalls calls_;                           // Of all members.
  std::map<uint32_t, Error> undecided_causes_;  // By member index.
  TransformChain chain_;
  CallScheduler::Results contents_;
  EarlyState early_state_;
  bool is_early_map_running_ = false;
  // An element is written by its member's call, and read only after that call has returned a content.
  absl::InlinedVector<uint8_t, 64> is_transformed_;
  uint64_t event_loop_byte_count_ = 0;
  size_t descriptor_failure_count_ = members_->size();  // After the previous round.
  std::atomic<size_t> streamed_count_ = 0;
  std::atomic<bool> has_ended_ = false;  // Stops the streams that are past the deadline.
  std::mutex mutex_;
  std::unordered_map<Digest, Bytes, DigestHash> shared_contents_;
};

}  // namespace

bool needs_search_thread(std::span<const Result<Bytes>> contents, uint64_t max_steps_per_byte) {
  if (max_steps_per_byte == 0) return false;
  uint64_t byte_count = 0;
  for (const Result<Bytes>& content : contents) byte_count += content ? content->view.size() : 0;
  return byte_count * max_steps_per_byte > kMaxEventLoopSearchSteps;
}

DeviceBudgets::DeviceBudgets(const MemoryBudget& budget, uint64_t address_space_bytes)
    : limit_bytes_(budget.get_limit_bytes() / 2) {
  // Each buffer has a thread, whose stack is 16 times as large. Together they take at most a quarter of
  // `ulimit -v`.
  limit_bytes_ = std::min(limit_bytes_, address_space_bytes / 64);
  limit_bytes_ = std::max(limit_bytes_, 4 * kMaxPartBytes);
}

std::shared_ptr<MemoryBudget> DeviceBudgets::get_budget(uint64_t device_id) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<MemoryBudget>& budget = budgets_[device_id];
  if (!budget) budget = std::make_shared<MemoryBudget>("the node server for one file system", limit_bytes_);
  return budget;
}

void start_node_read(NodeResources& resources, const OperationContext& context, ReadOperation&& operation,
                     std::shared_ptr<const std::vector<EntryPointer>> members,
                     std::shared_ptr<Filter> filter) {
  if (!filter->reads_children()) {
    return std::make_shared<NodeRead>(resources, context, std::move(operation), std::move(members),
                                      std::move(filter))
        ->read_all_members();
  }
  std::vector<std::string> relative_path = std::exchange(operation.files.relative_path, {});
  find_process_files(resources, context, std::move(members), std::move(relative_path),
                     [&resources, context, operation = std::move(operation), filter = std::move(filter)](
                         std::vector<EntryPointer> files, ChildFiles children) mutable {
                       std::make_shared<NodeRead>(resources, context, std::move(operation),
                                                  std::make_shared<NodeRead::Members>(std::move(files)),
                                                  filter, std::move(children))
                           ->read_all_members();
                     });
}

}  // namespace tgfs
