#pragma once

#include <fmt/format.h>

#include <string_view>

namespace cirrus {

// Prints the failed condition and aborts the process.
[[noreturn]] void fail_assertion(const char* file, int line, const char* condition,
                                 std::string_view detail = {});

}  // namespace cirrus

// Checks an internal invariant in every build. Optional arguments are a format string and its
// values. Invalid requests and corrupt bytes must produce an Error instead.
#define CIRRUS_ASSERT(condition, ...)                 \
  (__builtin_expect(static_cast<bool>(condition), 1)  \
       ? void()                                       \
       : ::cirrus::fail_assertion(__FILE__, __LINE__, \
                                  #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
