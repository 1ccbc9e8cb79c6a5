#pragma once

// What the event loop needs to know of a handshake's TLS records, without any cryptography.

#include "rpc/tls/credential.h"
#include "rpc/tls/handshake_queue.h"

namespace cirrus::rpc {

// A change_cipher_spec record, which has no meaning in TLS 1.3. A server sends it to show that it
// is alive while a ClientHello is queued.
inline constexpr BytesView kKeepaliveRecord("\x14\x03\x03\x00\x01\x01", 6);

// The silence timeouts for which a client waits after a keepalive. With one, the keepalives for
// thousands of queued clients would leave a server no time for their handshakes.
inline constexpr int kSilenceTimeoutsPerKeepalive = 4;

// Whether the first bytes of a connection, `input`, show that they are not a TLS record.
bool is_plaintext(BytesView input);

// Whether `input` begins with a complete record, or with the header of an oversized one.
bool has_complete_record(BytesView input);

// Returns an ALPN protocol list that carries `tag` and its authority proof: an HMAC of `tag` under
// the fingerprint `authority`. No handshake reveals a root certificate, so only the holder of a
// credential file can compute the proof. Servers select no protocol.
Bytes encode_handshake_tag(const HandshakeTag& tag, const Fingerprint& authority);

// Whether `client_hello` has the proof of its tag under one of `authorities`.
bool has_authority_proof(BytesView client_hello, const std::vector<Fingerprint>& authorities);

// Empty if `client_hello` has no tag.
HandshakeTag find_handshake_tag(BytesView client_hello);

HandshakeTag compute_handshake_tag(BytesView private_key);

}  // namespace cirrus::rpc
