tgfs_add_module(transport tgfs_common tgfs_session absl::fixed_array absl::flat_hash_map static::ssl Threads::Threads)
