tgfs_add_module(namespace tgfs_path absl::strings)
