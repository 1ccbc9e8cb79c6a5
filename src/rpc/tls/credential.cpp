#include "rpc/tls/credential.h"

#include <fmt/chrono.h>

#include <array>
#include <charconv>

namespace cirrus::rpc {
namespace {

struct Scope {
  std::string_view name;
  Principal principal;
};

constexpr std::array kScopes{Scope{"node", {Access::node}},
                             Scope{"administrator", {Access::administrator}},
                             Scope{"tenant-read-write", {Access::tenant}},
                             Scope{"tenant-read-only", {Access::tenant, 0, true}}};

}  // namespace

std::string Credential::to_string() const {
  const std::string tenant =
      principal.access == Access::tenant ? ", tenant " + escape_bytes(tenant_name) : "";
  return fmt::format("id {:016x}, {}{}, expires {:%FT%TZ}", id, get_scope_name(principal), tenant,
                     fmt::gmtime(expiry_time.time_since_epoch().count()));
}

std::optional<CredentialId> parse_credential_id(std::string_view text) {
  CredentialId id = 0;
  const bool is_valid = text.size() == 2 * sizeof(id) &&
                        std::from_chars(text.begin(), text.end(), id, 16).ptr == text.end();
  return is_valid ? std::optional(id) : std::nullopt;
}

std::string_view get_scope_name(const Principal& principal) {
  for (const auto& [name, scope] : kScopes) {
    if (scope.access == principal.access && scope.is_read_only == principal.is_read_only) {
      return name;
    }
  }
  return "unknown";
}

std::optional<Principal> parse_scope_name(std::string_view name) {
  for (const Scope& scope : kScopes) {
    if (scope.name == name) return scope.principal;
  }
  return std::nullopt;
}

}  // namespace cirrus::rpc
