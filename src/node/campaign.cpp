#include "node/campaign.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::node {
namespace {

// A resignation's penalty falls by one step for each kResignationStepDuration of its age.
constexpr uint32_t kPenaltyPerResignationStep = 8;
constexpr Duration kResignationStepDuration = 500ms;
constexpr Duration kResignationMemory = 60s;

}  // namespace

Campaign::Campaign(Random& random, Address address, Duration lease)
    : random_(random), lease_(lease), candidacy_{draw_identifier(random), std::move(address)} {}

void Campaign::set_penalty(std::optional<uint32_t> penalty) {
  base_penalty_ = penalty;
  if (!penalty.has_value() && is_elected()) end_term();
}

void Campaign::resign(Instant now) {
  if (!is_elected()) return;
  record_resignation(now);
  end_term();
}

void Campaign::record_resignation(Instant now) {
  // A further resignation within one step must also lower the rank.
  resignation_expiry_time_ = std::max(
      now + kResignationMemory, resignation_expiry_time_.value_or(now) + kResignationStepDuration);
  update_resignation_penalty(now);
}

void Campaign::update_resignation_penalty(Instant now) {
  const Duration remaining_duration = std::max(resignation_expiry_time_.value_or(now), now) - now;
  resignation_penalty_ = kPenaltyPerResignationStep *
                         static_cast<uint32_t>(remaining_duration / kResignationStepDuration);
}

// A new id makes the nominations of the ended term void.
void Campaign::end_term() {
  candidacy_.id = draw_identifier(random_);
  candidacy_.is_elected = false;
  controller_.reset();
}

// New coordinators may hear of another candidate before they hear of the controller.
void Campaign::observe_membership(const VoteCounter& counter, Instant now) {
  if (!counter.get_membership().has_value()) return;
  const uint64_t number = counter.get_membership()->number;
  if (std::exchange(membership_number_, number) != number && controller_.has_value()) {
    earliest_term_time_ = now + lease_ / 2;
  }
}

// Behind a one-way cut, the best candidate still hears a majority, and keeps the votes of a
// minority.
void Campaign::end_split_vote(const VoteCounter& counter, Instant now) {
  const std::optional<Candidacy> candidacy = get_candidacy();
  if (!candidacy.has_value() || !counter.is_undelivered(*candidacy) ||
      counter.find_majority_nominee().has_value()) {
    return split_start_time_.reset();
  }
  if (!split_start_time_.has_value()) split_start_time_ = now;
  if (now - *split_start_time_ <= lease_) return;
  record_resignation(now);
  split_start_time_.reset();
}

void Campaign::update(const VoteCounter& counter, Instant now) {
  const bool was_paused = now - std::exchange(last_update_time_, now) > lease_;
  // The coordinators would send each change of the controller's candidacy to all nodes.
  if (!is_elected()) update_resignation_penalty(now);
  observe_membership(counter, now);
  can_reach_majority_ = counter.has_answers_of_majority();
  if (was_paused) {
    // The coordinators have dropped the candidacy, and their answers in `counter` predate that.
    CIRRUS_PROBE("a candidate was paused for longer than its lease");
    const std::optional<Candidacy> controller = is_elected() ? std::nullopt : controller_;
    end_term();
    controller_ = controller;
    return;
  }

  end_split_vote(counter, now);
  const std::optional<Candidacy> nominee = counter.find_majority_nominee();
  if (nominee.has_value() && nominee->id == candidacy_.id) {
    last_majority_time_ = now;
    if (base_penalty_.has_value() && now >= earliest_term_time_) {
      candidacy_.is_elected = true;
      controller_ = candidacy_;
    }
  } else if (nominee.has_value() && nominee->is_elected) {
    if (is_elected()) end_term();
    controller_ = nominee;
  } else if (is_elected() && now - last_majority_time_ > lease_) {
    CIRRUS_PROBE("a controller loses the majority of the coordinators");
    end_term();
  }
  follow_minority(counter, now);
}

// Behind a cut link, a node may hear too few of the coordinators that have elected a controller,
// which may need that node.
void Campaign::follow_minority(const VoteCounter& counter, Instant now) {
  if (is_elected() || counter.find_majority_nominee().has_value())
    return minority_start_time_.reset();
  if (!minority_start_time_.has_value()) minority_start_time_ = now;
  if (now - *minority_start_time_ < lease_ / 2) return;
  const std::optional<Candidacy> controller = counter.find_likely_controller();
  if (controller.has_value() && controller->address != candidacy_.address) controller_ = controller;
}

// A candidate that reaches only a minority could keep its votes from one that can win.
std::optional<Candidacy> Campaign::get_candidacy() const {
  if (!base_penalty_.has_value() || !(is_elected() || can_reach_majority_)) return std::nullopt;
  Candidacy candidacy = candidacy_;
  candidacy.penalty = *base_penalty_ + resignation_penalty_;
  candidacy.resignation_penalty = resignation_penalty_;
  return candidacy;
}

}  // namespace cirrus::node
