#include "backup/export_writer.h"

#include "backup/chain_rules.h"
#include "runtime/combinators.h"

namespace cirrus::backup {
namespace {

Task<Status> check_stored_manifest(const Repository& repository, SequenceNumber sequence) {
  const Result<Manifest> manifest = co_await repository.read_manifest(sequence);
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  co_return co_await repository.check_objects(*manifest);
}

}  // namespace

TimeSample ExportWriter::make_time_sample(Version version) const {
  return {repository_.get_runtime().read_wall_clock() - wall_offset_, version, wall_offset_};
}

Task<Status> ExportWriter::write_step(TenantCopyStep step) {
  if (!std::exchange(has_begun_pass_, true)) {
    tenant_ = step.cursor.tenant.value_or(tenant_);
    const Status first = co_await write_first_manifest(step.cursor);
    CIRRUS_CO_RETURN_IF_ERROR(first);
  }
  CIRRUS_ASSERT(manifest_.has_value());
  Manifest manifest = continue_chain(*manifest_);
  manifest.end_version = step.cursor.version;
  manifest.history = step.cursor.history;
  add_time_sample(manifest, make_time_sample(manifest.end_version));
  if (step.cursor.tenant.has_value() && serialize(*step.cursor.tenant) != serialize(tenant_)) {
    tenant_ = *step.cursor.tenant;
    manifest.catalog_changes.push_back({.version = manifest.end_version, .tenant = tenant_});
  }
  std::vector<Task<Status>> writes;
  writes.push_back(write_mutations(step.mutations, manifest));
  writes.push_back(write_page(step, manifest));
  writes.push_back(repository_.check_identity());
  const std::vector<Status> statuses = co_await run_all(std::move(writes));
  for (const Status& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status);
  finish_manifest(manifest);
  if (manifest.state.running_pass.has_value()) co_return co_await commit_manifest(manifest);
  Status status = co_await check_pass(manifest);
  if (status.is_ok()) status = co_await commit_manifest(manifest);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return co_await repository_.mark_export_complete(manifest.sequence);
}

// Checks that the store still has all that the pass has written.
Task<Status> ExportWriter::check_pass(const Manifest& last_manifest) const {
  constexpr size_t kConcurrentCheckCount = 16;
  SequenceNumber sequence = last_manifest.state.windows.back().first_pass.first_sequence;
  while (sequence < last_manifest.sequence) {
    std::vector<Task<Status>> checks;
    while (sequence < last_manifest.sequence && checks.size() < kConcurrentCheckCount) {
      checks.push_back(check_stored_manifest(repository_, sequence++));
    }
    const std::vector<Status> statuses = co_await run_all(std::move(checks));
    for (const Status& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return co_await repository_.check_objects(last_manifest);
}

Task<Status> ExportWriter::write_first_manifest(const TenantCopyCursor& cursor) {
  const Result<ChainEnd> end = co_await repository_.find_chain_end();
  CIRRUS_CO_RETURN_IF_ERROR(end);
  manifest_ = end->manifest;
  Manifest manifest =
      restart_chain(manifest_, cursor.version, make_time_sample(cursor.version), {});
  manifest.sequence = end->next_sequence;
  manifest.history = cursor.history;
  DataObjectBuilder builder;
  builder.add_block(kNoTenant, serialize(Catalog{cursor.version, {tenant_}}));
  Result<DataObject> catalog =
      co_await builder.write_object(repository_, manifest.sequence, "catalog");
  CIRRUS_CO_RETURN_IF_ERROR(catalog);
  begin_pass(manifest, {{Bytes(), Bytes(kAbsoluteKeyEnd)}}, *std::move(catalog), cursor.version);
  co_return co_await commit_manifest(std::move(manifest));
}

// No restore ends within a step, so all its mutations get the step's version.
Task<Status> ExportWriter::write_mutations(const MutationList& mutations, Manifest& manifest) {
  if (mutations.empty()) co_return Status();
  VersionedMutationList block;
  for (const MutationView& mutation : mutations) block.push_back({manifest.end_version, mutation});
  DataObjectBuilder builder;
  builder.add_block(tenant_.id, block.get_encoded(), manifest.end_version);
  Result<DataObject> object =
      co_await builder.write_object(repository_, manifest.sequence, "mutations");
  CIRRUS_CO_RETURN_IF_ERROR(object);
  written_bytes_ += object->size;
  manifest.mutation_objects.push_back(*std::move(object));
  co_return Status();
}

// The first and the last page also cover the keys of all other tenants, as a pass must.
Task<Status> ExportWriter::write_page(const TenantCopyStep& step, Manifest& manifest) {
  const Bytes end_key =
      is_copy_complete(step.cursor, tenant_.id) ? Bytes(kAbsoluteKeyEnd) : step.cursor.next_key;
  if (end_key == next_key_) co_return Status();
  DataObjectBuilder builder;
  builder.add_block(kNoTenant, serialize(PageTable{{{end_key, manifest.end_version}}}));
  builder.add_block(tenant_.id, step.rows.get_encoded());
  Result<DataObject> object =
      co_await builder.write_object(repository_, manifest.sequence, "pages");
  CIRRUS_CO_RETURN_IF_ERROR(object);
  written_bytes_ += object->size;
  add_pages(
      manifest,
      {*std::move(object), {std::exchange(next_key_, end_key), end_key}, manifest.end_version});
  co_return Status();
}

Task<Status> ExportWriter::commit_manifest(Manifest manifest) {
  const Status status = co_await repository_.create_manifest(manifest);
  manifest_ = manifest;
  if (!status.has_error(ErrorCode::object_exists)) co_return status;
  // The manifest may be that of an earlier attempt, whose reply was lost.
  const Result<Manifest> stored = co_await repository_.read_manifest(manifest.sequence);
  CIRRUS_CO_RETURN_IF_ERROR(stored);
  manifest.store_id = stored->store_id;
  if (serialize(*stored) == serialize(manifest)) co_return Status();
  co_return make_error(ErrorCode::object_exists,
                       "another export is writing to {}; repeat the command",
                       repository_.get_store().get_url());
}

}  // namespace cirrus::backup
