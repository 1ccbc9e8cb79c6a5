#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct SequencerOptions {
  // An idle cluster commits an empty batch this often, so that read versions follow the clock.
  Duration idle_batch_interval = 200ms;
  // An empty batch follows a commit after this delay unless another batch does, so that the logs
  // and their readers learn the committed version.
  Duration follow_up_delay = 3ms;
  // The generation fails if granted versions make no progress for this long, not counting the time
  // in which all replicas of a log group wait for their disks.
  Duration stall_timeout = 2s;
  // The generation fails if a commit proxy opens no session this long after publication.
  Duration start_timeout = 3s;

  // Resolver boundaries follow the load once a resolver exceeds the first rate. They divide only
  // a tenant that exceeds the second.
  Duration balance_interval = 2500ms;
  double min_balanced_transactions_per_second = 10'000;
  double tenant_split_transactions_per_second = 300'000;
};

// Grants commit versions with the resolvers' verdicts, tracks the committed version and orders
// metadata deltas.
std::unique_ptr<Role> start_sequencer(RoleContext context, const SequencerOptions& options,
                                      const GenerationLayout& layout);

}  // namespace cirrus
