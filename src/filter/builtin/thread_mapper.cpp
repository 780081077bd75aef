#include "filter/builtin/thread_mapper.h"

#include <array>

#include "base/common/function_ids.h"
#include "base/common/lines.h"

namespace tgfs {
namespace {

constexpr std::string_view kThreadHeaderPrefix = "thread ";
constexpr std::string_view kIndentation = "  ";

// Returns the offset of the first line without indentation after the first line, or the size of `text`.
size_t find_unindented_line(std::string_view text) {
  using Block = char __attribute__((vector_size(16)));
  constexpr size_t kStepBytes = 4 * sizeof(Block);
  const auto find_matches = [text](size_t offset) {
    Block previous_bytes;
    Block bytes;
    std::memcpy(&previous_bytes, &text[offset - 1], sizeof(Block));
    std::memcpy(&bytes, &text[offset], sizeof(Block));
    return (previous_bytes == '\n') & (bytes != ' ');
  };
  const auto has_match = [](auto matches) {
    const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(matches);
    return (low | high) != 0;
  };
  size_t offset = 1;
  while (offset + kStepBytes <= text.size() &&
         !has_match(find_matches(offset) | find_matches(offset + sizeof(Block)) |
                    find_matches(offset + 2 * sizeof(Block)) | find_matches(offset + 3 * sizeof(Block))))
    offset += kStepBytes;
  while (offset + sizeof(Block) <= text.size() && !has_match(find_matches(offset))) offset += sizeof(Block);
  while (offset < text.size() && (text[offset - 1] != '\n' || text[offset] == ' ')) ++offset;
  return std::min(offset, text.size());
}

class NodeThreads {
 public:
  NodeThreads(ThreadCutter& cutter, bool takes_function_ids, std::vector<RetainedContent>& retained)
      : cutter_(cutter), takes_function_ids_(takes_function_ids), retained_(retained) {}

  void add_process(const Bytes& content, bool is_child) {
    std::string_view text = content.view;
    if (takes_function_ids_ && text.starts_with(kFunctionIdHeader)) {
      text.remove_prefix(kFunctionIdHeader.size());
      has_function_ids_ = true;
    }
    ThreadRole role = is_child ? ThreadRole::kOfChild : ThreadRole::kMain;
    if (!text.starts_with(kThreadHeaderPrefix)) {
      if (latest_.role != role || latest_.frames != text)
        latest_ = {text, role, find_stack(text, role, content)};
      return count_threads(latest_.stack_index, 1);
    }
    ThreadRuns& previous_runs = previous_runs_[is_child ? 1 : 0];
    ThreadRuns runs;
    const ThreadRun* candidate = previous_runs.begin();
    for (uint32_t thread_index = 0; !text.empty(); role = std::max(role, ThreadRole::kOther)) {
      while (candidate != previous_runs.end() && candidate->first_index < thread_index) ++candidate;
      const bool is_repeated = candidate != previous_runs.end() && candidate->first_index == thread_index &&
                               starts_with_lines(text, candidate->text);
      const ThreadRun run = is_repeated ? *candidate : parse_thread(text, thread_index, role, content);
      count_threads(run.stack_index, run.thread_count);
      thread_index += run.thread_count;
      if (runs.empty() || runs.back().stack_index != run.stack_index)
        runs.push_back({text.substr(0, 0), run.first_index, 0, run.stack_index});
      runs.back().text = {runs.back().text.data(), runs.back().text.size() + run.text.size()};
      runs.back().thread_count += run.thread_count;
      text.remove_prefix(run.text.size());
    }
    previous_runs = std::move(runs);
  }

  // Gives the threads that were added since the previous call to the member at `position`.
  void finish_member(uint32_t position) {
    for (const uint32_t index : member_stacks_) {
      builder_.add_entry(stacks_[index].entry, position, 1);
      stacks_[index].entry.thread_count = 0;
    }
    member_stacks_.clear();
  }

  std::string encode_state(const NodeRange& range) {
    return builder_.encode_state({range}, has_function_ids_, byte_count_ <= kMaxInlineBytesPerNode);
  }

 private:
  struct Stack {
    Digest digest;      // From make_thread_key.
    ThreadEntry entry;  // Counts the threads of the current member.
  };

  // The threads of a pool follow each other, and a comparison is cheaper than a search and a digest.
  struct LatestThread {
    std::string_view frames;
    std::optional<ThreadRole> role;
    uint32_t stack_index = 0;
    bool has_indented_lines = false;  // And nothing else.
  };

  // Consecutive threads of a process that have one stack. The processes of a job have mostly equal runs, and
  // one comparison with the previous process then replaces the parsing of a run.
  struct ThreadRun {
    std::string_view text;  // With the headers.
    uint32_t first_index = 0;
    uint32_t thread_count = 0;
    uint32_t stack_index = 0;
  };
  using ThreadRuns = absl::InlinedVector<ThreadRun, 16>;

  // Returns whether `text` starts with `lines`, and no further frame follows them.
  static bool starts_with_lines(std::string_view text, std::string_view lines) {
    return lines.ends_with('\n') && text.starts_with(lines) && !text.substr(lines.size()).starts_with(' ');
  }

  // Returns the first thread of `text`.
  ThreadRun parse_thread(std::string_view text, uint32_t thread_index, ThreadRole role,
                         const Bytes& content) {
    std::string_view rest = text;
    take_line(rest);
    if (!latest_.has_indented_lines || latest_.role != role || !starts_with_lines(rest, latest_.frames)) {
      const std::string_view frames = rest.substr(0, rest.starts_with(' ') ? find_unindented_line(rest) : 0);
      latest_ = {frames, role, find_stack(frames, role, content), /*has_indented_lines=*/true};
    }
    const size_t size = text.size() - rest.size() + latest_.frames.size();
    return {text.substr(0, size), thread_index, 1, latest_.stack_index};
  }

  void count_threads(uint32_t stack_index, uint32_t count) {
    uint32_t& thread_count = stacks_[stack_index].entry.thread_count;
    if (thread_count == 0) member_stacks_.push_back(stack_index);
    thread_count += count;
  }

  uint32_t find_stack(std::string_view frames, ThreadRole role, const Bytes& content) {
    Digest digest = compute_digest(frames);
    const ThreadCutter::Stack* const cut_stack = cutter_.cut_stack(digest, frames);
    if (cut_stack != nullptr) digest = cut_stack->digest;
    const Digest key = make_thread_key(digest, role);
    const uint32_t index = index_.find_or_insert(key, stacks_);
    if (index < stacks_.size()) return index;

    Bytes bytes = cut_stack != nullptr ? cut_stack->bytes : Bytes{frames, content.owner};
    const auto size = static_cast<uint32_t>(bytes.view.size());
    const bool is_inline = size <= kMaxAlwaysInlineBytes;
    stacks_.push_back({key, {{digest, bytes.view.data(), size, is_inline}, role}});
    byte_count_ += size;
    if (!is_inline) {
      retained_.push_back({digest, std::move(bytes)});
    } else if (cut_stack != nullptr) {
      inline_stacks_.push_back(std::move(bytes));
    }
    return index;
  }

  ThreadCutter& cutter_;
  bool takes_function_ids_;
  std::vector<RetainedContent>& retained_;
  std::vector<Bytes> inline_stacks_;  // The cutter may evict them.
  bool has_function_ids_ = false;
  uint64_t byte_count_ = 0;
  DigestIndex index_;
  absl::InlinedVector<Stack, 32> stacks_;
  absl::InlinedVector<uint32_t, 32> member_stacks_;
  LatestThread latest_;
  std::array<ThreadRuns, 2> previous_runs_;  // Of the last member, and of the last child.
  ThreadTableBuilder builder_;
};

}  // namespace

void append_unindented_frames(std::string& buffer, std::string_view stack) {
  while (!stack.empty()) {
    const std::string_view line = take_line(stack);
    buffer.append(line.substr(line.starts_with(kIndentation) ? kIndentation.size() : 0)).push_back('\n');
  }
}

const ThreadCutter::Stack* ThreadCutter::cut_stack(const Digest& digest, std::string_view frames) {
  constexpr size_t kMaxCachedBytes = 256 << 10;
  if (!cut_) return nullptr;
  auto position = stacks_.find(digest);
  if (position == stacks_.end()) {
    if (byte_count_ > kMaxCachedBytes) {
      stacks_.clear();
      byte_count_ = 0;
    }
    std::string text;
    append_unindented_frames(text, frames);
    Result<Bytes> output = Bytes{text};
    TransformProgress progress{.is_streaming = !may_use_cache_};
    cut_(output, progress);
    position = stacks_.emplace(digest, std::nullopt).first;
    byte_count_ += 2 * sizeof *position;
    if (output->view != text) {
      position->second = {compute_digest(output->view), make_bytes(std::string(output->view))};
      byte_count_ += output->view.size();
    }
  }
  return position->second ? &*position->second : nullptr;
}

std::string map_threads(NodeId node, std::span<const Result<Bytes>> members,
                        std::span<const ChildContent> children, ThreadCutter& cutter, bool takes_function_ids,
                        std::vector<RetainedContent>& retained) {
  constexpr size_t kTypicalStackCount = 24;
  retained.reserve(retained.size() + kTypicalStackCount);
  NodeThreads threads(cutter, takes_function_ids, retained);
  auto child = children.begin();
  for (uint32_t index = 0; index < members.size(); ++index) {
    if (members[index]) threads.add_process(*members[index], /*is_child=*/false);
    for (; child != children.end() && child->member_index == index; ++child) {
      if (members[index]) threads.add_process(child->bytes, /*is_child=*/true);
    }
    threads.finish_member(index);
  }
  return threads.encode_state({node, 1, static_cast<uint32_t>(members.size())});
}

}  // namespace tgfs
