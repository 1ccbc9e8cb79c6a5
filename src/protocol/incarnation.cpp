#include "protocol/incarnation.h"

#include <algorithm>
#include <charconv>
#include <span>

#include "base/assert.h"

namespace cirrus {

std::optional<uint64_t> parse_hexadecimal_id(std::string_view text) {
  uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id, 16);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return id;
}

std::string_view get_cause_name(IncarnationCause cause) {
  switch (cause) {
    case IncarnationCause::creation:
      return "creation";
    case IncarnationCause::forced_coordinators:
      return "forced_coordinators";
    case IncarnationCause::lossy_recovery:
      return "lossy_recovery";
    case IncarnationCause::restore:
      return "restore";
  }
  return "unknown";
}

const Incarnation* Lineage::find_last_restore() const {
  const auto restore = std::ranges::find(incarnations.rbegin(), incarnations.rend(),
                                         IncarnationCause::restore, &Incarnation::cause);
  return restore == incarnations.rend() ? nullptr : &*restore;
}

IncarnationId Lineage::get_restore_id() const {
  const Incarnation* restore = find_last_restore();
  return restore == nullptr ? unlisted_restore_id : restore->id;
}

bool Lineage::has_pending_restore() const {
  const Incarnation* restore = find_last_restore();
  return restore != nullptr && restore->is_pending();
}

const Incarnation* Lineage::find_child(IncarnationId id) const {
  const auto child = std::ranges::find(incarnations, id, &Incarnation::parent_id);
  return child == incarnations.end() ? nullptr : &*child;
}

void Lineage::begin_incarnation(IncarnationId id, IncarnationCause cause) {
  CIRRUS_ASSERT(id != 0 && !contains(id), "incarnation id {:x} is not new", id);
  incarnations.push_back({.id = id, .parent_id = get_id(), .cause = cause});
  if (cause == IncarnationCause::creation) record_fork(0);
  if (incarnations.size() <= kMaxIncarnationCount) return;
  const Incarnation& oldest = incarnations.front();
  if (oldest.cause == IncarnationCause::restore) unlisted_restore_id = oldest.id;
  incarnations.erase(incarnations.begin());
}

void Lineage::record_fork(Version fork_version) {
  for (Incarnation& incarnation : incarnations) {
    if (incarnation.is_pending()) incarnation.fork_version = fork_version;
  }
}

IncarnationRelation compare_incarnations(const Lineage& own, Version seen_version,
                                         const Lineage& peer) {
  using enum IncarnationRelation;
  if (own.get_id() == peer.get_id()) return same;
  if (own.incarnations.empty() && seen_version == 0) return may_move;
  const Incarnation* child = peer.find_child(own.get_id());
  if (child == nullptr) {
    return peer.incarnations.empty() || own.contains(peer.get_id()) ? peer_is_outdated : unrelated;
  }
  for (const Incarnation& descendant : std::span(child, &peer.incarnations.back() + 1)) {
    if (seen_version > descendant.fork_version.value_or(seen_version)) return must_fence;
    if (descendant.is_pending() && descendant.cause == IncarnationCause::restore) return must_wait;
  }
  return may_move;
}

}  // namespace cirrus
