// Builds a rendered result.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "filter/filter.h"

namespace tgfs {

// Thrown by an Output whose reservation cannot grow.
struct OutputRefusal {
  Error error;
};

// The folded names of a class's members.
struct FoldedMembers {
  std::string text;
  std::shared_ptr<const LazyText> lazy_text;  // If set, replaces `text`.

  std::string get_prefix(size_t max_size) const;
};

class Output {
 public:
  // Each finished chunk is added to `memory`, unless that is null.
  explicit Output(MemoryReservation* memory = nullptr) : memory_(memory) {}
  // For a trial rendering: discards each chunk, and throws OutputRefusal once `is_canceled` is set.
  Output(MemoryReservation& memory, const std::atomic<bool>& is_canceled)
      : memory_(&memory), is_trial_canceled_(&is_canceled) {}

  // If so, the renderer must keep its input.
  bool is_trial() const { return is_trial_canceled_ != nullptr; }

  void append(std::string_view text) { buffer_ += text; }

  template <typename... Arguments>
  void append_formatted(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::memory_buffer text;
    fmt::format_to(fmt::appender(text), format, std::forward<Arguments>(arguments)...);
    append({text.data(), text.size()});
  }

  // Appends a long `text` as a chunk of its own, without a copy.
  void append_owned(std::string text);
  void append_members(FoldedMembers members);
  void append_json_string(std::string_view text);
  void append_base64_string(std::string_view content);
  // Appends `text` with its control characters escaped.
  void append_escaped(std::string_view text);
  // Appends the JSON member "content", or "content_base64" if `content` is not UTF-8, or is large and
  // consists mostly of control characters.
  void append_json_content(std::string_view content);
  // Appends each line of `content`, indented and escaped.
  void append_indented_lines(std::string_view content);
  // Appends a JSON object, or a `name: value` line for each field. The values are in JSON syntax.
  void append_record(Format format, std::initializer_list<std::pair<std::string_view, std::string>> fields);

  // Starts the line of element `index` of a JSON array.
  void start_json_element(size_t index) { append(index == 0 ? "\n    " : ",\n    "); }

  // Appends a JSON array with one line for each of `elements`, which append_element(element) writes.
  template <typename Elements, typename Function>
  void append_json_array(Elements&& elements, Function append_element) {
    append("[");
    size_t index = 0;
    for (auto&& element : elements) {
      start_json_element(index++);
      append_element(element);
    }
    append("]");
  }

  // Adds `size` bytes that the caller has allocated to the reservation.
  void claim_bytes(uint64_t size);
  // Subtracts `size` bytes that the caller has freed from the reservation.
  void release_bytes(uint64_t size);
  ContentParts take_parts();
  Chunks take_chunks() { return ChunkedContent(take_parts()).render_chunks(); }

 private:
  // Starts a new chunk when that is cheaper than growing the buffer for `size` more bytes.
  void reserve_bytes(size_t size);
  void flush_buffer();
  void add_chunk(std::string text);

  MemoryReservation* memory_;
  const std::atomic<bool>* is_trial_canceled_ = nullptr;
  ContentParts parts_;
  std::string buffer_;
};

// Returns what `render` appends to an Output that `memory` counts, or the refusal of that memory.
Result<ContentParts> render_to_parts(MemoryReservation& memory, const std::function<void(Output&)>& render);

void render_as_trial(MemoryReservation& memory, const std::atomic<bool>& is_canceled,
                     const std::function<void(Output&)>& render);

// Returns "1 member" or "N members".
std::string format_member_count(uint64_t count);

}  // namespace tgfs
