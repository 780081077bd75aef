// The services that a plug-in's function gets: the implementation of tgfs_filter_call.
#pragma once

#include <absl/container/inlined_vector.h>
#include <tgfs/filter.h>

#include <string>
#include <vector>

#include "filter/plugin/plugin_protocol.h"

namespace tgfs {

class PluginCall : public tgfs_filter_call {
 public:
  // `spec` outlives the call.
  explicit PluginCall(const FilterSpec& spec, size_t max_output_bytes = TGFS_FILTER_MAX_STATE_BYTES);

  // Returns the output of the plug-in's function `function_name`, which returned `code`.
  Result<std::string> take_output(std::string_view function_name, int code);
  std::vector<PluginMemberList> take_member_lists() { return std::move(member_lists_); }
  // Returns EINVAL if `spec` has an option that the function did not get.
  Status check_options_used() const;

 private:
  const char* find_option(std::string_view key);
  bool reserve_output(size_t size);
  void append_output(std::string_view bytes);
  void append_members(const void* members, size_t count);
  static void append_formatted(tgfs_filter_call* call, const char* format, ...);

  const FilterSpec& spec_;
  size_t max_output_bytes_;
  size_t reserved_bytes_ = 0;  // Above max_output_bytes_ once output has been refused.
  absl::InlinedVector<bool, 16> is_option_used_;
  std::string output_;
  std::string error_message_;
  std::vector<PluginMemberList> member_lists_;
};

}  // namespace tgfs
