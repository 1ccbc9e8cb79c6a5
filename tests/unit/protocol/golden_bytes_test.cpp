// Pins the encoding of every message and stored record in tests/fixtures/golden-bytes.txt.
//
// A sample derives the value of each field from the field's name. The pinned sample must be a
// subset of the current one, so a field may be added, but not renumbered, retyped or removed. New
// fields and structs fail the test until a run with CIRRUSKV_UPDATE_GOLDEN_BYTES=1 pins them.

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <fstream>

#include "backup/repository.h"
#include "backup/tenant_copy_messages.h"
#include "cluster/clock_measurement.h"
#include "cluster/disaster_recovery/lost_coordinators.h"
#include "node/node_identity.h"
#include "protocol/backpressure_messages.h"
#include "protocol/claim_messages.h"
#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "protocol/expiry_messages.h"
#include "protocol/feed_messages.h"
#include "protocol/fork_messages.h"
#include "protocol/identity_messages.h"
#include "protocol/link_messages.h"
#include "protocol/log_messages.h"
#include "protocol/log_space_messages.h"
#include "protocol/metadata_snapshot.h"
#include "protocol/moved_row_messages.h"
#include "protocol/node_messages.h"
#include "protocol/proxy_messages.h"
#include "protocol/proxy_session_messages.h"
#include "protocol/rate_limiter_messages.h"
#include "protocol/resolver_messages.h"
#include "protocol/revocation_messages.h"
#include "protocol/row_size_messages.h"
#include "protocol/salvage_messages.h"
#include "protocol/sequencer_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/storage_messages.h"
#include "protocol/tenant_messages.h"
#include "protocol/tenant_sample_messages.h"
#include "protocol/traffic_messages.h"
#include "protocol/view_messages.h"
#include "roles/backup/task_messages.h"
#include "roles/log/log_directory.h"
#include "roles/log/log_entries.h"
#include "roles/storage/conversion/conversion_format.h"
#include "roles/storage/persistence/disk_format.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "rpc/memory_reservation.h"
#include "rpc/reservation_service.h"

namespace cirrus {
namespace {

constexpr const char* kGoldenPath = CIRRUS_FIXTURE_DIRECTORY "/golden-bytes.txt";

using Samples = std::map<std::string, Bytes>;

void add_element(MutationList& list) { list.push_back({MutationType::add, "key", "value"}); }
void add_element(KeyValueList& list) { list.push_back({"key", "value"}); }
void add_element(KeyRangeList& list) { list.push_back({"begin", "end"}); }
void add_element(FirstReadList& list) { list.push_back({1, {"begin", "end"}, true}); }
void add_element(PackedList<ConflictRanges>& list) { list.push_back({1, 2, {"r"}, {"w"}, 3, 4}); }
void add_element(PackedList<SubmittedTransaction>& list) { list.push_back({{1, 2}, 3, "keys"}); }

template <typename Value>
void fill_sample(Value& value, std::string_view name) {
  const uint64_t hash = compute_checksum(name);
  if constexpr (protobuf::Fixed64<Value>) {
    value = std::bit_cast<Value>(hash >> 2);
  } else if constexpr (std::same_as<Value, bool>) {
    value = hash % 2 == 1;
  } else if constexpr (protobuf::Varint<Value>) {
    value = static_cast<Value>(hash % 128);
  } else if constexpr (std::same_as<Value, Bytes>) {
    value = name;
  } else if constexpr (kIsInstanceOf<Value, PackedList>) {
    while (value.size() <= hash % 3) add_element(value);
  } else if constexpr (kIsInstanceOf<Value, std::optional>) {
    fill_sample(value.emplace(), name);
  } else if constexpr (std::same_as<Value, std::vector<MetadataChange>> ||
                       std::same_as<Value, std::vector<SessionEvent>>) {
    [&]<typename... Alternatives>(std::vector<std::variant<Alternatives...>>& changes) {
      (fill_sample(std::get<Alternatives>(changes.emplace_back(Alternatives{})), name), ...);
    }(value);
  } else if constexpr (kIsInstanceOf<Value, std::vector>) {
    fill_sample(value.emplace_back(), name);
  } else if constexpr (!std::is_empty_v<Value> && !std::same_as<Value, SessionEvent>) {
    visit_fields(value, [](auto /*numbers*/, auto&... fields) {
      size_t index = 0;
      (fill_sample(fields, Value::kFieldNames[index++]), ...);
    });
  }
}

template <typename Struct>
Bytes encode_sample() {
  Struct sample;
  fill_sample(sample, "");
  Bytes encoded = serialize(sample);
  EXPECT_EQ(serialize(Reader(encoded).read<Struct>()), encoded);
  return encoded;
}

template <typename Message>
void add_message(Samples& samples) {
  const std::string name(Message::kSpec.name);
  samples[name] = encode_sample<Message>();
  if constexpr (requires { typename Message::Reply; }) {
    samples[name + ".reply"] = encode_sample<typename Message::Reply>();
  } else if constexpr (requires { typename Message::Item; }) {
    samples[name + ".item"] = encode_sample<typename Message::Item>();
  }
}

template <typename... Messages>
void add_messages(Samples& samples) {
  (add_message<Messages>(samples), ...);
}

// A SessionUpdate holds only one alternative.
struct SessionEvents {
  std::vector<SessionEvent> events;
  CIRRUS_FIELDS((1, events));
};

Samples make_samples() {
  Samples samples{
      {"error", encode_sample<Error>()},
      {"session_events", encode_sample<SessionEvents>()},
      {"stored.identity", encode_sample<node::NodeIdentity>()},
      {"stored.register", encode_sample<RegisterState>()},
      {"stored.log_manifest", encode_sample<log_role::LogManifest>()},
      {"stored.frame_directory", encode_sample<log_role::FrameDirectory>()},
      {"stored.metadata_entry", encode_sample<MetadataStreamEntry>()},
      {"stored.metadata_snapshot", encode_sample<SnapshotPart>()},
      {"stored.team_control", encode_sample<TeamControl>()},
      {"stored.storage_manifest", encode_sample<storage::Manifest>()},
      {"stored.former_copy", encode_sample<FormerCopy>()},
      {"stored.version_marker", encode_sample<storage::VersionMarker>()},
      {"stored.conversion_state", encode_sample<conversion::ConversionState>()},
      {"stored.backup_identity", encode_sample<backup::StoreIdentity>()},
      {"stored.backup_manifest", encode_sample<backup::Manifest>()},
      {"stored.backup_index", encode_sample<backup::IndexPartition>()},
      {"stored.backup_page_table", encode_sample<backup::PageTable>()},
      {"stored.backup_catalog", encode_sample<backup::Catalog>()},
      {"stored.shard_map", encode_sample<storage::StoredShardMap>()},
  };
  add_messages<
      AwaitAppliedRequest, RegisterNodeRequest, HeartbeatMessage, ListNodesRequest,
      CheckStopRequest, ReportForkRequest, WatchClientViewRequest, ControllerStatusRequest,
      ListShardsRequest, ConfigureRequest, AcceptRecoveryPlanRequest, ListKnownGenerationsRequest,
      ReadRegisterRequest, VoteRequest, ConfirmBootRequest, CreateClusterRequest,
      FindLostCoordinatorsRequest, ForceCoordinatorsRequest, GetElectionRequest,
      WatchElectionRequest, ListWatchersRequest, CampaignMessage, ExtendLeaseMessage,
      IdentifyRequest, IdentifyPeerRequest, ReadPublishedValueRequest, PingRequest,
      PingPeersRequest, ProgressRequest, AppendMessage, AwaitDurableRequest, ConfirmOpenRequest,
      PersistEarlyMessage, ContinueRowsMessage, ContinueFormerCopyMessage, ListStreamsRequest,
      FenceRequest, RecruitLogRequest, TrimMessage, SubscribeRequest, StreamDemandMessage,
      DescribeNodeRequest, RecruitRoleRequest, ReadVersionRequest, LocateRequest, FindTenantRequest,
      CommitRequest, AwaitCommitRequest, ReportUsageRequest, DescribeLoadRequest, ResolveRequest,
      AwaitRetryRequest, ResolverLoadRequest, DescribeCopyRequest, OpenProxySessionRequest,
      SubmitBatchMessage, DurableVersionMessage, ProposeDeltaRequest, CommittedVersionRequest,
      ShardLoadsRequest, AwaitRangeDurableRequest, ConfirmCopyRequest,
      storage::RelayConfirmationRequest, RangeDigestRequest, VerifyFileRequest, GetValueRequest,
      GetRangeRequest, FindOutcomeRequest, WatchRequest, ClaimRowsRequest, ClaimCommittedMessage,
      EstimateSizeRequest, ListTenantsRequest, ChangeTenantsRequest, SetTenantQuotaRequest,
      MeasureTenantsRequest, FindLargestTenantsRequest, TenantWritesMessage, RangeSizesRequest,
      log_role::ReadTailRequest, FetchPageRequest, storage::CopyCheckpointRequest,
      storage::DescribeConversionRequest, storage::SuspectDamageMessage, rpc::ReserveMemoryRequest,
      RelayRequest, ListRevocationsRequest, ExchangeRevocationsRequest, RelayedHeartbeatRequest,
      LinkProbeRequest, FindLastWritesRequest, CancelTenantChangeRequest, PlanProgressRequest,
      ListKnownTenantsRequest, PlanRecoveryRequest, rpc::ReleaseMemoryMessage,
      storage::ReadableRangesRequest, ListFormerCopiesRequest>(samples);
  add_messages<MeasureRowsRequest>(samples);
  add_messages<ChangeFeedRequest, TrimFeedsMessage, SampleTenantRequest>(samples);
  add_messages<TrafficSurgeMessage>(samples);
  add_messages<StoreHistoryEvidenceRequest>(samples);
  add_messages<AddRevocationsRequest>(samples);
  add_messages<BackupProgressRequest, ProbeBackupStoreRequest, BackupStatusRequest,
               RelayConfigurationRequest, BeginRestoreRequest, RenewRestoreRequest,
               PublishRestoreRequest, AbortRestoreRequest, ChangeTenantLockRequest,
               PurgeTenantsRequest, backup::CopyMutationsRequest, backup::CopyPagesRequest,
               backup::CheckStoreRequest, WallClockRequest, MeasureClocksRequest,
               GetTimeToLiveRequest, EnableExpiryRequest, ResumeExpiryRequest,
               backup::CopyTenantRequest>(samples);
  return samples;
}

// Returns the field number and wire type, and the value, of each field; nothing for other bytes.
std::optional<std::multimap<uint32_t, BytesView>> split_fields(BytesView message) try {
  std::multimap<uint32_t, BytesView> fields;
  for (protozero::pbf_reader reader(message.data(), message.size()); reader.next();) {
    const uint32_t key = reader.tag_and_type();
    const char* begin = reader.data().data();
    if (reader.has_wire_type(protozero::pbf_wire_type::length_delimited)) {
      begin = reader.get_view().data();
    } else {
      reader.skip();
    }
    fields.emplace(key, BytesView(begin, reader.data().data()));
  }
  return fields;
} catch (const protozero::exception&) {
  return std::nullopt;
}

// Released fields that no client and no stored record needs. A pinned sample may still have them.
struct RemovedFields {
  std::vector<LossId> accepted_losses;
  bool must_check_dry_run = false;
  History published_history_of_vote;
  std::vector<Version> rejected_timelines;
  History published_history;
  std::vector<Address> conflicting_nodes;
  CIRRUS_FIELDS((4, published_history_of_vote), (5, rejected_timelines), (9, published_history),
                (14, conflicting_nodes), (24, accepted_losses), (47, must_check_dry_run));
};
// Clients of 0.3.0 find the same loss in their view.
struct RemovedReadVersionFields {
  std::optional<Version> accepted_loss_version;
  CIRRUS_FIELDS((4, accepted_loss_version));
};
constexpr std::string_view kRemovedMessages[] = {
    "controller.forecast_salvage",        "controller.forecast_salvage.reply",
    "controller.recover_from_fewer_logs", "controller.recover_from_fewer_logs.reply",
    "distributor.get_salvage_status",     "distributor.get_salvage_status.reply",
    "controller.history_conflict"};

// NOLINTNEXTLINE(misc-no-recursion)
bool is_subset(BytesView pinned, BytesView current) {
  if (pinned == current) return true;
  const auto pinned_fields = split_fields(pinned);
  auto current_fields = split_fields(current);
  if (!pinned_fields.has_value() || !current_fields.has_value()) return false;
  static const Bytes kRemovedSample =
      encode_sample<RemovedFields>() + encode_sample<RemovedReadVersionFields>();
  current_fields->merge(split_fields(kRemovedSample).value());
  for (const auto& [key, value] : *pinned_fields) {
    auto [candidate, end] = current_fields->equal_range(key);
    while (candidate != end && !is_subset(value, candidate->second)) ++candidate;
    if (candidate == end) return false;
  }
  return true;
}

Samples read_golden_file(const char* path = kGoldenPath) {
  Samples samples;
  std::ifstream file(path);
  for (std::string name, hex; std::getline(file, name, '=') && std::getline(file, hex);) {
    samples[name] = boost::algorithm::unhex(hex);
  }
  return samples;
}

void write_golden_file(const Samples& samples) {
  std::ofstream file(kGoldenPath);
  for (const auto& [name, bytes] : samples) {
    file << name << '=' << boost::algorithm::hex_lower(bytes) << '\n';
  }
}

void expect_subsets(const Samples& pinned_samples, const Samples& samples) {
  for (const auto& [name, pinned] : pinned_samples) {
    if (std::ranges::count(kRemovedMessages, name) > 0) continue;
    EXPECT_TRUE(samples.contains(name) && is_subset(pinned, samples.at(name))) << name;
  }
}

TEST(GoldenBytes, EveryReleasedFieldKeepsItsEncoding) {
  for (const char* path : {CIRRUS_FIXTURE_DIRECTORY "/golden-bytes-0.2.0.txt",
                           CIRRUS_FIXTURE_DIRECTORY "/golden-bytes-0.3.0.txt",
                           CIRRUS_FIXTURE_DIRECTORY "/golden-bytes-0.4.0.txt"}) {
    const Samples released = read_golden_file(path);
    ASSERT_FALSE(released.empty());
    expect_subsets(released, make_samples());
  }
}

TEST(GoldenBytes, EveryPinnedFieldKeepsItsEncoding) {
  const Samples samples = make_samples();
  expect_subsets(read_golden_file(), samples);
  if (std::getenv("CIRRUSKV_UPDATE_GOLDEN_BYTES") != nullptr && !HasFailure()) {
    write_golden_file(samples);
  }
  const Samples pinned_samples = read_golden_file();
  for (const auto& [name, bytes] : samples) {
    EXPECT_TRUE(pinned_samples.contains(name) && pinned_samples.at(name) == bytes)
        << name << " has unpinned fields; run test_protocol with CIRRUSKV_UPDATE_GOLDEN_BYTES=1";
  }
}

struct RenumberedKeyRange {
  Bytes begin;
  Bytes end;
  CIRRUS_FIELDS((2, begin), (1, end));
};

TEST(GoldenBytes, DetectsExchangedFieldNumbers) {
  EXPECT_FALSE(is_subset(encode_sample<KeyRange>(), encode_sample<RenumberedKeyRange>()));
}

// Stored records and older nodes know these enumerators by number.
static_assert(static_cast<int>(RoleKind::rate_limiter) == 9);
static_assert(static_cast<int>(TeamControl::Kind::drop_range) == 5);
static_assert(static_cast<int>(storage::CopyState::complete) == 2);
static_assert(static_cast<int>(Verdict::too_old) == 2);
static_assert(static_cast<int>(FindOutcomeReply::Outcome::forgotten) == 2);

// Structs that never gain a field.
template <typename Value>
constexpr bool kIsClosed =
    std::same_as<Value, Address> || std::same_as<Value, KeyRange> || std::same_as<Value, Ballot> ||
    std::same_as<Value, WriteStamp> || std::same_as<Value, ShardBoundary>;

template <typename Value>
void expect_retention(std::string_view name) {
  if constexpr (protobuf::Repeated<Value>) {
    expect_retention<typename Value::value_type>(name);
  } else if constexpr (kIsInstanceOf<Value, std::variant>) {
    [&]<typename... Alternatives>(const std::variant<Alternatives...>&) {
      (expect_retention<Alternatives>(name), ...);
    }(Value{});
  } else if constexpr (HasFields<Value>) {
    EXPECT_TRUE(RetainsUnknownFields<Value> || kIsClosed<Value>)
        << "the type of " << name << " needs CIRRUS_STORED_FIELDS";
    Value value;
    visit_fields(value, []<typename... Fields>(auto /*numbers*/, Fields&... /*fields*/) {
      size_t index = 0;
      (expect_retention<Fields>(Value::kFieldNames[index++]), ...);
    });
  }
}

TEST(SharedRecords, RetainUnknownFieldsAtEveryLevel) {
  expect_retention<RegisterState>("register");
  expect_retention<MetadataDelta>("delta");
  expect_retention<SnapshotPart>("snapshot");
}

}  // namespace
}  // namespace cirrus
