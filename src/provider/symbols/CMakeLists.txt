tgfs_add_module(symbols tgfs_entry tgfs_unwind static::iberty static::zstd)
