tgfs_add_module(command tgfs_selectors tgfs_session absl::strings)
