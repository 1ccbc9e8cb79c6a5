#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/coordinator_messages.h"

namespace cirrus {

// Combines the answers of the coordinators: who they are now, and whom they nominate. Any answer
// may be stale, or come from a node that is no longer a coordinator.
class VoteCounter {
 public:
  explicit VoteCounter(std::vector<Address> seeds);

  // Replaces the previous answer of `address`.
  void record_answer(const Address& address, Result<ElectionState> answer);

  // The addresses to ask. Old ones are dropped only when a membership is confirmed.
  const std::set<Address>& get_contacts() const { return contacts_; }
  void add_contact(const Address& address) { contacts_.insert(address); }

  // The newest membership that is confirmed, or that a current answer names.
  const std::optional<Membership>& get_membership() const { return membership_; }

  // The newest membership that a majority of its own coordinators has reported as current.
  const std::optional<Membership>& get_confirmed_membership() const { return confirmed_; }

  // The instance that a majority of the coordinators has reported, or 0. Unlike a membership, it is
  // confirmed during an unfinished change of the coordinators too.
  uint64_t get_confirmed_instance_id() const { return confirmed_instance_id_; }

  bool has_answers_of_majority() const;
  bool has_announced(const Address& address, const Membership& membership) const;

  // Whether a coordinator nominates a worse candidate, and so has not received `candidacy`.
  bool is_undelivered(const Candidacy& candidacy) const;

  // The candidacy that a majority of the coordinators nominates.
  std::optional<Candidacy> find_majority_nominee() const;

  // The elected candidacy with the most nominations, however few.
  std::optional<Candidacy> find_likely_controller() const;

  // The permanent error, such as wrong_cluster, with which a majority of the contacts answers.
  std::optional<Error> find_refusal_of_majority() const;

  // Why no controller is known.
  Error describe_missing_controller() const;

 private:
  struct NominationCount {
    Candidacy candidacy;
    size_t count = 0;
  };

  uint64_t find_most_common_instance() const;
  std::vector<Error> get_refusals() const;
  void update_membership();
  void update_confirmed_instance();
  void update_contacts();
  std::vector<const ElectionState*> get_coordinator_states() const;
  std::map<uint64_t, NominationCount> count_nominations() const;
  size_t get_required_count() const { return get_majority_size(membership_->coordinators.size()); }

  std::set<Address> contacts_;
  std::map<Address, ElectionState> states_;
  std::map<Address, Error> errors_;
  std::optional<Membership> membership_;
  std::optional<Membership> confirmed_;
  uint64_t confirmed_instance_id_ = 0;
};

}  // namespace cirrus
