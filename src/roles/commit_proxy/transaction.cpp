#include "roles/commit_proxy/transaction.h"

#include "protocol/stored_value.h"

namespace cirrus::commit_proxy {

namespace {

// The client counts at least 3 bytes for each conflict range, so only empty ones can exceed this.
constexpr size_t kMaxConflictRangeCount = kMaxTransactionBytes / 3;

Status check_count(std::string_view name, size_t count, size_t max_count) {
  if (count <= max_count) return {};
  return make_error(ErrorCode::transaction_too_large, "the transaction has {} {}; the limit is {}",
                    count, name, max_count);
}

// Adds the sizes of the keys to `key_bytes`. A single key counts once, as in the client.
Status check_ranges(const KeyRangeList& ranges, size_t& key_bytes) {
  for (const KeyRangeView& range : ranges) {
    CIRRUS_RETURN_IF_ERROR(check_range(range.begin, range.end));
    key_bytes += range.begin.size() + (range.is_single_key() ? 0 : range.end.size());
  }
  return {};
}

Status check_tenant_map_reads(const CommitRequest& request, const rpc::Principal& principal) {
  const KeyRangeList& names = request.tenant_map_read_names;
  // A conflict would reveal the names of other tenants.
  if ((!names.empty() || request.tenant_map_read_version.has_value()) &&
      principal.access == rpc::Access::tenant) {
    return make_error(ErrorCode::permission_denied, "the credential cannot read the tenant map");
  }
  BytesView previous_end;
  for (const KeyRangeView& range : names) {
    if (range.begin < previous_end || range.end < range.begin) {
      return make_error(ErrorCode::invalid_argument,
                        "tenant_map_read_names is not sorted and disjoint at name {}",
                        escape_bytes(range.begin));
    }
    previous_end = range.end;
  }
  return {};
}

bool is_versionstamped(MutationType type) {
  return type == MutationType::set_versionstamped_key ||
         type == MutationType::set_versionstamped_value;
}

// No versionstamp begins with the byte \xfe or \xff.
bool is_reserved_write(const MutationView& mutation) {
  if (mutation.type == MutationType::clear_range) return mutation.value > kUserKeyEnd;
  if (!mutation.key.starts_with(kUserKeyEnd)) return false;
  return mutation.key != kMetadataVersionKey ||
         mutation.type != MutationType::set_versionstamped_value ||
         mutation.value != Bytes(kVersionstampBytes + sizeof(uint32_t), '\0');
}

// Requires: check_mutation() succeeds.
Status check_writable(const MutationView& mutation) {
  const bool is_range = mutation.type == MutationType::clear_range;
  const BytesView key = is_range ? mutation.value : mutation.key;
  if (is_range ? key <= kServerKeyBegin : key < kServerKeyBegin) return {};
  return make_error(ErrorCode::key_outside_legal_range,
                    "key '{}' is not below '{}', from which on only servers write",
                    escape_bytes(key), escape_bytes(kServerKeyBegin));
}

}  // namespace

Result<RequestSummary> validate_request(const CommitRequest& request,
                                        const rpc::Principal& principal) {
  if (!principal.can_write(request.tenant)) {
    return make_error(ErrorCode::permission_denied, "the credential cannot write tenant {:x}",
                      request.tenant);
  }
  CIRRUS_RETURN_IF_ERROR(check_count("mutations", request.mutations.size(), kMaxMutationCount));
  CIRRUS_RETURN_IF_ERROR(check_count("conflict ranges",
                                     request.read_ranges.size() + request.write_ranges.size(),
                                     kMaxConflictRangeCount));
  CIRRUS_RETURN_IF_ERROR(check_tenant_map_reads(request, principal));
  RequestSummary summary;
  CIRRUS_RETURN_IF_ERROR(
      check_count("expiry spans", request.expiry_spans.size(), request.mutations.size()));
  for (const ExpirySpan& span : request.expiry_spans) {
    CIRRUS_RETURN_IF_ERROR(check_expiry(span.expiry));
    summary.has_absolute_deadlines |= span.expiry.deadline != 0s;
  }
  summary.has_value_headers = !request.expiry_spans.empty();
  size_t content_bytes = 0;
  CIRRUS_RETURN_IF_ERROR(check_ranges(request.read_ranges, content_bytes));
  CIRRUS_RETURN_IF_ERROR(check_ranges(request.write_ranges, content_bytes));
  for (const MutationView& mutation : request.mutations) {
    CIRRUS_RETURN_IF_ERROR(check_mutation(mutation));
    if (is_reserved_write(mutation)) {
      CIRRUS_RETURN_IF_ERROR(check_writable(mutation));
      summary.has_reserved_writes = true;
    }
    content_bytes += mutation.key.size() + mutation.value.size();
    summary.has_versionstamps |= is_versionstamped(mutation.type);
    if (mutation.type == MutationType::clear_range) ++summary.range_clear_count;
    if (mutation.type == MutationType::set_versionstamped_key) ++summary.versionstamped_key_count;
    summary.has_value_headers |= mutation.value.starts_with(kDeadlineMarker) ||
                                 mutation.type == MutationType::set_versionstamped_value;
    (can_grow(mutation.type) ? summary.can_grow : summary.can_remove) = true;
  }
  if (content_bytes > kMaxTransactionBytes) {
    return make_error(ErrorCode::transaction_too_large,
                      "the transaction has {} bytes; the limit is {}", content_bytes,
                      kMaxTransactionBytes);
  }
  return summary;
}

void substitute_versionstamps(MutationList& mutations, BytesView versionstamp) {
  const MutationList original = std::exchange(mutations, {});
  mutations.reserve_bytes(original.get_byte_size());
  for (const MutationView& mutation : original) {
    if (mutation.type == MutationType::set_versionstamped_key) {
      mutations.push_back(
          {MutationType::set, substitute_versionstamp(mutation.key, versionstamp), mutation.value});
    } else if (mutation.type == MutationType::set_versionstamped_value) {
      mutations.push_back(
          {MutationType::set, mutation.key, substitute_versionstamp(mutation.value, versionstamp)});
    } else {
      mutations.push_back(mutation);
    }
  }
}

MutationList encode_stored_values(const CommitRequest& request, UnixTime commit_timestamp) {
  MutationList mutations;
  mutations.reserve_bytes(request.mutations.get_byte_size() +
                          request.mutations.size() * (kDeadlineHeaderBytes + 1));
  ExpiryCursor expiries(request.expiry_spans);
  for (const MutationView& mutation : request.mutations) {
    if (mutation.type != MutationType::set) {
      mutations.push_back(mutation);
      continue;
    }
    auto [time_to_live, deadline] = expiries.take_next_expiry();
    if (time_to_live != 0s) deadline = commit_timestamp + time_to_live;
    if (mutation.key >= kUserKeyEnd) deadline = kNoDeadline;
    mutations.push_back(
        {mutation.type, mutation.key, StoredValue{mutation.value, deadline}.encode()});
  }
  return mutations;
}

Error make_expiry_error(const CommitRequest& request, Version version) {
  return make_error(
      ErrorCode::commit_expired,
      "expiry_version {} is below version {}, or more than max_commit_expiry above it",
      request.expiry_version, version);
}

}  // namespace cirrus::commit_proxy
