tgfs_add_module(tree tgfs_common)
