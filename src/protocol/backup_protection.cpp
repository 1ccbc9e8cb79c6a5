#include "protocol/backup_protection.h"

#include <arpa/inet.h>

namespace cirrus {
namespace {

constexpr std::string_view kPlaintextScheme = "http://";

// No name other than `localhost` counts, because each node resolves it for itself.
bool has_loopback_host(std::string_view endpoint_url) {
  std::string_view authority = endpoint_url.substr(kPlaintextScheme.size());
  authority = authority.substr(0, authority.find('/'));
  if (authority.find('@') != std::string_view::npos) return false;
  if (authority.starts_with("[::1]")) return true;
  const std::string host(authority.substr(0, authority.find(':')));
  in_addr address{};
  return host == "localhost" ||
         (host.starts_with("127.") && inet_pton(AF_INET, host.c_str(), &address) == 1);
}

}  // namespace

void redact_secrets(std::optional<BackupConfiguration>& backup) {
  if (!backup.has_value()) return;
  S3Settings& settings = backup->destination.location.s3;
  settings.secret_access_key.clear();
  settings.session_token.clear();
  // Commands test whether it is empty.
  if (!backup->destination.backup_key.empty()) backup->destination.backup_key = "redacted";
}

Status check_store_confidentiality(const ObjectStoreLocation& location, bool is_encrypted,
                                   const std::optional<BackupConfiguration>& running) {
  const std::string& endpoint = location.s3.endpoint_url;
  if (is_encrypted || !endpoint.starts_with(kPlaintextScheme) || has_loopback_host(endpoint))
    return {};
  if (running.has_value() && running->destination.backup_key.empty() &&
      running->get_url() == location.url &&
      running->destination.location.s3.endpoint_url == endpoint) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "the cluster has TLS, but the rows would reach {} in plaintext; set "
                    "AWS_ENDPOINT_URL to an https:// address, or pass --key-file with a new URL",
                    location.url);
}

}  // namespace cirrus
