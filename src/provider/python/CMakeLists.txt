tgfs_add_module(python tgfs_unwind tgfs_values)
