#include "roles/read_version_proxy/client_balancer.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/checksum.h"

namespace cirrus::read_version_proxy {
namespace {

constexpr Duration kPeriod = 1s;
// A redirected client may need a TLS handshake, so a smaller excess stays.
constexpr double kToleratedExcess = 0.03;

}  // namespace

void ClientBalancer::record_batch(uint64_t request_count, uint64_t total_request_count,
                                  size_t proxy_count, Instant now) {
  period_request_count_ += request_count;
  if (now - period_start_ < kPeriod) return;
  const double seconds = to_seconds(now - std::exchange(period_start_, now));
  const auto own_count = static_cast<double>(std::exchange(period_request_count_, 0));
  const uint64_t total_count =
      total_request_count - std::min(total_request_count, earlier_total_request_count_);
  earlier_total_request_count_ += total_count;
  const double mean_count = static_cast<double>(total_count) / static_cast<double>(proxy_count);
  const bool is_busy = own_count > seconds * min_requests_per_second_;
  redirected_fraction_ = is_busy ? 1 - mean_count / own_count - kToleratedExcess : 0;
  decisions_.clear();
  // A pseudorandom start rounds the number of redirected connections without a bias.
  const uint64_t hash = compute_checksum(encode_big_endian(total_request_count));
  redirection_credit_ = static_cast<double>(hash) * 0x1p-64;
}

// Each connection has one chance in a period, whatever its rate of requests. With an independent
// draw for each, the number of redirected connections would vary by more than a small excess.
bool ClientBalancer::should_redirect(uint64_t connection_id) {
  if (redirected_fraction_ <= 0) return false;
  const auto [decision, is_new] = decisions_.try_emplace(connection_id, false);
  if (!is_new) return decision->second;
  redirection_credit_ += redirected_fraction_;
  if (redirection_credit_ < 1) return false;
  redirection_credit_ -= 1;
  return decision->second = true;
}

}  // namespace cirrus::read_version_proxy
