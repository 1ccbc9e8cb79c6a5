#include "roles/backup/chain_writer.h"

#include "backup/chain_rules.h"
#include "backup/history_check.h"
#include "base/probe.h"
#include "protocol/revocation_messages.h"

namespace cirrus::backup {

Task<Error> ChainWriter::write_manifests() {
  Runtime& runtime = context_.role.runtime;
  const Status shortening = co_await write_shortened_windows();
  CIRRUS_CO_RETURN_IF_ERROR(shortening);
  for (bool has_gap = !context_.can_continue_chain();;) {
    Task<Result<Manifest>> build = has_gap ? build_first_manifest() : build_next_manifest();
    Result<Manifest> manifest = co_await std::move(build);
    has_gap = !manifest.is_ok() && is_gap(manifest.get_error());
    if (has_gap) {
      CIRRUS_PROBE("a backup ends its window at a gap");
      runtime.log(Severity::warning, "backup_gap", "the window ends, and a new pass begins: {}",
                  manifest.get_error().message);
      continue;
    }
    CIRRUS_CO_RETURN_IF_ERROR(manifest);
    const Status status = co_await commit_manifest(*std::move(manifest));
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
}

// A full store may have space for a manifest without versions, but not for the next objects.
Task<Status> ChainWriter::write_shortened_windows() {
  if (!context_.can_continue_chain()) co_return Status();
  Manifest manifest = continue_chain(context_.get_manifest());
  manifest.history = context_.get_manifest().history;
  const SequenceNumber first_sequence =
      find_first_needed_sequence(manifest.sequence, manifest.state);
  manifest.state = context_.compute_state();
  if (find_first_needed_sequence(manifest.sequence, manifest.state) == first_sequence) {
    co_return Status();
  }
  const Status status = co_await repository_.write_manifest(manifest, context_.manifest);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  context_.manifest = std::move(manifest);
  ++context_.next_sequence;
  co_return Status();
}

Task<Result<Manifest>> ChainWriter::build_first_manifest() {
  copier_.reset();
  pipeline_.reset();
  Runtime& runtime = context_.role.runtime;
  co_await sleep_for(std::max<Duration>(next_manifest_time_ - runtime.get_time(), 0s));
  next_manifest_time_ = runtime.get_time() + context_.options.manifest_interval;
  MetadataFollower& follower = context_.role.metadata;
  while (true) {
    // The chain resumes after any lossy recovery, and its replacement of rows.
    const GenerationId generation = get_view().get_generation().id;
    const TimeSample sample = co_await context_.sampler.wait_for_next_sample();
    co_await follower.wait_for_position(sample.version, context_.options.manifest_interval + 1s);
    if (get_view().get_generation().id != generation || follower.get_position() < sample.version ||
        sample.version < get_view().get_generation().start_version ||
        follower.get_metadata().get_teams().empty() ||
        follower.get_metadata().is_salvage_pending(get_view().state.history)) {
      continue;
    }
    Manifest manifest = restart_chain(context_.manifest, follower.get_position(), sample,
                                      describe_streams(follower.get_metadata()));
    manifest.sequence = context_.next_sequence;
    manifest.history = make_history_mark(get_view().state);
    co_return manifest;
  }
}

Task<Result<Manifest>> ChainWriter::build_next_manifest() {
  if (!pipeline_.has_value()) pipeline_.emplace(context_, next_manifest_time_);
  Result<Manifest> manifest = co_await pipeline_->build_manifest();
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  for (const TimeSample& sample : context_.sampler.take_samples(manifest->end_version)) {
    add_time_sample(*manifest, sample);
  }
  if (copier_.has_value()) copier_->move_pages_to(*manifest);
  co_return manifest;
}

// Begins a snapshot pass with the manifest.
Task<Status> ChainWriter::write_catalog(Manifest& manifest) {
  MetadataFollower& follower = context_.role.metadata;
  co_await follower.wait_for_position(manifest.end_version,
                                      context_.options.manifest_interval + 1s);
  const Version version = follower.get_position();
  // The next manifest tries again.
  if (version < manifest.end_version) co_return Status();
  const Metadata metadata = follower.get_metadata();
  DataObjectBuilder builder;
  builder.add_block(kNoTenant, serialize(make_catalog(metadata, version)));
  Result<DataObject> catalog =
      co_await builder.write_object(repository_, manifest.sequence, "catalog");
  CIRRUS_CO_RETURN_IF_ERROR(catalog);
  begin_pass(manifest, divide_shards(metadata, context_.options.max_snapshot_task_count),
             *std::move(catalog), version);
  co_return Status();
}

// The node's list is complete, whereas the view has only the latest revocations.
Task<Status> ChainWriter::write_revocations(ChainState& state) {
  rpc::Transport& transport = context_.role.transport;
  if (transport.get_options().tls == nullptr) co_return Status();
  Result<ListRevocationsReply> list =
      co_await transport.call({context_.role.node.address, kRevocationService},
                              ListRevocationsRequest{compute_revocation_checksum(revoked_ids_)});
  CIRRUS_CO_RETURN_IF_ERROR(list);
  if (list->ids.has_value()) revoked_ids_ = *std::move(list->ids);
  const Result<size_t> stored_count = co_await revocations_.write_ids(repository_, revoked_ids_);
  CIRRUS_CO_RETURN_IF_ERROR(stored_count);
  state.revocation_count = *stored_count;
  co_return Status();
}

Task<Status> ChainWriter::commit_manifest(Manifest manifest) {
  CIRRUS_CO_RETURN_IF_ERROR(context_.check_ownership());
  CIRRUS_ASSERT(manifest.sequence == context_.next_sequence);
  const Status revocation_status = co_await write_revocations(manifest.state);
  CIRRUS_CO_RETURN_IF_ERROR(revocation_status);
  std::vector<LostSpan>& lost_spans = context_.pending_changes.lost_spans;
  const auto applied_span_count = std::ssize(lost_spans);
  context_.apply_pending_changes(manifest.state);
  manifest.state.run_id = context_.configuration.run_id;
  manifest.state.retention = context_.configuration.retention;
  if (!manifest.state.running_pass.has_value()) {
    // A lost object may have ended the pass.
    manifest.page_objects.clear();
    copier_.reset();
    context_.snapshot_error.reset();
  }
  // Retention can delete only what precedes a pass.
  if (is_pass_due(
          manifest, context_.options.min_snapshot_interval,
          std::min(context_.options.max_snapshot_interval, context_.configuration.retention))) {
    const Status status = co_await write_catalog(manifest);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  finish_manifest(manifest);
  const Status status = co_await repository_.write_manifest(manifest, context_.manifest);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  lost_spans.erase(lost_spans.begin(), lost_spans.begin() + applied_span_count);
  context_.manifest = std::move(manifest);
  ++context_.next_sequence;
  context_.has_written_manifest = true;
  context_.progress_time = context_.role.runtime.get_time();
  context_.chain_error.reset();

  const std::optional<RunningPass>& pass = context_.get_manifest().state.running_pass;
  if (pass.has_value() && !copier_.has_value()) {
    copier_.emplace(context_, *pass);
  } else if (!pass.has_value() && copier_.has_value()) {
    copier_.reset();
    context_.snapshot_error.reset();
    context_.role.runtime.log(Severity::info, "backup_pass_completed", "at version {}",
                              context_.get_manifest().end_version);
  }
  co_return Status();
}

}  // namespace cirrus::backup
