tgfs_add_module(simulator tgfs_roles tgfs_tree nlohmann_json::nlohmann_json)
target_include_directories(tgfs_simulator PUBLIC ..)
