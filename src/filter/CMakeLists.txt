tgfs_add_module(filter tgfs_selectors absl::strings nlohmann_json::nlohmann_json static::re2)
