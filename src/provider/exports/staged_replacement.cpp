#include "provider/exports/staged_replacement.h"

#include <algorithm>

#include "provider/exports/content_installer.h"

namespace tgfs {
namespace {

constexpr uint64_t kDigestedBytes = 4096;

Result<Digest> compute_base_digest(FileReader& reader, uint64_t size) {
  const uint64_t length = std::min(size, kDigestedBytes);
  return reader.read_bytes(0, length).and_then([&](const std::string& head) {
    return reader.read_bytes(size - length, length).map([&](const std::string& tail) {
      return compute_digest(head + tail);
    });
  });
}

Result<std::pair<uint64_t, uint64_t>> fetch_version(const WritableInode& target) {
  return fetch_status(target.get_inode()->get_descriptor()).map([](const struct stat& status) {
    return std::pair<uint64_t, uint64_t>(status.st_size, count_nanoseconds(status.st_mtim));
  });
}

}  // namespace

Status StagedReplacement::start_replacement(const WriteRequest& request) {
  write_time_ = get_order_time(request);
  return set_base();
}

Status StagedReplacement::write_data(const WriteRequest& request, uint64_t offset) {
  if (request.mode != WriteMode::kAppend)
    return begin_write(request).and_then([&] { return content_.write_data(request.data, offset); });
  return begin_write(request)
      .and_then([this] { return skip_own_bytes(); })
      .and_then([this] { return save_appended_bytes(); })
      .and_then([&] { return content_.append_data(request.data); });
}

Status StagedReplacement::set_size(const WriteRequest& request, uint64_t size) {
  return begin_write(request).and_then([&] { return content_.set_size(size); });
}

// A rewrite that precedes this write becomes the base, so one that a commit finds has followed the last
// write.
Status StagedReplacement::begin_write(const WriteRequest& request) {
  write_time_ = get_order_time(request);
  has_own_write_ = true;
  is_superseded_ = false;
  return status_.and_then([&] { return check_base(request); }).and_then([this](bool has_base) {
    return has_base ? Status() : set_base();
  });
}

Result<FileReader> StagedReplacement::open_reader() const {
  return FileReader::open_inode(*target_->get_inode(), Blocking::kAllowed);
}

Status StagedReplacement::set_base(uint64_t max_size) {
  const auto version = fetch_version(*target_);
  if (!version) return forward_error(version);
  base_ = {.size = std::min(version->first, max_size), .version = *version};
  Result<FileReader> reader = open_reader();
  if (!reader) return reader.error().code == EACCES ? Status() : forward_error(reader);
  return compute_base_digest(*reader, base_.size).map([this](const Digest& digest) {
    base_.digest = digest;
  });
}

// Returns whether the file still starts with the base.
Result<bool> StagedReplacement::check_base_digest() {
  const auto version = fetch_version(*target_);
  if (!version) return forward_error(version);
  if (*version == base_.version) return true;
  if (version->first < base_.size) return false;
  if (!base_.digest) return make_error(EACCES, "the file has changed since the open, and is not readable");
  return open_reader()
      .and_then([this](FileReader reader) { return compute_base_digest(reader, base_.size); })
      .map([&](const Digest& digest) {
        if (digest == base_.digest) base_.version = *version;
        return digest == base_.digest;
      });
}

// Returns whether the file has at most grown. A rewrite through another node can look like that too.
Result<bool> StagedReplacement::check_base(const WriteRequest& request) {
  Result<bool> has_base = check_base_digest();
  for (const ContentPrefix& prefix : request.other_rewrites) {
    if (has_base != true || prefix.size <= base_.size || prefix.size > base_.version.first) continue;
    has_base = open_reader()
                   .and_then([&](FileReader reader) { return reader.read_bytes(0, prefix.size); })
                   .map([&](const std::string& bytes) { return compute_digest(bytes).low != prefix.digest; });
  }
  return has_base;
}

Result<uint64_t> StagedReplacement::count_equal_bytes() const {
  return open_reader().and_then([this](FileReader reader) { return content_.count_equal_bytes(reader); });
}

// A large file of the same size may have had only a few bytes overwritten, which supersede no replacement.
Status StagedReplacement::check_rewrite() const {
  const auto version = fetch_version(*target_);
  if (!version) return forward_error(version);
  if (version->first != base_.size || base_.size <= kDigestedBytes || get_size() == 0) return {};
  return count_equal_bytes().and_then([this](uint64_t count) -> Status {
    if (count == get_size()) return {};
    return make_error(ESTALE,
                      "another process has overwritten the file since the last write; write it again");
  });
}

// Growth that continues the content is no append: the file is the content's source, or another member has
// written the same content to it.
Status StagedReplacement::skip_own_bytes() {
  const uint64_t size = std::min(base_.version.first, get_size());
  if (size <= base_.size) return {};
  return count_equal_bytes().and_then(
      [&](uint64_t count) { return count >= size ? set_base(count) : Status(); });
}

Status StagedReplacement::save_appended_bytes() {
  const uint64_t end = base_.version.first;
  if (end <= base_.size) return {};
  Result<FileReader> reader = open_reader();
  for (uint64_t offset = base_.size; reader && offset < end; offset += kCopyChunkBytes) {
    const Result<std::string> bytes = reader->read_bytes(offset, std::min(end - offset, kCopyChunkBytes));
    if (Status status = bytes ? content_.append_data(*bytes) : forward_error(bytes); !status) return status;
  }
  return reader ? set_base(end) : forward_error(reader);
}

// All members of a group are prepared before any commits. So those that share a file save the same bytes, and
// none takes another's commit for a later write.
Status StagedReplacement::prepare_commit(const WriteRequest& request, bool has_unfinished_reader) {
  if (!status_ || prepared_sizes_) return status_;
  const auto old_version = base_.version;
  const Result<bool> has_base = check_base(request);
  if (!has_base) return forward_error(has_base);
  if (Status status = *has_base || is_superseded_ ? Status() : check_rewrite(); !status) return status;
  // The close has returned, and a process may have written the same content again since.
  const bool is_rewritten =
      request.is_deferred && base_.version != old_version && base_.version.first == old_version.first;
  if (!*has_base || is_rewritten) is_superseded_ = true;
  if (!is_superseded_ && has_unfinished_reader && get_size() < base_.size) {
    const Result<uint64_t> count = count_equal_bytes();
    if (!count) return forward_error(count);
    if (*count == get_size()) {
      return make_error(
          EBUSY,
          "the new content is the first {} of the file's {} bytes, and a reader has not reached "
          "its end, as in an interrupted copy; close the reader and write again",
          get_size(), base_.size);
    }
  }
  if (Status status = is_superseded_ ? Status() : skip_own_bytes(); !status) return status;
  prepared_sizes_ = {get_size(), base_.size};
  return is_superseded_ ? Status() : save_appended_bytes();
}

Status StagedReplacement::commit_content(const WriteRequest& request) {
  if (Status status = prepare_commit(request, /*has_unfinished_reader=*/false); !status || is_superseded_)
    return status;
  const Result<FileDescriptor> lock = lock_for_commit(*target_->get_inode(), request);
  const Result<bool> has_base = lock ? check_base(request) : forward_error(lock);
  if (!has_base) return forward_error(has_base);
  const uint64_t own_size = prepared_sizes_.value().first;
  InstallationPlan plan{.is_exclusive = static_cast<bool>(*lock)};
  if (*has_base) {
    if (Status status = skip_own_bytes(); !status) return status;
  } else {
    // Another member that shares the file has started this commit, or a write has overtaken it.
    if (own_size == 0) return {};
    const Result<uint64_t> count = count_equal_bytes();
    if (!count) return forward_error(count);
    if (*count >= own_size) return {};
    if (Status status = set_base(plan.is_exclusive ? UINT64_MAX : get_size()); !status) return status;
  }
  plan.replaced_size = base_.size;
  plan.has_active_appender = get_size() > own_size || base_.version.first > base_.size;
  return install_content(content_, *target_, plan, request);
}

// An append that follows another process's stays with the appended bytes.
void StagedReplacement::record_append(std::string_view data, uint64_t end) {
  if (status_ && !is_superseded_ && !prepared_sizes_ && end == base_.size + data.size())
    status_ = content_.append_data(data).and_then([&] { return set_base(end); });
}

void StagedReplacement::record_commit(const StagedReplacement& other) {
  if (!status_ || other.is_superseded_) return;
  is_superseded_ = write_time_ < other.write_time_;
  cancel_preparation();
  // The other commit has moved the appended bytes.
  const auto [own_size, replaced_size] = other.prepared_sizes_.value();
  if (status_) status_ = set_base(own_size + base_.size - std::min(base_.size, replaced_size));
}

void StagedReplacement::record_change(const std::function<Status(StagedBytes&)>& apply, uint64_t end) {
  cancel_preparation();
  if (status_ && !is_superseded_) status_ = apply(content_);
  if (status_) status_ = set_base(std::max(base_.size, end));
}

void StagedReplacement::cancel_preparation() {
  if (const auto sizes = std::exchange(prepared_sizes_, std::nullopt); sizes && status_) {
    status_ = content_.set_size(sizes->first);
    base_.size = sizes->second;
  }
}

}  // namespace tgfs
