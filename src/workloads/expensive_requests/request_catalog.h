#pragma once

#include <string_view>
#include <vector>

#include "client/transaction.h"
#include "workloads/traffic/traffic_options.h"
#include "workloads/violations.h"

namespace cirrus::traffic {

// Equal values under consecutive keys.
struct UniformRows {
  uint32_t count = 0;
  Bytes value;
};

struct RequestContext;

// A legal transaction that causes much work for its size, with the rows before and after it.
struct ExpensiveRequest {
  std::string_view name;
  // Adds the operations to an attempt, and checks what they return. It does not commit.
  Task<Status> (*add_operations)(RequestContext context) = nullptr;
  uint32_t operation_count = 0;
  UniformRows initial_rows;
  UniformRows expected_rows;
  size_t min_key_bytes = 0;
  uint32_t watch_count = 0;  // On the first key, which the request must change.
};

// The keys of one execution of a request.
struct RequestKeys {
  RequestKeys(const ExpensiveRequest& request, uint32_t execution_index);

  Bytes make_key(uint32_t index) const;
  KeyRange get_range() const { return {prefix, prefix + "\xff"}; }

  Bytes prefix;
  size_t min_key_bytes = 0;
};

struct RequestContext {
  const ExpensiveRequest& request;
  const RequestKeys& keys;
  Transaction& transaction;
  Random& random;
  Violations& violations;
};

// The operation counts are proportional to `options.key_count`, a large value has
// `options.value_bytes`, and one transaction reads up to `options.scan_row_count` rows.
std::vector<ExpensiveRequest> list_expensive_requests(const TrafficOptions& options);

}  // namespace cirrus::traffic
