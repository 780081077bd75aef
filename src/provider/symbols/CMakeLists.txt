tgfs_add_module(symbols tgfs_common static::dw)
