#pragma once

#include "roles/storage/native/reads/search_progress.h"

namespace cirrus::native_engine {

// Receives one entry of a key, and returns whether to continue with older ones.
using VersionVisitor = absl::FunctionRef<bool(EntryKind kind, BytesView value)>;

// Visits the entries of `key`, the newest first. A cleared range appears as a deletion. It skips
// the runs in the mask of `progress`, and adds those that have no entry. A block that it cannot
// read is recorded there, so that the next call does not search that run again.
Status visit_versions(RunSpan runs, BytesView key, Access access, VersionVisitor visit,
                      SearchProgress* progress = nullptr);

Result<std::optional<Bytes>> read_value(RunSpan runs, BytesView key, Access access,
                                        SearchProgress* progress = nullptr);

// `operands` are encoded AtomicOperationLists, the oldest first, without separators.
Result<std::optional<Bytes>> apply_operands(BytesView operands, std::optional<Bytes> value);
Result<Bytes> combine_operands(BytesView operands);

}  // namespace cirrus::native_engine
