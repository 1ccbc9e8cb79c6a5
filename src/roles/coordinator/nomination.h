#pragma once

#include <map>
#include <optional>

#include "protocol/coordinator_messages.h"

namespace cirrus::coordinator {

// Chooses one coordinator's nominee among the candidacies whose lease has not expired. All
// coordinators use the same order, so they agree once they know the same candidates. An elected
// candidate outranks the others, so a returning node never deposes a working controller.
class Nomination {
 public:
  // Enters or renews the candidacy of `watch_id`.
  void renew(uint64_t watch_id, const Candidacy& candidacy, Instant expiry_time, Instant now);
  void extend_lease(const ExtendLeaseMessage& message, Instant now);
  void withdraw(uint64_t watch_id, Instant now);

  // Chooses again. Call it at get_expiry_time().
  void choose_nominee(Instant now);

  std::optional<Candidacy> get_nominee() const;
  std::optional<Instant> get_expiry_time() const;

 private:
  struct Entry {
    Candidacy candidacy;
    Instant renewal_time;
    Instant expiry_time;
  };

  std::map<uint64_t, Entry> entries_;
  Entry* nominee_ = nullptr;
  // The nominee, if it is elected. It outranks a predecessor whose renewals arrive late.
  uint64_t incumbent_id_ = 0;
};

}  // namespace cirrus::coordinator
