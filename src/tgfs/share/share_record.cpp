#include "tgfs/share/share_record.h"

#include <sys/file.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/common/time.h"

namespace tgfs::share {
namespace {

constexpr std::string_view kExtension = ".share";
constexpr size_t kMaxNameBytes = 64;
// Only a paused gateway takes longer, and that serves nobody.
constexpr Duration kExitTimeout = std::chrono::seconds(5);
constexpr Duration kExitPollInterval = std::chrono::milliseconds(5);

bool has_gateway(const FileDescriptor& file) { return ::flock(file.get(), LOCK_SH | LOCK_NB) != 0; }

}  // namespace

Status check_share_name(const std::string& name) {
  const auto is_allowed = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '-' || byte == '_';
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && name != "all" && std::ranges::all_of(name, is_allowed))
    return {};
  return make_error(
      EINVAL, "a credential's name has 1 to {} letters, digits, '-' and '_', and is not 'all'; got {:?}",
      kMaxNameBytes, name);
}

std::string get_record_path(const std::string& directory, const std::string& name) {
  return fmt::format("{}/{}{}", directory, name, kExtension);
}

// The record is complete and locked before it gets its name.
Result<FileDescriptor> create_record(const std::string& directory, const CredentialInfo& record) {
  list_records(directory);
  const std::string text = encode_value(record);
  std::string temporary_path = directory + "/XXXXXX";
  FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  const std::string path = get_record_path(directory, record.name);
  std::string_view bytes = text;
  Result<FileDescriptor> result;
  if (file && ::flock(file.get(), LOCK_EX) == 0 && write_all(file.get(), bytes) &&
      ::link(temporary_path.c_str(), path.c_str()) == 0) {
    result = std::move(file);
  } else if (errno == EEXIST) {
    result =
        make_error(EEXIST, "the credential '{}' exists; revoke it, or choose another --name", record.name);
  } else {
    result = make_system_error("cannot create " + path);
  }
  ::unlink(temporary_path.c_str());
  return result;
}

std::vector<CredentialInfo> list_records(const std::string& directory) {
  std::vector<CredentialInfo> records;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() != kExtension) continue;
    const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) continue;
    if (!has_gateway(file)) {
      ::unlink(entry.path().c_str());
      continue;
    }
    const auto record = decode_value<CredentialInfo>(read_file(entry.path()).value_or(""));
    records.push_back(record.value_or(CredentialInfo{.name = entry.path().stem()}));
  }
  return records;
}

Status remove_record(const std::string& directory, const std::string& name) {
  const std::string path = get_record_path(directory, name);
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT)
    return make_error(ENOENT, "no valid credential has the name '{}'; see `tgfs share --list`", name);
  if (!file || (::unlink(path.c_str()) != 0 && errno != ENOENT))
    return make_system_error("cannot remove " + path);
  for (const TimePoint deadline = Clock::now() + kExitTimeout; has_gateway(file) && Clock::now() < deadline;)
    std::this_thread::sleep_for(kExitPollInterval);
  return {};
}

}  // namespace tgfs::share
