set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)
find_library(EV_LIBRARY libev.a REQUIRED)
tgfs_add_module(transport tgfs_common tgfs_session OpenSSL::SSL ${EV_LIBRARY} Threads::Threads)
