#include "roles/storage/rocksdb/table_loader.h"

#include "roles/storage/rocksdb/batch_file.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/database_options.h"
#include "roles/storage/rocksdb/merge_operator.h"

namespace cirrus::rocksdb_engine {

Status TableLoader::begin(BytesView end_key) {
  boundaries_.add_key(end_key);
  return discard();
}

Status TableLoader::add_rows(const KeyValueList& rows) {
  for (const KeyValueView& row : rows) {
    if (!table_.has_value()) {
      rocksdb::Options options = make_batch_file_options(environment_);
      options.table_properties_collector_factories.clear();  // The last level needs no filters.
      table_.emplace(rocksdb::EnvOptions(options), options, nullptr, false);
      CIRRUS_RETURN_IF_ERROR(to_status(table_->Open(path_)));
    }
    CIRRUS_RETURN_IF_ERROR(to_status(
        table_->Put(to_slice(row.key), to_slice(encode_stored_value(row.value, value_buffer_)))));
  }
  return {};
}

Status TableLoader::commit() {
  if (!table_.has_value()) return {};
  CIRRUS_RETURN_IF_ERROR(to_status(table_->Finish()));
  table_.reset();
  return ingest_table_(path_);
}

Status TableLoader::discard() {
  table_.reset();
  return remove_staged_table(environment_, path_);
}

}  // namespace cirrus::rocksdb_engine
