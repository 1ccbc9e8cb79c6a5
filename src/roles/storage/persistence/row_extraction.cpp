#include "roles/storage/persistence/row_extraction.h"

#include "base/checksum.h"
#include "cluster/disaster_recovery/quarantine.h"
#include "roles/storage/memory_budget.h"
#include "roles/storage/persistence/former_copies.h"

namespace cirrus::storage {

Task<Result<StoredReplica>> finish_row_scan(Disk& disk, const StorageOptions& options,
                                            SharedRowScan scan) {
  const size_t step_bytes = MemoryBudget(options.memory_bytes).get_batch_bytes() / 4;
  Status status;
  while (status.is_ok() && !(*scan)->is_finished()) {
    status = co_await disk.run(DiskLane::storage_background,
                               [scan, step_bytes] { return (*scan)->run_step(step_bytes); });
  }
  auto close_engines = [scan, status]() -> Result<StoredReplica> {
    const std::optional<ReadableRowScan> ended = std::exchange(*scan, std::nullopt);
    CIRRUS_RETURN_IF_ERROR(status);
    if (!ended->get_destination()) {
      return StoredReplica{nullptr, ended->get_marker(), ended->get_shards().list_records(),
                           ended->get_tenants()};
    }
    return load_replica(ended->get_destination(), ended->get_marker().team);
  };
  const auto job = disk.run(DiskLane::storage_background, std::move(close_engines));
  co_return std::move(co_await job);
}

Task<Status> extract_former_rows(Disk& disk, StorageOptions options, EngineOpener open_engine,
                                 uint64_t id, Version version) {
  FileSystem& file_system = disk.get_file_system();
  // A repeated attempt has the same id, and so replaces the files of an interrupted one.
  const uint64_t new_id = compute_checksum(fmt::format("{:x} {}", id, version));
  EngineOptions destination = make_engine_options(options, new_id);
  destination.directory = get_quarantine_name(new_id);
  destination.create_if_missing = true;

  const auto scan = std::make_shared<std::optional<ReadableRowScan>>();
  auto open_engines = [=, &file_system]() mutable -> Result<OpenedFormerCopy> {
    Result<OpenedFormerCopy> source =
        open_former_copy(file_system, open_engine, options, id, version, /*is_damaged=*/true);
    CIRRUS_RETURN_IF_ERROR(source);
    CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(destination.directory));
    destination.pending_load_bytes = estimate_stored_bytes(*source->stored.engine);
    const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, destination);
    CIRRUS_RETURN_IF_ERROR(engine);
    scan->emplace(std::move(source->stored), *engine, /*should_align_ranges=*/true);
    return source;
  };
  const auto opening = disk.run(DiskLane::storage_background, std::move(open_engines));
  const Result<OpenedFormerCopy> source = std::move(co_await opening);
  CIRRUS_CO_RETURN_IF_ERROR(source);

  auto extracted =
      std::make_shared<Result<StoredReplica>>(co_await finish_row_scan(disk, options, scan));
  auto replace_description = [extracted, new_id, copy = source->copy, &file_system,
                              old_directory = source->options.directory,
                              directory = destination.directory]() mutable -> Status {
    if (!extracted->is_ok()) {
      CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(directory));
      return extracted->get_error();
    }
    (*extracted)->engine.reset();
    copy.id = new_id;
    copy.description.ranges = ShardMap((*extracted)->shards).list_held_ranges();
    CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(""));
    CIRRUS_RETURN_IF_ERROR(write_copy_description(file_system, directory, copy));
    return remove_copy_description(file_system, old_directory);
  };
  const auto job = disk.run(DiskLane::storage_background, std::move(replace_description));
  co_return co_await job;
}

}  // namespace cirrus::storage
