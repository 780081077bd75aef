tgfs_add_module(sets tgfs_common absl::inlined_vector)
