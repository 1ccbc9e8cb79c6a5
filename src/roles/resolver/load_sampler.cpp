#include "roles/resolver/load_sampler.h"

#include <algorithm>

#include "protocol/key_space.h"

namespace cirrus::resolver {

namespace {

constexpr Duration kPeriod = 1s;
constexpr size_t kSampleCount = 512;
constexpr size_t kMaxSampledKeyBytes = 128;
constexpr size_t kReportedRangeCount = 10;

}  // namespace

template <typename Sample>
Sample* LoadSampler::choose_sample(std::vector<Sample>& samples, uint64_t& event_count) {
  if (++event_count <= kSampleCount) return &samples.emplace_back();
  const uint64_t index = random_.draw_below(event_count);
  return index < kSampleCount ? &samples[index] : nullptr;
}

void LoadSampler::record_transaction(const ConflictRanges& transaction) {
  Bytes* key = choose_sample(keys_, transaction_count_);
  if (key == nullptr) return;
  const EncodedRanges& ranges = transaction.writes.empty() ? transaction.reads : transaction.writes;
  *key =
      make_absolute_key(transaction.tenant, ranges.begin()->begin.substr(0, kMaxSampledKeyBytes));
}

void LoadSampler::record_conflict(TenantId tenant, KeyRangeView range) {
  auto* conflict = choose_sample(conflicts_, conflict_count_);
  if (conflict != nullptr) *conflict = {tenant, {Bytes(range.begin), Bytes(range.end)}};
}

void LoadSampler::advance_time(Instant now) {
  if (now - start_time_ < kPeriod) return;
  const double seconds = to_seconds(now - std::exchange(start_time_, now));
  load_ = {static_cast<double>(std::exchange(transaction_count_, 0)) / seconds,
           std::exchange(keys_, {})};

  // Ranges with the same begin key count as one, such as the reads of a queue's head.
  std::ranges::sort(conflicts_);
  std::vector<ConflictRate>& rates = load_.conflict_rates;
  for (auto& [tenant, range] : conflicts_) {
    if (rates.empty() || rates.back().tenant != tenant || rates.back().range.begin != range.begin) {
      rates.push_back({tenant});
    }
    rates.back().range = std::move(range);
    rates.back().per_second +=
        static_cast<double>(conflict_count_) / static_cast<double>(conflicts_.size()) / seconds;
  }
  std::ranges::sort(rates, std::greater(), &ConflictRate::per_second);
  rates.resize(std::min(rates.size(), kReportedRangeCount));
  conflicts_.clear();
  conflict_count_ = 0;
}

}  // namespace cirrus::resolver
