tgfs_add_module(process tgfs_tree tgfs_unwind)
