tgfs_add_module(command tgfs_path absl::strings)
