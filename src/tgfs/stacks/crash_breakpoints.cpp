#include "tgfs/stacks/crash_breakpoints.h"

#include <sys/mman.h>

#include <thread>

#include "base/common/control_command.h"
#include "base/common/lines.h"
#include "base/common/process_state.h"
#include "tgfs/command/command.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/launch/interruption.h"
#include "tgfs/stacks/options.h"

namespace tgfs::stacks {
namespace {

using namespace std::chrono_literals;

// A rank stays held this long if the watch is suspended, or killed with its cleanup process.
constexpr std::string_view kHoldDuration = "60s";
// A renewal can take its whole timeout, by default 5 s, before the breakpoints of a healthy node expire.
constexpr std::string_view kBreakpointLifetime = "14s";
constexpr auto kRenewalInterval = 4s;
constexpr Duration kHoldPollInterval = 500ms;

Result<tools::GroupReport> send_command(client::Session& session, std::string_view selection,
                                        const std::string& command) {
  auto file = session.open_file(fmt::format("{}:format=json/ctl", selection), O_RDWR);
  return file.and_then(
      [&](client::File& control) { return tools::write_and_parse_report(control, command); });
}

// Returns the selection of those ranks of `selection` that have the lease, or an empty string.
std::string select_held_ranks(client::Session& session, const std::string& selection,
                              const std::string& lease_name) {
  const auto report = send_command(session, selection, "renew 2s " + lease_name);
  const std::string members(report ? report->get_members("ok") : "");
  if (members.empty()) return "";
  const size_t start = selection.rfind("/@") + 2;
  return selection.substr(0, start) + escape_selector_set(members) +
         selection.substr(selection.rfind(":timeout="));
}

}  // namespace

CrashBreakpoints::CrashBreakpoints()
    : lease_name_(fmt::format("watch-{}-{}", getpid(), Clock::now().time_since_epoch().count())) {}

Status CrashBreakpoints::start_cleanup_process(std::string session_directory) {
  session_directory_ = std::move(session_directory);
  selection_file_.reset(memfd_create("selections", MFD_CLOEXEC));
  if (!selection_file_) return make_system_error("memfd_create");
  const auto end_all = [this] {
    cleanup_session_.reset();  // Its connection may have failed since the last renewal.
    return visit_selections([this](client::Session& session, std::string_view selection) {
      clear_breakpoints(session, selection);
      std::ignore = send_command(session, selection, "release " + lease_name_);
    });
  };
  const auto renew_all = [this] {
    // A suspended watch would report no crash.
    if (is_process_stopped(getppid())) return;
    bool has_failed = false;
    std::ignore = visit_selections([&](client::Session& session, std::string_view selection) {
      const auto report = set_breakpoints(session, selection);
      has_failed |= !report && report.error().code != ENOENT;
    });
    if (has_failed) cleanup_session_.reset();
  };
  return CleanupProcess::start(end_all, {renew_all, kRenewalInterval})
      .map([this](std::unique_ptr<CleanupProcess> cleanup) { cleanup_ = std::move(cleanup); });
}

void CrashBreakpoints::add_selection(std::string selection) {
  const std::lock_guard lock(mutex_);
  selections_.insert(std::move(selection));
  save_selections();
}

void CrashBreakpoints::remove_selection(const std::string& selection) {
  const std::lock_guard lock(mutex_);
  if (selections_.erase(selection) > 0) save_selections();
}

// One call replaces the text, and empty lines cover the rest of a longer one.
void CrashBreakpoints::save_selections() {
  std::string text = fmt::format("{}", fmt::join(selections_, "\n"));
  text.resize(std::max<size_t>(text.size(), lseek(selection_file_.get(), 0, SEEK_END)), '\n');
  std::ignore = pwrite(selection_file_.get(), text.data(), text.size(), 0);
}

Status CrashBreakpoints::visit_selections(
    const std::function<void(client::Session&, std::string_view)>& visit) {
  const std::string text = read_file(fmt::format("/proc/self/fd/{}", selection_file_.get())).value_or("");
  for (const std::string_view selection : split_fields(text, '\n')) {
    if (selection.empty()) continue;
    if (!cleanup_session_) {
      auto session = client::Session::connect(session_directory_);
      if (!session) return forward_error(session);
      cleanup_session_.emplace(std::move(*session));
    }
    visit(*cleanup_session_, selection);
  }
  return {};
}

Result<tools::GroupReport> CrashBreakpoints::set_breakpoints(client::Session& session,
                                                             std::string_view selection) const {
  return send_command(
      session, selection,
      fmt::format("break {} {} {} {}", kCrashLocation, kHoldDuration, lease_name_, kBreakpointLifetime));
}

void CrashBreakpoints::clear_breakpoints(client::Session& session, std::string_view selection) const {
  std::ignore = send_command(session, selection, fmt::format("clear {} {}", kCrashLocation, lease_name_));
}

void CrashBreakpoints::end_breakpoints(client::Session* session, Duration hold_duration,
                                       bool awaits_hold_end) {
  std::unique_lock lock(mutex_);
  const std::set<std::string> selections = std::exchange(selections_, {});
  if (!cleanup_) return;
  save_selections();
  lock.unlock();
  cleanup_->finish();  // No renewal follows the `clear`.
  // `renew` cannot shorten the lease of a hit, so another one replaces it.
  const std::string hold_name = lease_name_ + "-hold";
  std::vector<std::string> held_selections;
  for (const std::string& selection : selections) {
    clear_breakpoints(*session, selection);
    const std::string held =
        hold_duration == Duration() ? "" : select_held_ranks(*session, selection, lease_name_);
    if (!held.empty()) {
      const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(hold_duration);
      const auto report =
          send_command(*session, held, fmt::format("stop_for {}ms {}", milliseconds.count(), hold_name));
      report ? tools::print_problems(report->problems)
             : print_diagnostic("--hold: " + report.error().message);
      held_selections.push_back(held);
    }
    std::ignore = send_command(*session, selection, "release " + lease_name_);
  }
  if (!awaits_hold_end || held_selections.empty()) return;
  print_diagnostic(fmt::format("the rank stays held for {} in the temporary session {}",
                               format_duration(hold_duration), session_directory_));
  const TimePoint end_time = Clock::now() + hold_duration;
  const auto is_held = [&](const std::string& selection) {
    return !select_held_ranks(*session, selection, hold_name).empty();
  };
  while (Clock::now() < end_time && check_interruption() && std::ranges::any_of(held_selections, is_held))
    std::this_thread::sleep_until(std::min(end_time, Clock::now() + kHoldPollInterval));
}

}  // namespace tgfs::stacks
