// Parses the JSON form of a workload.
#include <malloc.h>
#include <sys/stat.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/common/file_descriptor.h"
#include "base/sets/name_set.h"
#include "provider/entry/basic_entries.h"
#include "provider/simulated/process.h"
#include "provider/simulated/workload_table.h"

namespace tgfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr int64_t kMaxFileBytes = int64_t{1} << 30;
constexpr int kMaxNestingDepth = 16;
constexpr size_t kMaxJobCount = 1024;
constexpr size_t kMaxFieldCount = 256;
constexpr size_t kMaxOperationCount = 4096;
constexpr int64_t kMaxDelayMs = int64_t{24} * 3600 * 1000;

// Does not leave this file.
struct SchemaError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Accepts `8.0` and `1e6`, as far as a double holds integers exactly.
bool is_int64(const Json& json) {
  if (json.is_number_float()) {
    const auto value = json.get<double>();
    return std::trunc(value) == value && std::abs(value) < 0x1p53;
  }
  return json.is_number_unsigned() ? json.get<uint64_t>() <= INT64_MAX : json.is_number_integer();
}

// A JSON value with its location in the document. An accessor throws SchemaError if the value does not fit.
class Value {
 public:
  Value(const Json& json, std::string location) : json_(&json), location_(std::move(location)) {}

  const Json& get_json() const { return *json_; }
  bool has_member(const std::string& key) const { return json_->contains(key); }

  [[noreturn]] void throw_error(std::string_view message) const {
    throw SchemaError(fmt::format("{}: {}", location_.empty() ? "workload" : location_, message));
  }

  void require_form(bool is_valid, std::string_view expected) const {
    constexpr size_t kMaxExcerptLength = 60;
    if (is_valid) return;
    const std::string actual = json_->is_structured()
                                   ? fmt::format("an {} of {} items", json_->type_name(), json_->size())
                                   : json_->dump(-1, ' ', true).substr(0, kMaxExcerptLength);
    throw_error(fmt::format("expected {}, got {}", expected, actual));
  }

  void require_object(std::initializer_list<std::string_view> known_keys) const {
    require_form(json_->is_object(), "an object");
    for (const auto& item : json_->items()) {
      if (std::ranges::find(known_keys, item.key()) != known_keys.end()) continue;
      throw_error(fmt::format("unknown key {:?}; the keys are {}", item.key(), fmt::join(known_keys, ", ")));
    }
  }

  Value get_member(const std::string& key) const {
    if (!has_member(key)) throw_error(fmt::format("missing key {:?}", key));
    return {json_->at(key), location_.empty() ? key : fmt::format("{}.{}", location_, key)};
  }

  std::vector<Value> get_items() const {
    require_form(json_->is_array(), "an array");
    std::vector<Value> items;
    for (const Json& item : *json_) items.emplace_back(item, fmt::format("{}[{}]", location_, items.size()));
    return items;
  }

  int64_t get_integer(int64_t minimum = INT64_MIN, int64_t maximum = INT64_MAX) const {
    require_form(is_int64(*json_) && json_->get<int64_t>() >= minimum && json_->get<int64_t>() <= maximum,
                 fmt::format("an integer from {} to {}", minimum, maximum));
    return json_->get<int64_t>();
  }

  const std::string& get_string() const {
    require_form(json_->is_string(), "a string");
    return json_->get_ref<const std::string&>();
  }

  RangeSet get_ranks() const {
    Result<RangeSet> ranks = parse_range_list(get_string());
    if (!ranks) throw_error(ranks.error().message);
    return std::move(*ranks);
  }

 private:
  const Json* json_;
  std::string location_;
};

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

StackRule parse_stack(const Value& value, uint32_t rank_count) {
  value.require_object({"ranks", "frames", "operations"});
  StackRule stack{value.get_member("ranks").get_ranks(), ""};
  for (const Value& frame : value.get_member("frames").get_items()) {
    frame.require_form(frame.get_string().find('\n') == std::string::npos, "a frame without a newline");
    stack.text.append(frame.get_string()).push_back('\n');
  }
  if (!value.has_member("operations")) return stack;
  const Value operations = value.get_member("operations");
  operations.require_form(operations.get_json().size() <= kMaxOperationCount,
                          fmt::format("at most {} operations", kMaxOperationCount));
  stack.operations.emplace();
  for (const Value& operation : operations.get_items())
    stack.operations->push_back(parse_operation(operation, rank_count));
  return stack;
}

DelayRule parse_delay(const Value& value) {
  value.require_object({"ranks", "delay_ms"});
  return {value.get_member("ranks").get_ranks(),
          static_cast<uint32_t>(value.get_member("delay_ms").get_integer(0, kMaxDelayMs))};
}

std::vector<FieldRule> parse_fields(const Value& value) {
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
    rule.require_object({"base", "multiplier", "modulus"});
    fields.push_back({name, rule.get_member("base").get_integer(),
                      rule.get_member("multiplier").get_integer(),
                      rule.get_member("modulus").get_integer(1)});
  }
  return fields;
}

void parse_placement(const Value& value, uint32_t node_count, JobDescription& job) {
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

JobDescription parse_job(const Value& value, uint32_t node_count) {
  value.require_object({"name", "rank_count", "placement", "stacks", "fields", "delays"});
  JobDescription job;
  const Value name = value.get_member("name");
  job.name = name.get_string();
  if (const Status status = check_entry_name(job.name); !status) name.throw_error(status.error().message);
  name.require_form(job.name.find('\n') == std::string::npos, "a name without a newline");
  job.rank_count = value.get_member("rank_count").get_integer(1, kMaxSimulatedRankCount);
  parse_placement(value.get_member("placement"), node_count, job);
  for (const Value& stack : value.get_member("stacks").get_items())
    job.stacks.push_back(parse_stack(stack, job.rank_count));
  if (value.has_member("fields")) job.fields = parse_fields(value.get_member("fields"));
  if (value.has_member("delays")) {
    for (const Value& delay : value.get_member("delays").get_items())
      job.delays.push_back(parse_delay(delay));
  }
  return job;
}

std::vector<JobDescription> parse_jobs(const Value& value, uint32_t node_count) {
  value.require_form(value.get_json().size() <= kMaxJobCount, fmt::format("at most {} jobs", kMaxJobCount));
  std::vector<JobDescription> jobs;
  uint64_t rank_count = 0;
  for (const Value& item : value.get_items()) {
    JobDescription job = parse_job(item, node_count);
    if (std::ranges::count(jobs, job.name, &JobDescription::name) > 0) {
      item.throw_error(fmt::format("an earlier job is also named {:?}", job.name));
    }
    rank_count += job.rank_count;
    if (rank_count > kMaxSimulatedRankCount) {
      item.throw_error(
          fmt::format("all jobs together have at most {} ranks, got {}", kMaxSimulatedRankCount, rank_count));
    }
    jobs.push_back(std::move(job));
  }
  return jobs;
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
  root.require_object({"node_count", "initial_node_count", "jobs"});
  const uint32_t node_count = root.get_member("node_count").get_integer(1, kMaxSimulatedNodeCount);
  Result<Workload> workload =
      has_table ? build_workload(node_count, parse_jobs(root.get_member("jobs"), node_count))
                : Workload{node_count, node_count};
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
