#include "roles/coordinator/nomination.h"

#include <tuple>

namespace cirrus::coordinator {
namespace {

auto get_rank(const Candidacy& candidacy) {
  return std::tuple(!candidacy.is_elected, candidacy.penalty, candidacy.id);
}

}  // namespace

void Nomination::renew(uint64_t watch_id, const Candidacy& candidacy, Instant expiry_time,
                       Instant now) {
  Entry& entry = entries_[watch_id];
  const bool is_unchanged = entry.candidacy == candidacy;
  entry = {candidacy, expiry_time};
  if (!is_unchanged) choose_nominee(now);
}

void Nomination::withdraw(uint64_t watch_id, Instant now) {
  if (entries_.erase(watch_id) > 0) choose_nominee(now);
}

void Nomination::choose_nominee(Instant now) {
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  nominee_ = nullptr;
  for (const auto& [watch_id, entry] : entries_) {
    if (nominee_ == nullptr || get_rank(entry.candidacy) < get_rank(nominee_->candidacy)) {
      nominee_ = &entry;
    }
  }
}

std::optional<Candidacy> Nomination::get_nominee() const {
  return nominee_ != nullptr ? std::optional(nominee_->candidacy) : std::nullopt;
}

std::optional<Instant> Nomination::get_expiry_time() const {
  return nominee_ != nullptr ? std::optional(nominee_->expiry_time) : std::nullopt;
}

}  // namespace cirrus::coordinator
