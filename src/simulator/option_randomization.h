#pragma once

// Each seed draws its own options, including tiny buffers and windows. The definitions are in
// src/simulator/options/, one file for each component.

#include "base/random.h"
#include "client/database.h"
#include "node/node.h"

namespace cirrus::simulator {

void randomize_options(Random& random, SessionOptions& options);
void randomize_options(Random& random, CoordinatorOptions& options);
void randomize_options(Random& random, ControllerOptions& options);
void randomize_options(Random& random, SequencerOptions& options);
void randomize_options(Random& random, ReadVersionProxyOptions& options);
void randomize_options(Random& random, CommitProxyOptions& options);
void randomize_options(Random& random, ResolverOptions& options);
void randomize_options(Random& random, LogOptions& options);
void randomize_options(Random& random, StorageOptions& options);
void randomize_options(Random& random, DistributorOptions& options);
void randomize_options(Random& random, BackupOptions& options);
void randomize_options(Random& random, DatabaseOptions& options);

}  // namespace cirrus::simulator
