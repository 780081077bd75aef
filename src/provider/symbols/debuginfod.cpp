#include "provider/symbols/debuginfod.h"

#include <dlfcn.h>
#include <unistd.h>

#include <cstdlib>

#include "base/common/blocking_calls.h"

namespace tgfs::symbols {
namespace {

using namespace std::chrono_literals;

// No read waits for a download that has received nothing for this long.
constexpr Duration kStallTimeout = 2s;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kRetryInterval = 2s;
constexpr size_t kMaxDownloadCount = 4096;

// libdebuginfod needs libcurl, and so is loaded at run time, as libdw loads it.
struct Library {
  struct Client;
  using ProgressFunction = int(Client*, long byte_count,
                               long total_byte_count);  // NOLINT(google-runtime-int)

  template <typename Function>
  Function* find_function(const char* name) const {
    return handle == nullptr ? nullptr : reinterpret_cast<Function*>(dlsym(handle, name));
  }

  void* handle = dlopen("libdebuginfod.so.1", RTLD_NOW | RTLD_LOCAL);
  Client* (*begin)() = find_function<Client*()>("debuginfod_begin");
  void (*end)(Client*) = find_function<void(Client*)>("debuginfod_end");
  void (*set_progress_function)(Client*, ProgressFunction*) =
      find_function<void(Client*, ProgressFunction*)>("debuginfod_set_progressfn");
  int (*find_debuginfo)(Client*, const char*, int, char**) =
      find_function<int(Client*, const char*, int, char**)>("debuginfod_find_debuginfo");
};

struct Download {
  std::atomic<uint64_t> byte_count = 0;
  std::atomic<TimePoint> progress_time = Clock::now();
  PendingCall<Result<std::string>> path;

  bool has_ended() const { return path.result.wait_for(0s) == std::future_status::ready; }
  bool needs_retry() const {
    return has_ended() && !path.result.get() && path.result.get().error().code != ENOENT &&
           Clock::now() >= path.start_time + kRetryInterval;
  }
};

thread_local Download* running_download = nullptr;

// Returns the path in the cache, or ENOENT if no server has the file.
Result<std::string> run_download(const std::string& build_id, Download& download) {
  static const Library library;
  Library::Client* client = library.find_debuginfo != nullptr ? library.begin() : nullptr;
  if (client == nullptr) return make_error(ENOENT, "libdebuginfod.so.1 is not installed");
  running_download = &download;
  // Without a total, the count is that of the polls.
  library.set_progress_function(
      client, [](Library::Client*, long byte_count, long total_byte_count) {  // NOLINT(google-runtime-int)
        if (total_byte_count > 0 &&
            running_download->byte_count.exchange(byte_count) != static_cast<uint64_t>(byte_count)) {
          running_download->progress_time = Clock::now();
        }
        return 0;
      });
  char* path = nullptr;
  const int descriptor = library.find_debuginfo(client, build_id.c_str(), 0, &path);
  library.end(client);
  if (descriptor < 0) return make_error(-descriptor, "debuginfod has no file with build ID {}", build_id);
  close(descriptor);
  return std::unique_ptr<char, decltype(&std::free)>(path, std::free).get();
}

class DownloadTable {
 public:
  std::shared_ptr<Download> start_download(const std::string& build_id) {
    const std::lock_guard lock(mutex_);
    if (downloads_.size() >= kMaxDownloadCount) downloads_.clear();
    std::shared_ptr<Download>& download = downloads_[build_id];
    if (download && !download->needs_retry()) return download;
    download = std::make_shared<Download>();
    download->path =
        calls_.start_call(build_id, [build_id, download] { return run_download(build_id, *download); });
    return download;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Download>> downloads_;
  BlockingCalls<std::string, Result<std::string>> calls_;
};

}  // namespace

Result<std::string> download_debug_file(const std::string& build_id, TimePoint deadline,
                                        QueryProgress& progress) {
  const char* urls = std::getenv("DEBUGINFOD_URLS");
  if (build_id.empty() || urls == nullptr || *urls == '\0') return make_error(ENOENT, "no debuginfod server");
  static DownloadTable& table = *new DownloadTable;  // Never destroyed: a download may outlast `main`.
  const auto download = table.start_download(build_id);
  for (uint64_t byte_count = download->byte_count; !download->has_ended();) {
    if (Clock::now() >= std::min(deadline, download->progress_time.load() + kStallTimeout)) {
      return make_error(EINPROGRESS, "the download of build ID {} has not finished", build_id);
    }
    download->path.result.wait_for(kPollInterval);
    const uint64_t previous_count =
        std::exchange(byte_count, std::max<uint64_t>(byte_count, download->byte_count));
    progress.read_byte_count += byte_count - previous_count;
    ++progress.wait_count;
  }
  Result<std::string> path = download->path.result.get();
  if (path) return path;
  // Distributions set DEBUGINFOD_URLS also on hosts without a route to the servers.
  int& code = path.error().code;
  code = code == ENOENT || code == EHOSTUNREACH || code == ECONNREFUSED ? ENOENT : EINPROGRESS;
  return path;
}

}  // namespace tgfs::symbols
