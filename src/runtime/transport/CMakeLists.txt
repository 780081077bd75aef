tgfs_add_module(transport tgfs_common tgfs_session static::ssl Threads::Threads)
