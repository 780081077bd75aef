tgfs_add_module(command tgfs_selectors absl::strings)
