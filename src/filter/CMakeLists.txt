tgfs_add_module(filter tgfs_common tgfs_sets absl::strings static::re2)
