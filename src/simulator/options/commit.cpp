#include "roles/commit_proxy/commit_proxy.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "roles/resolver/resolver.h"
#include "roles/sequencer/sequencer.h"
#include "simulator/option_randomization.h"

namespace cirrus::simulator {

namespace {

void randomize_pacing(Random& random, PacingOptions& options) {
  options.min_interval = random.draw_duration(0ms, 2ms);
  options.max_interval = random.draw_duration(0ms, 10ms);
  options.full_transactions_per_second = 1000;
  options.congested_interval = options.max_interval / 2;
  options.min_tick_connection_count = 1;
}

}  // namespace

void randomize_options(Random& random, SequencerOptions& options) {
  if (random.draw_boolean(0.3)) options.idle_batch_interval = random.draw_duration(20ms, 200ms);
  if (random.draw_boolean(0.3)) options.follow_up_delay = random.draw_duration(100us, 20ms);
  if (random.draw_boolean(0.7)) {
    options.balance_interval = random.draw_duration(300ms, 3s);
    options.min_balanced_transactions_per_second = 1;
    options.tenant_split_transactions_per_second = random.draw_boolean() ? 1 : 1000;
  }
}

void randomize_options(Random& random, ReadVersionProxyOptions& options) {
  if (random.draw_boolean(0.3)) {
    randomize_pacing(random, options.pacing);
    options.request_interval_per_connection = options.pacing.max_interval;
  }
  if (random.draw_boolean(0.3)) options.max_batches_in_flight = random.draw_between(1, 8);
  if (random.draw_boolean(0.1)) options.max_queued_requests = random.draw_between(2, 10);
  if (random.draw_boolean(0.3)) options.min_balanced_requests_per_second = 1;
  if (random.draw_boolean(0.3)) options.max_located_shards = random.draw_between(1, 3);
}

void randomize_options(Random& random, CommitProxyOptions& options) {
  if (random.draw_boolean(0.3)) randomize_pacing(random, options.pacing);
  if (random.draw_boolean(0.3)) options.max_batches_in_flight = random.draw_between(1, 8);
  if (random.draw_boolean(0.2)) options.max_batch_transactions = random.draw_between(1, 8);
  if (random.draw_boolean(0.2)) options.max_batch_bytes = random.draw_between(1, 4 * kKibibyte);
  if (random.draw_boolean(0.1)) options.max_queued_bytes = random.draw_between(2, 64) * kKibibyte;
  if (random.draw_boolean(0.7)) options.snapshot_interval = random.draw_duration(200ms, 5s);
  if (random.draw_boolean(0.7)) options.snapshot_part_bytes = random.draw_between(100, 2000);
  if (random.draw_boolean(0.3)) options.peak_snapshot_bytes_per_second = 32 * kKibibyte;
  if (random.draw_boolean(0.2)) options.max_held_replies = random.draw_between(0, 3);
  if (random.draw_boolean(0.2)) {
    options.base_credit_bytes = random.draw_between(4, 64) * kKibibyte;
  }
  if (random.draw_boolean(0.2)) options.min_bulk_bytes = random.draw_between(1, 4) * kKibibyte;
  options.do_retries_go_first = random.draw_boolean(0.8);
  if (random.draw_boolean(0.3)) options.max_conflict_range_count = 1 << random.draw_between(1, 8);
  if (random.draw_boolean(0.3)) options.reduction_slice_step_count = 1 << random.draw_between(1, 8);
}

void randomize_options(Random& random, ResolverOptions& options) {
  if (random.draw_boolean(0.5)) options.key_table_slot_count = 1 << random.draw_between(0, 6);
  if (random.draw_boolean(0.2)) options.max_waiter_count = random.draw_between(0, 8);
  if (random.draw_boolean(0.2)) options.max_wait = random.draw_duration(1ms, 200ms);
  if (random.draw_boolean(0.2)) options.max_reservation = random.draw_duration(100us, 20ms);
  if (random.draw_boolean(0.3)) options.max_history_bytes = 1 << random.draw_between(10, 20);
}

}  // namespace cirrus::simulator
