# Builds the library cirrus_<name> from every .cpp file below SOURCES, except main.cpp.
function(cirrus_add_layer name)
  cmake_parse_arguments(LAYER "" "SOURCES;EXCLUDE" "USES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${LAYER_SOURCES}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(LAYER_EXCLUDE)
    list(FILTER sources EXCLUDE REGEX ${LAYER_EXCLUDE})
  endif()
  add_library(cirrus_${name} STATIC ${sources})
  target_include_directories(cirrus_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(cirrus_${name} PUBLIC ${LAYER_USES})
  target_precompile_headers(cirrus_${name} REUSE_FROM library_headers)
endfunction()

function(cirrus_add_program name main_source layer)
  add_executable(${name} ${main_source})
  target_link_libraries(${name} PRIVATE cirrus_allocator ${layer})
endfunction()

set_property(SOURCE src/base/software_version.cpp PROPERTY COMPILE_DEFINITIONS
             CIRRUS_VERSION="${PROJECT_VERSION}")
