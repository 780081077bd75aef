tgfs_add_module(overlay tgfs_filter)
