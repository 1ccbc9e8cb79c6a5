#include "workloads/traffic/feed_ledger.h"

#include "protocol/feed_rows.h"
#include "protocol/prefix_range.h"

namespace cirrus::traffic {
namespace {

// Each write begins with these two, which no range clear reaches.
constexpr BytesView kIdKey = "m/!id";
constexpr BytesView kCountKey = "m/!count";

// Appends a versionstamp's placeholder and its offset.
Bytes add_placeholder(Bytes parameter) {
  const auto offset = static_cast<uint32_t>(parameter.size());
  parameter.append(kVersionstampBytes, '\0');
  Writer(parameter).write_fixed(offset);
  return parameter;
}

MutationType add_random_mutation(Random& random, uint32_t value_bytes, MutationList& mutations) {
  using enum MutationType;
  constexpr std::array kTypes{set,
                              set,
                              set,
                              clear,
                              clear_range,
                              bit_xor,
                              byte_max,
                              set_versionstamped_key,
                              set_versionstamped_value};
  constexpr std::array<BytesView, 5> kKeyPrefixes{"m", "m/k", "m/k", "m/k", "m0"};
  const MutationType type = random.draw_element(kTypes);
  Bytes key(random.draw_element(kKeyPrefixes));
  key += static_cast<char>('a' + random.draw_below(8));
  Bytes value = random.draw_bytes(value_bytes);
  if (type == clear) value.clear();
  if (type == clear_range) value = random.draw_boolean() ? key + "~" : "z";
  if (type == set_versionstamped_key) key = add_placeholder(key);
  if (type == set_versionstamped_value) value = add_placeholder(value.substr(0, 8));
  mutations.push_back({type, key, value});
  return type;
}

// Returns what a feed of the prefix must show of `mutation`, without the position.
std::optional<Change> predict_change(const MutationView& mutation, BytesView versionstamp) {
  Change change{{}, mutation.type, Bytes(mutation.key), Bytes(mutation.value)};
  if (!change.key.starts_with(kFeedPrefix)) return std::nullopt;
  if (change.type == MutationType::clear_range) {
    change.value = std::min(change.value, make_prefix_range(kFeedPrefix).end);
  } else if (change.type == MutationType::set_versionstamped_key) {
    change = {
        {}, MutationType::set, substitute_versionstamp(change.key, versionstamp), change.value};
  } else if (change.type == MutationType::set_versionstamped_value) {
    change = {
        {}, MutationType::set, change.key, substitute_versionstamp(change.value, versionstamp)};
  }
  return change;
}

std::string describe_change(const Change& change) {
  return fmt::format("{} of {} at position {}", get_operation_name(change.type),
                     escape_bytes(change.key), escape_bytes(change.position));
}

}  // namespace

FeedLedger::WriteId FeedLedger::begin_write(Instant now) {
  const WriteId id = counts_->submitted++;
  CIRRUS_ASSERT(id < kMaxWriteCount);
  writes_[id].submit_time = now;
  return id;
}

MutationList FeedLedger::make_mutations(WriteId id) const {
  Bytes one;
  Writer(one).write_fixed(uint64_t{1});
  MutationList mutations;
  mutations.push_back({MutationType::set, kIdKey, encode_big_endian(id)});
  mutations.push_back({MutationType::add, kCountKey, one});
  Random random(Random(seed_).draw_bits() + id);
  for (uint64_t count = random.draw_below(4); count > 0; --count) {
    // A proxy would rewrite two range clears as disjoint ones.
    if (add_random_mutation(random, value_bytes_, mutations) == MutationType::clear_range) break;
  }
  return mutations;
}

void FeedLedger::record_version(WriteId id, Version version, Violations& violations) {
  Version known_version = 0;
  if (writes_[id].version.compare_exchange_strong(known_version, version)) return;
  if (known_version == version) return;
  violations.add("write {} has both version {} and version {}; {} means aborted", id, known_version,
                 version, kAborted);
}

void FeedLedger::record_acknowledgment(WriteId id, Version version, Violations& violations) {
  record_version(id, version, violations);
  ++counts_->acknowledged;
}

void FeedLedger::record_abort(WriteId id, Violations& violations) {
  record_version(id, kAborted, violations);
  ++counts_->aborted;
}

bool FeedLedger::record_delivery(uint64_t id, Version version, uint64_t commit_count,
                                 Violations& violations) {
  if (id >= counts_->submitted || commit_count >= kMaxWriteCount) return false;
  record_version(static_cast<WriteId>(id), version, violations);
  uint64_t entry = 0;
  if (!commit_order_[commit_count].compare_exchange_strong(entry, id + 1) && entry != id + 1) {
    violations.add("after {} commits, one subscriber received write {} and another write {}",
                   commit_count, entry - 1, id);
  }
  return true;
}

uint64_t FeedLedger::get_possible_count() const {
  const uint64_t aborted_count = counts_->aborted;
  return counts_->submitted - aborted_count;
}

PrefixCopy::PrefixCopy(const KeyValueList& rows, Version version)
    : next_position_(make_position(make_versionstamp(version + 1, 0), 0)) {
  for (const auto& [key, value] : rows) rows_.emplace(key, value);
}

void PrefixCopy::expect_write(const Change& first_change, FeedLedger& ledger,
                              Violations& violations) {
  const uint64_t id = decode_big_endian(first_change.value);
  const auto version = static_cast<Version>(decode_big_endian(first_change.position));
  if (first_change.key != kIdKey ||
      !ledger.record_delivery(id, version, get_commit_count(), violations)) {
    return;
  }
  write_ = static_cast<FeedLedger::WriteId>(id);
  const Bytes versionstamp = first_change.position.substr(0, kVersionstampBytes);
  const MutationList mutations = ledger.make_mutations(write_);
  for (const MutationView& mutation : mutations) {
    std::optional<Change> change = predict_change(mutation, versionstamp);
    if (!change.has_value()) continue;
    change->position = make_position(versionstamp, expected_changes_.size());
    expected_changes_.push_back(*std::move(change));
  }
}

std::optional<FeedLedger::WriteId> PrefixCopy::apply_change(const Change& change,
                                                            FeedLedger& ledger,
                                                            Violations& violations) {
  const bool is_in_order = change.position >= next_position_;
  next_position_ = get_key_after(change.position);
  if (expected_changes_.empty()) expect_write(change, ledger, violations);
  if (!is_in_order || expected_changes_.empty() || expected_changes_.front() != change) {
    violations.add("a subscriber received {}, but expected {}", describe_change(change),
                   expected_changes_.empty() ? "the start of a later write"
                                             : describe_change(expected_changes_.front()));
    expected_changes_.clear();
    return std::nullopt;
  }
  expected_changes_.pop_front();

  if (change.type == MutationType::clear_range) {
    rows_.erase(rows_.lower_bound(change.key), rows_.lower_bound(change.value));
  } else if (change.type == MutationType::clear) {
    rows_.erase(change.key);
  } else if (const auto row = rows_.find(change.key);
             change.type == MutationType::set || row == rows_.end()) {
    rows_[change.key] = change.value;
  } else {
    row->second = *apply_atomic_operation(change.type, row->second, change.value);
  }
  return expected_changes_.empty() ? std::optional(write_) : std::nullopt;
}

uint64_t PrefixCopy::get_commit_count() const {
  const auto row = rows_.find(kCountKey);
  return row == rows_.end() ? 0 : Reader(row->second).read_fixed<uint64_t>();
}

bool PrefixCopy::has_rows(const KeyValueList& rows) const {
  return PrefixCopy(rows, 0).rows_ == rows_;
}

}  // namespace cirrus::traffic
