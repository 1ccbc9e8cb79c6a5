# The headers of other libraries are parsed once for all layers, and once for all tests. None of the
# project's own headers is precompiled, so that changing one rebuilds only the files that use it.
set(cirrus_common_headers
    <algorithm> <array> <atomic> <chrono> <cmath> <coroutine> <deque> <functional> <list> <map>
    <memory> <mutex> <optional> <ranges> <set> <span> <string> <string_view> <tuple> <utility>
    <variant> <vector> <absl/container/btree_map.h> <absl/functional/function_ref.h>
    <boost/intrusive/list.hpp> <boost/smart_ptr/intrusive_ptr.hpp>
    <boost/unordered/unordered_flat_map.hpp> <boost/unordered/unordered_flat_set.hpp>
    <fmt/format.h>)

# CMake's default also names the header by an absolute path that ccache 4.7 does not rewrite.
set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -Xclang -include-pch -Xclang <PCH_FILE>)

# Makes `target` build a precompiled header, which other targets select with REUSE_FROM.
function(cirrus_precompile_headers target)
  file(CONFIGURE OUTPUT ${target}.cpp CONTENT "int main() {}\n")
  target_sources(${target} PRIVATE ${PROJECT_BINARY_DIR}/${target}.cpp)
  target_link_libraries(${target} PRIVATE fmt::fmt Boost::headers absl::btree)
  target_precompile_headers(${target} PRIVATE ${ARGN})

  # A precompiled header contains the path of its build directory. The seed keeps ccache from
  # returning that of another checkout. For the objects that use it, ccache hashes the .sum file and
  # the headers' text instead, so checkouts share those.
  set(header ${PROJECT_BINARY_DIR}/CMakeFiles/${target}.dir/cmake_pch.hxx)
  string(MD5 directory_hash ${PROJECT_BINARY_DIR})
  set_property(SOURCE ${header}.cxx PROPERTY COMPILE_FLAGS -frandom-seed=${directory_hash})
  file(CONFIGURE OUTPUT ${header}.pch.sum CONTENT "${ARGN}\n")
endfunction()

add_library(library_headers OBJECT)
cirrus_precompile_headers(library_headers ${cirrus_common_headers})

add_executable(test_headers EXCLUDE_FROM_ALL)
cirrus_precompile_headers(test_headers ${cirrus_common_headers} <gtest/gtest.h>)
target_link_libraries(test_headers PRIVATE GTest::gtest)
set_target_properties(test_headers PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
