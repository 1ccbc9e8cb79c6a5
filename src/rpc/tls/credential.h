#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "rpc/message.h"

namespace cirrus::rpc {

// The serial number of a certificate, or for another authority a digest of issuer and serial
// number.
using CredentialId = uint64_t;

// The SHA-256 digest of a certificate.
using Fingerprint = Bytes;

using WallTime = std::chrono::sys_seconds;

inline WallTime get_wall_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

// What a certificate of the cluster's authority states about its holder. None of it is secret.
struct Credential {
  CredentialId id = 0;
  Principal principal;
  Bytes tenant_name;  // For the client's convenience; servers use principal.tenant.
  WallTime expiry_time;
  // For a peer's credential: the trusted certificates on which its verification relied.
  std::vector<Fingerprint> authorities;
  // The last 8 bytes of the serial number. Revoking this value refuses it for every issuer.
  CredentialId serial_id = 0;

  // Such as "id 1f0c..., tenant-read-only, tenant shop, expires 2027-01-31T12:00:00Z".
  std::string to_string() const;
};

// Accepts exactly 16 hexadecimal digits.
std::optional<CredentialId> parse_credential_id(std::string_view text);

// One of node, administrator, tenant-read-write and tenant-read-only.
std::string_view get_scope_name(const Principal& principal);
std::optional<Principal> parse_scope_name(std::string_view name);

}  // namespace cirrus::rpc
