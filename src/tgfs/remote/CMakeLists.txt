tgfs_add_module(remote tgfs_command tgfs_session_connector tgfs_transport absl::strings static::zstd)
