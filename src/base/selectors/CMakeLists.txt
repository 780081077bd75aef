tgfs_add_module(selectors tgfs_sets)
