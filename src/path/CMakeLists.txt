tgfs_add_module(path tgfs_sets)
