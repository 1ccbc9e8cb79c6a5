#pragma once

#include "base/error.h"
#include "runtime/address.h"

namespace cirrus {

inline constexpr std::string_view kLogVerificationWait =
    "to verify its logs; stop it only if its disk hangs";

// The wait of a lossy recovery for a restarted log. The message completes the phrase "waiting for".
inline Error make_log_verification_wait(const Address& node) {
  return make_error(ErrorCode::unavailable, "node {} {}", node.to_string(), kLogVerificationWait);
}

inline bool is_log_verification_wait(const Error& error) {
  return error.code == ErrorCode::unavailable && error.message.ends_with(kLogVerificationWait);
}

}  // namespace cirrus
