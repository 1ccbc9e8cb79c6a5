#pragma once

#include <optional>

#include "base/random.h"
#include "cluster/register/vote_counter.h"

namespace cirrus::node {

// One node's decisions in the election: whether it is a candidate, and who the controller is.
// The election only gives liveness, so two nodes may briefly both consider themselves elected.
class Campaign {
 public:
  Campaign(Random& random, Address address, Duration lease);

  void set_zone(std::string zone) { candidacy_.zone = std::move(zone); }

  // An empty `penalty` withdraws the node. Among the candidates, the lowest penalty wins.
  void set_penalty(std::optional<uint32_t> penalty);

  // Ends the node's term, and ranks it below the candidates that have resigned less recently, so
  // that each of them gets a term before this node gets another.
  void resign(Instant now);

  // Call after each change of `counter`, and several times per lease.
  void update(const VoteCounter& counter, Instant now);

  // What to tell the coordinators.
  std::optional<Candidacy> get_candidacy() const;

  bool is_elected() const { return candidacy_.is_elected; }

  // The last candidacy that a majority reported as elected, or that any coordinator did after half
  // a lease without a majority; the node's own during its term.
  const std::optional<Candidacy>& get_controller() const { return controller_; }

 private:
  void end_term();
  void record_resignation(Instant now);
  void update_resignation_penalty(Instant now);
  void end_split_vote(const VoteCounter& counter, Instant now);
  void follow_minority(const VoteCounter& counter, Instant now);
  void observe_membership(const VoteCounter& counter, Instant now);

  Random& random_;
  Duration lease_;
  Candidacy candidacy_;
  std::optional<Candidacy> controller_;
  std::optional<uint32_t> base_penalty_;
  uint32_t resignation_penalty_ = 0;
  bool can_reach_majority_ = false;
  uint64_t membership_number_ = 0;
  Instant last_update_time_;
  Instant last_majority_time_;
  std::optional<Instant> resignation_expiry_time_;
  std::optional<Instant> split_start_time_;
  std::optional<Instant> minority_start_time_;  // Since when no nominee has had a majority.
  Instant earliest_term_time_;
};

}  // namespace cirrus::node
