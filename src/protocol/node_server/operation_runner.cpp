#include "protocol/node_server/operation_runner.h"

#include <algorithm>

#include "base/common/control_command.h"
#include "base/common/lines.h"
#include "filter/predicate.h"
#include "protocol/node_server/direct_read.h"
#include "protocol/node_server/member_calls.h"
#include "protocol/node_server/node_survey.h"
#include "protocol/node_server/pin_calls.h"
#include "protocol/overlay/layout.h"
#include "protocol/overlay/open_state.h"

namespace tgfs {
namespace {

using Entries = MemberCalls::Entries;

constexpr Duration kReleaseInterval = std::chrono::milliseconds(1500);

// One walk of a path. Walks of one path run in order, so a hung mount holds one thread, not one for each
// walk.
template <typename Value>
class WalkCall final : public CallBatch {
 public:
  WalkCall(uint64_t key, std::function<Result<Value>(Blocking)> walk) : key_(key), walk_(std::move(walk)) {}

  size_t get_count() const override { return 1; }
  uint64_t get_ordering_key(size_t /*index*/) const override { return key_; }

  Result<Bytes> run_call(size_t /*index*/, Blocking blocking) override {
    return walk_(blocking).map([this](Value&& value) {
      value_ = std::move(value);
      return Bytes{};
    });
  }

  Value take_value() { return std::move(value_); }

 private:
  uint64_t key_;
  std::function<Result<Value>(Blocking)> walk_;
  Value value_;
};

template <typename Value, typename Walk, typename Handler>
void run_walk(CallScheduler& scheduler, uint64_t key, TimePoint deadline, Walk walk, Handler on_done) {
  auto call = std::make_shared<WalkCall<Value>>(key, std::move(walk));
  scheduler.run_batch(call, deadline, [call, on_done = std::move(on_done)](CallScheduler::Results results) {
    on_done(results.front().map([&call](const Bytes& /*empty*/) { return call->take_value(); }));
  });
}

tl::unexpected<Error> make_closed_group_error() {
  return make_error(ESTALE, "the group was closed during its open");
}

void add_undecided_match(OpenRecord& record, std::string_view name, const Error& error) {
  const Error cause{error.code == kNotStartedCode ? ETIMEDOUT : error.code,
                    "where= could not be evaluated: " + error.message};
  if (record.undecided.empty() || record.undecided.back().cause != cause)
    record.undecided.push_back({.cause = cause});
  append_name(record.undecided.back().names, name);
}

// A process's files are generated, but an exported directory may have a large file of the same name.
Result<Bytes> read_predicate_file(const std::string& field_name, SuspendedReads& reads, size_t index,
                                  Entry& file, Blocking blocking) {
  constexpr uint64_t kMaxRealFileBytes = uint64_t{64} << 10;
  if (!file.get_size()) return reads.read_file(index, file, {}, blocking, /*needs_function_ids=*/true);
  Result<Bytes> content = file.read({.length = kMaxRealFileBytes + 1}, blocking);
  if (!content) return content;
  if (content->view.size() > kMaxRealFileBytes)
    return make_error(EFBIG, "where reads at most {} bytes of an exported file", kMaxRealFileBytes);
  if (field_name.empty()) return content;
  // The contents of all matches are held at once.
  const auto value = find_field(content->view, field_name);
  return make_bytes(value ? fmt::format("{}: {}\n", field_name, *value) : "");
}

// Keeps the matches that satisfy `predicate`, and moves the other names out of `record.members`.
void apply_predicate(const Predicate& predicate, const CallScheduler::Results& contents, Entries& matches,
                     OpenRecord& record) {
  const Entries candidates = std::exchange(matches, {});
  const uint64_t base = get_claim_base(record.members);
  std::vector<std::optional<uint32_t>> member_indexes(candidates.size());
  size_t index = 0;
  for (const NameRun& run : std::exchange(record.members, {})) {
    for (uint32_t offset = 0; offset < run.count; ++offset, ++index) {
      const bool is_member = contents[index] && predicate.matches(contents[index]->view);
      if (is_member) member_indexes[index] = matches.size();
      if (is_member) matches.push_back(candidates[index]);
      // Invariant: a match whose file could not be read is neither a member nor excluded, so the result is
      // partial.
      if (!contents[index]) {
        add_undecided_match(record, get_name(run, offset), contents[index].error());
        continue;
      }
      append_name(is_member ? record.members : record.excluded, get_name(run, offset));
    }
  }
  record.ranks.claims = renumber_members(record.ranks.claims, base, member_indexes)
                            .build_claims(get_claim_base(record.members));
}

std::string encode_members(NodeId node, const Entries& members, OpenRecord record) {
  record.write_access = get_write_access(members);
  return encode_open_state(node, std::move(record));
}

}  // namespace

OperationRunner::OperationRunner(CallScheduler& scheduler, NodeResources resources, NodeTree tree,
                                 std::shared_ptr<PluginSource> plugins)
    : scheduler_(scheduler),
      resources_(std::move(resources)),
      tree_(std::make_shared<const NodeTree>(std::move(tree))),
      filters_(std::move(plugins)) {}

void OperationRunner::run_operation(const OperationContext& context, LookupOperation operation) {
  using Listing = std::optional<std::vector<ListingEntry>>;
  Result<std::shared_ptr<const Members>> members;
  if (operation.group != 0) members = select_members(operation.group, context.argument);
  if (!members) return resources_.handler.finish_operation(context, forward_error(members));
  const uint64_t key = compute_digest(operation.path + std::string(context.argument)).low + operation.group;
  run_walk<Listing>(
      scheduler_, key, context.deadline,
      [tree = tree_, node = context.node, operation = std::move(operation), members = *members](
          Blocking blocking) { return look_up_path(*tree, node, operation, blocking, members.get()); },
      [this, context](const Result<Listing>& listing) {
        resources_.handler.finish_operation(context, listing.map([](const Listing& entries) {
          return entries ? NodeResult{.state = encode_value(*entries)} : NodeResult{};
        }));
      });
}

void OperationRunner::run_operation(const OperationContext& context, const OpenOperation& operation) {
  const std::string_view path_text = context.argument.empty() ? operation.path : context.argument;
  auto predicate = operation.where.empty() ? Predicate{} : parse_predicate(operation.where);
  if (!predicate) return resources_.handler.finish_operation(context, forward_error(predicate));
  if (surveys_states(operation.survey_kind)) predicate->file_name = kSurveyFileName;
  const ExpansionOptions options{operation.mode, predicate->file_name, operation.memory_use,
                                 operation.lists_names_only, operation.needs_directory};
  using JobNames = std::vector<std::string>;
  const auto list_jobs = [survey_kind = operation.survey_kind](Entry& root, Blocking blocking) {
    return list_job_names(root, survey_kind, blocking);
  };
  if (const auto item = expansions_.find_item(*tree_->root, context.node, path_text, options)) {
    if (auto names = list_jobs(*tree_->root, Blocking::kForbidden))
      return finish_open(context, item, *predicate, std::move(*names));
  }

  auto path = parse_path(path_text);
  if (!path) return resources_.handler.finish_operation(context, forward_error(path));
  const auto item = std::make_shared<ExpansionCache::Item>(
      ExpansionCache::Item{context.node, std::string(path_text), options});
  item->has_stacks = path->components.size() == 4 && has_literal_component(*path, 0, kJobsDirectory) &&
                     !path->components.back().is_selector && is_stack_file_name(path->components.back().text);
  auto walk = [tree = tree_, path = std::move(*path), item, list_jobs](Blocking blocking) {
    return expand_path(*tree, path, item->options, blocking).and_then([&](Expansion&& expansion) {
      if (expansion.job_version != 0) item->job_name = path.components[1].text;
      item->expansion = std::move(expansion);
      return item->expansion.memory->grow(item->path.size()).and_then([&] {
        return list_jobs(*tree->root, blocking);
      });
    });
  };
  const auto placeholder = std::make_shared<Members>();
  groups_[context.number] = {placeholder};
  run_walk<JobNames>(
      scheduler_, compute_digest(operation.path).low, context.deadline, std::move(walk),
      [this, context, item, placeholder, predicate = std::move(*predicate)](Result<JobNames> names) {
        // The operation has ended if the group was closed or replaced meanwhile.
        const auto group = groups_.find(context.number);
        if (group == groups_.end() || group->second.members != placeholder) names = make_closed_group_error();
        if (!names) return resources_.handler.finish_operation(context, forward_error(names));
        expansions_.add_item(item);
        finish_open(context, item, predicate, std::move(*names));
      });
}

void OperationRunner::finish_open(const OperationContext& context, const ExpansionCache::ItemPointer& item,
                                  const Predicate& predicate, std::vector<std::string> job_names) {
  const Expansion& expansion = item->expansion;
  auto& group = (groups_[context.number] = {{item, &expansion.matches}, item->has_stacks}).members;
  if (predicate.file_name.empty() && job_names.empty()) {
    if (item->state.empty()) item->state = encode_members(context.node, *group, expansion.record);
    return resources_.handler.finish_operation(context, NodeResult{.state = item->state});
  }
  OpenRecord record = expansion.record;
  record.ranks.job_names = std::move(job_names);
  const auto send_record = [this, context](const Members& members, OpenRecord& final_record) {
    resources_.handler.finish_operation(
        context, NodeResult{.state = encode_members(context.node, members, std::move(final_record))});
  };
  if (predicate.file_name.empty() || (predicate.matches && expansion.predicate_files.empty()))
    return send_record(*group, record);
  if (!predicate.matches) {
    return find_stopped_members(
        scheduler_, expansion.predicate_files, resources_.environment.get_time(), context.deadline,
        [item, send_record, record = std::move(record)](std::optional<RangeSet> indexes) mutable {
          record.ranks.stopped_indexes = std::move(indexes);
          send_record(item->expansion.matches, record);
        });
  }
  const auto members = std::make_shared<Members>(expansion.matches);
  group = attach_reservation(members, expansion.memory);
  const std::shared_ptr<const Entries> files(item, &expansion.predicate_files);
  const auto calls = std::make_shared<MemberCalls>(files, std::vector<std::string>{},
                                                   std::bind_front(read_predicate_file, predicate.field_name),
                                                   resources_.queries.get_cache());
  auto select_matches = [this, context, members, predicate, send_record,
                         record = std::move(record)](CallScheduler::Results contents) mutable {
    if (!needs_search_thread(contents, predicate.max_steps_per_byte)) {
      apply_predicate(predicate, contents, *members, record);
      return send_record(*members, record);
    }
    using Selection = std::pair<Members, OpenRecord>;
    resources_.filter_jobs.run_job<Selection>(
        "where", context.deadline + kMaxFilterJobWait,
        [predicate, contents = std::move(contents),
         selection = Selection(*members, std::move(record))]() mutable {
          apply_predicate(predicate, contents, selection.first, selection.second);
          return std::move(selection);
        },
        [this, context, members, send_record](Result<Selection> selection) {
          if (!selection) return resources_.handler.finish_operation(context, forward_error(selection));
          *members = std::move(selection->first);
          send_record(*members, selection->second);
        });
  };
  // A stack whose names are missing neither satisfies the predicate nor fails it.
  resources_.queries.run_batch({.node = context.node,
                                .operation_number = context.number,
                                .deadline = context.deadline,
                                .calls = calls,
                                .suspended_reads = MemberCalls::get_suspended_reads(calls),
                                .on_done = std::move(select_matches)});
}

void OperationRunner::run_operation(const OperationContext& context, PinOperation operation) {
  constexpr uint64_t kBytesPerFile = 512;
  auto members = select_members(operation.files.group, context.argument);
  if (!members) return resources_.handler.finish_operation(context, forward_error(members));
  const auto memory =
      reserve_memory(resources_.budget, (*members)->size() * kBytesPerFile, operation.memory_use);
  if (!memory) return resources_.handler.finish_operation(context, forward_error(memory));
  const auto calls = std::make_shared<PinCalls>(std::move(*members), std::move(operation));
  const auto placeholder = std::make_shared<Members>();
  groups_[context.number] = {placeholder};
  scheduler_.run_batch(
      calls, context.deadline,
      [this, context, calls, memory = *memory, placeholder](const CallScheduler::Results& results) {
        const auto group = groups_.find(context.number);
        if (group == groups_.end() || group->second.members != placeholder)
          return resources_.handler.finish_operation(context, make_closed_group_error());
        group->second.members =
            attach_reservation(std::make_shared<Members>(calls->get_files(results)), memory);
        resources_.handler.finish_operation(
            context, NodeResult{.failures = collect_failures(context.node, results, /*is_write=*/false),
                                .state = encode_value(
                                    calls->describe_files(context.node, *group->second.members, results))});
      });
}

void OperationRunner::run_operation(const OperationContext& context, ReadOperation operation) {
  if (operation.previewed_number != 0) {
    if (resources_.queries.preview_batch(operation.previewed_number, context)) return;
    return resources_.handler.finish_operation(context, make_error(ENOENT, "the read has no preview"));
  }
  auto members = select_files(operation.files, context.argument);
  if (!members) return resources_.handler.finish_operation(context, forward_error(members));
  operation.filter.may_read_stacks =
      std::ranges::any_of(**members, [](const EntryPointer& member) { return !member->get_size(); });
  auto filter = filters_.get_filter(operation.filter);
  if (!filter) return resources_.handler.finish_operation(context, forward_error(filter));
  const bool has_stacks = operation.files.file_group == 0 && groups_.at(operation.files.group).has_stacks &&
                          operation.files.relative_path.empty();
  if (has_stacks && were_stacks_at_hand_ &&
      try_direct_read(resources_, context, operation.range, **members, **filter)) {
    return;
  }
  start_node_read(resources_, context, std::move(operation), std::move(*members), std::move(*filter));
  if (has_stacks) were_stacks_at_hand_ = scheduler_.is_idle();
}

void OperationRunner::run_operation(const OperationContext& context, WriteOperation operation) {
  auto members = select_files(operation.files, context.argument);
  if (!members) return resources_.handler.finish_operation(context, forward_error(members));
  operation.request.arrival_time = resources_.environment.get_time();
  // A call that blocks keeps the data beyond the end of the operation.
  const size_t size = operation.request.data.size();
  auto memory = reserve_memory(resources_.budget, size,
                               size <= kMaxSmallWriteBytes ? MemoryUse::kAny : MemoryUse::kRead);
  if (!memory) return resources_.handler.finish_operation(context, forward_error(memory));
  if (is_break_command(operation.request.data) && get_write_access(**members) != WriteAccess::kData)
    return run_break_command(context, std::move(*members), std::move(operation));
  auto calls = std::make_shared<MemberCalls>(std::move(*members), std::move(operation.files.relative_path),
                                             std::move(operation.request));
  scheduler_.run_batch(
      attach_reservation(std::move(calls), std::move(*memory)), context.deadline,
      [this, context](const CallScheduler::Results& results) {
        resources_.handler.finish_operation(
            context, NodeResult{.failures = collect_failures(context.node, results, /*is_write=*/true)});
      });
}

// The only write that needs answers about files.
void OperationRunner::run_break_command(const OperationContext& context,
                                        std::shared_ptr<const Members> members, WriteOperation operation) {
  const auto calls = std::make_shared<MemberCalls>(
      std::move(members), std::move(operation.files.relative_path),
      [request = std::move(operation.request)](SuspendedReads& writes, size_t index, Entry& file,
                                               Blocking blocking) {
        return request.check_expiry().and_then(
            [&] { return writes.write_file(index, file, request, blocking); });
      },
      resources_.queries.get_cache());
  const auto causes = std::make_shared<std::map<size_t, Error>>();
  resources_.queries.run_batch(
      {.node = context.node,
       .operation_number = context.number,
       .deadline = context.deadline,
       .calls = calls,
       .suspended_reads = MemberCalls::get_suspended_reads(calls),
       .on_undecided = [causes](size_t index, const Error& cause) { causes->emplace(index, cause); },
       .on_done =
           [this, context, causes](CallScheduler::Results results) {
             // The breakpoint may be set, perhaps at only some of its addresses.
             for (const auto& [index, cause] : *causes)
               results[index] = make_error(EINPROGRESS, "{}", cause.message);
             resources_.handler.finish_operation(
                 context, NodeResult{.failures = collect_failures(context.node, results, /*is_write=*/true)});
           }});
}

Result<NodeResult> OperationRunner::take_events(const OperationContext& context, MemberFiles files,
                                                EventServer& events) const {
  const auto argument =
      context.argument.empty() ? EventsArgument() : decode_value<EventsArgument>(context.argument);
  if (!argument) return forward_error(argument);
  return select_files(files, argument->selection).map([&](const auto& members) {
    return events.take_events(context, files.file_group != 0 ? files.file_group : files.group, *members,
                              argument->first_lost_operation);
  });
}

Result<std::shared_ptr<const OperationRunner::Members>> OperationRunner::select_members(
    uint64_t group, std::string_view argument) const {
  const auto position = groups_.find(group);
  // Invariant: only an open creates members. Expanding the path again could select a process that started
  // later.
  if (position == groups_.end())
    return make_error(ESTALE, "the node server restarted after the group was opened");
  if (argument.empty()) return position->second.members;
  const auto indexes = decode_value<RangeSet>(argument);
  if (!indexes) return forward_error(indexes);
  const Members& members = *position->second.members;
  if (!RangeSet::from_range(0, members.size()).includes(*indexes)) {
    return make_error(EBADMSG, "a selected index is beyond the node's {} members", members.size());
  }
  auto selected = std::make_shared<Members>();
  indexes->for_each([&](uint64_t index) { selected->push_back(members[index]); });
  return selected;
}

Result<std::shared_ptr<const OperationRunner::Members>> OperationRunner::select_files(
    MemberFiles& files, std::string_view argument) const {
  if (files.file_group == 0 || !groups_.contains(files.group)) return select_members(files.group, argument);
  if (!has_members(files.file_group) || argument == encode_value(RangeSet()))
    return make_error(ESTALE, "the node server missed or refused the open of this file; open it again");
  files.relative_path.clear();
  return select_members(files.file_group, argument);
}

bool OperationRunner::has_members(uint64_t group) const {
  const auto position = groups_.find(group);
  return position != groups_.end() && !position->second.members->empty();
}

void OperationRunner::release_idle_resources(TimePoint now) {
  if (now < next_release_time_) return;
  next_release_time_ = now + kReleaseInterval;
  filters_.stop_idle_plugins(now);
  expansions_.drop_unused_items();
}

void OperationRunner::retain_groups(const RangeSet& open_groups) {
  std::erase_if(groups_, [&open_groups](const auto& entry) { return !open_groups.contains(entry.first); });
}

}  // namespace tgfs
