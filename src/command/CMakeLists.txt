tgfs_add_module(command tgfs_common absl::strings)
