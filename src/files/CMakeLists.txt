# toml++ is used header-only, because Debian has no static library of it.
tgfs_add_module(files tgfs_sets tgfs_tree Threads::Threads)
