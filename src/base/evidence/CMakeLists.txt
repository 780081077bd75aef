tgfs_add_module(evidence tgfs_common static::re2)
