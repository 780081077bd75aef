tgfs_add_module(simulated tgfs_sets tgfs_tree nlohmann_json::nlohmann_json)
