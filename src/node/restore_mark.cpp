#include "node/restore_mark.h"

#include "roles/coordinator/register_server.h"

namespace cirrus::node {
namespace {

Result<bool> needs_mark(const std::optional<RegisterValue>& value, IncarnationId restore_id,
                        const FileSystem& file_system) {
  if (!value.has_value()) return false;
  const Lineage& lineage = value->state.history.lineage;
  if (lineage.get_restore_id() == restore_id && lineage.has_pending_restore()) return false;
  if (lineage.contains(restore_id)) {
    return make_error(ErrorCode::invalid_argument,
                      "data directory {} has already run in incarnation {:x}; each restore needs a "
                      "new id",
                      file_system.get_root_path(), restore_id);
  }
  return true;
}

}  // namespace

Result<NodeIdentity> mark_restored(FileSystem& file_system, IncarnationId restore_id) {
  CIRRUS_ASSERT(restore_id != 0);
  Result<NodeIdentity> identity = read_identity(file_system);
  CIRRUS_RETURN_IF_ERROR(identity);
  // A damaged register needs no mark, because the node replaces it with that of its peers.
  const Result<std::optional<RegisterState>> stored = coordinator::read_register_state(file_system);
  CIRRUS_RETURN_IF_ERROR(stored);
  RegisterState state = stored->value_or(RegisterState{});
  const Result<bool> is_register_unmarked = needs_mark(state.value, restore_id, file_system);
  CIRRUS_RETURN_IF_ERROR(is_register_unmarked);
  std::optional<RegisterValue>& published_value = identity->published_value;
  const Result<bool> is_view_unmarked = needs_mark(published_value, restore_id, file_system);
  CIRRUS_RETURN_IF_ERROR(is_view_unmarked);
  if (published_value.has_value() && *is_view_unmarked) published_value->mark_restored(restore_id);

  // The fence keeps the node from running with only one of its two files marked.
  if (*is_register_unmarked) {
    identity->fence = {
        fmt::format("`cirruskv mark-restored --id {:x}` was interrupted, and must "
                    "be repeated",
                    restore_id)};
    CIRRUS_RETURN_IF_ERROR(store_identity(file_system, *identity));
    state.mark_restored(restore_id);
    CIRRUS_RETURN_IF_ERROR(coordinator::write_register_state(file_system, state));
  }
  identity->fence.reset();
  CIRRUS_RETURN_IF_ERROR(store_identity(file_system, *identity));
  return identity;
}

}  // namespace cirrus::node
