// Decodes arbitrary bytes as each kind of message. What decodes must also survive a round trip.

#include <array>

#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "protocol/log_messages.h"
#include "protocol/metadata_snapshot.h"
#include "protocol/storage_messages.h"
#include "protocol/tenant_messages.h"
#include "protocol/view_messages.h"

namespace cirrus {
namespace {

struct ErrorMessage {
  std::optional<Error> error;
  CIRRUS_FIELDS((1, error));
};

template <typename Message>
void check_round_trip(BytesView input) {
  const Result<Message> message = deserialize<Message>(input);
  if (!message.is_ok()) return;
  const Bytes encoded = serialize(*message);
  CIRRUS_ASSERT(serialize(*deserialize<Message>(encoded)) == encoded);
}

template <typename... Messages>
void check_selected_message(uint8_t selector, BytesView input) {
  constexpr std::array kChecks{&check_round_trip<Messages>...};
  kChecks[selector % kChecks.size()](input);
}

}  // namespace
}  // namespace cirrus

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace cirrus;
  if (size == 0) return 0;
  check_selected_message<CommitRequest, LocateRequest, LocateReply, FindTenantReply,
                         GetValueRequest, GetRangeRequest, GetRangeReply, FindOutcomeRequest,
                         WatchRequest, EstimateSizeRequest, ChangeTenantsRequest, ListTenantsReply,
                         ConfigureRequest, ControllerStatus, ClientView, ClusterView,
                         HeartbeatMessage, RecruitRoleRequest, RecruitLogRequest, VoteRequest,
                         RegisterState, ElectionState, AppendMessage, StreamBatch, MutationList,
                         MetadataStreamEntry, SnapshotPart, ErrorMessage>(data[0],
                                                                          {data + 1, size - 1});
  return 0;
}
