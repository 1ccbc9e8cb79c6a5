#pragma once

// Hints to the kernel's scheduler, which matter when all cores are busy. Both functions apply to
// the calling thread and to the threads that it starts afterwards, and do nothing where the kernel
// or the process's scheduling policy does not support them.

namespace cirrus {

// Shortens the time slice, so that the thread preempts others when it wakes. Its share of the CPU
// stays the same. Needs Linux 6.12.
void request_low_latency();

// Restores the default time slice, and lowers the thread's share of a contended core to a quarter.
void request_background_priority();

}  // namespace cirrus
