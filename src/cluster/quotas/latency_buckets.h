#pragma once

// The buckets of OperationSample::latency_counts. Their upper bounds begin at 125 µs, and double
// every four buckets.

#include "protocol/rate_limiter_messages.h"

namespace cirrus {

void add_latency(OperationSample& sample, Duration latency, uint64_t operation_count = 1);
void merge_samples(OperationSample& total, const OperationSample& part);

// Returns the upper bound of the bucket at `fraction` of the operations, if there are any.
std::optional<Duration> compute_latency_quantile(const OperationSample& sample, double fraction);

}  // namespace cirrus
