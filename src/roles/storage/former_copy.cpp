#include "roles/storage/former_copy.h"

#include "base/probe.h"
#include "cluster/quarantine.h"
#include "roles/storage/transfer/copy_confirmation.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

// For each of the two copies, so that the choice ends within the 2 s of a survey.
constexpr Duration kChoiceTimeout = 750ms;

// A salvage does not use the copies of a team that an earlier one has replaced.
bool is_of_current_history(const RoleContext& context, const CopyDescription& copy) {
  const Metadata& metadata = context.metadata.get_metadata();
  return context.views.get()->state.history.contains(copy.point, copy.team) &&
         (metadata.find_team(copy.team) != nullptr ||
          copy.point.version >= metadata.get_last_replacement_version());
}

Task<bool> check_other_copies(RoleContext context, std::vector<HeldRange> ranges, Version version) {
  const std::optional<bool> is_confirmed = co_await run_with_timeout(
      confirm_other_copies(context, std::move(ranges), version, DeletionPurpose::replace_copy),
      kChoiceTimeout);
  co_return is_confirmed.value_or(false);
}

// An operator may have moved or deleted the directory.
Task<bool> check_quarantine_directory(Runtime& runtime, uint64_t engine_id) {
  Disk& disk = runtime.get_disk();
  const Future<Status> listing =
      disk.run(DiskLane::control, [&file_system = disk.get_file_system(), engine_id] {
        return file_system.list_directory(get_quarantine_name(engine_id)).to_status();
      });
  const Status status = co_await listing;
  co_return status.is_ok();
}

}  // namespace

Task<CopyDescription> choose_salvage_copy(RoleContext context, CopyDescription current,
                                          FormerCopy former, Version forced_version) {
  // Such a copy has no version that the logs lack, so any teammate that follows them equals it.
  const bool is_following = current.state == CopyDescription::State::following &&
                            current.point.timeline >= forced_version;
  if (!is_following || !is_of_current_history(context, former.description)) co_return current;
  const bool has_files = co_await check_quarantine_directory(context.runtime, former.engine_id);
  if (!has_files) co_return current;
  const bool is_current_redundant = co_await check_other_copies(context, current.ranges, 0);
  if (!is_current_redundant) co_return current;
  const bool is_former_redundant = co_await check_other_copies(context, former.description.ranges,
                                                               former.description.point.version);
  if (is_former_redundant) co_return current;
  CIRRUS_PROBE("storage offers the quarantined copy of its former team");
  former.description.former_tenants = std::move(current.former_tenants);
  co_return std::move(former.description);
}

}  // namespace cirrus::storage
