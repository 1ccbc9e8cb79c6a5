find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
find_package(CURL 7.88 REQUIRED)
find_package(GTest REQUIRED)
find_package(benchmark REQUIRED)

# RocksDB and its codecs are linked statically, so that a binary runs on a machine without them.
add_library(cirrus_rocksdb INTERFACE)
target_link_libraries(cirrus_rocksdb INTERFACE -l:librocksdb.a -l:libsnappy.a -l:liblz4.a
                                               -l:libzstd.a -l:libbz2.a -l:libz.a ${CMAKE_DL_LIBS})

add_library(cirrus_allocator INTERFACE)
if(NOT CIRRUS_SANITIZERS)
  target_link_libraries(cirrus_allocator INTERFACE mimalloc)
endif()

add_library(cirrus_time_format INTERFACE)
target_link_libraries(cirrus_time_format INTERFACE -l:libabsl_time.a -l:libabsl_time_zone.a
                      -l:libabsl_strings.a -l:libabsl_int128.a -l:libabsl_throw_delegate.a)

add_library(cirrus_line_editor INTERFACE)
target_link_libraries(cirrus_line_editor INTERFACE -l:libedit.a -l:libtinfo.a -l:libbsd.a -l:libmd.a)
