#pragma once

#include "client/c_api/database_handle.h"

namespace cirrus::c_api {

inline constexpr BytesView kStatusKey = "\xff\xff/status/json";

// Returns the fields of FoundationDB's status that any tenant may know. It answers in an outage
// too.
Task<Result<std::optional<Bytes>>> read_status_key(DatabaseHandle& database);

}  // namespace cirrus::c_api
