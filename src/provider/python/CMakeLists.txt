tgfs_add_module(python tgfs_unwind)
