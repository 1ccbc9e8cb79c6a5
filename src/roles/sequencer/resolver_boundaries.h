#pragma once

#include <optional>
#include <vector>

#include "protocol/key_space.h"
#include "protocol/resolver_messages.h"
#include "roles/sequencer/sequencer.h"

namespace cirrus::sequencer {

// Returns resolver_count + 1 boundaries that split the tenant prefixes evenly.
std::vector<Bytes> make_even_boundaries(size_t resolver_count);

// Returns boundaries that divide the sampled load evenly, or nothing if they would not relieve the
// busiest resolver much: a handover aborts the transactions in progress on the moved keys.
std::optional<std::vector<Bytes>> balance_boundaries(const std::vector<ResolverLoadReply>& loads,
                                                     const SequencerOptions& options);

// Asks the resolvers for their loads, and balances them.
Task<std::optional<std::vector<Bytes>>> plan_boundaries(rpc::Transport& transport,
                                                        const std::vector<RoleInstance>& resolvers,
                                                        const SequencerOptions& options);

}  // namespace cirrus::sequencer
