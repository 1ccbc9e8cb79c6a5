cmake_minimum_required(VERSION 3.25)
project(CirrusKV VERSION 0.5.0 LANGUAGES C CXX)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/layers.cmake)

# Each layer may use only the layers that it lists.
cirrus_add_layer(base SOURCES src/base USES fmt::fmt Boost::headers absl::btree
                                            absl::function_ref)
cirrus_add_layer(runtime SOURCES src/runtime USES cirrus_base Threads::Threads)
cirrus_add_layer(object_stores SOURCES src/object_stores USES cirrus_runtime CURL::libcurl
                                                              OpenSSL::Crypto)
cirrus_add_layer(rpc SOURCES src/rpc USES cirrus_runtime OpenSSL::SSL)
cirrus_add_layer(protocol SOURCES src/protocol USES cirrus_rpc)
cirrus_add_layer(cluster SOURCES src/cluster USES cirrus_protocol)
cirrus_add_layer(backup SOURCES src/backup USES cirrus_protocol cirrus_time_format -l:libzstd.a)
cirrus_add_layer(roles SOURCES src/roles USES cirrus_cluster cirrus_backup cirrus_rocksdb)
cirrus_add_layer(node SOURCES src/node USES cirrus_roles)
cirrus_add_layer(client SOURCES src/client EXCLUDE /c_api/ USES cirrus_cluster)
cirrus_add_layer(restore SOURCES src/restore USES cirrus_client cirrus_backup)
cirrus_add_layer(workloads SOURCES src/workloads USES cirrus_client ${CMAKE_DL_LIBS})
cirrus_add_layer(simulator SOURCES src/simulator USES cirrus_node cirrus_restore cirrus_workloads)
cirrus_add_layer(cli SOURCES src/cli USES cirrus_node cirrus_restore cirrus_workloads
                                          cirrus_object_stores cirrus_line_editor)

# The bench declares the C API with untyped handles, which the function type check rejects.
set_property(SOURCE src/workloads/bench/client_library.cpp src/workloads/bench/library_store.cpp
             APPEND PROPERTY COMPILE_OPTIONS -fno-sanitize=function)

cirrus_add_program(cirruskv src/cli/main.cpp cirrus_cli)
cirrus_add_program(cirruskv-sim src/simulator/main.cpp cirrus_simulator)
target_link_options(cirruskv-sim PRIVATE LINKER:--wrap=memcmp,--wrap=bcmp) # For WorkCounter.
include(cmake/c_api.cmake)

include(cmake/tests.cmake)
include(cmake/fuzzers.cmake)
include(cmake/install.cmake)
