tgfs_add_module(overlay tgfs_entry tgfs_filter absl::flat_hash_set)
