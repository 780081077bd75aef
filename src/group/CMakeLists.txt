tgfs_add_module(group tgfs_overlay tgfs_path)
