# An application outside the source tree, which sees only the installed files.
cmake_minimum_required(VERSION 3.25)
project(Consumer LANGUAGES C CXX)
find_package(CirrusKV 0.1 REQUIRED COMPONENTS client)

add_executable(c_api_consumer c_api_consumer.c)
target_link_libraries(c_api_consumer PRIVATE CirrusKV::fdb_c)

add_executable(native_consumer native_consumer.cpp)
target_link_libraries(native_consumer PRIVATE CirrusKV::client)
