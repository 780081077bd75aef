// The open groups of a front end: checks each call, and runs the operations of one group one at a time.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "filter/factory.h"
#include "protocol/front_end/call_batches.h"
#include "protocol/front_end/event_subscription.h"
#include "protocol/front_end/group_service.h"
#include "protocol/front_end/member_operations.h"
#include "protocol/front_end/open_operation.h"
#include "protocol/front_end/operation_queue.h"
#include "protocol/front_end/path_lookup.h"
#include "protocol/front_end/write_fence.h"
#include "protocol/front_end/write_window.h"

namespace tgfs {

class GroupManager final : public GroupService {
 public:
  GroupManager(Environment& environment, Coordinator& coordinator, std::shared_ptr<PluginSource> plugins,
               std::shared_ptr<MemoryBudget> budget, ParallelRunner run_tasks, const LoadLimits& limits);

  const std::shared_ptr<MemoryBudget>& get_budget() override { return resources_.budget; }
  void check_options(const GroupOptions& options, Callback<void> on_done) override;

  void stat_path(const Path& path, Callback<FileStatus> on_done) override;
  void list_directory(const Path& path, Callback<Listing> on_done) override;
  void open_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) override;
  Result<GroupHandle> open_subgroup(GroupHandle parent, const Path& path, OpenMode mode) override;
  void pin_files(GroupHandle subgroup, OpenMode mode, bool is_group,
                 Callback<std::optional<Error>> on_done) override;
  void stat_member_path(GroupHandle parent, const Path& path, Callback<FileStatus> on_done) override;
  void list_member_directory(GroupHandle parent, const Path& path, Callback<Listing> on_done) override;
  bool is_control_group(GroupHandle handle) override { return handles_.at(handle).is_control; }
  void abandon_reads(GroupHandle handle) override {
    *handles_.at(handle).has_abandoned_reads = true;
    queues_.abandon_reads(handles_.at(handle).queue, handle);
    if (const auto events = subscriptions_.find(handle); events != subscriptions_.end())
      events->second.cancel_read();
  }
  Duration get_timeout(GroupHandle handle) override { return handles_.at(handle).path.options.timeout; }
  void set_write_wait(GroupHandle handle, Duration duration) override {
    handles_.at(handle).write_wait = duration;
  }
  void set_read_delay(GroupHandle handle, Duration delay) override {
    first_reads_.set_read_delay(handle, delay);
  }
  void set_write_tag(GroupHandle handle, const WriteTag& tag) override {
    handles_.at(handle).write_tag = tag;
  }
  void set_write_expiry(GroupHandle handle, std::shared_ptr<const TimePoint> expiry) override {
    handles_.at(handle).write_expiry = std::move(expiry);
  }
  void close_group(GroupHandle handle) override;
  std::string format_members(GroupHandle handle) override;
  bool has_lost_member(GroupHandle handle) override {
    return !(handles_.at(handle).membership->nodes & coordinator_.get_roster().get_failed_daemons()).empty();
  }
  Undecided get_undecided(GroupHandle handle) override { return handles_.at(handle).membership->undecided; }
  JobSurvey get_survey(GroupHandle handle) override { return handles_.at(handle).membership->survey; }
  std::string format_nodes(GroupHandle handle, const NameSet& members) override;
  void guess_jobs(Callback<Listing> on_done) override;
  void read_group(GroupHandle handle, Callback<Report> on_done) override;
  void read_events(GroupHandle handle, std::string_view cursor, Callback<EventResult> on_done) override;
  void read_file(GroupHandle handle, const ByteRange& range, Callback<FileContent> on_done) override;
  void write_group(GroupHandle handle, WriteRequest request, Callback<Report> on_done) override;
  uint64_t allocate_operation_number() override { return coordinator_.allocate_operation_number(); }
  Report render_unknown_report(GroupHandle handle) override;
  uint32_t resume_lineage(std::shared_ptr<StateJournal> journal) override;
  std::string save_group(GroupHandle handle) override;
  Result<GroupHandle> restore_group(std::string_view bytes, const GroupOptions& options) override;
  void allow_restore(GroupHandle handle) override { handles_.at(handle).may_be_restored = true; }
  void set_client_key(GroupHandle handle, uint64_t client_key) override {
    handles_.at(handle).client_key = client_key;
  }
  void close_unclaimed_groups(uint64_t client_key) override;

  void stop_idle_plugins() { filters_.stop_idle_plugins(coordinator_.get_time()); }
  Counters get_counters() const;

 private:
  struct OpenHandle {
    MemberFiles files;
    std::shared_ptr<const Membership> membership;
    Path path;                                        // From the namespace's root to the members' files.
    std::shared_ptr<const MemoryReservation> memory;  // Counts `membership`, and is shared with it.
    SharedReservation own_memory;  // Counts this handle, or the operation that has this copy of it.
    OperationQueues::QueueId queue = 0;
    bool is_control = false;  // Its only writable files are `ctl` files.
    bool is_name = false;     // Opened with OpenMode::kName.
    TimePoint open_deadline;  // The end of the open's timeout.
    Duration write_wait{};
    WriteTag write_tag;
    std::shared_ptr<const TimePoint> write_expiry;
    uint64_t client_key = 0;
    uint64_t upload_size = 0;  // The SIZE in the first line of an upload, or 0 if unknown.
    uint32_t owner_count = 1;
    bool may_be_restored = false;
    bool is_restored = false;
    std::shared_ptr<bool> has_abandoned_reads;
  };

  struct SharedOpen {
    OpenHandle handle;
    std::shared_ptr<FirstRead> first_read;
  };

  struct ReadCall {
    ReadParameters parameters;
    GroupOptions options;
    TimePoint render_deadline;
    TimePoint call_time;
  };

  using OpenBatches = CallBatches<Path, SharedOpen>;
  using ReadBatches = CallBatches<ReadCall, Report>;

  // These are in group_admission.cpp.
  AdmissionRequest make_admission_request(const Path& path, bool is_lookup);
  void submit_open(const Path& path, Callback<SharedOpen> on_done);
  void run_open_batch(const Result<AdmissionControl::Ticket>& ticket, std::vector<OpenBatches::Call> calls);
  void finish_batched_open(const Result<SharedOpen>& open, const OpenBatches::Call& call);
  void submit_read(const Path& path, ReadCall read, const std::optional<SharedCall>& shared_call,
                   Callback<Report> on_done);
  void run_read_batch(const Result<AdmissionControl::Ticket>& ticket, std::vector<ReadBatches::Call> calls);
  void finish_batched_read(ReadBatches::Call call, std::vector<PartialResult> known_results,
                           const std::function<void()>& on_end);

  // Checks all but what only a plug-in can tell.
  Result<std::shared_ptr<Filter>> get_checked_filter(const GroupOptions& options);
  // Runs `start` with `path` if its options are valid, and deducts the time of the check from its timeout.
  template <typename Value, typename Starter>
  void start_checked(const Path& path, Callback<Value> on_done, Starter start);
  // As `start_checked`, and after the admission.
  template <typename Value>
  void start_lookup(const Path& path, Callback<Value> on_done,
                    void (PathLookup::*start)(const Path&, Callback<Value>));
  void open_checked_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done);
  void run_open(const Path& path, OpenMode mode, bool is_batch, Callback<SharedOpen> on_done);
  void render_first_read(const Path& path, const std::shared_ptr<FirstRead>& read);
  void complete_first_read(const ReadParameters& parameters, const GroupOptions& options);
  void run_read(const ReadParameters& parameters, const GroupOptions& options, TimePoint render_deadline,
                const Callback<Report>& on_done);
  Result<GroupHandle> add_opened_group(const SharedOpen& open, MemoryUse use, uint64_t ended_write_count);
  Result<std::shared_ptr<const Membership>> select_subgroup(GroupHandle parent, const Path& path) const;
  // Runs `start` with the members of `parent` that `path` selects.
  template <typename Value, typename Starter>
  void start_member_lookup(GroupHandle parent, const Path& path, Callback<Value> on_done, Starter start);
  Result<OpenHandle> prepare_operation(GroupHandle handle) const;
  // Takes over a reference to the queue of `handle`.
  Result<GroupHandle> add_handle(OpenHandle handle, MemoryUse use);
  ReadParameters prepare_read(GroupHandle id, const OpenHandle& handle,
                              const std::shared_ptr<Filter>& filter);
  void enqueue_read(GroupHandle id, const OpenHandle& handle, const ReadParameters& parameters,
                    Callback<Report> on_done);
  void record_lineage();
  void inherit_handles();
  void inherit_handle(GroupHandle id, OpenHandle handle, LeaseOwner lease_owner);

  Coordinator& coordinator_;
  FilterFactory filters_;
  ReadResources resources_;
  // For the members of a `ctl` group that are too many for the reserve of the budget.
  std::shared_ptr<MemoryBudget> control_budget_;
  JobHistory job_history_;
  JobLocator locator_;
  PathLookup lookup_;
  AdmissionControl admission_;
  OpenBatches open_batches_;
  ReadBatches read_batches_;
  TripDurations trip_durations_;
  SharedTrips<SharedOpen> shared_opens_;
  SharedTrips<Report> shared_reads_;
  OperationQueues queues_;
  WriteWindow write_window_;
  WriteFence write_fence_{coordinator_};
  FirstReads first_reads_;
  std::map<GroupHandle, OpenHandle> handles_;
  std::map<GroupHandle, EventSubscription> subscriptions_;
  GroupHandle next_handle_ = 1;
  std::shared_ptr<StateJournal> journal_ = std::make_shared<StateJournal>();
  std::set<GroupHandle> unclaimed_handles_;  // Of earlier front ends. They have no membership yet.
  uint64_t recorded_daemon_count_ = UINT64_MAX;
};

}  // namespace tgfs
