# libfdb_c.so: the client in FoundationDB's C ABI. It exports the fdb_ symbols only, and uses the
# application's malloc(). It needs only glibc, and has a private copy of every other library.
set(CIRRUS_OLDEST_GLIBC 2.17)

file(GLOB c_api_sources CONFIGURE_DEPENDS src/client/c_api/*.cpp)
add_library(c_api_objects OBJECT ${c_api_sources})
target_include_directories(c_api_objects PRIVATE include)
target_link_libraries(c_api_objects PRIVATE cirrus_client)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # Without it, a prefetch for writing is compiled as one for reading.
  target_compile_options(c_api_objects PRIVATE -mprfchw)
endif()

add_library(fdb_c SHARED $<TARGET_OBJECTS:c_api_objects>)
target_include_directories(fdb_c PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# The layers are named as files, because their targets would add shared libraries.
foreach(layer client cluster protocol rpc runtime base)
  add_dependencies(fdb_c cirrus_${layer})
  target_link_libraries(fdb_c PRIVATE $<TARGET_FILE:cirrus_${layer}>)
endforeach()
target_link_libraries(fdb_c PRIVATE -l:libssl.a -l:libcrypto.a -l:libabsl_throw_delegate.a
                                    -l:libabsl_raw_logging_internal.a)

set(c_api_exports ${PROJECT_SOURCE_DIR}/src/client/c_api/exports.map)
# The network thread may outlive a dlclose(), so the library is never unloaded.
target_link_options(fdb_c PRIVATE LINKER:--version-script=${c_api_exports} LINKER:--gc-sections
                    LINKER:-Bsymbolic LINKER:-z,nodelete)
set_target_properties(fdb_c PROPERTIES LINK_DEPENDS ${c_api_exports})

if(CIRRUS_SANITIZERS)
  # The sanitizers intercept the functions of the installed glibc and libstdc++.
  target_link_libraries(fdb_c PRIVATE fmt::fmt)
  return()
endif()

set(glibc_stub_script ${PROJECT_SOURCE_DIR}/scripts/build_glibc_stubs.py)
set(glibc_stub_directory ${PROJECT_BINARY_DIR}/glibc_stubs)
set(glibc_stubs libpthread.stub libdl.stub libm.stub libc.stub ld.stub)
list(TRANSFORM glibc_stubs PREPEND ${glibc_stub_directory}/)
add_custom_command(OUTPUT ${glibc_stubs} DEPENDS ${glibc_stub_script}
                   COMMAND python3 ${glibc_stub_script} --compiler ${CMAKE_C_COMPILER}
                           --release ${CIRRUS_OLDEST_GLIBC} --output-directory ${glibc_stub_directory})

file(GLOB portability_sources CONFIGURE_DEPENDS src/client/c_api/portability/*.cpp)
target_sources(fdb_c PRIVATE ${portability_sources} ${glibc_stubs})
# A function of a later glibc fails this link. Define it in portability/glibc_functions.cpp.
target_link_options(fdb_c PRIVATE -nodefaultlibs LINKER:-z,defs)
target_link_libraries(fdb_c PRIVATE -l:libstdc++.a -l:libgcc.a -l:libgcc_eh.a -l:libc_nonshared.a
                                    ${glibc_stubs})
