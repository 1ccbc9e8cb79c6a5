#pragma once

#include <sys/resource.h>

namespace cirrus {

// Sets the soft RLIMIT_NOFILE of the process until destruction.
class ScopedDescriptorLimit {
 public:
  explicit ScopedDescriptorLimit(rlim_t descriptor_count) {
    getrlimit(RLIMIT_NOFILE, &previous_limit_);
    const rlimit limit{descriptor_count, previous_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  ScopedDescriptorLimit(const ScopedDescriptorLimit&) = delete;
  ScopedDescriptorLimit& operator=(const ScopedDescriptorLimit&) = delete;
  ~ScopedDescriptorLimit() { setrlimit(RLIMIT_NOFILE, &previous_limit_); }

 private:
  rlimit previous_limit_{};
};

}  // namespace cirrus
