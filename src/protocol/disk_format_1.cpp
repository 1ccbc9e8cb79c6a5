#include "protocol/disk_format_1.h"

#include "protocol/mutation.h"

namespace cirrus {
namespace {

template <typename Record>
Result<Bytes> convert_record(BytesView encoded) {
  const Result<Record> record = deserialize_format_1<Record>(encoded);
  CIRRUS_RETURN_IF_ERROR(record);
  return serialize(*record);
}

Result<Bytes> convert_team_payload(BytesView payload) {
  MutationList mutations;
  if (!mutations.assign_encoded(payload)) {
    return make_error(ErrorCode::malformed_message, "cannot decode {} bytes of mutations",
                      payload.size());
  }
  Bytes converted;
  Writer writer(converted);
  for (const MutationView& mutation : mutations) {
    if (mutation.type != MutationType::control) {
      mutation.encode(writer);
      continue;
    }
    const Result<Bytes> control = convert_record<TeamControl>(mutation.value);
    CIRRUS_RETURN_IF_ERROR(control);
    MutationView{mutation.type, mutation.key, *control}.encode(writer);
  }
  return converted;
}

}  // namespace

Result<Bytes> convert_format_1_payload(StreamId stream, BytesView payload) {
  if (stream == kMetadataDeltaStream) return convert_record<MetadataStreamEntry>(payload);
  if (stream == kMetadataSnapshotStream) return convert_record<SnapshotPart>(payload);
  return convert_team_payload(payload);
}

}  // namespace cirrus
