# A revoked or expired credential committed after a delayed hello frame

**Found by** a model that tested tenants and credentials.

**Symptom.** A client completed its handshake, waited for its revocation or expiry, and then sent its hello frame and a commit in one write.
The commit applied.

**Cause.** The credential was checked before the hello frames, and next only after the buffered frames had been dispatched.

**Fix.** `Channel::transfer` checks the peer's credential before it dispatches or sends a frame, in servers and clients.

**Test.** `RevokedConnection.RevocationBeforeTheHelloFrameBlocksBufferedRequests`.

**Cost.** One more check for each connection.
