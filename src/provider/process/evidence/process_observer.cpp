#include "provider/process/evidence/process_observer.h"

#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <thread>

#include "base/common/descriptor_shortage.h"
#include "provider/process/stop_table.h"
#include "provider/symbols/queried_rules.h"

namespace tgfs::process {
namespace {

using evidence::Activity;
using evidence::HiddenWaker;
using evidence::Volume;
using evidence::WaitKind;

constexpr size_t kLoopSampleCount = 32;
constexpr size_t kCallSampleCount = 4;
constexpr Duration kSampleGap = std::chrono::microseconds(100);
// In one read. It does not limit the samples that a result needs.
constexpr Duration kMaxSamplingTime = std::chrono::milliseconds(160);
// Of the rounds that are in progress at once. Captures take this much for each thread with a deep stack.
constexpr uint64_t kMaxSamplingBytes = 48 << 20;
constexpr uint64_t kThreadCaptureBytes = 160 << 10;
constexpr size_t kMaxUndelayedThreadCount = 8;
constexpr Duration kMaxSamplingDelay = std::chrono::seconds(2);
// The allocator of a runtime changes fewer pages than this without any progress.
constexpr size_t kMinComputedPageCount = 8;
constexpr size_t kMinRuntimePageCount = 64;
constexpr uint32_t kMinRewriteRoundCount = 3;
constexpr uint32_t kMinWordChangeCount = 3;
constexpr size_t kMaxFileCount = 64;  // Whose offsets are read.
// Short-lived threads and children compute if they use this part of one CPU. A monitor's commands use less.
constexpr int kMinExitedCpuPercent = 10;
constexpr uint32_t kMinReapingRoundCount = 2;
// Name lookups, metrics and probes send datagrams less often.
constexpr Duration kMaxDatagramInterval = std::chrono::milliseconds(50);
// A process that runs kernels through CUDA or HIP has one of them open.
constexpr std::array kDeviceFiles{"/dev/nvidia-uvm", "/dev/kfd"};

ThreadCounters read_thread_counters(const Process& process, pid_t thread_id) {
  const std::string io = process.read_thread_file(thread_id, "io").value_or("");
  const auto get_number = [&](std::string_view name) {
    return parse_leading_number(find_field(io, name).value_or(""));
  };
  const ThreadStatus status = read_thread_status(process, thread_id).value_or(ThreadStatus());
  return {read_scheduler_counters(process, thread_id),
          status.sleep_count,
          get_number("rchar"),
          get_number("wchar"),
          get_number("read_bytes") + get_number("write_bytes"),
          get_number("syscr") + get_number("syscw"),
          status.caught_signals,
          status.state == 'D' &&
              process.read_thread_file(thread_id, "wchan").value_or("").starts_with("balance_dirty_pages")};
}

// Returns nothing if the time of a thread is unknown, or known only in ticks.
std::optional<Duration> sum_thread_cpu_times(const Process& process) {
  const auto thread_ids = process.list_threads();
  if (!thread_ids) return std::nullopt;
  Duration sum{};
  for (const pid_t thread_id : *thread_ids) {
    const SchedulerCounters counters = read_scheduler_counters(process, thread_id);
    if (counters.run_count == 0) return std::nullopt;
    sum += counters.cpu_time;
  }
  return sum;
}

// Whether one of `pids`, the content of a `children` file, or a descendant sleeps without having a child.
bool contains_idle_process(std::string_view pids) {
  return std::ranges::any_of(split_fields(pids, ' '), [](std::string_view field) {
    const auto process = Process::open(parse_unsigned<pid_t>(field).value_or(0));
    if (!process) return process.error().code != ESRCH;
    const auto is_sleeping = [&] {
      const auto stat = (*process)->read_stat();
      return stat && stat->state != 'R' && stat->state != 'D' && !stat->is_exiting;
    };
    if (!is_sleeping()) return false;
    const std::string children = (*process)->read_thread_file((*process)->get_pid(), "children").value_or("");
    // The process may have reaped its child since the first read of its state.
    return children.empty() ? is_sleeping() : contains_idle_process(children);
  });
}

// Runtimes handle SIGXCPU in every process, so the handler alone shows no timer.
bool handles_cpu_limit(const Process& process) {
  rlimit limit{};
  return prlimit(process.get_pid(), RLIMIT_CPU, nullptr, &limit) == 0 && limit.rlim_cur < limit.rlim_max &&
         (read_thread_status(process, process.get_pid()).value_or(ThreadStatus()).caught_signals &
          get_signal_bit(SIGXCPU)) != 0;
}

bool is_stopped_by_leases(const Process& process) {
  if (process.read_stat().value_or(ProcessStat()).state != 'T') return false;
  const auto row = apply_table_request(process, process.get_key(), {.is_dry_run = true});
  return row && !row->previous_entry.holders.empty() && row->previous_entry.phase != StopPhase::kForeign &&
         std::ranges::all_of(row->previous_entry.holders, &StopHolder::is_lease);
}

// Waits until the rounds that other workers have in progress leave room for `thread_count` further threads. A
// round can block on its process, so the wait has a timeout.
std::unique_ptr<MemoryReservation> reserve_sampling_memory(size_t thread_count, TimePoint deadline) {
  static const auto budget = std::make_shared<MemoryBudget>("the samples", kMaxSamplingBytes);
  auto reservation = std::make_unique<MemoryReservation>(budget);
  const uint64_t byte_count = std::min(thread_count * kThreadCaptureBytes, kMaxSamplingBytes / 2);
  const TimePoint end_time = Clock::now() + std::min((deadline - Clock::now()) / 3, kMaxSamplingDelay);
  while (thread_count > kMaxUndelayedThreadCount && !reservation->resize(byte_count) &&
         Clock::now() < end_time)
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  reservation->force_size(byte_count);
  return reservation;
}

// Whether a thread of a library only waits until another thread gives it work.
bool is_idle_worker(const evidence::Thread& thread) {
  // One that spins has no system call.
  return thread.wait.kind == WaitKind::kCondition && !thread.wait.timeout_ms &&
         thread.hidden_waker == HiddenWaker::kNone &&
         (thread.activity == Activity::kIdle || thread.wait.system_call.empty());
}

}  // namespace

Status ProcessObserver::start_round(const Process& process, const EvidenceSources& sources,
                                    QueryContext& queries) {
  commit_samples();
  if (Status status = observe_threads(process, sources, queries); !status) {
    for (auto& [thread_id, observed] : threads_) observed.pending_samples.clear();
    std::erase_if(threads_, [](const auto& entry) { return entry.second.tracker.count_bytes() == 0; });
    sampling_memory_.reset();
    return status;
  }
  if (round_count_++ == 0) first_round_time_ = sources.read_time;
  duration_ = sources.read_time - first_round_time_;
  count_descriptor_bytes(sources);
  count_datagrams(process, sources);
  count_exited_work(process);

  if (!reservation_)
    reservation_ = std::make_unique<MemoryReservation>(get_process_budget(), MemoryUse::kRead);
  // Samples take several times the memory of their history, and stay only while their names are missing. The
  // answers are cached, so after a failure the next round needs only the history.
  name_samples(queries);
  Status status = reservation_->resize(count_bytes());
  sampling_memory_.reset();
  if (!status) *this = ProcessObserver(is_child_, later_round_count_);
  return status;
}

size_t ProcessObserver::count_bytes() const {
  size_t byte_count = pages_ ? pages_->count_bytes() : 0;
  for (const auto& [thread_id, observed] : threads_) {
    byte_count += sizeof(observed) + observed.tracker.count_bytes();
    for (const ThreadSample& sample : observed.pending_samples) byte_count += sample.count_bytes();
  }
  return byte_count;
}

// An unread counter or system call would look like a thread that has run.
Status ProcessObserver::observe_threads(const Process& process, const EvidenceSources& sources,
                                        QueryContext& queries) {
  const uint64_t shortage_count = descriptor_shortage_count;
  if (is_asleep(process)) {
    for (auto& [thread_id, observed] : threads_) observed.tracker.add_idle_round();
  } else if (Status status = sample_process(process, sources, queries); !status) {
    return status;
  }
  has_only_leases_ = is_stopped_by_leases(process);
  if (descriptor_shortage_count == shortage_count) return {};
  return make_error(EMFILE, "the node server lacks descriptors to observe the process; raise `ulimit -Hn`");
}

void ProcessObserver::count_descriptor_bytes(const EvidenceSources& sources) {
  std::map<std::string, uint64_t> byte_counts;
  size_t file_count = 0;
  const std::set<std::string> earlier_addresses = std::exchange(connecting_addresses_, {});
  for (const auto& [link, descriptor] : descriptors_) {
    if (link.starts_with("socket:")) {
      const auto sockets = sources.get_sockets();
      const auto socket = sockets->find(link);
      if (socket == sockets->end()) continue;
      byte_counts[link] = socket->second.byte_count;
      if (socket->second.is_connecting) connecting_addresses_.insert(socket->second.peer_address);
      // TCP retransmits these bytes during an outage, and their arrival may end a wait of the peer.
      if (socket->second.has_unacknowledged_data && round_count_ > 1) ++moved_byte_count_;
    } else if (link.starts_with('/') && descriptor.number > STDERR_FILENO && file_count++ < kMaxFileCount) {
      // /proc/PID/io does not count `splice`. A loop that rereads a file returns to the offset 0.
      const std::string text = read_file(descriptor.get_path("fdinfo")).value_or("");
      if (const uint64_t offset = parse_leading_number(find_field(text, "pos").value_or("")))
        byte_counts[link] = offset;
    }
  }
  for (const auto& [link, previous_count] : std::exchange(descriptor_byte_counts_, byte_counts))
    moved_byte_count_ += std::max(byte_counts[link], previous_count) - previous_count;
  const auto address = std::ranges::find_first_of(connecting_addresses_, earlier_addresses);
  unanswered_address_ = address == connecting_addresses_.end() ? "" : *address;
}

void ProcessObserver::count_datagrams(const Process& process, const EvidenceSources& sources) {
  const ThreadTracker& tracker = threads_.at(main_thread_id_).tracker;
  if (!tracker.has_run() || tracker.is_in_call() || tracker.has_polled()) return;
  const bool has_udp_socket = std::ranges::any_of(descriptors_, [&](const auto& entry) {
    return entry.first.starts_with("socket:") && !sources.get_sockets()->contains(entry.first) &&
           is_udp_socket(entry.second.get_path("fd"));
  });
  const std::optional<uint64_t> count = has_udp_socket ? read_sent_datagram_count(process) : std::nullopt;
  if (!count) return;
  if (!first_datagram_count_) first_datagram_count_ = count;
  datagram_count_ = *count - *first_datagram_count_;
}

void ProcessObserver::count_exited_work(const Process& process) {
  const auto stat = process.read_stat();
  // Live threads may run meanwhile, so two sums bound their part of the total.
  const auto min_live_time = sum_thread_cpu_times(process);
  clockid_t clock = 0;
  timespec time{};
  if (!stat || clock_getcpuclockid(process.get_pid(), &clock) != 0 || clock_gettime(clock, &time) != 0)
    return;
  const auto max_live_time = sum_thread_cpu_times(process);
  if (std::exchange(child_fault_count_, stat->child_page_fault_count) < stat->child_page_fault_count)
    ++reaping_round_count_;
  const auto children = process.read_thread_file(process.get_pid(), "children");
  has_idle_descendant_ = has_idle_descendant_ || !children || contains_idle_process(*children);
  const uint64_t written_count =
      parse_leading_number(find_field(process.read_file("io").value_or(""), "wchar").value_or(""));
  first_written_byte_count_ = std::min(first_written_byte_count_, written_count);
  written_byte_count_ = written_count - first_written_byte_count_;
  if (!min_live_time || !max_live_time) return;
  const Duration total_time = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec) +
                              std::chrono::milliseconds(stat->child_cpu_ticks * 1000 / sysconf(_SC_CLK_TCK));
  first_exited_cpu_time_ = std::min(first_exited_cpu_time_, total_time - *min_live_time);
  exited_cpu_time_ = std::max(exited_cpu_time_, total_time - *max_live_time - first_exited_cpu_time_);
}

bool ProcessObserver::is_asleep(const Process& process) const {
  return round_count_ > 0 && std::ranges::all_of(threads_, [&](const auto& entry) {
           return entry.second.tracker.is_unchanged(read_scheduler_counters(process, entry.first));
         });
}

Status ProcessObserver::sample_process(const Process& process, const EvidenceSources& sources,
                                       QueryContext& queries) {
  auto address_space = open_address_space(process, sources.modules);
  if (!address_space) return forward_error(address_space);
  symbols::QueriedRules rules(queries);
  address_space->set_file_rule_source(&rules);
  RemoteMemory& memory = address_space->get_memory();
  RangeSet later_addresses;
  ThreadSampler sampler(process, *address_space, sources, pages_ ? later_addresses : thread_addresses_);
  has_interpreter_ = sampler.find_interpreter() != nullptr;
  // The kernel shows neither whether a POSIX timer is armed, nor when it expires. Without
  // CONFIG_CHECKPOINT_RESTORE, only the handler or the thread that a timer needs is visible.
  has_timer_ = !process.read_file("timers").value_or("").empty() || handles_cpu_limit(process);
  sampling_memory_ = reserve_sampling_memory(sampler.get_thread_ids().size(), queries.get_times().deadline);
  // Before the samples, whose stops the threads take a while to return from.
  for (const pid_t thread_id : sampler.get_thread_ids()) {
    has_new_thread_ |= round_count_ > 0 && !threads_.contains(thread_id);
    threads_[thread_id].pending_counters = read_thread_counters(process, thread_id);
  }
  auto samples = sampler.sample_threads(queries.get_times().deadline);
  if (!samples) return forward_error(samples);
  main_thread_id_ = samples->front().thread_id;
  // The memory of a process that never runs does not change.
  const bool has_run = round_count_ > 0 || samples->front().wait.kind == WaitKind::kNone;
  for (ThreadSample& sample : *samples) {
    name_frames(sample, queries);
    threads_[sample.thread_id].pending_samples.push_back(std::move(sample));
  }
  std::erase_if(threads_, [](const auto& entry) { return entry.second.pending_samples.empty(); });

  sampling_memory_->force_size(count_bytes());

  // Once the main thread advances, more evidence would only slow it.
  if (describe_thread(threads_[main_thread_id_]).activity == Activity::kAdvances) return {};
  const TimePoint deadline = Clock::now() + (queries.get_times().deadline - Clock::now()) / 3;
  for (auto& [thread_id, observed] : threads_)
    take_more_samples(sampler, observed, sources.read_time, deadline);
  if (pages_) pages_->add_round(memory);
  if (!pages_ && has_run) pages_.emplace(memory, list_writable_memory(process, thread_addresses_));
  descriptors_ = list_descriptors(main_thread_id_);
  return {};
}

evidence::Evidence ProcessObserver::finish_round(QueryContext& queries) {
  name_samples(queries);
  if (reservation_) reservation_->force_size(count_bytes());
  return describe_process();
}

void ProcessObserver::name_samples(QueryContext& queries) {
  for (auto& [thread_id, observed] : threads_) {
    for (ThreadSample& sample : observed.pending_samples) name_frames(sample, queries);
  }
  if (!queries.has_missing_answers() || queries.has_expired()) commit_samples();
}

void ProcessObserver::commit_samples() {
  for (auto& [thread_id, observed] : threads_) {
    if (observed.pending_samples.empty()) continue;
    observed.tracker.add_round(round_count_ - 1, std::exchange(observed.pending_samples, {}),
                               observed.pending_counters);
  }
}

void ProcessObserver::take_more_samples(ThreadSampler& sampler, ObservedThread& observed, TimePoint read_time,
                                        TimePoint deadline) {
  std::vector<ThreadSample>& samples = observed.pending_samples;
  const bool is_in_call = evidence::find_waiting_call(samples.front().lines) ||
                          (observed.tracker.has_polled() && !describe_thread(observed).is_busy);
  const size_t max_count = is_in_call ? kCallSampleCount : kLoopSampleCount;
  // A verdict needs a number of samples, however long they take on a slow or saturated host.
  const bool is_decisive = samples.front().thread_id == main_thread_id_ || is_alone(observed);
  const size_t min_count = is_decisive && round_count_ > 0 ? max_count / later_round_count_ : 0;
  // Further samples of one sleep would be equal.
  while (samples.size() < max_count &&
         (samples.back().wait.kind == WaitKind::kNone || samples.back().wait.timeout_ms == 1) &&
         Clock::now() < (samples.size() < min_count ? deadline : read_time + kMaxSamplingTime)) {
    std::this_thread::sleep_for(kSampleGap);
    auto threads = sampler.sample_threads(deadline, samples.front().thread_id);
    if (!threads) return;
    samples.push_back(std::move(threads->front()));
  }
}

bool ProcessObserver::is_alone(const ObservedThread& observed) const {
  return std::ranges::none_of(threads_, [&](const auto& entry) {
    const ThreadTracker& tracker = entry.second.tracker;
    return &entry.second != &observed && tracker.has_run() && !tracker.is_library_thread();
  });
}

bool ProcessObserver::has_other_active_thread(const ObservedThread& observed) const {
  return std::ranges::any_of(threads_, [&](const auto& entry) {
    const ThreadTracker& tracker = entry.second.tracker;
    return &entry.second != &observed && tracker.has_run() && !tracker.is_mpi_service();
  });
}

evidence::Thread ProcessObserver::describe_thread(const ObservedThread& observed) const {
  const ThreadTracker& tracker = observed.tracker;
  const bool is_main = &observed == &threads_.at(main_thread_id_);
  ThreadContext context{.is_main = is_main && !is_child_, .is_alone = is_alone(observed)};
  const bool owns_pages =
      pages_ && context.is_alone && tracker.has_run() && (is_main || !tracker.is_library_thread());
  // An interpreter changes its heap without any progress, and its variables are in the samples.
  const bool owns_words =
      owns_pages && (!has_interpreter_ || (!tracker.is_interpreting() && !has_other_active_thread(observed)));
  if (owns_words) context.global_counters = pages_->global_values.list_counters(kMinWordChangeCount);
  evidence::Thread thread = tracker.describe_thread(context);
  if (!pages_ || thread.activity == Activity::kUnknown) return thread;

  const size_t min_page_count = has_interpreter_ ? kMinRuntimePageCount : kMinComputedPageCount;
  if ((thread.is_busy || (owns_pages && !tracker.is_in_call())) &&
      (pages_->computed_page_count >= min_page_count || pages_->rewrite_round_count >= kMinRewriteRoundCount))
    thread.activity = Activity::kAdvances;
  // Samples in one call do not show that the call computes, or that a network adapter fills its buffer.
  if (owns_pages && tracker.is_in_call() && pages_->changed_page_count >= kMinComputedPageCount) {
    const bool is_bulk =
        pages_->changed_page_count >= kMinRuntimePageCount || (owns_words && pages_->growth_round_count > 1);
    thread.moved_data = std::max(thread.moved_data, is_bulk ? Volume::kBulk : Volume::kLittle);
  }
  if (!owns_words) return thread;
  // A communication library counts its polls on the heap.
  const bool owns_heap = !tracker.is_in_call() && !tracker.has_polled();
  const bool has_results =
      pages_->global_values.get_change(kMinWordChangeCount) == Change::kValues ||
      (owns_heap && pages_->heap_values.get_change(kMinWordChangeCount) == Change::kValues);
  const bool searches =
      thread.is_busy && owns_heap && pages_->new_state_count > kMinWordChangeCount &&
      pages_->global_values.count_irregular_words() + pages_->heap_values.count_irregular_words() > 1;
  const bool counts_calls = tracker.is_in_call() && !context.global_counters.empty();
  if (tracker.is_in_call() && pages_->has_changed_globals)
    thread.activity = std::max(thread.activity, Activity::kChanges);
  if (has_results || searches || counts_calls) thread.activity = Activity::kAdvances;
  return thread;
}

evidence::Evidence ProcessObserver::describe_process() const {
  evidence::Evidence evidence{.unanswered_address = unanswered_address_};
  if (round_count_ == 0) return evidence;
  std::set<int64_t> awaited_indexes;
  std::set<uint32_t> service_indexes;
  for (const auto& [thread_id, observed] : threads_) {
    const evidence::Thread& thread = evidence.threads.emplace_back(describe_thread(observed));
    if (thread.wait.peer.kind == evidence::Peer::Kind::kThread)
      awaited_indexes.insert(thread.wait.peer.number);
    if (observed.tracker.is_mpi_service()) service_indexes.insert(thread.index);
  }
  std::ranges::sort(evidence.threads, {}, &evidence::Thread::index);
  awaited_indexes.insert(evidence.threads.front().index);
  bool has_hidden_thread = has_new_thread_ || (exited_cpu_time_ > Duration() && reaping_round_count_ == 0);
  std::erase_if(evidence.threads, [&](const evidence::Thread& thread) {
    const bool is_working = (thread.is_busy && thread.activity != Activity::kRepeats) ||
                            thread.moved_data == Volume::kBulk || thread.wait.kind == WaitKind::kFile;
    // Such as a `threading.Timer` or the worker of a pool, which has only frames of the standard library.
    const bool runs_python =
        !is_idle_worker(thread) && std::ranges::any_of(thread.frames, evidence::is_python_frame);
    if (!thread.is_library_thread || awaited_indexes.contains(thread.index) || is_working || runs_python)
      return false;
    has_hidden_thread |= !is_idle_worker(thread) && !service_indexes.contains(thread.index);
    return true;
  });
  if (has_timer_ || has_hidden_thread)
    evidence.threads.front().hidden_waker = has_timer_ ? HiddenWaker::kTimer : HiddenWaker::kThread;
  // Only a timer can end a stop.
  if (std::ranges::any_of(kDeviceFiles, [&](const char* path) { return descriptors_.contains(path); }) &&
      !(has_timer_ && evidence.threads.front().wait.kind == WaitKind::kStopped))
    evidence.threads.front().hidden_waker = HiddenWaker::kDevice;
  if (has_only_leases_) evidence.threads.front().hidden_waker = HiddenWaker::kLease;

  const ObservedThread& main_thread = threads_.at(main_thread_id_);
  evidence.threads.front().may_send_datagrams =
      datagram_count_ > static_cast<uint64_t>(duration_ / kMaxDatagramInterval) &&
      2 * datagram_count_ >= main_thread.tracker.get_wake_count();
  if (reaping_round_count_ > 0 || has_new_thread_ || exited_cpu_time_ > Duration()) {
    // The times of children are known in ticks of 10 ms.
    const Duration min_time =
        std::max<Duration>(duration_ * kMinExitedCpuPercent / 100, std::chrono::milliseconds(50));
    const bool has_written =
        classify_volume(written_byte_count_ / kBackgroundByteWeight, duration_) == Volume::kBulk;
    // Only the load of the host limits the CPU time of consecutive commands that never sleep.
    const bool runs_commands = reaping_round_count_ >= std::max(kMinReapingRoundCount, round_count_ / 4) &&
                               !has_idle_descendant_ && main_thread.tracker.awaits_only_children() &&
                               is_alone(main_thread);
    evidence.unlisted_work =
        exited_cpu_time_ >= min_time || has_written || runs_commands ? Volume::kBulk : Volume::kLittle;
  }

  // Another thread's messages are no evidence about the main thread.
  if (pages_ && pages_->has_shared_change && main_thread.tracker.has_run())
    evidence.traffic =
        pages_->shared_round_count > 1 && is_alone(main_thread) ? Volume::kBulk : Volume::kLittle;
  const uint64_t weight = is_child_ || has_other_active_thread(main_thread) ? kBackgroundByteWeight : 1;
  evidence.traffic =
      std::max(evidence.traffic, classify_volume((moved_byte_count_ + weight - 1) / weight, duration_));
  return evidence;
}

}  // namespace tgfs::process
