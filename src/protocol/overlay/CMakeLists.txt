tgfs_add_module(overlay tgfs_entry tgfs_filter)
