tgfs_add_module(simulated tgfs_sets tgfs_entry nlohmann_json::nlohmann_json)
