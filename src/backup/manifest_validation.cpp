#include "backup/manifest_validation.h"

#include "backup/lost_spans.h"

namespace cirrus::backup {
namespace {

Status validate_range(const KeyRange& range) {
  if (range.begin <= range.end && range.end <= kAbsoluteKeyEnd) return {};
  return make_error(ErrorCode::data_corrupt, "{} is not a range of absolute keys",
                    range.to_string());
}

Status validate_pass(const CompletedPass& pass, SequenceNumber last_sequence) {
  if (pass.first_sequence <= pass.last_sequence && pass.last_sequence <= last_sequence) return {};
  return make_error(ErrorCode::data_corrupt,
                    "a pass has the manifests {} to {}, but its window ends with manifest {}",
                    pass.first_sequence, pass.last_sequence, last_sequence);
}

Status validate_running_pass(const RunningPass& pass) {
  BytesView previous_end;
  for (const KeyRange& range : pass.remaining_ranges) {
    CIRRUS_RETURN_IF_ERROR(validate_range(range));
    if (range.begin < std::exchange(previous_end, range.end)) {
      return make_error(ErrorCode::data_corrupt, "the remaining range {} overlaps its predecessor",
                        range.to_string());
    }
  }
  return {};
}

Status validate_windows(const ChainState& state, SequenceNumber sequence) {
  if (state.windows.empty()) {
    if (!state.completed_pass.has_value() && !state.announced_first_pass.has_value()) return {};
    return make_error(ErrorCode::data_corrupt, "it has a completed pass, but no window");
  }
  UnixTime latest_time = UnixTime::min();
  for (const Window& window : state.windows) {
    CIRRUS_RETURN_IF_ERROR(
        validate_pass(window.first_pass, std::min(window.last_sequence, sequence)));
    latest_time = std::max(latest_time, window.latest_time);
  }
  for (const auto& pass : {state.completed_pass, state.announced_first_pass}) {
    if (pass.has_value())
      CIRRUS_RETURN_IF_ERROR(validate_pass(*pass, state.windows.back().last_sequence));
  }
  const std::vector<Window> restorable_windows = list_restorable_windows(state);
  if (state.windows.back().last_sequence <= sequence &&
      (restorable_windows.empty() || restorable_windows.back().latest_time <= latest_time)) {
    return {};
  }
  return make_error(ErrorCode::data_corrupt, "a window or a lost span extends beyond the chain");
}

}  // namespace

Status validate_manifest(const Manifest& manifest) {
  if (manifest.begin_version > manifest.end_version) {
    return make_error(ErrorCode::data_corrupt, "begin_version {} is above end_version {}",
                      manifest.begin_version, manifest.end_version);
  }
  for (const PageObject& pages : manifest.page_objects)
    CIRRUS_RETURN_IF_ERROR(validate_range(pages.range));
  for (const MovingRange& moving : manifest.layout.moving_ranges)
    CIRRUS_RETURN_IF_ERROR(validate_range(moving.range));
  if (manifest.state.running_pass.has_value())
    CIRRUS_RETURN_IF_ERROR(validate_running_pass(*manifest.state.running_pass));
  return validate_windows(manifest.state, manifest.sequence);
}

Status validate_page_table(const PageTable& table, const PageObject& pages) {
  KeyRange range{{}, pages.range.begin};
  for (const PageBound& page : table.pages) {
    range = {range.end, page.end_key};
    CIRRUS_RETURN_IF_ERROR(validate_range(range));
  }
  return {};
}

Status validate_mutation(const MutationView& mutation) {
  const bool is_range = mutation.type == MutationType::clear_range;
  if (mutation.key < kRelativeKeyEnd && (!is_range || mutation.value <= kRelativeKeyEnd)) return {};
  return make_error(ErrorCode::data_corrupt, "a mutation of key '{}' extends beyond its tenant",
                    escape_bytes(mutation.key, 40));
}

}  // namespace cirrus::backup
