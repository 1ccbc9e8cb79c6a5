#pragma once

// The protocol's structs as disk format 1 stores them, in the register and in the logs.

#include "base/format_1_decoder.h"
#include "protocol/coordinator_messages.h"
#include "protocol/metadata_snapshot.h"

namespace cirrus {

// clang-format off
template <> inline constexpr uint32_t kFormat1FieldCount<Address> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<KeyRange> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<NodeInfo> = 3;
template <> inline constexpr uint32_t kFormat1FieldCount<RoleInstance> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<VersionLimits> = 4;
template <> inline constexpr uint32_t kFormat1FieldCount<ClusterConfiguration> = 9;
template <> inline constexpr uint32_t kFormat1FieldCount<LogGroup> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<Generation> = 5;
template <> inline constexpr uint32_t kFormat1FieldCount<VersionJump> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<ClusterState> = 6;
template <> inline constexpr uint32_t kFormat1FieldCount<Membership> = 3;
template <> inline constexpr uint32_t kFormat1FieldCount<Ballot> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<WriteStamp> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<RegisterValue> = 3;
template <> inline constexpr uint32_t kFormat1FieldCount<RegisterState> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<TenantQuota> = 3;
template <> inline constexpr uint32_t kFormat1FieldCount<TenantInfo> = 6;
template <> inline constexpr uint32_t kFormat1FieldCount<TeamMember> = 5;
template <> inline constexpr uint32_t kFormat1FieldCount<Team> = 4;
template <> inline constexpr uint32_t kFormat1FieldCount<Shard> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<PutTenant> = 1;
template <> inline constexpr uint32_t kFormat1FieldCount<RemoveTenant> = 1;
template <> inline constexpr uint32_t kFormat1FieldCount<PutTeam> = 1;
template <> inline constexpr uint32_t kFormat1FieldCount<RemoveTeam> = 1;
template <> inline constexpr uint32_t kFormat1FieldCount<AssignShard> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<MetadataDelta> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<MetadataStreamEntry> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<ShardBoundary> = 2;
template <> inline constexpr uint32_t kFormat1FieldCount<SnapshotPart> = 6;
template <> inline constexpr uint32_t kFormat1FieldCount<TeamControl> = 3;
// clang-format on

// Converts an entry of `stream` from disk format 1 to the current encoding.
Result<Bytes> convert_format_1_payload(StreamId stream, BytesView payload);

}  // namespace cirrus
