# libtgfs-crash.so, for LD_PRELOAD. It needs only symbols that every glibc has.
add_library(tgfs-crash MODULE crash_handler.c)
target_compile_options(tgfs-crash PRIVATE -fno-sanitize=all)
target_link_options(tgfs-crash PRIVATE -fno-sanitize=all)
