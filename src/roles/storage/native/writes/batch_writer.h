#pragma once

#include "roles/storage/native/table_store.h"

namespace cirrus::native_engine {

// Stores `batch` as the newest run. Requires: the store is confirmed, the batch is in the order of
// Engine::write(), and no other batch or load is committed meanwhile.
Status write_batch_run(TableStore& store, MutationSpan batch, WriteGate gate);

}  // namespace cirrus::native_engine
