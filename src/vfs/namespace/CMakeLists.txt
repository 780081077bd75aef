tgfs_add_module(namespace tgfs_overlay tgfs_selectors absl::strings static::re2)
