#include "filter/output.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include "base/common/lines.h"
#include "base/common/text.h"

namespace tgfs {
namespace {

constexpr size_t kMinOwnedChunkBytes = size_t{16} << 10;
constexpr size_t kChunkBytes = size_t{64} << 10;
// A long text is encoded in slices, so that its encoding is counted as it grows. A multiple of 3, for base64.
constexpr size_t kSliceBytes = size_t{48} << 10;

// Removes a slice from `text`, without splitting a UTF-8 sequence.
std::string_view take_slice(std::string_view& text) {
  constexpr size_t kMaxContinuationBytes = 3;
  size_t size = std::min(text.size(), kSliceBytes);
  const size_t max_size = std::min(text.size(), size + kMaxContinuationBytes);
  while (size < max_size && (text[size] & 0xc0) == 0x80) ++size;
  const std::string_view slice = text.substr(0, size);
  text.remove_prefix(size);
  return slice;
}

// JSON takes six bytes for most control characters, and base64 four for three.
bool is_shorter_in_base64(std::string_view content) {
  constexpr size_t kMinContentBytes = size_t{1} << 20;
  if (content.size() < kMinContentBytes) return false;
  const auto is_control = [](uint8_t byte) { return byte < ' ' && byte != '\n' && byte != '\t'; };
  return std::ranges::count_if(content, is_control) > std::ssize(content) / 8;
}

}  // namespace

std::string FoldedMembers::get_prefix(size_t max_size) const {
  if (!lazy_text || lazy_text->size() == 0) return text.substr(0, max_size);
  return std::string(lazy_text->render_range(0, std::min(lazy_text->size(), max_size)).view);
}

void Output::append_members(FoldedMembers members) {
  if (!members.lazy_text) return append_owned(std::move(members.text));
  buffer_.shrink_to_fit();
  flush_buffer();
  claim_bytes(members.lazy_text->count_storage_bytes());
  parts_.push_back({.text = std::move(members.lazy_text)});
}

void Output::append_owned(std::string text) {
  if (text.size() < kMinOwnedChunkBytes) {
    reserve_bytes(text.size());
    append(text);
    return;
  }
  flush_buffer();
  add_chunk(std::move(text));
}

void Output::append_json_string(std::string_view text) {
  append("\"");
  while (!text.empty()) {
    const std::string_view slice = take_slice(text);
    reserve_bytes(slice.size());
    append_json_text(buffer_, slice);
  }
  append("\"");
}

void Output::append_escaped(std::string_view text) {
  while (!text.empty()) {
    const std::string_view slice = take_slice(text);
    reserve_bytes(slice.size());
    append_escaped_text(buffer_, slice);
  }
}

void Output::append_json_content(std::string_view content) {
  if (!is_shorter_in_base64(content) && is_valid_utf8(content)) {
    append(R"("content": )");
    append_json_string(content);
    return;
  }
  append(R"("content_base64": )");
  append_base64_string(content);
}

void Output::append_base64_string(std::string_view content) {
  append("\"");
  for (size_t offset = 0; offset < content.size(); offset += kSliceBytes) {
    const std::string_view slice = content.substr(offset, kSliceBytes);
    append_owned(absl::Base64Escape({slice.data(), slice.size()}));
  }
  append("\"");
}

void Output::append_indented_lines(std::string_view content) {
  reserve_bytes(std::min(content.size(), kSliceBytes));
  while (!content.empty()) {
    reserve_bytes(0);
    append("    ");
    append_escaped(take_line(content));
    append("\n");
  }
}

void Output::append_record(Format format,
                           std::initializer_list<std::pair<std::string_view, std::string>> fields) {
  if (format != Format::kJson) {
    for (const auto& [name, value] : fields) append_formatted("{}: {}\n", name, value);
    return;
  }
  std::string_view separator = "{";
  for (const auto& [name, value] : fields) {
    append_formatted(R"({}"{}": {})", std::exchange(separator, ", "), name, value);
  }
  append("}");
}

void Output::claim_bytes(uint64_t size) {
  if (memory_ == nullptr) return;
  if (is_trial() && *is_trial_canceled_) throw OutputRefusal{{ECANCELED, "the trial rendering was canceled"}};
  if (Status status = memory_->resize(memory_->size() + size); !status)
    throw OutputRefusal{std::move(status.error())};
}

void Output::release_bytes(uint64_t size) {
  if (memory_ != nullptr) std::ignore = memory_->resize(memory_->size() - std::min(size, memory_->size()));
}

ContentParts Output::take_parts() {
  flush_buffer();
  return std::move(parts_);
}

void Output::reserve_bytes(size_t size) {
  size += size / 8 + 256;  // For escape sequences, and the punctuation that follows.
  if (buffer_.size() + size <= buffer_.capacity() && buffer_.size() < 2 * kChunkBytes) return;
  if (buffer_.size() >= kChunkBytes / 2) {
    flush_buffer();
    size = std::max(size, kChunkBytes);
  }
  buffer_.reserve(buffer_.size() + size);
}

void Output::flush_buffer() {
  if (!buffer_.empty()) add_chunk(std::exchange(buffer_, {}));
}

void Output::add_chunk(std::string text) {
  if (text.capacity() > text.size() + text.size() / 4 + kMinOwnedChunkBytes) text.shrink_to_fit();
  if (is_trial()) return claim_bytes(0);
  claim_bytes(text.capacity());
  parts_.push_back({make_bytes(std::move(text))});
}

Result<ContentParts> render_to_parts(MemoryReservation& memory,
                                     const std::function<void(Output&)>& render) try {
  Output output(&memory);
  render(output);
  return output.take_parts();
} catch (const OutputRefusal& refusal) {
  return tl::unexpected(refusal.error);
}

void render_as_trial(MemoryReservation& memory, const std::atomic<bool>& is_canceled,
                     const std::function<void(Output&)>& render) try {
  Output output(memory, is_canceled);
  render(output);
} catch (const OutputRefusal&) {  // NOLINT(bugprone-empty-catch): a trial has no result.
}

std::string format_member_count(uint64_t count) {
  return fmt::format("{} member{}", count, count == 1 ? "" : "s");
}

}  // namespace tgfs
