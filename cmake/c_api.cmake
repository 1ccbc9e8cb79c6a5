# libfdb_c.so: the client in FoundationDB's C ABI. It exports the fdb_ symbols only, and uses the
# application's allocator.
file(GLOB c_api_sources CONFIGURE_DEPENDS src/client/c_api/*.cpp)
set(c_api_exports ${PROJECT_SOURCE_DIR}/src/client/c_api/exports.map)

add_library(fdb_c SHARED ${c_api_sources})
target_include_directories(fdb_c PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(fdb_c PRIVATE cirrus_client)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # Without it, a prefetch for writing is compiled as one for reading.
  target_compile_options(fdb_c PRIVATE -mprfchw)
endif()
# The network thread may outlive a dlclose(), so the library is never unloaded.
target_link_options(fdb_c PRIVATE LINKER:--version-script=${c_api_exports} LINKER:--as-needed
                    LINKER:-Bsymbolic LINKER:-z,nodelete)
set_target_properties(fdb_c PROPERTIES LINK_DEPENDS ${c_api_exports})
