# find_package(CirrusKV) defines CirrusKV::fdb_c, the C ABI. With `COMPONENTS client` it also
# defines CirrusKV::client, the native C++20 client, and needs that library's dependencies.
include(CMakeFindDependencyMacro)
include(${CMAKE_CURRENT_LIST_DIR}/CirrusKVCApi.cmake)

if("client" IN_LIST CirrusKV_FIND_COMPONENTS)
  find_dependency(Threads)
  find_dependency(fmt)
  find_dependency(absl)
  find_dependency(Boost 1.81)
  find_dependency(OpenSSL 3.0)
  include(${CMAKE_CURRENT_LIST_DIR}/CirrusKVClient.cmake)
endif()
