# The test disables the dlsym that the sanitizers need.
if(TGFS_SANITIZERS)
  return()
endif()

tgfs_add_unit_test(glibc_backports tgfs_glibc_backports)
# Lets the test hide glibc's functions and the kernel's close_range from the backports.
target_link_options(glibc_backports_test PRIVATE LINKER:--wrap=dlsym,--wrap=syscall)
