#include "backup/lost_spans.h"

namespace cirrus::backup {
namespace {

SequenceNumber get_resumption_sequence(const LostSpan& span) {
  return span.next_pass.has_value() ? span.next_pass->last_sequence : UINT64_MAX;
}

}  // namespace

void add_lost_span(ChainState& state, LostSpan span) {
  CIRRUS_ASSERT(span.first_sequence <= span.last_sequence &&
                (!span.next_pass || span.next_pass->first_sequence > span.last_sequence));
  if (state.running_pass.has_value() && state.running_pass->first_sequence <= span.last_sequence) {
    state.running_pass.reset();
  }
  // One span for each pass bounds the size of a manifest.
  std::vector<LostSpan>& spans = state.lost_spans;
  const auto known =
      std::ranges::find(spans, get_resumption_sequence(span), get_resumption_sequence);
  if (known == spans.end()) {
    spans.push_back(std::move(span));
  } else {
    const SequenceNumber last_sequence = std::max(known->last_sequence, span.last_sequence);
    if (span.first_sequence < known->first_sequence) *known = std::move(span);
    known->last_sequence = last_sequence;
  }
  std::ranges::stable_sort(spans, {}, &LostSpan::first_sequence);
}

const LostSpan* find_lost_span(const ChainState& state, SequenceNumber sequence) {
  const auto span = std::ranges::find_if(state.lost_spans, [sequence](const LostSpan& candidate) {
    return candidate.first_sequence <= sequence && sequence <= candidate.last_sequence;
  });
  return span == state.lost_spans.end() ? nullptr : &*span;
}

const LostSpan* find_open_span(const ChainState& state) {
  const auto span = std::ranges::find(state.lost_spans, UINT64_MAX, get_resumption_sequence);
  return span == state.lost_spans.end() ? nullptr : &*span;
}

std::vector<Window> list_restorable_windows(const ChainState& state) {
  std::vector<Window> windows;
  for (Window remainder : state.windows) {
    bool has_remainder = true;
    for (const LostSpan& span : state.lost_spans) {
      if (!has_remainder || span.first_sequence > remainder.last_sequence) break;
      if (get_resumption_sequence(span) <= remainder.first_pass.last_sequence) continue;
      if (span.first_sequence > remainder.first_pass.last_sequence) {
        windows.push_back({remainder.first_pass, span.first_sequence - 1, span.previous_end.version,
                           span.previous_end.time, span.previous_end.wall_offset});
      }
      has_remainder = get_resumption_sequence(span) <= remainder.last_sequence;
      remainder.first_pass = span.next_pass.value_or(CompletedPass());
    }
    if (has_remainder) windows.push_back(remainder);
  }
  return windows;
}

}  // namespace cirrus::backup
