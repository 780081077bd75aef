#include "filter/plugin/plugin_call.h"

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "base/common/text.h"

namespace tgfs {
namespace {

PluginCall& get_call(tgfs_filter_call* call) { return *static_cast<PluginCall*>(call); }

}  // namespace

PluginCall::PluginCall(const FilterSpec& spec, size_t max_output_bytes)
    : tgfs_filter_call{},
      spec_(spec),
      max_output_bytes_(max_output_bytes),
      is_option_used_(spec.options.size()) {
  get_option = [](tgfs_filter_call* call, const char* key) { return get_call(call).find_option(key); };
  write_bytes = [](tgfs_filter_call* call, const void* data, size_t size) {
    get_call(call).append_output({static_cast<const char*>(data), size});
  };
  write_formatted = append_formatted;
  write_json_string = [](tgfs_filter_call* call, tgfs_filter_bytes text) {
    get_call(call).append_output(quote_json({text.data, text.size}));
  };
  write_members = [](tgfs_filter_call* call, const void* members, size_t count) {
    get_call(call).append_members(members, count);
  };
  report_error = [](tgfs_filter_call* call, int code, const char* message) {
    constexpr size_t kMaxErrorMessageBytes = 256;
    get_call(call).error_message_ = std::string_view(message).substr(0, kMaxErrorMessageBytes);
    return code;
  };
}

Result<std::string> PluginCall::take_output(std::string_view function_name, int code) {
  if (code != 0) {
    if (error_message_.empty()) error_message_ = fmt::format("{} returned {}", function_name, code);
    return make_error(code > 0 ? code : EIO, "{}", error_message_);
  }
  if (reserved_bytes_ > max_output_bytes_) {
    return make_error(EMSGSIZE, "{} wrote more than {} bytes", function_name, max_output_bytes_);
  }
  return std::move(output_);
}

Status PluginCall::check_options_used() const {
  for (size_t index = 0; index < spec_.options.size(); ++index) {
    if (!is_option_used_[index]) return make_error(EINVAL, "unknown option '{}'", spec_.options[index].first);
  }
  return {};
}

const char* PluginCall::find_option(std::string_view key) {
  for (size_t index = 0; index < spec_.options.size(); ++index) {
    if (spec_.options[index].first != key) continue;
    is_option_used_[index] = true;
    return spec_.options[index].second.c_str();
  }
  return nullptr;
}

bool PluginCall::reserve_output(size_t size) {
  reserved_bytes_ += std::min(size, max_output_bytes_ + 1);
  return reserved_bytes_ <= max_output_bytes_;
}

void PluginCall::append_output(std::string_view bytes) {
  if (reserve_output(bytes.size())) output_ += bytes;
}

void PluginCall::append_members(const void* members, size_t count) {
  if (!reserve_output(std::min(count, max_output_bytes_) * sizeof(tgfs_filter_member))) return;
  PluginMemberList& list = member_lists_.emplace_back(PluginMemberList{output_.size()});
  for (size_t index = 0; index < count; ++index) {
    tgfs_filter_member member = 0;
    std::memcpy(&member, static_cast<const char*>(members) + index * sizeof member, sizeof member);
    list.members.push_back(unpack_member_id(member));
  }
}

void PluginCall::append_formatted(tgfs_filter_call* call, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  char* text = nullptr;
  const int size = ::vasprintf(&text, format, arguments);
  va_end(arguments);
  if (size < 0) std::abort();  // Reported as a crash of the plug-in.
  get_call(call).append_output({text, static_cast<size_t>(size)});
  std::free(text);
}

}  // namespace tgfs
