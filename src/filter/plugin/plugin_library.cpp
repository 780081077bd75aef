#include "filter/plugin/plugin_library.h"

#include <dlfcn.h>

#include <span>

#include "filter/builtin/label_codec.h"
#include "filter/plugin/plugin_call.h"

namespace tgfs {
namespace {

tgfs_filter_bytes to_plugin_bytes(std::string_view bytes) { return {bytes.data(), bytes.size()}; }

Result<const tgfs_filter*> find_plugin(void* library) {
  const void* symbol = library != nullptr ? ::dlsym(library, "tgfs_filter_plugin") : nullptr;
  if (symbol == nullptr) return make_error(ELIBBAD, "{}", ::dlerror());
  const auto* plugin = static_cast<const tgfs_filter*>(symbol);
  if (plugin->abi_version != TGFS_FILTER_ABI_VERSION) {
    return make_error(ELIBBAD, "abi_version must be {}, got {}", TGFS_FILTER_ABI_VERSION,
                      plugin->abi_version);
  }
  if (plugin->map == nullptr || plugin->merge == nullptr || plugin->render == nullptr) {
    return make_error(ELIBBAD, "map, merge and render must not be NULL");
  }
  return plugin;
}

struct RequestHandler {
  const tgfs_filter& plugin;
  const FilterSpec& spec;
  PluginReply& reply;  // The caller sets `output` and `error` from the returned value.

  Result<std::string> operator()(const PluginCheckRequest& /*request*/) const {
    PluginCall call(spec);
    const int code = plugin.check_options != nullptr ? plugin.check_options(&call) : 0;
    if (const Status status = call.check_options_used(); code == 0 && !status) return forward_error(status);
    return call.take_output("check_options", code);
  }

  Result<std::string> operator()(const PluginMapRequest& request) const {
    std::vector<std::string> states;
    states.reserve(request.labels.size());
    for (uint32_t index = 0; index < request.labels.size(); ++index) {
      if (request.labels[index] == kNoLabel) continue;
      const tgfs_filter_bytes content = to_plugin_bytes(request.contents[request.labels[index] - 1]);
      PluginCall call(spec);
      auto state = call.take_output("map", plugin.map(&call, pack_member_id({request.node, index}), content));
      if (state) {
        states.push_back(std::move(*state));
      } else {
        reply.member_errors.emplace_back(index, state.error());
      }
    }
    return merge_pairwise<std::string>(states);
  }

  Result<std::string> operator()(const PluginMergeRequest& request) const {
    return merge_pairwise<std::string_view>(request.states);
  }

  Result<std::string> operator()(const PluginRenderRequest& request) const {
    PluginCall call(spec, kMaxPluginResultBytes);
    const tgfs_filter_format format = request.format == Format::kJson ? TGFS_FILTER_JSON : TGFS_FILTER_TEXT;
    const int code = plugin.render(&call, to_plugin_bytes(request.state), format);
    reply.member_lists = call.take_member_lists();
    return call.take_output("render", code);
  }

  // Merges as a balanced tree, so that a state that grows is copied O(log n) times.
  template <typename State>
  Result<std::string> merge_pairwise(std::span<const State> states) const {
    if (states.size() <= 1) return states.empty() ? std::string() : std::string(states[0]);
    auto left = merge_pairwise(states.first(states.size() / 2));
    if (!left) return left;
    auto right = merge_pairwise(states.subspan(states.size() / 2));
    if (!right || left->empty()) return right;
    if (right->empty()) return left;
    PluginCall call(spec);
    return call.take_output("merge", plugin.merge(&call, to_plugin_bytes(*left), to_plugin_bytes(*right)));
  }
};

}  // namespace

PluginLibrary::PluginLibrary(const std::string& path)
    : handle_(::dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL), ::dlclose),
      plugin_(find_plugin(handle_.get())) {}

PluginReply PluginLibrary::handle_request(const PluginRequest& request) const {
  if (!plugin_) return {plugin_.error()};
  PluginReply reply;
  auto output = std::visit(RequestHandler{**plugin_, request.spec, reply}, request.body);
  if (!output) return {output.error()};
  reply.output = std::move(*output);
  return reply;
}

}  // namespace tgfs
