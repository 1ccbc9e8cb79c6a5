#include "node/lease_enforcer.h"

#include <algorithm>

#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kRenewalInterval = 200ms;
constexpr Duration kConfirmationInterval = 1s;

// Returns whether `version` shows progress. The first one may come from the disk.
bool record_version(Version version, Version& newest_version) {
  const bool has_advanced = newest_version > 0 && version > newest_version;
  newest_version = std::max(newest_version, version);
  return has_advanced;
}

}  // namespace

LeaseEnforcer::LeaseEnforcer(RoleContext context, RevocationList& revocations,
                             std::function<bool()> is_view_current,
                             std::function<Version()> get_committed_version)
    : context_(context),
      revocations_(revocations),
      lease_(revocations.get_lease()),
      is_view_current_(std::move(is_view_current)),
      get_committed_version_(std::move(get_committed_version)),
      tasks_(context.runtime.get_scheduler()) {
  context_.transport.set_request_filter(
      [this](const rpc::RequestOrigin& origin) { return check_request(origin); });
  tasks_.spawn(renew_lease());
  tasks_.spawn(apply_confirmations());
}

LeaseEnforcer::~LeaseEnforcer() { context_.transport.set_request_filter({}); }

Status LeaseEnforcer::check_request(const rpc::RequestOrigin& origin) {
  if (lease_.admits_request(origin, context_.runtime.get_time())) return {};
  // The contact may have begun since the last renewal.
  poll_generation_contact();
  if (lease_.admits_request(origin, context_.runtime.get_time())) return {};
  const std::string address = context_.node.address.to_string();
  if (origin.is_client && origin.service == context_.node.get_storage_endpoint().service) {
    return make_error(ErrorCode::process_behind,
                      "{} reaches neither a controller nor a running generation, and may have "
                      "missed revocations; see `cirruskv status`",
                      address);
  }
  return revocations_.make_unconfirmed_error(origin.credential_id);
}

void LeaseEnforcer::poll_generation_contact() {
  const bool has_copy_advanced =
      record_version(get_committed_version_(), newest_committed_version_);
  const bool has_metadata_advanced =
      record_version(context_.metadata.get_position(), newest_metadata_position_);
  if (is_view_current_() || has_copy_advanced || has_metadata_advanced) {
    lease_.record_generation_contact(context_.runtime.get_time());
  }
}

Task<> LeaseEnforcer::renew_lease() {
  while (true) {
    lease_.set_own_credential(context_.transport.get_options().tls->get_credential().id);
    poll_generation_contact();
    const Duration timeout = get_time_until_tick(context_.runtime, kRenewalInterval);
    co_await context_.views.wait_for_change(timeout);
  }
}

Task<> LeaseEnforcer::apply_confirmations() {
  Disk& disk = context_.runtime.get_disk();
  FileSystem& file_system = disk.get_file_system();
  while (true) {
    co_await sleep_until_tick(context_.runtime, kConfirmationInterval);
    const Result<std::vector<std::string>> names = co_await disk.run(
        DiskLane::control, [&file_system] { return file_system.list_directory(""); });
    if (!names.is_ok()) continue;
    for (const std::string& name : *names) {
      if (!name.starts_with(kConfirmationFilePrefix)) continue;
      const auto id = rpc::parse_credential_id(name.substr(kConfirmationFilePrefix.size()));
      if (!id.has_value()) continue;
      lease_.confirm_credential(*id, context_.runtime.get_time());
      context_.runtime.log(Severity::warning, "credential_confirmed",
                           "an operator has confirmed credential {:016x}", *id);
      // `cirruskv credential confirm` reports a file that remains.
      static_cast<void>(co_await disk.run(DiskLane::control, [&file_system, name] {
        return file_system.remove_recursively(name);
      }));
    }
  }
}

}  // namespace cirrus::node
