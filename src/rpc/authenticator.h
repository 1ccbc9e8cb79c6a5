#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/hash_map.h"
#include "rpc/tls/tls_context.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace cirrus::rpc {

// A connection whose peer is known.
struct PeerConnection {
  std::unique_ptr<Connection> socket;
  std::unique_ptr<Connection> encrypted;  // Null without TLS. It uses `socket`.
  std::optional<Credential> credential;   // Empty without TLS.

  Connection& get() const { return encrypted != nullptr ? *encrypted : *socket; }
};

// Decides who may be on the other end of a transport's connections, and for how long.
class Authenticator {
 public:
  // Without `tls`, it accepts every peer as a node.
  Authenticator(Runtime& runtime, std::shared_ptr<TlsContext> tls);

  // Each runs the handshake on `peer.socket`, and fills in the other members of `peer`. After an
  // error, `peer.get()` is the connection on which the peer can read a refusal.
  Task<Status> authenticate_server(PeerConnection& peer);
  Task<Status> authenticate_client(PeerConnection& peer);

  // Returns once the peer's credential has expired, has been revoked or has lost its authority.
  Task<Error> wait_until_invalid(const PeerConnection& peer);

  void set_revoked_credentials(const std::vector<CredentialId>& ids);

 private:
  Task<Status> authenticate(PeerConnection& peer, bool is_server);
  Status check_validity(const Credential& credential) const;
  Task<> reload_credential();

  Runtime& runtime_;
  std::shared_ptr<TlsContext> tls_;
  HashSet<CredentialId> revoked_ids_;
  std::vector<Fingerprint> authorities_;  // As of the last reload.
  Condition trust_changed_;
  TaskGroup tasks_;
};

}  // namespace cirrus::rpc
