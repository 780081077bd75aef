tgfs_add_module(simulator tgfs_roles tgfs_entry tgfs_transport nlohmann_json::nlohmann_json)
target_include_directories(tgfs_simulator PUBLIC ..)
