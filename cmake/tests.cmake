# Each directory tests/unit/<name> becomes the program test_<name>, and each file
# benchmarks/<name>.cpp the program <name>. Neither is part of the default target.
enable_testing()
include(GoogleTest)
add_custom_target(unit_tests)

file(GLOB test_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true tests/unit/*)
foreach(directory IN LISTS test_directories)
  cmake_path(GET directory FILENAME name)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  if(NOT sources)
    continue()
  endif()
  if(TARGET cirrus_${name})
    set(layer cirrus_${name})
  else()
    set(layer cirrus_simulator)
  endif()
  add_executable(test_${name} EXCLUDE_FROM_ALL ${sources})
  target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(test_${name} PRIVATE ${layer} GTest::gtest_main)
  target_precompile_headers(test_${name} REUSE_FROM test_headers)
  add_dependencies(unit_tests test_${name})
  # Each test case is a process, so that `ctest --parallel` uses all cores.
  gtest_discover_tests(test_${name} TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 120 NO_PRETTY_VALUES)
endforeach()
set_property(SOURCE tests/unit/protocol/golden_bytes_test.cpp PROPERTY COMPILE_DEFINITIONS
             CIRRUS_FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/fixtures")
set_property(SOURCE tests/unit/security/message_guard_test.cpp PROPERTY COMPILE_DEFINITIONS
             CIRRUS_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}/src")

add_custom_target(benchmarks)
file(GLOB benchmark_sources CONFIGURE_DEPENDS benchmarks/*.cpp)
foreach(source IN LISTS benchmark_sources)
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE cirrus_allocator cirrus_node cirrus_workloads
                                        benchmark::benchmark_main)
  add_dependencies(benchmarks ${name})
endforeach()
target_link_libraries(commit_fan_out_benchmark PRIVATE cirrus_simulator)
target_link_libraries(restore_benchmark PRIVATE cirrus_simulator)
