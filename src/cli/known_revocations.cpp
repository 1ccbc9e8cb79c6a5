#include "cli/known_revocations.h"

#include "cluster/disaster_recovery/restored_revocations.h"
#include "rpc/tls/tls_context.h"

namespace cirrus::cli {

Result<std::vector<uint64_t>> list_known_revocations(const ClusterSession& session) {
  const std::shared_ptr<rpc::TlsContext>& tls = session.settings.transport.tls;
  if (tls == nullptr) return std::vector<uint64_t>();
  return tls->get_revocation_file().list_ids();
}

Task<Result<size_t>> apply_known_revocations(ClusterSession& session,
                                             std::vector<Address> coordinators,
                                             std::vector<uint64_t> further_ids) {
  Result<std::vector<uint64_t>> ids = list_known_revocations(session);
  CIRRUS_CO_RETURN_IF_ERROR(ids);
  ids->insert(ids->end(), further_ids.begin(), further_ids.end());
  const Result<size_t> new_count =
      co_await restore_revocations(session.transport, std::move(coordinators), *std::move(ids));
  if (!new_count.is_ok()) {
    co_return make_error(new_count.get_error().code,
                         "cannot make the cluster refuse the credentials that were revoked: {}",
                         new_count.get_error().message);
  }
  if (*new_count > 0) fmt::print("Applied {} revocations that the cluster lacked.\n", *new_count);
  if (const auto& tls = session.settings.transport.tls) {
    // The backup has them too, so a read-only file loses nothing.
    static_cast<void>(tls->get_revocation_file().append_ids(further_ids));
  }
  co_return new_count;
}

}  // namespace cirrus::cli
