#include "roles/coordinator/nomination.h"

#include <algorithm>
#include <tuple>

#include "protocol/zone_label.h"

namespace cirrus::coordinator {

void Nomination::renew(uint64_t watch_id, const Candidacy& candidacy, Instant expiry_time,
                       Instant now) {
  Entry& entry = entries_[watch_id];
  const bool is_unchanged = entry.candidacy == candidacy;
  entry = {candidacy, now, expiry_time};
  if (!is_unchanged) choose_nominee(now);
}

void Nomination::extend_lease(const ExtendLeaseMessage& message, Instant now) {
  if (nominee_ == nullptr || nominee_->candidacy.address != message.nominee) return;
  const Instant expiry_time =
      std::min(now + message.lease, nominee_->renewal_time + message.max_lease);
  nominee_->expiry_time = std::max(nominee_->expiry_time, expiry_time);
}

void Nomination::withdraw(uint64_t watch_id, Instant now) {
  if (entries_.erase(watch_id) > 0) choose_nominee(now);
}

void Nomination::choose_nominee(Instant now) {
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  ZoneMap<uint32_t> zone_penalties;
  for (const auto& [watch_id, entry] : entries_) {
    uint32_t& penalty = zone_penalties[entry.candidacy.zone];
    penalty = std::max(penalty, entry.candidacy.resignation_penalty);
  }
  const auto get_rank = [&](const Candidacy& candidacy) {
    const uint32_t shared_penalty =
        candidacy.zone.empty() ? 0 : zone_penalties[candidacy.zone] - candidacy.resignation_penalty;
    return std::tuple(!candidacy.is_elected, candidacy.id != incumbent_id_,
                      candidacy.penalty + shared_penalty, candidacy.penalty, candidacy.id);
  };
  nominee_ = nullptr;
  for (auto& [watch_id, entry] : entries_) {
    if (nominee_ == nullptr || get_rank(entry.candidacy) < get_rank(nominee_->candidacy)) {
      nominee_ = &entry;
    }
  }
  incumbent_id_ =
      nominee_ != nullptr && nominee_->candidacy.is_elected ? nominee_->candidacy.id : 0;
}

std::optional<Candidacy> Nomination::get_nominee() const {
  return nominee_ != nullptr ? std::optional(nominee_->candidacy) : std::nullopt;
}

std::optional<Instant> Nomination::get_expiry_time() const {
  return nominee_ != nullptr ? std::optional(nominee_->expiry_time) : std::nullopt;
}

}  // namespace cirrus::coordinator
