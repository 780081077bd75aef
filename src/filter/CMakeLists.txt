tgfs_add_module(filter tgfs_path absl::strings nlohmann_json::nlohmann_json static::re2)
