tgfs_add_module(gpu tgfs_common ${CMAKE_DL_LIBS})
