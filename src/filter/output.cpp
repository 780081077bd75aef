#include "filter/output.h"

#include <absl/strings/escaping.h>

#include "base/common/lines.h"
#include "base/common/text.h"

namespace tgfs {
namespace {

constexpr size_t kMinOwnedChunkBytes = size_t{16} << 10;
constexpr size_t kChunkBytes = size_t{64} << 10;

}  // namespace

void Output::append_owned(std::string text) {
  if (text.size() < kMinOwnedChunkBytes) {
    reserve_bytes(text.size());
    append(text);
    return;
  }
  flush_buffer();
  chunks_.push_back(make_bytes(std::move(text)));
}

void Output::append_json_string(std::string_view text) {
  reserve_bytes(text.size());
  append_quoted_json(buffer_, text);
}

void Output::append_escaped(std::string_view text) {
  reserve_bytes(text.size());
  append_escaped_text(buffer_, text);
}

void Output::append_json_content(std::string_view content) {
  if (is_valid_utf8(content)) {
    append(R"("content": )");
    append_json_string(content);
    return;
  }
  append(R"("content_base64": ")");
  append_owned(absl::Base64Escape({content.data(), content.size()}));
  append("\"");
}

void Output::append_indented_lines(std::string_view content) {
  reserve_bytes(content.size());
  while (!content.empty()) {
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

Chunks Output::take_chunks() {
  flush_buffer();
  return std::move(chunks_);
}

void Output::reserve_bytes(size_t size) {
  size += size / 8 + 256;  // For escape sequences, and the punctuation that follows.
  if (buffer_.size() + size <= buffer_.capacity()) return;
  if (buffer_.size() >= kChunkBytes / 2) {
    flush_buffer();
    size = std::max(size, kChunkBytes);
  }
  buffer_.reserve(buffer_.size() + size);
}

void Output::flush_buffer() {
  if (!buffer_.empty()) chunks_.push_back(make_bytes(std::exchange(buffer_, {})));
}

std::string format_member_count(uint64_t count) {
  return fmt::format("{} member{}", count, count == 1 ? "" : "s");
}

}  // namespace tgfs
