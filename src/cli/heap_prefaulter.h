#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>
#include <thread>

namespace cirrus::cli {

// Takes a growing heap's page faults on a background thread. The first touch of a huge page stops
// its thread, for about 15 ms in a virtual machine whose host supplies memory on demand.
class HeapPrefaulter {
 public:
  // Starts to map the pages into which the calling thread's heap will grow next. Requires mimalloc.
  void prefault_next_pages();

 private:
  void serve_requests(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any has_request_;
  char* requested_address_ = nullptr;
  std::jthread thread_{[this](const std::stop_token& stop_token) { serve_requests(stop_token); }};
};

}  // namespace cirrus::cli
