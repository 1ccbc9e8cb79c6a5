#include "roles/storage/persistence/replica_store.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "cluster/disaster_recovery/quarantine.h"
#include "roles/storage/persistence/damaged_copy.h"
#include "roles/storage/transfer/checkpoint_receiver.h"
#include "roles/storage/transfer/transfer_messages.h"

namespace cirrus::storage {
namespace {

// For a job that starts afresh once there is disk space.
Status write_first_batch(Engine& engine, const EngineBatch& batch) {
  Status status = write_batch(engine, batch);
  if (!status.has_error(kEngineStopped)) return status;
  return Error{ErrorCode::disk_full, status.get_error().message};
}

Result<ConversionSpace> read_conversion_space(FileSystem& file_system,
                                              const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  CIRRUS_RETURN_IF_ERROR(names);
  const Result<DiskSpace> space = file_system.get_space();
  CIRRUS_RETURN_IF_ERROR(space);
  uint64_t byte_count = 0;
  for (const std::string& name : *names) {
    const auto file =
        file_system.open_file(fmt::format("{}/{}", directory, name), OpenMode::existing);
    if (!file.is_ok()) continue;
    if (const Result<uint64_t> size = (*file)->get_size(); size.is_ok()) byte_count += *size;
  }
  return ConversionSpace{.copy_bytes = byte_count, .free_bytes = space->available_bytes};
}

// Returns the free space at which a copy is offered again after its conversion has failed with
// `space`. If twice its size was free, a user quota applies, so files must have been deleted since.
uint64_t get_retry_free_bytes(const ConversionSpace& space) {
  const uint64_t sufficient_bytes = 2 * space.copy_bytes;
  return space.free_bytes < sufficient_bytes ? sufficient_bytes
                                             : space.free_bytes + space.copy_bytes;
}

CopyDescription describe_damaged_copy(const StoredReplica& scanned, Version branch_version) {
  const VersionMarker& marker = scanned.marker;
  CopyDescription copy{.state = CopyDescription::State::stranded,
                       .team = marker.team,
                       .point = {marker.timeline, marker.version},
                       .tenants = scanned.tenants,
                       .branch_version = branch_version,
                       .uncorrected_seed = marker.uncorrected_seed,
                       .unsalvaged_fork = marker.unsalvaged_fork,
                       .is_damaged = true};
  copy.ranges = ShardMap(scanned.shards).list_held_ranges();
  return copy;
}

}  // namespace

Task<Status> ReplicaStore::initialize() {
  const Result<Manifest> manifest = co_await run_job(read_manifest);
  if (manifest.is_ok()) {
    auto listing =
        run_job([path = get_engine_directory(manifest->engine_id)](FileSystem& file_system) {
          return file_system.list_directory(path).to_status();
        });
    const Status listed = co_await std::move(listing);
    // A manifest that names a missing engine may be older than the engine that replaced it.
    if (listed.has_error(ErrorCode::file_not_found)) {
      const Status status = co_await find_copy_without_manifest();
      if (!status.is_ok() || is_manifest_lost_) co_return status;
    }
    // Rewriting it repairs a damaged or outdated second file.
    co_await switch_to(*manifest);
    co_return Status();
  }
  if (manifest.has_error(ErrorCode::data_corrupt)) {
    CIRRUS_PROBE("the storage manifest is damaged");
    context_.runtime.log(Severity::warning, "storage_damaged", "{}",
                         manifest.get_error().to_string());
    co_return co_await recover_from_lost_manifest(true);
  }
  if (!manifest.has_error(ErrorCode::file_not_found)) co_return manifest.get_error();
  co_return co_await recover_from_lost_manifest(false);
}

Task<Status> ReplicaStore::find_copy_without_manifest() {
  auto search = run_job([options = options_, open_engine = open_engine_](
                            FileSystem& file_system) -> Result<std::optional<Manifest>> {
    CIRRUS_RETURN_IF_ERROR(file_system.create_directory(kStorageDirectory));
    return find_intact_engine(file_system, options, open_engine);
  });
  const Result<std::optional<Manifest>> manifest = co_await std::move(search);
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  manifest_ = *manifest;
  is_manifest_lost_ = manifest_.has_value();
  co_return Status();
}

// The files may be the team's last copy, so even damaged ones are kept.
Task<Status> ReplicaStore::recover_from_lost_manifest(bool is_manifest_damaged) {
  const Status status = co_await find_copy_without_manifest();
  if (!status.is_ok() || is_manifest_lost_) co_return status;

  if (is_manifest_damaged) {
    co_await quarantine_copy("the manifests and the engine are damaged");
  } else {
    co_await clean_directory();
  }
  co_return Status();
}

Task<> ReplicaStore::confirm_membership(Membership membership) {
  return switch_to({.membership = membership,
                    .engine_id = manifest_->engine_id,
                    .branch_version = manifest_->branch_version,
                    .extraction_version = manifest_->extraction_version});
}

Task<Result<StoredReplica>> ReplicaStore::open_copy(bool should_verify) {
  return open_directory(manifest_->engine_id, manifest_->membership.team, should_verify);
}

Task<Result<StoredReplica>> ReplicaStore::open_directory(uint64_t engine_id, TeamId team,
                                                         bool should_verify) {
  auto job =
      run_job([open_engine = open_engine_, options = make_engine_options(options_, engine_id), team,
               should_verify](FileSystem& file_system) -> Result<StoredReplica> {
        // An interrupted replacement may have left one.
        CIRRUS_RETURN_IF_ERROR(remove_copy_description(file_system, options.directory));
        const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
        CIRRUS_RETURN_IF_ERROR(engine);
        if (should_verify) CIRRUS_RETURN_IF_ERROR((*engine)->verify());
        return load_replica(*engine, team);
      });
  Result<StoredReplica> stored = co_await std::move(job);
  if (stored.is_ok()) engine_ = stored->engine;
  if (stored.is_ok() && engine_id == scanned_engine_id_) scanned_copy_.reset();
  co_return stored;
}

Task<StoredReplica> ReplicaStore::create_empty_copy(Membership membership, VersionMarker marker) {
  const Manifest manifest = co_await prepare_engine(membership);
  EngineOptions options = make_engine_options(options_, manifest.engine_id);
  options.create_if_missing = true;
  auto job = run_job([open_engine = open_engine_, options,
                      marker](FileSystem& file_system) -> Result<StoredReplica> {
    // An earlier attempt may have left some files.
    CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(options.directory));
    const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
    CIRRUS_RETURN_IF_ERROR(engine);
    EngineBatch batch;
    add_version_marker(batch, marker);
    add_shard_map(batch, {});
    CIRRUS_RETURN_IF_ERROR(write_first_batch(**engine, batch));
    return StoredReplica{*engine, marker};
  });
  Result<StoredReplica> stored = co_await std::move(job);
  if (!stored.is_ok()) co_await context_.runtime.terminate_process(stored.get_error());
  engine_ = stored->engine;
  co_await replace_copy(manifest, *stored);
  co_return *std::move(stored);
}

Task<Result<StoredReplica>> ReplicaStore::fetch_copy(Membership membership, NodeInfo source,
                                                     RebuildProgress& progress) {
  Runtime& runtime = context_.runtime;
  co_await clean_directory();
  const Manifest manifest = co_await prepare_engine(membership);
  const Instant start_time = runtime.get_time();
  const bool deletes_copy = manifest_.has_value() &&
                            manifest_->membership.team == membership.team && !must_preserve_copy_();
  const CopyCheckpointRequest request{.team = membership.team,
                                      .requires_complete_copy = deletes_copy};
  // Each block is one write and one sync.
  const auto spool =
      std::make_shared<StreamSpool>(context_, membership.team, 4 * options_.checkpoint_chunk_bytes);
  const Result<uint64_t> byte_count =
      co_await receive_checkpoint(context_, options_, source, request,
                                  get_engine_directory(manifest.engine_id), progress, *spool);
  if (!byte_count.is_ok()) {
    if (byte_count.has_error(ErrorCode::disk_full)) co_await delete_partial_copy();
    co_return byte_count.get_error();
  }
  runtime.log(Severity::info, "storage_checkpoint_received", "{} bytes from {} in {:.3f} s",
              *byte_count, source.address.to_string(), to_seconds(runtime.get_time() - start_time));

  progress.begin_verification();
  Result<StoredReplica> stored = co_await open_directory(manifest.engine_id, membership.team, true);
  if (stored.is_ok()) {
    co_await replace_copy(manifest, *stored);
    stored->spool = spool;
  } else {
    CIRRUS_PROBE("a copied checkpoint is damaged");
    context_.transport.send(source.get_storage_endpoint(), SuspectDamageMessage{});
  }
  co_return stored;
}

Task<Result<StoredReplica>> ReplicaStore::convert_copy(Membership membership,
                                                       VersionMarker marker) {
  return convert_engine(make_engine_options(options_, manifest_->engine_id), membership, marker);
}

Task<> ReplicaStore::record_former_copy(CopyDescription description) {
  description.branch_version = get_branch_version();
  return require_success(run_job(
      [copy = FormerCopy{manifest_->engine_id, std::move(description)}](FileSystem& file_system) {
        return write_copy_description(file_system, get_engine_directory(copy.id), copy);
      }));
}

Task<Result<OpenedFormerCopy>> ReplicaStore::open_former_copy(uint64_t id, Version version) {
  return run_job(
      [open_engine = open_engine_, options = options_, id, version](FileSystem& file_system) {
        return storage::open_former_copy(file_system, open_engine, options, id, version);
      });
}

Task<Status> ReplicaStore::update_former_copy(std::string directory, FormerCopy copy) {
  return run_job(
      [directory = std::move(directory), copy = std::move(copy)](FileSystem& file_system) {
        return write_copy_description(file_system, directory, copy);
      });
}

Task<Status> ReplicaStore::extract_former_copy(uint64_t id, Version version) {
  return extract_former_rows(context_.runtime.get_disk(), options_, open_engine_, id, version);
}

Task<> ReplicaStore::close_engine(std::shared_ptr<Engine> engine) {
  while (engine.use_count() > 1) co_await sleep_for(10ms);
  co_await require_success(
      run_job([engine = std::move(engine)](FileSystem& /*file_system*/) { return Status(); }));
}

Task<Result<StoredReplica>> ReplicaStore::convert_former_copy(uint64_t id, Version version,
                                                              Membership membership,
                                                              VersionMarker marker) {
  auto search = run_job([open_engine = open_engine_, storage_options = options_, id,
                         version](FileSystem& file_system) -> Result<EngineOptions> {
    const Result<OpenedFormerCopy> former =
        storage::open_former_copy(file_system, open_engine, storage_options, id, version);
    CIRRUS_RETURN_IF_ERROR(former);
    return former->options;
  });
  const Result<EngineOptions> options = co_await std::move(search);
  CIRRUS_CO_RETURN_IF_ERROR(options);
  Result<StoredReplica> stored = co_await convert_engine(*options, membership, marker);
  CIRRUS_CO_RETURN_IF_ERROR(stored);
  auto removal = run_job([directory = options->directory](FileSystem& file_system) {
    return remove_copy_description(file_system, directory);
  });
  // It fails if an operator moves the directory meanwhile. A description that remains is accurate.
  static_cast<void>(co_await std::move(removal));
  co_return stored;
}

Task<Result<StoredReplica>> ReplicaStore::convert_engine(EngineOptions old_options,
                                                         Membership membership,
                                                         VersionMarker marker) {
  // A failed attempt may have left an engine.
  co_await clean_directory();
  const Manifest manifest = co_await prepare_engine(membership);
  auto job = run_job([open_engine = open_engine_, old_options = std::move(old_options),
                      options = make_engine_options(options_, manifest.engine_id),
                      marker](FileSystem& file_system) -> Result<StoredReplica> {
    CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(options.directory));
    const Result<std::shared_ptr<Engine>> old_engine = open_engine(file_system, old_options);
    CIRRUS_RETURN_IF_ERROR(old_engine);
    // The copy becomes the only replica of its team, whose commits no other copy can apply.
    CIRRUS_RETURN_IF_ERROR((*old_engine)->verify());
    CIRRUS_RETURN_IF_ERROR((*old_engine)->create_checkpoint(options.directory));
    const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
    CIRRUS_RETURN_IF_ERROR(engine);
    EngineBatch batch;
    add_version_marker(batch, marker);
    CIRRUS_RETURN_IF_ERROR(write_first_batch(**engine, batch));
    return load_replica(*engine, marker.team);
  });
  Result<StoredReplica> stored = co_await std::move(job);
  CIRRUS_CO_RETURN_IF_ERROR(stored);
  engine_ = stored->engine;
  co_await switch_to(manifest);
  co_return stored;
}

Task<Result<std::vector<ShardRecord>>> ReplicaStore::find_readable_shards() {
  Result<StoredReplica> scanned = co_await scan_damaged_copy(std::nullopt);
  CIRRUS_CO_RETURN_IF_ERROR(scanned);
  co_return std::move(scanned->shards);
}

Task<Result<StoredReplica>> ReplicaStore::copy_readable_rows(ShardMap fetchable_shards) {
  const Manifest manifest = co_await prepare_engine(manifest_->membership);
  Result<StoredReplica> stored = co_await scan_damaged_copy(manifest.engine_id);
  const bool has_required_rows =
      stored.is_ok() && can_complete_shards(stored->shards, fetchable_shards);
  co_return co_await switch_to_readable_rows(manifest, std::move(stored), has_required_rows);
}

Task<Result<std::vector<ShardRecord>>> ReplicaStore::scan_for_salvage() {
  Result<StoredReplica> scanned = co_await scan_damaged_copy(std::nullopt, true);
  const Result<ConversionSpace> space = co_await measure_conversion_space();
  is_free_space_low_ = space.is_ok() && space->free_bytes < space->copy_bytes;
  scanned_copy_.reset();
  CIRRUS_CO_RETURN_IF_ERROR(scanned);
  scanned_engine_id_ = manifest_->engine_id;
  scanned_copy_ = describe_damaged_copy(*scanned, get_branch_version());
  scanned_copy_->scan_id = compute_checksum(serialize(*scanned_copy_), scanned_engine_id_);
  co_return std::move(scanned->shards);
}

Task<Result<ConversionSpace>> ReplicaStore::measure_conversion_space() {
  Disk& disk = context_.runtime.get_disk();
  auto read_space = [&file_system = disk.get_file_system(),
                     directory = get_engine_directory(manifest_->engine_id)] {
    return read_conversion_space(file_system, directory);
  };
  const auto job = disk.run(DiskLane::storage_background, std::move(read_space));
  co_return co_await job;
}

Task<> ReplicaStore::recheck_conversion_space() {
  if (find_scanned_copy() == nullptr || !lacks_conversion_space()) co_return;
  const Result<ConversionSpace> space = co_await measure_conversion_space();
  if (!space.is_ok()) co_return;
  if (space->free_bytes >= space->copy_bytes) is_free_space_low_ = false;
  if (space->free_bytes >= retry_free_bytes_) unconverted_engine_id_.reset();
}

const CopyDescription* ReplicaStore::find_scanned_copy() const {
  const bool is_stored = manifest_.has_value() && manifest_->engine_id == scanned_engine_id_;
  return is_stored && scanned_copy_.has_value() ? &*scanned_copy_ : nullptr;
}

Task<Result<StoredReplica>> ReplicaStore::extract_readable_rows() {
  std::vector<KeyRange> required_ranges;
  for (const HeldRange& held : find_scanned_copy()->ranges) {
    if (held.is_complete) required_ranges.push_back(held.range);
  }
  Manifest manifest = co_await prepare_engine(manifest_->membership);
  manifest.branch_version = get_branch_version();
  manifest.extraction_version = context_.views.get()->state.history.forced_timeline.start_version;
  const Result<ConversionSpace> initial_space = co_await measure_conversion_space();
  Result<StoredReplica> stored =
      co_await scan_damaged_copy(manifest.engine_id, /*should_align_ranges=*/true);
  // FileSystem::get_space() does not show a user quota.
  const bool is_disk_full =
      stored.has_error(ErrorCode::disk_full) || stored.has_error(kEngineStopped);
  unconverted_engine_id_ = is_disk_full ? std::optional(manifest_->engine_id) : std::nullopt;
  retry_free_bytes_ = initial_space.is_ok() ? get_retry_free_bytes(*initial_space) : UINT64_MAX;
  const bool has_required_rows =
      stored.is_ok() && can_restore_ranges(stored->shards, required_ranges);
  Result<StoredReplica> converted =
      co_await switch_to_readable_rows(manifest, std::move(stored), has_required_rows);
  if (is_disk_full) {
    // Other files may have filled the disk during the conversion.
    const Result<ConversionSpace> space = co_await measure_conversion_space();
    if (space.is_ok())
      retry_free_bytes_ = std::min(retry_free_bytes_, get_retry_free_bytes(*space));
  }
  co_return converted;
}

Task<Result<StoredReplica>> ReplicaStore::switch_to_readable_rows(Manifest manifest,
                                                                  Result<StoredReplica> stored,
                                                                  bool has_required_rows) {
  if (stored.is_ok()) {
    engine_ = stored->engine;
    if (has_required_rows) {
      co_await switch_to(manifest, "has unreadable rows");
      co_return stored;
    }
    stored = make_error(ErrorCode::data_corrupt, "further rows have become unreadable");
    co_await close_copy();
  }
  co_await clean_directory();
  co_return stored;
}

// Without `destination_id`, the result has no engine. No step waits for disk space, so that
// the node keeps asking its teammates for a checkpoint.
Task<Result<StoredReplica>> ReplicaStore::scan_damaged_copy(std::optional<uint64_t> destination_id,
                                                            bool should_align_ranges) {
  Disk& disk = context_.runtime.get_disk();
  const auto scan = std::make_shared<std::optional<ReadableRowScan>>();
  scan_ = scan;
  auto open_engines = [scan, &file_system = disk.get_file_system(), open_engine = open_engine_,
                       options = options_, manifest = *manifest_, destination_id,
                       should_align_ranges]() -> Status {
    const EngineOptions source_options = make_engine_options(options, manifest.engine_id);
    const TeamId team = manifest.membership.team;
    // Only a lossy recovery may use rows of unknown age.
    Result<StoredReplica> source =
        should_align_ranges ? open_damaged_copy(file_system, open_engine, source_options, team)
                            : open_exact_copy(file_system, open_engine, source_options, team);
    CIRRUS_RETURN_IF_ERROR(source);
    Result<std::shared_ptr<Engine>> destination = std::shared_ptr<Engine>();
    if (destination_id.has_value()) {
      EngineOptions engine_options = make_engine_options(options, *destination_id);
      engine_options.create_if_missing = true;
      engine_options.pending_load_bytes = estimate_stored_bytes(*source->engine);
      destination = open_engine(file_system, engine_options);
      CIRRUS_RETURN_IF_ERROR(destination);
    }
    scan->emplace(*std::move(source), *destination, should_align_ranges);
    return {};
  };
  const Status status = co_await disk.run(DiskLane::storage_background, std::move(open_engines));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return co_await finish_row_scan(disk, options_, scan);
}

// Returns the manifest for a new engine, which is disposable until switch_to().
Task<Manifest> ReplicaStore::prepare_engine(Membership membership) {
  const Manifest manifest{.membership = membership,
                          .engine_id = context_.runtime.get_random().draw_bits(),
                          .branch_version = context_.views.get()->state.history.branch_version};
  co_await mark_disposable(manifest.engine_id);
  co_return manifest;
}

Task<> ReplicaStore::mark_disposable(uint64_t engine_id) {
  return require_success(run_job([engine_id](FileSystem& file_system) {
    return mark_engine_disposable(file_system, engine_id);
  }));
}

Task<> ReplicaStore::replace_copy(Manifest manifest, const StoredReplica& replacement) {
  bool may_be_last_copy = false;
  if (manifest_.has_value()) may_be_last_copy = co_await wait_until_replaceable_(replacement);
  co_await switch_to(std::move(manifest), may_be_last_copy ? "may be the last one" : "");
}

// A `quarantine_reason` preserves the replaced copy, whatever `must_preserve_copy_` returns.
Task<> ReplicaStore::switch_to(Manifest manifest, std::string_view quarantine_reason) {
  const bool is_replacement = manifest_.has_value() && manifest_->engine_id != manifest.engine_id;
  if (is_replacement && quarantine_reason.empty() && must_preserve_copy_())
    quarantine_reason = "may hold lost commits";
  if (is_replacement && !quarantine_reason.empty()) {
    manifest.preserved_engine_id = manifest_->engine_id;
    context_.runtime.log(Severity::error, "storage_quarantined",
                         "the copy of team {} {}, and is now in {}{:x}", manifest_->membership.team,
                         quarantine_reason, kQuarantinePrefix, manifest_->engine_id);
  } else if (is_replacement) {
    co_await mark_disposable(manifest_->engine_id);
  }
  co_await store_manifest(manifest);
  co_await clean_directory();
}

Task<> ReplicaStore::store_manifest(Manifest manifest) {
  manifest_ = manifest;
  return require_success(run_job([manifest = std::move(manifest)](FileSystem& file_system) {
    return write_manifest(file_system, manifest);
  }));
}

Task<> ReplicaStore::record_branch_version(Version branch_version) {
  Manifest manifest = *manifest_;
  manifest.branch_version = branch_version;
  return store_manifest(std::move(manifest));
}

// Disk jobs of a destroyed Replica may still hold the engine, and closing it blocks.
Task<> ReplicaStore::close_copy() {
  while (engine_.use_count() > 1) co_await sleep_for(10ms);
  auto job = run_job([engine = std::move(engine_), scan = scan_](FileSystem& /*file_system*/) {
    if (scan) scan->reset();
    return Status();
  });
  co_await require_success(std::move(job));
}

Task<> ReplicaStore::delete_copy() {
  co_await close_copy();
  auto job = run_job([engine_id = manifest_->engine_id](FileSystem& file_system) {
    return mark_current_engine_disposable(file_system, engine_id);
  });
  co_await require_success(std::move(job));
  manifest_.reset();
  co_await clean_directory();
}

Task<> ReplicaStore::quarantine_copy(std::string reason) {
  co_await close_copy();
  co_await quarantine_path(kStorageDirectory, std::move(reason));
  manifest_.reset();
  co_await clean_directory();
}

Task<> ReplicaStore::quarantine_path(std::string path, std::string reason) {
  const uint64_t id = context_.runtime.get_random().draw_bits();
  auto move = run_job(
      [path, id](FileSystem& file_system) { return quarantine_directory(file_system, path, id); });
  co_await require_success(std::move(move));
  context_.runtime.log(Severity::error, "storage_quarantined", "{}; the files are now in {}{:x}",
                       reason, kQuarantinePrefix, id);
}

Task<> ReplicaStore::delete_partial_copy() {
  return require_success(run_job(
      [](FileSystem& file_system) { return file_system.remove_recursively(kTransferDirectory); }));
}

Task<> ReplicaStore::clean_directory() {
  auto job = run_job([manifest = manifest_](FileSystem& file_system) {
    return remove_unused_files(file_system, manifest);
  });
  const Result<std::vector<std::string>> unexplained_paths = co_await std::move(job);
  if (!unexplained_paths.is_ok()) {
    co_await context_.runtime.terminate_process(unexplained_paths.get_error());
  }
  for (const std::string& path : *unexplained_paths) {
    co_await quarantine_path(path, fmt::format("no manifest names {}", escape_bytes(path)));
  }
}

Task<> ReplicaStore::require_success(Task<Status> job) {
  const Status status = co_await std::move(job);
  if (!status.is_ok()) co_await context_.runtime.terminate_process(status.get_error());
}

}  // namespace cirrus::storage
