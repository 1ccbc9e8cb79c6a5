#pragma once

// The part of `tenant status` that describes a sample of the tenant's traffic.

#include <nlohmann/json.hpp>

#include "protocol/metadata.h"
#include "protocol/tenant_sample_messages.h"

namespace cirrus::cli {

// Returns the fields `sample_seconds`, `reads`, `commits`, `quota_use`, `hot_ranges` and
// `throttling`.
nlohmann::ordered_json convert_tenant_traffic(const TenantInfo& tenant, const TenantSample& sample,
                                              std::optional<uint64_t> stored_bytes);

// Returns a line `PATH VALUE` for each value in `object`, with dots between the names of a path.
std::string format_field_lines(const nlohmann::ordered_json& object);

}  // namespace cirrus::cli
