tgfs_add_module(launch tgfs_anchor tgfs_client tgfs_command tgfs_daemon_options tgfs_exports tgfs_overlay tgfs_process tgfs_remote tgfs_transport
                tgfs_node_name_lock tgfs_session_record absl::flat_hash_set nlohmann_json::nlohmann_json static::re2 static::z)
