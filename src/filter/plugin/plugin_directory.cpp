#include "filter/plugin/plugin_directory.h"

#include <filesystem>
#include <map>

#include "filter/plugin/plugin_filter.h"

namespace tgfs {
namespace {

class PluginDirectory final : public PluginSource {
 public:
  explicit PluginDirectory(std::string directory) : directory_(std::move(directory)) {}

  std::shared_ptr<Filter> create_filter(const FilterSpec& spec) override {
    std::shared_ptr<PluginHost>& host = hosts_[spec.name];
    if (!host) host = std::make_shared<PluginHost>(fmt::format("{}/{}.so", directory_, spec.name));
    return create_plugin_filter(host, spec);
  }

  void stop_idle_plugins(TimePoint now) override {
    std::erase_if(hosts_, [](const auto& entry) { return entry.second.use_count() == 1; });
    for (const auto& [name, host] : hosts_) host->stop_if_idle(now);
  }

 private:
  std::string directory_;
  std::map<std::string, std::shared_ptr<PluginHost>> hosts_;
};

}  // namespace

Status check_plugin_names(const std::string& directory) {
  std::error_code error;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory, error)) {
    if (path.extension() == ".so" && is_builtin_filter(path.stem().string()))
      return make_error(EINVAL, "the plug-in {} has the name of a built-in filter; rename it", path.string());
  }
  return {};
}

std::shared_ptr<PluginSource> create_plugin_directory(std::string directory) {
  return std::make_shared<PluginDirectory>(std::move(directory));
}

}  // namespace tgfs
