// The JSON result of a group read or write.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/sets/name_run.h"
#include "client/client.h"

namespace tgfs::tools {

// Members that did not contribute, and why.
struct Problem {
  std::string members;
  std::string error_name;  // Such as "ETIMEDOUT".
  std::string message;
};

struct ContentClass {
  uint64_t count = 0;
  std::string members;
  std::string content;
};

// A ContentClass whose members are not copied.
struct SharedClass {
  uint64_t count = 0;
  Bytes members;
  std::string content;
};

struct GroupReport {
  nlohmann::json document;
  std::vector<Problem> problems;  // Names every member that is not `ok`, and everything that is missing.
  // The long sets of the filters `classes` and `threads`. In `document`, such an item has the index as its
  // "members".
  std::vector<Bytes> long_sets;

  uint64_t get_member_count() const { return document.at("member_count"); }
  // `outcome` is "ok", "failed", "timed_out", "unknown" or "omitted".
  std::string get_members(const char* outcome) const { return document.at("members").at(outcome); }
  // Returns the text of the "members" of an item of the result.
  Bytes get_set(const nlohmann::json& set) const {
    return set.is_number() ? long_sets.at(set) : make_bytes(set);
  }
  // For the filters `classes` and `grep`.
  std::vector<ContentClass> get_classes() const;
  std::vector<SharedClass> get_shared_classes() const;
};

// Returns the names of a set that a result has printed.
std::vector<NameRun> parse_runs(const std::string& set);
// Derives the problems. Throws if `document` lacks a key of a result.
GroupReport make_report(nlohmann::json document);

Result<GroupReport> parse_report(const Bytes& bytes);
Result<GroupReport> read_report(client::File& file);
Result<GroupReport> write_and_parse_report(client::File& file, std::string_view data, uint64_t offset = 0);

}  // namespace tgfs::tools
