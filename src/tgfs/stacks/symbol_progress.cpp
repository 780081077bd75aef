#include "tgfs/stacks/symbol_progress.h"

#include <condition_variable>
#include <mutex>
#include <optional>

#include "client/admin_client.h"
#include "tgfs/command/progress_line.h"

namespace tgfs::stacks {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressDelay = 1s;
constexpr Duration kProgressInterval = 200ms;

struct ResolverCounts {
  uint64_t pending_file_count = 0;
  uint64_t read_byte_count = 0;
};

ResolverCounts read_counts(const std::string& session_directory) {
  const auto counters = AdminClient::connect(session_directory).and_then([](AdminClient&& client) {
    return client.get_counters(kProgressInterval);
  });
  ResolverCounts counts;
  for (const auto& [name, value] : counters.value_or(Counters())) {
    if (name == "symbol_pending_files") counts.pending_file_count = value;
    if (name == "symbol_read_bytes") counts.read_byte_count = value;
  }
  return counts;
}

std::string format_file_count(uint64_t count) {
  return fmt::format("{} file{}", count, count == 1 ? "" : "s");
}

}  // namespace

SymbolProgress::SymbolProgress(std::string session_directory)
    : session_directory_(std::move(session_directory)) {
  if (isatty(STDERR_FILENO) != 0)
    thread_ = std::jthread(std::bind_front(&SymbolProgress::show_progress, this));
}

void SymbolProgress::show_progress(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any timer;
  std::optional<ProgressLine> line;
  for (Duration delay = kProgressDelay;
       !timer.wait_for(lock, stop, delay, [&stop] { return stop.stop_requested(); });
       delay = kProgressInterval) {
    const ResolverCounts counts = read_counts(session_directory_);
    if (counts.pending_file_count == 0) continue;
    if (!line) line.emplace();
    line->show_text(fmt::format("reading the symbols of {}: {} MB read in this session",
                                format_file_count(counts.pending_file_count),
                                counts.read_byte_count / 1'000'000));
  }
}

}  // namespace tgfs::stacks
