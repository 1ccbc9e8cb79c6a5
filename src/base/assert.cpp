#include "base/assert.h"

#include <cstdio>
#include <cstdlib>

namespace cirrus {

void fail_assertion(const char* file, int line, const char* condition, std::string_view detail) {
  fmt::print(stderr, "{}:{}: assertion `{}` failed. {}\n", file, line, condition, detail);
  std::abort();
}

}  // namespace cirrus
