tgfs_add_module(node tgfs_overlay tgfs_tree tgfs_path)
