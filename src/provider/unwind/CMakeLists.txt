tgfs_add_module(unwind tgfs_arch tgfs_common static::dw)
