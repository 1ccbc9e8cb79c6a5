#pragma once

#include <cstddef>
#include <cstdint>

#include "base/hash_map.h"
#include "base/time.h"

namespace cirrus::read_version_proxy {

// Selects the clients that an overloaded proxy asks to draw another one. Clients draw at random, so
// 50 clients for each proxy leave the busiest with a fifth more packets than the mean, and the
// busiest machine determines the tail latency.
class ClientBalancer {
 public:
  // A proxy with fewer than `min_requests_per_second` keeps its clients.
  explicit ClientBalancer(double min_requests_per_second)
      : min_requests_per_second_(min_requests_per_second) {}

  // `total_request_count` is the number of requests of all proxies in this generation.
  void record_batch(uint64_t request_count, uint64_t total_request_count, size_t proxy_count,
                    Instant now);

  // The answer for a connection stays the same until the end of the period.
  bool should_redirect(uint64_t connection_id);

 private:
  double min_requests_per_second_;
  Instant period_start_;
  uint64_t period_request_count_ = 0;
  uint64_t earlier_total_request_count_ = 0;  // At period_start_.
  double redirected_fraction_ = 0;
  // Each new connection of the period adds `redirected_fraction_`, and a redirection takes 1.
  double redirection_credit_ = 0;
  HashMap<uint64_t, bool> decisions_;  // By connection id, in this period.
};

}  // namespace cirrus::read_version_proxy
