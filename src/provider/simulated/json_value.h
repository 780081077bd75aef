// Checked access to the values of a workload file.
#pragma once

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/sets/name_set.h"

namespace tgfs::workload_file {

using Json = nlohmann::ordered_json;

// Does not leave the parser.
struct SchemaError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Accepts `8.0` and `1e6`, as far as a double holds integers exactly.
inline bool is_int64(const Json& json) {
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

  // Returns the items of the array at `key`, or none without that key.
  std::vector<Value> get_optional_items(const std::string& key) const {
    return has_member(key) ? get_member(key).get_items() : std::vector<Value>();
  }

  int64_t get_integer(int64_t minimum = INT64_MIN, int64_t maximum = INT64_MAX) const {
    require_form(is_int64(*json_) && json_->get<int64_t>() >= minimum && json_->get<int64_t>() <= maximum,
                 fmt::format("an integer from {} to {}", minimum, maximum));
    return json_->get<int64_t>();
  }

  // Returns the integer at `key`, or `fallback` without that key.
  uint32_t get_count(const std::string& key, uint32_t fallback, uint32_t minimum, uint32_t maximum) const {
    return has_member(key) ? get_member(key).get_integer(minimum, maximum) : fallback;
  }

  const std::string& get_string() const {
    require_form(json_->is_string(), "a string");
    return json_->get_ref<const std::string&>();
  }

  // Returns a non-empty range list of numbers below `end`.
  RangeSet get_indexes(uint32_t end) const {
    RangeSet indexes = get_ranks();
    require_form(!indexes.empty() && RangeSet::from_range(0, end).includes(indexes),
                 fmt::format("a non-empty range list within 0-{}", end - 1));
    return indexes;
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

}  // namespace tgfs::workload_file
