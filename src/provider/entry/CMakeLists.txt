tgfs_add_module(entry tgfs_selectors)
