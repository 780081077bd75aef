tgfs_add_module(unwind tgfs_arch tgfs_common absl::flat_hash_map static::dw)
