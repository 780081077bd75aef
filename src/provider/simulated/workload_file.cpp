// Parses the JSON form of a workload.
#include <malloc.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/common/file_descriptor.h"
#include "provider/entry/basic_entries.h"
#include "provider/simulated/json_value.h"
#include "provider/simulated/process.h"

namespace tgfs {
namespace {

using workload_file::Json;
using workload_file::SchemaError;
using workload_file::Value;

constexpr int64_t kMaxFileBytes = int64_t{1} << 30;
constexpr int kMaxNestingDepth = 16;
constexpr size_t kMaxJobCount = 1024;
constexpr uint32_t kMaxCopyCount = 65'536;  // Of all jobs together.
constexpr uint32_t kMaxThreadCount = 4096;  // Of a process.
constexpr uint32_t kMaxChildCount = 256;
constexpr uint32_t kMaxRepeatCount = 65'536;
// What `repeat`, `list` and `endings` add to the table, and the columns of threads and children.
constexpr uint64_t kMaxExpandedBytes = uint64_t{256} << 20;
constexpr size_t kMaxFieldCount = 256;
constexpr size_t kMaxOperationCount = 4096;
constexpr int64_t kMaxDelayMs = int64_t{24} * 3600 * 1000;

evidence::Operation parse_operation(const Value& value, uint32_t rank_count) {
  using evidence::OperationKind;
  evidence::Operation operation{.communicator = make_world_communicator(rank_count)};
  const auto get_optional = [&](const std::string& key, int64_t maximum) {
    return value.has_member(key) ? std::optional(value.get_member(key).get_integer(0, maximum))
                                 : std::nullopt;
  };
  const Value kind = value.get_member("kind");
  const auto parsed_kind = evidence::parse_operation_kind(kind.get_string());
  kind.require_form(parsed_kind.has_value(), R"("collective", "receive", "send" or "unmatched")");
  operation.kind = parsed_kind.value_or(OperationKind::kCollective);
  if (operation.kind == OperationKind::kCollective) {
    value.require_object({"kind", "call", "root"});
    operation.call = value.get_member("call").get_string();
    operation.root = get_optional("root", rank_count - 1);
    return operation;
  }
  value.require_object({"kind", "peer", "tag", "bytes"});
  const Value peer = value.get_member("peer");
  operation.peer =
      peer.get_json() == "any"
          ? evidence::MessagePeer{evidence::MessagePeer::Kind::kAny}
          : evidence::make_message_peer(
                (peer.get_integer(1 - int64_t{rank_count}, rank_count - 1) + rank_count) % rank_count, 0,
                rank_count, /*is_first_member=*/false);
  operation.tag = get_optional("tag", INT32_MAX).value_or(0);
  operation.byte_count = get_optional("bytes", INT64_MAX).value_or(0);
  return operation;
}

evidence::GroupCounter parse_process_group(const Value& value, uint32_t rank_count) {
  value.require_object({"member_count", "member_stride", "collective_count"});
  evidence::GroupCounter counter{"NCCL", value.get_count("member_count", rank_count, 1, rank_count),
                                 value.get_count("member_stride", 1, 1, rank_count)};
  value.require_form(rank_count % (uint64_t{counter.member_count} * counter.member_stride) == 0,
                     "a group whose member_count times member_stride divides rank_count");
  counter.collective_count = value.get_member("collective_count").get_integer(0, INT64_MAX);
  return counter;
}

// What the jobs of one file share.
struct FileContext {
  uint32_t node_count = 0;
  uint32_t rack_size = 0;
  std::map<std::string, std::string> frame_lists;
  uint64_t expanded_byte_count = 0;

  void add_expanded_bytes(const Value& value, uint64_t byte_count) {
    if ((expanded_byte_count += byte_count) > kMaxExpandedBytes)
      value.throw_error(fmt::format("the workload expands by more than {} bytes", kMaxExpandedBytes));
  }
};

// Returns the frames, each followed by a newline.
std::string parse_frames(const Value& value, FileContext& file) {
  std::string text;
  for (const Value& item : value.get_items()) {
    if (!item.get_json().is_object()) {
      item.require_form(item.get_string().find('\n') == std::string::npos, "a frame without a newline");
      text.append(item.get_string()).push_back('\n');
      continue;
    }
    item.require_object({"list", "repeat"});
    const Value name = item.get_member("list");
    const auto list = file.frame_lists.find(name.get_string());
    name.require_form(list != file.frame_lists.end(), "the name of an earlier member of frame_lists");
    const uint32_t repeat_count = item.get_count("repeat", 1, 0, kMaxRepeatCount);
    file.add_expanded_bytes(item, repeat_count * list->second.size());
    for (uint32_t index = 0; index < repeat_count; ++index) text += list->second;
  }
  return text;
}

// Returns the ranks that the key `ranks` or `racks` of `item` selects.
RangeSet parse_selection(const Value& item, const JobDescription& job, const FileContext& file) {
  if (!item.has_member("racks")) return item.get_member("ranks").get_ranks();
  if (item.has_member("ranks") || file.rack_size == 0 || job.copy_count != 0)
    item.throw_error(R"("racks" needs "rack_size", and excludes "ranks" and "copies")");
  const RangeSet racks = item.get_member("racks").get_indexes((file.node_count - 1) / file.rack_size + 1);
  const auto node_count = static_cast<uint32_t>(job.nodes.size());
  std::vector<uint32_t> ranks;
  RangeSet selection;
  uint32_t position = 0;
  job.nodes.for_each([&](uint64_t node) {
    ++position;
    if (!racks.contains(node / file.rack_size)) return;
    if (job.placement == Placement::kExplicit) {
      selection |= job.ranks_by_node[position - 1];
    } else {
      std::ranges::copy(place_ranks(job.placement, job.rank_count, node_count, position - 1),
                        std::back_inserter(ranks));
    }
  });
  std::ranges::sort(ranks);
  for (const uint32_t rank : ranks) selection.insert(rank);
  return selection;
}

// Sets all fields but `ranks`.
StackRule parse_stack(const Value& value, uint32_t rank_count, FileContext& file) {
  StackRule stack{.text = parse_frames(value.get_member("frames"), file),
                  .period_ms = value.get_count("period_ms", 0, 1, kMaxDelayMs)};
  for (const Value& ending : value.get_optional_items("endings")) {
    file.add_expanded_bytes(ending, stack.text.size());
    stack.endings.push_back(parse_frames(ending, file));
  }
  if (stack.period_ms != 0 && stack.endings.empty()) value.throw_error(R"("period_ms" needs "endings")");
  for (const Value& group : value.get_optional_items("process_groups"))
    stack.group_counters.push_back(parse_process_group(group, rank_count));
  if (!value.has_member("operations")) return stack;
  const Value operations = value.get_member("operations");
  operations.require_form(operations.get_json().size() <= kMaxOperationCount,
                          fmt::format("at most {} operations", kMaxOperationCount));
  stack.operations.emplace();
  for (const Value& operation : operations.get_items())
    stack.operations->push_back(parse_operation(operation, rank_count));
  return stack;
}

std::vector<StackRule> parse_stacks(const Value& value, const JobDescription& job, FileContext& file) {
  std::vector<StackRule> stacks;
  std::optional<size_t> default_index;
  for (const Value& item : value.get_items()) {
    item.require_object({"ranks", "racks", "frames", "endings", "period_ms", "operations", "process_groups"});
    stacks.push_back(parse_stack(item, job.rank_count, file));
    if (item.has_member("racks") || item.get_member("ranks").get_json() != "others") {
      stacks.back().ranks = parse_selection(item, job, file);
    } else if (std::exchange(default_index, stacks.size() - 1)) {
      item.throw_error(R"(an earlier item also has the ranks "others")");
    }
  }
  if (!default_index) return stacks;
  RangeSet other_ranks = RangeSet::from_range(0, job.rank_count);
  for (const StackRule& stack : stacks) other_ranks -= stack.ranks;
  stacks[*default_index].ranks = std::move(other_ranks);
  return stacks;
}

// An item of `threads` or `children` has `stacks`, or the keys of one stack for all ranks.
std::vector<StackRule> parse_item_stacks(const Value& item, const JobDescription& job, FileContext& file) {
  if (!item.has_member("stacks")) {
    std::vector<StackRule> stacks{parse_stack(item, job.rank_count, file)};
    stacks.front().ranks = RangeSet::from_range(0, job.rank_count);
    return stacks;
  }
  if (item.has_member("frames") || item.has_member("endings") || item.has_member("period_ms"))
    item.throw_error(R"("stacks" excludes "frames", "endings" and "period_ms")");
  file.add_expanded_bytes(item, job.rank_count * sizeof(uint32_t));
  return parse_stacks(item.get_member("stacks"), job, file);
}

// `process` is a job or an item of `children`.
std::vector<ThreadRule> parse_threads(const Value& process, const JobDescription& job, FileContext& file) {
  std::vector<ThreadRule> threads;
  uint32_t thread_count = 1;
  for (const Value& item : process.get_optional_items("threads")) {
    item.require_object({"count", "stacks", "frames", "endings", "period_ms"});
    threads.push_back({item.get_count("count", 1, 1, kMaxThreadCount), parse_item_stacks(item, job, file)});
    if ((thread_count += threads.back().count) > kMaxThreadCount)
      item.throw_error(
          fmt::format("a process has at most {} threads, got {}", kMaxThreadCount, thread_count));
  }
  return threads;
}

std::vector<ChildRule> parse_children(const Value& value, const JobDescription& job, FileContext& file) {
  std::vector<ChildRule> children;
  uint32_t child_count = 0;
  for (const Value& item : value.get_optional_items("children")) {
    item.require_object({"count", "stacks", "frames", "endings", "period_ms", "threads"});
    children.push_back({item.get_count("count", 1, 1, kMaxChildCount), parse_item_stacks(item, job, file),
                        parse_threads(item, job, file)});
    if ((child_count += children.back().count) > kMaxChildCount)
      item.throw_error(fmt::format("a rank has at most {} children, got {}", kMaxChildCount, child_count));
  }
  return children;
}

DelayRule parse_delay(const Value& value, const JobDescription& job, const FileContext& file) {
  value.require_object({"ranks", "racks", "delay_ms"});
  return {parse_selection(value, job, file),
          static_cast<uint32_t>(value.get_member("delay_ms").get_integer(0, kMaxDelayMs))};
}

std::vector<FieldRule> parse_fields(const Value& value, const FileContext& file) {
  value.require_form(value.get_json().is_object() && value.get_json().size() <= kMaxFieldCount,
                     fmt::format("an object of at most {} fields", kMaxFieldCount));
  std::vector<FieldRule> fields;
  for (const auto& item : value.get_json().items()) {
    const std::string& name = item.key();
    if (name.empty() || name.find_first_of(":\r\n") != std::string::npos ||
        std::ranges::count(kStatusFieldNames, name) > 0) {
      value.throw_error(fmt::format("field name {:?} is empty, contains ':' or a newline, or is one of {}",
                                    name, fmt::join(kStatusFieldNames, ", ")));
    }
    const Value rule = value.get_member(name);
    if (file.rack_size != 0 && name == kRackFieldName) rule.throw_error(R"("rack_size" defines this field)");
    rule.require_object({"base", "multiplier", "modulus"});
    fields.push_back({name, rule.get_member("base").get_integer(),
                      rule.get_member("multiplier").get_integer(),
                      rule.get_member("modulus").get_integer(1)});
  }
  return fields;
}

void parse_placement(const Value& value, JobDescription& job) {
  const uint64_t node_count = job.nodes.size();
  const Json& json = value.get_json();
  if (json == "block" || json == "cyclic") {
    job.placement = json == "block" ? Placement::kBlock : Placement::kCyclic;
    return;
  }
  value.require_form(
      json.is_array() && json.size() == node_count,
      fmt::format(R"("block", "cyclic" or an array of node_count ({}) range lists)", node_count));
  job.placement = Placement::kExplicit;
  for (const Value& ranks : value.get_items()) job.ranks_by_node.push_back(ranks.get_ranks());
}

JobDescription parse_job(const Value& value, FileContext& file) {
  value.require_object({"name", "rank_count", "nodes", "copies", "placement", "stacks", "threads", "children",
                        "fields", "delays", "reusable_name"});
  JobDescription job;
  const Value name = value.get_member("name");
  job.name = name.get_string();
  name.require_form(job.name.find('\n') == std::string::npos, "a name without a newline");
  job.rank_count = value.get_member("rank_count").get_integer(1, kMaxSimulatedRankCount);
  job.nodes = value.has_member("nodes") ? value.get_member("nodes").get_indexes(file.node_count)
                                        : RangeSet::from_range(0, file.node_count);
  job.copy_count = value.get_count("copies", 0, 1, kMaxCopyCount);
  name.require_form(job.copy_count == 0 || job.name.find(kCopyPlaceholder) != std::string::npos,
                    "a name with {copy}, because the job has copies");
  if (value.has_member("reusable_name")) {
    const Value flag = value.get_member("reusable_name");
    flag.require_form(flag.get_json().is_boolean(), "true or false");
    job.is_name_reusable = flag.get_json() == true;
  }
  parse_placement(value.get_member("placement"), job);
  job.stacks = parse_stacks(value.get_member("stacks"), job, file);
  job.threads = parse_threads(value, job, file);
  job.children = parse_children(value, job, file);
  if (value.has_member("fields")) job.fields = parse_fields(value.get_member("fields"), file);
  for (const Value& delay : value.get_optional_items("delays"))
    job.delays.push_back(parse_delay(delay, job, file));
  return job;
}

// Adds the name of each copy of `job`, which `value` describes, to `names`.
void add_job_names(const Value& value, const JobDescription& job, std::set<std::string>& names) {
  for (uint32_t copy = 0; copy < std::max(job.copy_count, 1U); ++copy) {
    const std::string name = format_job_name(job.name, job.copy_count, copy);
    if (const Status status = check_entry_name(name); !status)
      value.get_member("name").throw_error(status.error().message);
    if (!names.insert(name).second) value.throw_error(fmt::format("an earlier job is also named {:?}", name));
  }
  if (names.size() > kMaxCopyCount)
    value.throw_error(fmt::format("there are at most {} jobs with their copies", kMaxCopyCount));
}

Result<Workload> parse_jobs(const Value& root, uint32_t node_count) {
  FileContext file{node_count, root.get_count("rack_size", 0, 1, kMaxSimulatedNodeCount)};
  if (root.has_member("frame_lists")) {
    const Value lists = root.get_member("frame_lists");
    lists.require_form(lists.get_json().is_object(), "an object");
    for (const auto& item : lists.get_json().items())
      file.frame_lists.emplace(item.key(), parse_frames(lists.get_member(item.key()), file));
  }
  const Value value = root.get_member("jobs");
  value.require_form(value.get_json().size() <= kMaxJobCount, fmt::format("at most {} jobs", kMaxJobCount));
  std::vector<JobDescription> jobs;
  std::set<std::string> names;
  uint64_t process_count = 0;
  for (const Value& item : value.get_items()) {
    const JobDescription& job = jobs.emplace_back(parse_job(item, file));
    add_job_names(item, job, names);
    uint64_t processes_per_rank = 1;
    for (const ChildRule& child : job.children) processes_per_rank += child.count;
    process_count += processes_per_rank * job.rank_count * std::max(job.copy_count, 1U);
    if (process_count > kMaxSimulatedRankCount) {
      item.throw_error(fmt::format("all jobs together have at most {} ranks and children, got {}",
                                   kMaxSimulatedRankCount, process_count));
    }
  }
  return build_workload(node_count, jobs, file.rack_size);
}

// The JSON library copies values recursively, so unbounded nesting would overflow the stack.
void check_nesting_depth(std::string_view json_text) {
  int depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < json_text.size(); ++index) {
    const char byte = json_text[index];
    if (byte == '\\') ++index;
    if (byte == '"') is_in_string = !is_in_string;
    if (is_in_string) continue;
    if (byte == ']' || byte == '}') --depth;
    if ((byte == '[' || byte == '{') && ++depth > kMaxNestingDepth) {
      throw SchemaError(
          fmt::format("JSON is nested deeper than {} levels at byte {}", kMaxNestingDepth, index));
    }
  }
}

Result<Workload> parse_document(std::string_view json_text, bool has_table) try {
  check_nesting_depth(json_text);
  const Json json = Json::parse(json_text, nullptr, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  const Value root(json, "");
  root.require_object({"node_count", "initial_node_count", "rack_size", "frame_lists", "jobs"});
  const uint32_t node_count = root.get_member("node_count").get_integer(1, kMaxSimulatedNodeCount);
  Result<Workload> workload = has_table ? parse_jobs(root, node_count) : Workload{node_count, node_count};
  if (workload && root.has_member("initial_node_count")) {
    workload->initial_node_count = root.get_member("initial_node_count").get_integer(0, node_count);
  }
  return workload;
} catch (const SchemaError& error) {
  return make_error(EINVAL, "{}", error.what());
} catch (const Json::exception& error) {
  const std::string_view message = error.what();  // Starts with "[json.exception.NAME.ID] ".
  return make_error(EINVAL, "invalid JSON: {:.300}", message.substr(message.find(' ') + 1));
}

}  // namespace

Result<Workload> parse_workload(std::string_view json_text) {
  return parse_document(json_text, /*has_table=*/true);
}

Result<Workload> parse_workload_size(std::string_view json_text) {
  return parse_document(json_text, /*has_table=*/false);
}

Result<std::string> read_workload_file(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) == 0 && status.st_size > kMaxFileBytes) {
    return make_error(EFBIG, "workload file {} has {} bytes; the limit is {}", path, status.st_size,
                      kMaxFileBytes);
  }
  Result<std::string> text = read_file(path);
  if (!text) return make_error(text.error().code, "workload file: {}", text.error().message);
  return text;
}

Result<Workload> load_workload(const std::string& path) {
  Result<Workload> workload = read_workload_file(path).and_then([&](const std::string& text) {
    return parse_workload(text).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("workload file {}: {}", path, error.message)};
    });
  });
  malloc_trim(0);  // Every later fork would copy the page tables of the parser's freed memory.
  return workload;
}

}  // namespace tgfs
