tgfs_add_module(file_tools tgfs_client tgfs_command tgfs_launch absl::flat_hash_set absl::strings nlohmann_json::nlohmann_json)
