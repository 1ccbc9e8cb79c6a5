#pragma once

// The effect of lost objects on the windows of a chain.
//
// Invariant: a loss changes what is listed as restorable, and never what retention keeps. A version
// that needs a lost object is therefore restorable again if that object returns.

#include "backup/manifest.h"

namespace cirrus::backup {

// Merges `span` into the state, and abandons a running pass that needs one of its manifests.
void add_lost_span(ChainState& state, LostSpan span);

// Returns a span that includes manifest `sequence`, or null.
const LostSpan* find_lost_span(const ChainState& state, SequenceNumber sequence);

// Returns a span after which no pass has completed, or null. New commits are then not restorable.
const LostSpan* find_open_span(const ChainState& state);

// Returns the windows without the versions that need a lost object.
std::vector<Window> list_restorable_windows(const ChainState& state);

}  // namespace cirrus::backup
