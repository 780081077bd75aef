tgfs_add_module(plugin tgfs_filter)
