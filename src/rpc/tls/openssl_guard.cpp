#include "rpc/tls/openssl_guard.h"

#include <openssl/crypto.h>

#include <atomic>

namespace cirrus::rpc {
namespace {

constexpr int kIsForking = 1 << 30;

// The number of threads with a guard, plus kIsForking. A std::shared_mutex can starve its writer,
// and the child cannot unlock it, because its thread has another id.
constinit std::atomic<int> lock_state = 0;

constinit thread_local int guard_depth = 0;
constinit thread_local bool has_used_openssl = false;

}  // namespace

OpenSslGuard::OpenSslGuard() {
  if (guard_depth++ > 0) return;
  has_used_openssl = true;
  for (int state = lock_state;; state = lock_state) {
    if ((state & kIsForking) != 0) {
      lock_state.wait(state);
    } else if (lock_state.compare_exchange_weak(state, state + 1)) {
      return;
    }
  }
}

OpenSslGuard::~OpenSslGuard() {
  if (guard_depth == 1 && --lock_state == kIsForking) lock_state.notify_all();
  --guard_depth;
}

void lock_openssl_before_fork() {
  // A signal handler that forks must not wait for the call that it has interrupted.
  if (guard_depth > 0) return;
  for (int state = lock_state |= kIsForking; state != kIsForking; state = lock_state) {
    lock_state.wait(state);
  }
}

void unlock_openssl_after_fork() {
  lock_state &= ~kIsForking;
  lock_state.notify_all();
}

void release_openssl_thread_state() {
  if (!has_used_openssl) return;
  const OpenSslGuard guard;
  OPENSSL_thread_stop();
}

}  // namespace cirrus::rpc
