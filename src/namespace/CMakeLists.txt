tgfs_add_module(namespace tgfs_overlay tgfs_path absl::strings)
