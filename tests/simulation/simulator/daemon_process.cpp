#include "simulator/daemon_process.h"

#include <ctime>

#include "simulator/message_description.h"

namespace tgfs::simulation {
namespace {

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Error get_link_error(Packet::Kind kind) {
  if (kind == Packet::Kind::kRefusal) return {ECONNREFUSED, "connection refused"};
  if (kind == Packet::Kind::kNoRoute) return {ENETUNREACH, "network is unreachable"};
  if (kind == Packet::Kind::kNoDescriptor) return {EMFILE, "too many open files"};
  return {ECONNRESET, "connection reset"};
}

}  // namespace

void DaemonProcess::start(std::unique_ptr<StateMachine> state_machine) {
  state_machine_ = std::move(state_machine);
  run_task([this] { state_machine_->advance_time(); });
}

void DaemonProcess::crash(bool should_notify_peers) {
  scheduler_.print_trace("host {} crashes", host_);
  terminate(/*should_flush=*/false, should_notify_peers);
}

void DaemonProcess::pause() {
  scheduler_.print_trace("host {} pauses", host_);
  is_paused_ = true;
  ++pause_count_;
}

void DaemonProcess::resume() {
  scheduler_.print_trace("host {} resumes", host_);
  is_paused_ = false;
  network_.deliver_unread(*this);
  for (const auto& task : std::exchange(paused_tasks_, {})) run_task(task);
}

void DaemonProcess::reset_random_link() {
  if (links_.empty()) return;
  const Socket& socket = std::next(links_.begin(), scheduler_.draw_below(links_.size()))->second.socket;
  scheduler_.print_trace("reset link {} -> {}", host_, socket.get_peer()->host);
  network_.reset_connection(socket);
}

void DaemonProcess::run_task(const std::function<void()>& task) {
  if (!is_alive()) return;
  if (is_paused_) return paused_tasks_.push_back(task);
  if (is_measuring_cpu_time_) usage_.cpu_time -= get_thread_cpu_time();
  task();
  if (is_measuring_cpu_time_) usage_.cpu_time += get_thread_cpu_time();
}

LinkId DaemonProcess::add_socket(const Socket& socket, bool is_announced) {
  socket->link = ++last_link_;
  links_.emplace(last_link_, Link{socket, is_announced});
  ++usage_.new_link_count;
  if (!is_announced) ++usage_.accepted_link_count;
  usage_.max_link_count = std::max<uint64_t>(usage_.max_link_count, links_.size());
  return last_link_;
}

void DaemonProcess::receive_packet(const Socket& socket, const Packet& packet) {
  const HostIndex sender = socket.get_peer()->host;
  if (packet.has_message()) {
    if (scheduler_.is_tracing())
      scheduler_.print_trace("  {} -> {}: {}", sender, host_, describe_message(packet.message));
    Link& link = links_.at(socket->link);
    link.is_announced = true;
    link.message_time = scheduler_.get_time();
    if (prober_ && network_.get_link_silence(socket) == Duration{}) prober_->record_message(socket);
    ++usage_.received_message_count;
    usage_.received_bytes += packet.message.size();
    run_task([&] { state_machine_->handle_message(socket->link, packet.message); });
    return;
  }
  socket->process = nullptr;
  if (links_.extract(socket->link).mapped().is_announced) {
    const Error error = get_link_error(packet.kind);
    scheduler_.print_trace("  {} -> {}: {}", sender, host_, error.message);
    run_task([&] { state_machine_->handle_link_closed(socket->link, error); });
  }
}

void DaemonProcess::set_wakeup(TimePoint time) {
  if (std::exchange(wakeup_time_, time) == time || time == kNever) return;
  scheduler_.schedule_at(std::max(time, get_time()) - clock_offset_, [this, time] {
    if (wakeup_time_ != time) return;
    const TimePoint run_time = network_.reserve_wakeup(host_);
    if (run_time == scheduler_.get_time()) return handle_wakeup(time);
    scheduler_.schedule_at(run_time, [this, time] { handle_wakeup(time); });
  });
}

void DaemonProcess::handle_wakeup(TimePoint time) {
  run_task([this, time] {
    if (wakeup_time_ != time) return;
    wakeup_time_ = kNever;
    state_machine_->advance_time();
  });
}

LinkId DaemonProcess::open_link(const std::string& address) {
  return add_socket(network_.open_connection(*this, address, local_failure_), /*is_announced=*/true);
}

void DaemonProcess::send_message(LinkId link, std::string_view message) {
  send_packet(link, Packet::Kind::kMessage, message);
}

void DaemonProcess::send_bulk_message(LinkId link, std::string_view message) {
  send_packet(link, Packet::Kind::kBulkMessage, message);
}

void DaemonProcess::send_background_message(LinkId link, std::string_view head, std::string_view payload) {
  background_messages_.emplace_back(link, std::string(head).append(payload));
  flush_background_messages();
}

void DaemonProcess::pause_background_messages(TimePoint end) {
  if (std::exchange(background_pause_end_, end) == end) return;
  scheduler_.schedule_at(std::max(end, get_time()) - clock_offset_,
                         [this] { run_task([this] { flush_background_messages(); }); });
}

void DaemonProcess::flush_background_messages() {
  if (get_time() < background_pause_end_) return;
  for (const auto& [link, message] : std::exchange(background_messages_, {}))
    send_bulk_message(link, message);
}

void DaemonProcess::send_packet(LinkId link, Packet::Kind kind, std::string_view message) {
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  scheduler_.check(message.size() <= kMaxMessageBytes, "host {} sent a message of {} bytes", host_,
                   message.size());
  ++usage_.sent_message_count;
  usage_.sent_bytes += message.size();
  network_.send_message(found->second.socket, kind, message);
}

void DaemonProcess::close_link(LinkId link) {
  if (const auto closed = links_.extract(link)) {
    network_.close_socket(closed.mapped().socket, /*should_flush=*/false, /*should_notify_peer=*/true);
  }
}

void DaemonProcess::begin_response_wait(LinkId link) {
  if (const auto found = links_.find(link); found != links_.end()) ++found->second.response_wait_count;
}

void DaemonProcess::end_response_wait(LinkId link) {
  if (const auto found = links_.find(link); found != links_.end()) --found->second.response_wait_count;
}

bool DaemonProcess::is_host_silent(LinkId link) {
  const auto found = links_.find(link);
  return found != links_.end() && network_.get_link_silence(found->second.socket) >= 200ms;
}

Duration DaemonProcess::get_host_silence(LinkId link) {
  const Duration silence = get_link_silence(link);
  if (silence == Duration{}) return {};
  const Link& silent_link = links_.at(link);
  if (network_.answers_probes(silent_link.socket)) return {};
  if (!prober_) prober_ = std::make_unique<SimulatedProber>(scheduler_, network_, *this);
  return prober_->confirm_silence(silent_link.socket, silence, silent_link.message_time == kNever);
}

std::vector<HostIndex> DaemonProcess::list_senders() const {
  std::multimap<TimePoint, HostIndex, std::greater<>> senders;
  for (const auto& [id, link] : links_) {
    if (link.message_time != kNever) senders.emplace(link.message_time, link.socket.get_peer()->host);
  }
  std::vector<HostIndex> hosts;
  hosts.reserve(senders.size());
  for (const auto& [time, host] : senders) hosts.push_back(host);
  return hosts;
}

Duration DaemonProcess::get_link_silence(LinkId link) {
  const auto found = links_.find(link);
  if (!detects_silence || found == links_.end() || found->second.response_wait_count == 0) return {};
  return network_.get_link_silence(found->second.socket);
}

void DaemonProcess::run_blocking(std::function<void()> work, std::function<void()> on_done) {
  const auto run_work = [this, work = std::move(work), on_done = std::move(on_done)] {
    work();
    const TimePoint end_time =
        scheduler_.take_worker_end() + worker_delay + scheduler_.draw_duration(10us, 2ms);
    scheduler_.schedule_at(end_time, [this, on_done] { run_task(on_done); });
  };
  scheduler_.schedule_after(scheduler_.draw_duration(10us, 2ms), [this, run_work] { run_task(run_work); });
}

void DaemonProcess::request_exit(Status status) {
  scheduler_.print_trace("host {} exits: {}", host_, status ? "success" : status.error().message);
  if (on_exit_) on_exit_(status);
  scheduler_.schedule_after({}, [this] { terminate(/*should_flush=*/true, /*should_notify_peers=*/true); });
}

void DaemonProcess::terminate(bool should_flush, bool should_notify_peers) {
  for (const auto& [id, link] : std::exchange(links_, {})) {
    network_.close_socket(link.socket, should_flush, should_notify_peers);
  }
  paused_tasks_.clear();
  state_machine_.reset();
  if (is_paused_) scheduler_.schedule_after({}, [this] { network_.deliver_unread(*this); });
}

}  // namespace tgfs::simulation
