#include "roles/backup/manager_context.h"

#include "backup/chain_rules.h"
#include "backup/lost_spans.h"
#include "protocol/restore_leases.h"

namespace cirrus::backup {

Status ManagerContext::check_ownership() const {
  if (!has_seen_other_writer) {
    return check_chain_ownership(role.views.get()->state.history.lineage, configuration, manifest);
  }
  return make_error(ErrorCode::wrong_cluster,
                    "another copy of this cluster has been writing to the store; run `cirruskv "
                    "backup start` with the same URL once that backup has stopped, or with another "
                    "URL");
}

bool ManagerContext::can_continue_chain() const {
  if (!manifest.has_value() || manifest->sequence + 1 != next_sequence) return false;
  const uint64_t run_id = manifest->state.run_id;
  const bool was_stopped =
      run_id != 0 && configuration.run_id != 0 && run_id != configuration.run_id;
  return !was_stopped &&
         manifest->history.incarnation == role.views.get()->state.history.lineage.get_id();
}

bool ManagerContext::is_restore_running() const {
  return is_store_leased(role.metadata.get_metadata(), configuration.destination.store_id);
}

std::optional<CompletedPass> ManagerContext::find_announced_pass(const ChainState& state) const {
  return state.retention < configuration.retention ? std::nullopt : state.announced_first_pass;
}

void ManagerContext::apply_pending_changes(ChainState& state) const {
  state.announced_first_pass = find_announced_pass(state);
  const auto& [chosen_pass, first_pass, oldest_sequence, lost_spans, audit_positions] =
      pending_changes;
  if (chosen_pass.has_value() &&
      chosen_pass->last_sequence >
          state.announced_first_pass.value_or(CompletedPass()).last_sequence) {
    state.announced_first_pass = chosen_pass;
  }
  for (const LostSpan& span : lost_spans) add_lost_span(state, span);
  state.audit_positions = audit_positions.value_or(state.audit_positions);
  // An interrupted restore must find its version in a window again.
  if (first_pass.has_value() && !is_restore_running()) shorten_windows(state, *first_pass);
  state.oldest_sequence = std::max(state.oldest_sequence, oldest_sequence);
}

ChainState ManagerContext::compute_state() const {
  ChainState state = get_manifest().state;
  apply_pending_changes(state);
  return state;
}

}  // namespace cirrus::backup
