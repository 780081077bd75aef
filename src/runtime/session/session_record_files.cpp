#include "runtime/session/session_record_files.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <span>

namespace tgfs {

std::vector<std::string> list_session_record_paths(const std::string& key_file, const SessionKey& key,
                                                   const std::string& address) {
  std::vector<std::string> paths;
  if (std::filesystem::path path = key_file; !path.empty())
    paths.push_back(path.replace_filename(fmt::format(".{}.session-{}", path.filename().string(), address)));
  // Other users can list these directories, so the name must not reveal the key.
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(key.data(), key.size(), digest.data());
  for (const char* directory : {"/var/tmp", "/tmp"}) {
    paths.push_back(fmt::format("{}/.tgfs-{:02x}.session-{}", directory,
                                fmt::join(std::span(digest).first(8), ""), address));
  }
  return paths;
}

void remove_session_record(ThreadPool& threads, const std::vector<std::string>& paths) {
  constexpr Duration kRemovalTimeout = std::chrono::seconds(1);
  const auto removal = std::make_shared<std::packaged_task<void()>>([paths] {
    for (const std::string& path : paths) unlink(path.c_str());
  });
  const std::future<void> completion = removal->get_future();
  threads.submit_job([removal] { (*removal)(); });
  completion.wait_for(kRemovalTimeout);
}

}  // namespace tgfs
