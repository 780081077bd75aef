tgfs_add_module(symbols tgfs_entry tgfs_unwind tgfs_values static::iberty static::re2 static::zstd)
target_link_options(tgfs_symbols INTERFACE LINKER:--wrap=dwarf_begin) # See split_file.cpp.
