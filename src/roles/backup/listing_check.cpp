#include "roles/backup/listing_check.h"

#include "backup/chain_rules.h"
#include "backup/lost_spans.h"
#include "base/checksum.h"
#include "base/probe.h"

namespace cirrus::backup {
namespace {

constexpr std::string_view kMarkerKind = "-audit-";
constexpr size_t kNamesPerRequest = 1000;  // The maximum of S3.
constexpr int kRequestsPerManifestInterval = 16;
// A directory sorts its entries for each call, so a large segment needs calls of several requests.
constexpr int kMaxRequestsPerCall = 8;
constexpr size_t kConcurrentReadCount = 32;

}  // namespace

bool ListingCheck::Listing::contains(const ExpectedObject& object) const {
  const auto listed = sizes_by_name_hash.find(object.name_hash);
  return listed != sizes_by_name_hash.end() &&
         (!listed->second.has_value() || !object.size.has_value() || listed->second == object.size);
}

Task<Result<std::vector<SequenceNumber>>> ListingCheck::find_suspect_manifests(
    uint64_t segment_index) {
  const SequenceNumber begin = segment_index * context_.options.audit_segment_manifest_count;
  const SequenceNumber end = begin + context_.options.audit_segment_manifest_count;
  // Until then, tasks may add names to the listing.
  const bool is_final = end + kMaxNameLead + kMaxPageDelay <= context_.get_manifest().sequence;
  std::vector<SequenceNumber> sequences = list_audited_sequences(begin, end);
  if (sequences.empty()) co_return sequences;

  Listing listing;
  for (const SequenceNumber sequence : sequences) {
    listing.digest = compute_checksum(encode_big_endian(sequence), listing.digest);
  }
  Status status = co_await extend_listing(listing, std::string(kManifestPrefix),
                                          make_manifest_name(end), make_manifest_name(begin));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  status = co_await extend_listing(listing, std::string(kDataPrefix),
                                   make_data_name_prefix(begin - std::min(begin, kMaxPageDelay)),
                                   make_data_name_prefix(end + kMaxNameLead));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  // Retention deletes the marker with the segment's last manifest.
  const std::string marker_name =
      fmt::format("{}{}{:016x}", make_data_name_prefix(end - 1), kMarkerKind, listing.digest);
  std::vector<SequenceNumber> suspects;
  if (std::ranges::count(listing.marker_names, marker_name) > 0) {
    CIRRUS_PROBE("a backup's audit finds the marker of a segment");
    expected_objects_.erase(expected_objects_.lower_bound(begin),
                            expected_objects_.lower_bound(end));
    co_return suspects;
  }

  const auto is_listed = [&](const ExpectedObject& object) { return listing.contains(object); };
  const auto is_manifest_listed = [&](SequenceNumber sequence) {
    return is_listed({compute_checksum(make_manifest_name(sequence))});
  };
  std::vector<SequenceNumber> unread_sequences;
  for (const SequenceNumber sequence : sequences) {
    if (is_manifest_listed(sequence) && !expected_objects_.contains(sequence)) {
      unread_sequences.push_back(sequence);
    }
  }
  co_await read_expected_objects(listing, std::move(unread_sequences));
  for (const SequenceNumber sequence : sequences) {
    const auto expected = expected_objects_.find(sequence);
    if (!is_manifest_listed(sequence) || expected == expected_objects_.end() ||
        !std::ranges::all_of(expected->second, is_listed)) {
      suspects.push_back(sequence);
    }
  }
  if (!is_final) co_return suspects;
  expected_objects_.erase(expected_objects_.lower_bound(begin), expected_objects_.lower_bound(end));
  if (suspects.empty() && context_.has_written_manifest && context_.check_ownership().is_ok()) {
    // Without the marker, the next round reads the manifests again.
    static_cast<void>(co_await repository_.create_object(marker_name, {}));
  }
  co_return suspects;
}

std::vector<SequenceNumber> ListingCheck::list_audited_sequences(SequenceNumber begin,
                                                                 SequenceNumber end) {
  const SequenceNumber newest_sequence = context_.get_manifest().sequence;
  const ChainState state = context_.compute_state();
  const SequenceNumber first_needed = find_first_needed_sequence(newest_sequence, state);
  expected_objects_.erase(expected_objects_.begin(), expected_objects_.lower_bound(first_needed));
  std::vector<SequenceNumber> sequences;
  for (SequenceNumber sequence = std::max(begin, first_needed);
       sequence < end && sequence <= newest_sequence; ++sequence) {
    if (find_lost_span(state, sequence) == nullptr) sequences.push_back(sequence);
  }
  return sequences;
}

Task<Status> ListingCheck::extend_listing(Listing& listing, std::string prefix,
                                          std::string start_after, std::string end_name) const {
  Runtime& runtime = context_.role.runtime;
  const Duration request_interval = context_.options.manifest_interval *
                                    int{kConcurrentSegmentCount} / kRequestsPerManifestInterval;
  for (int request_count = 1; start_after < end_name;
       request_count = std::min(2 * request_count, kMaxRequestsPerCall)) {
    const Instant next_call_time = runtime.get_time() + request_count * request_interval;
    const size_t max_count = request_count * kNamesPerRequest;
    const auto objects =
        co_await repository_.get_store().list_objects(prefix, start_after, max_count);
    CIRRUS_CO_RETURN_IF_ERROR(objects);
    start_after = objects->size() < max_count ? end_name : objects->back().name;
    for (const auto& [name, size] : *objects) {
      if (name > end_name) break;
      if (name.find(kMarkerKind) != std::string::npos) {
        listing.marker_names.push_back(name);
      } else {
        listing.sizes_by_name_hash[compute_checksum(name)] = size;
        listing.digest =
            compute_checksum(name + encode_big_endian(size.value_or(0)), listing.digest);
      }
    }
    co_await sleep_for(std::max<Duration>(next_call_time - runtime.get_time(), 0s));
  }
  co_return Status();
}

// One segment is read at a time, which leaves threads or connections of the store to the writer.
Task<> ListingCheck::read_expected_objects(const Listing& listing,
                                           std::vector<SequenceNumber> sequences) {
  Semaphore::Permit permit(read_permits_, 1);
  co_await permit.wait_until_granted();
  TaskGroup reads(context_.role.runtime.get_scheduler());
  for (const SequenceNumber sequence : sequences) {
    co_await reads.wait_until_at_most(kConcurrentReadCount - 1);
    reads.spawn(read_expected_objects(listing, sequence));
  }
  co_await reads.join();
}

Task<> ListingCheck::read_expected_objects(const Listing& listing, SequenceNumber sequence) {
  const Result<Manifest> manifest = co_await repository_.read_manifest(sequence);
  if (!manifest.is_ok()) co_return;
  const uint64_t name_hash = compute_checksum(make_manifest_name(sequence));
  std::vector<ExpectedObject>& objects = expected_objects_[sequence];
  objects.push_back({name_hash, listing.sizes_by_name_hash.at(name_hash)});
  for (const DataObject* object : list_data_objects(*manifest)) {
    objects.push_back({compute_checksum(object->name), object->size});
  }
}

}  // namespace cirrus::backup
