#include "roles/read_version_proxy/last_write_query.h"

#include "base/probe.h"

namespace cirrus::read_version_proxy {

LastWriteQuery::Slice LastWriteQuery::add_reads(const FirstReadList& reads) {
  const Slice slice{request_.reads.size(), reads.size()};
  request_.reads.append(reads);
  return slice;
}

void LastWriteQuery::send_requests(rpc::Transport& transport,
                                   const std::vector<RoleInstance>& resolvers,
                                   Version committed_version) {
  if (request_.reads.empty()) return;
  request_.committed_version = committed_version;
  for (const RoleInstance& resolver : resolvers) {
    calls_.push_back(transport.call(resolver.get_endpoint(), request_));
  }
}

Task<> LastWriteQuery::wait_for_replies(Duration timeout) {
  for (rpc::Call<LastWrites>& call : calls_) {
    if (!co_await call.wait(timeout)) co_return;
  }
}

void LastWriteQuery::collect_replies() {
  for (rpc::Call<LastWrites>& call : calls_) {
    Result<LastWrites> reply =
        call.is_ready() ? call.take_result() : Error{ErrorCode::timed_out, {}};
    if (reply.is_ok() && reply->versions.size() == request_.reads.size()) {
      merge_reply(*std::move(reply));
    } else {
      CIRRUS_PROBE("a resolver does not report the last writes of first reads");
    }
  }
}

// Each merged interval lies within the interval of one resolver.
void LastWriteQuery::merge_reply(LastWrites reply) {
  if (merged_.versions.empty()) {
    merged_ = std::move(reply);
    return;
  }
  merged_.resolved_version = std::min(merged_.resolved_version, reply.resolved_version);
  std::ranges::transform(merged_.versions, reply.versions, merged_.versions.begin(),
                         std::ranges::min);
}

LastWrites LastWriteQuery::get_last_writes(Slice slice) const {
  if (merged_.versions.empty()) return {};
  const auto first = merged_.versions.begin() + slice.first_index;
  return {merged_.resolved_version, {first, first + slice.count}};
}

}  // namespace cirrus::read_version_proxy
