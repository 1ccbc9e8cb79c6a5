#pragma once

// OpenSSL has no fork handlers. A lock that another thread holds at a fork() stays locked in the
// child, which then hangs in its own use of OpenSSL or in OpenSSL's exit handler.

namespace cirrus::rpc {

// A shared, recursive lock that excludes lock_openssl_before_fork(). It must cover each OpenSSL
// call of a client that can allocate, free or lock, and no suspension, blocking I/O or callback.
class OpenSslGuard {
 public:
  OpenSslGuard();
  OpenSslGuard(const OpenSslGuard&) = delete;
  OpenSslGuard& operator=(const OpenSslGuard&) = delete;
  ~OpenSslGuard();
};

// Waits until no other thread has a guard, and blocks new guards. Requires: one caller at a time.
void lock_openssl_before_fork();
void unlock_openssl_after_fork();

// Frees OpenSSL's state of the calling thread, if that has had a guard. The end of the thread would
// free it without one.
void release_openssl_thread_state();

}  // namespace cirrus::rpc
