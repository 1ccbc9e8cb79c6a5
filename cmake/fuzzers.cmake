# Each file tests/fuzz/<name>.cpp becomes the libFuzzer program <name>, in the presets `fuzz` and
# `sanitize`. The latter has no coverage feedback, so a seed always generates the same inputs.
if(NOT CIRRUS_SANITIZERS MATCHES "address")
  return()
endif()

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS tests/fuzz/*.cpp)
foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE cirrus_simulator)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
endforeach()
