# toml++ is used header-only, because Debian has no static library of it.
tgfs_add_module(exports tgfs_sets tgfs_entry Threads::Threads)
