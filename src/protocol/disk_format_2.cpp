#include "protocol/disk_format_2.h"

#include "protocol/key_space.h"
#include "protocol/stored_value.h"

namespace cirrus {

void add_value_headers(StreamId stream, Bytes& payload) {
  if (stream == kMetadataDeltaStream || stream == kMetadataSnapshotStream) return;
  MutationList mutations;
  if (payload.find(kDeadlineMarker) == Bytes::npos || !mutations.assign_encoded(payload)) return;
  Bytes converted;
  Writer writer(converted);
  for (const MutationView& mutation : mutations) {
    if (mutation.type == MutationType::set && !is_outcome_bucket(get_tenant_of_key(mutation.key))) {
      MutationView{mutation.type, mutation.key, StoredValue{mutation.value}.encode()}.encode(
          writer);
    } else {
      mutation.encode(writer);
    }
  }
  payload = std::move(converted);
}

}  // namespace cirrus
