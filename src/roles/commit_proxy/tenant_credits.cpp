#include "roles/commit_proxy/tenant_credits.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace cirrus::commit_proxy {
namespace {

constexpr Duration kDecayPeriod = 100ms;
// An account is removed once its recent work is below that of any commit.
constexpr size_t kMinRecentBytes = 64;
// A credit is refunded in this many parts, so that a tenant at its limit proceeds evenly.
constexpr size_t kChargesPerCredit = 8;

// A small commit limits the other tenants for this long, so rare commits cost them little.
constexpr Duration kSharingDuration = 100ms;
// A dominant tenant keeps the logs and its team busy for only a quarter of the time.
constexpr int kPauseFactor = 3;
// A pause lasts at most kSharingDuration, or the time of its work at this rate, so that the next
// commits do not expire in the queue.
constexpr double kPauseBytesPerSecond = 24 * kMebibyte;
// The commit, the application and the pause of a charge take about this many commit latencies.
constexpr int kCycleLatencyCount = 2 * (1 + kPauseFactor);
// The base credit grows by `base_credit_bytes` for this much commit latency, so that distant logs
// do not lower a tenant's rate.
constexpr Duration kBaseCreditLatency = 15ms;
// Beside light neighbors, a tenant may have as much work in flight as storage applies during a
// commit, its application, and this time.
constexpr Duration kMaxSharedDrainTime = 10ms;

size_t scale_bytes(size_t byte_count, Duration numerator, Duration denominator) {
  return static_cast<size_t>(static_cast<double>(byte_count) * numerator / denominator);
}

}  // namespace

size_t TenantCredits::compute_credit(TenantId tenant, const Account& account, Instant now) const {
  const std::vector<Instant>& commit_times = account.unapplied_commit_times;
  const Duration lag =
      std::max(account.last_lag, commit_times.empty() ? 0s : now - commit_times.front());
  if (lag > options_.max_storage_lag) {
    CIRRUS_PROBE("storage lag shrinks a tenant's credit");
    return scale_bytes(options_.base_credit_bytes, options_.max_storage_lag, lag);
  }
  const size_t base_bytes = scale_bytes(options_.base_credit_bytes,
                                        kBaseCreditLatency + commit_latency_, kBaseCreditLatency);
  // At a constant rate, a recent sum equals the work of this duration.
  const Duration recent_duration = kDecayPeriod + (now - period_start_);
  const Duration max_drain_time =
      std::min(2 * commit_latency_ + kMaxSharedDrainTime, options_.max_storage_lag / 4);
  const auto drain_time =
      std::chrono::duration_cast<Duration>(max_drain_time * (1 - compute_restraint(account)));
  const size_t rate_bytes =
      now < get_sharing_end(tenant)
          ? std::max(scale_bytes(get_other_small_bytes(account),
                                 kCycleLatencyCount * commit_latency_, recent_duration),
                     scale_bytes(account.recent_applied_bytes, drain_time, recent_duration))
          : scale_bytes(account.recent_applied_bytes,
                        commit_latency_ + options_.max_storage_lag / 2, recent_duration);
  return std::min(std::max(base_bytes, rate_bytes), options_.max_credit_bytes);
}

bool TenantCredits::has_credit(TenantId tenant, Instant now) const {
  const auto position = accounts_.find(tenant);
  if (position == accounts_.end() || position->second.charged_bytes == 0) return true;
  const Account& account = position->second;
  return account.charged_bytes + account.accumulated_bytes < compute_credit(tenant, account, now);
}

// A limit that works keeps the lag below the threshold at which the rate limiter reports it.
bool TenantCredits::should_measure_lag(TenantId tenant, Instant now) const {
  const Account& account = accounts_.at(tenant);
  return now >= get_sharing_end(tenant) || has_majority(account) ||
         account.last_lag > options_.max_storage_lag / 4;
}

bool TenantCredits::is_dominant(TenantId tenant, Instant now) const {
  const auto account = accounts_.find(tenant);
  return account != accounts_.end() &&
         account->second.recent_arrived_bytes + account->second.charged_bytes >
             options_.base_credit_bytes / 2 &&
         now < get_sharing_end(tenant) && has_majority(account->second);
}

void TenantCredits::record_arrival(TenantId tenant, size_t work_bytes, Instant now) {
  decay_recent_work(now);
  Account& account = accounts_[tenant];
  account.recent_arrived_bytes += work_bytes;
  if (work_bytes >= options_.min_bulk_bytes) return;
  account.recent_small_bytes += work_bytes;
  recent_small_bytes_ += work_bytes;
  if (std::exchange(last_small_tenant_, tenant) != tenant) {
    last_small_tenant_sharing_end_ = sharing_end_;
  }
  sharing_end_ = now + kSharingDuration;
}

void TenantCredits::record_commit_latency(Duration latency) {
  commit_latency_ += commit_latency_ == 0s ? latency : (latency - commit_latency_) / 8;
}

std::optional<Charge> TenantCredits::charge_work(TenantId tenant, size_t work_bytes, Instant now) {
  Account& account = accounts_[tenant];
  account.accumulated_bytes += work_bytes;
  const size_t usable_credit =
      std::min(compute_credit(tenant, account, now),
               std::max(options_.base_credit_bytes, account.recent_applied_bytes));
  if (account.accumulated_bytes < usable_credit / kChargesPerCredit) return std::nullopt;
  account.charged_bytes += account.accumulated_bytes;
  return Charge{tenant, std::exchange(account.accumulated_bytes, 0), now};
}

void TenantCredits::record_commit(const Charge& charge, Instant commit_time) {
  accounts_.at(charge.tenant).unapplied_commit_times.push_back(commit_time);
}

Duration TenantCredits::record_application(const Charge& charge, Instant commit_time, Instant now) {
  decay_recent_work(now);
  Account& account = accounts_.at(charge.tenant);
  account.unapplied_commit_times.erase(
      std::ranges::find(account.unapplied_commit_times, commit_time));
  account.recent_applied_bytes += charge.work_bytes;
  account.last_lag = now - commit_time;
  if (!is_dominant(charge.tenant, now)) return 0s;
  const Duration max_pause =
      std::max(kSharingDuration,
               from_seconds(static_cast<double>(charge.work_bytes) / kPauseBytesPerSecond));
  const auto pause = kPauseFactor * compute_restraint(account) * (now - charge.admission_time);
  return std::min(std::chrono::duration_cast<Duration>(pause), max_pause);
}

void TenantCredits::refund_charge(const Charge& charge) {
  accounts_.at(charge.tenant).charged_bytes -= charge.work_bytes;
}

void TenantCredits::decay_recent_work(Instant now) {
  if (now - period_start_ < kDecayPeriod) return;
  const int64_t halving_count = std::min<int64_t>((now - period_start_) / kDecayPeriod, 63);
  period_start_ = now - (now - period_start_) % kDecayPeriod;
  recent_small_bytes_ = 0;
  boost::unordered::erase_if(accounts_, [&](auto& entry) {
    Account& account = entry.second;
    account.recent_arrived_bytes >>= halving_count;
    account.recent_small_bytes >>= halving_count;
    account.recent_applied_bytes >>= halving_count;
    const bool is_idle =
        account.charged_bytes == 0 &&
        account.recent_arrived_bytes + account.recent_applied_bytes < kMinRecentBytes;
    if (!is_idle) recent_small_bytes_ += account.recent_small_bytes;
    return is_idle;
  });
}

// The credit bounds the delay that small commits cause, so their tenant yields only in proportion
// to the work of its neighbors. That holds neither for bulk commits nor on slow storage.
double TenantCredits::compute_restraint(const Account& account) const {
  if (account.recent_small_bytes <= account.recent_arrived_bytes / 2 ||
      account.last_lag > options_.max_storage_lag / 4) {
    return 1;
  }
  return std::min(1.0, static_cast<double>(get_other_small_bytes(account)) /
                           static_cast<double>(options_.base_credit_bytes));
}

bool TenantCredits::has_majority(const Account& account) const {
  return std::max(account.recent_arrived_bytes, account.charged_bytes) >
         get_other_small_bytes(account);
}

size_t TenantCredits::get_other_small_bytes(const Account& account) const {
  return recent_small_bytes_ - account.recent_small_bytes;
}

Instant TenantCredits::get_sharing_end(TenantId tenant) const {
  return tenant == last_small_tenant_ ? last_small_tenant_sharing_end_ : sharing_end_;
}

}  // namespace cirrus::commit_proxy
