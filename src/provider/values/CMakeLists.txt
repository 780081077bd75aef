tgfs_add_module(values tgfs_sets tgfs_unwind)
