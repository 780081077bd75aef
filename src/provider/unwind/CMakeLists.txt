tgfs_add_module(unwind tgfs_common static::dw)
