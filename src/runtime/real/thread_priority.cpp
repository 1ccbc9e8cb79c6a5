#include "runtime/real/thread_priority.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/time.h"

namespace cirrus {
namespace {

constexpr Duration kLowLatencySlice = 200us;
constexpr Duration kDefaultSlice = 0s;
constexpr int32_t kBackgroundNiceIncrement = 5;

// The first version of sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice_nanoseconds = 0;
  uint64_t deadline_nanoseconds = 0;
  uint64_t period_nanoseconds = 0;
};

void update_attributes(Duration slice, int32_t nice_increment) {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;
  attributes.slice_nanoseconds = slice.count();
  attributes.nice += nice_increment;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void request_low_latency() { update_attributes(kLowLatencySlice, 0); }

void request_background_priority() { update_attributes(kDefaultSlice, kBackgroundNiceIncrement); }

}  // namespace cirrus
