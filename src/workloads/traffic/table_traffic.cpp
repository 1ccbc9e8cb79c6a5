#include "workloads/traffic/table_traffic.h"

#include <algorithm>

#include "workloads/traffic/queue_transactions.h"
#include "workloads/traffic/section_transactions.h"

namespace cirrus::traffic {
namespace {

class TableClient final : public TrafficClient {
 public:
  TableClient(Table& table, ClientContext context)
      : table_(table),
        tenant_popularity_(table.options.tenant_count, table.options.zipf_exponent),
        tenant_slice_(context.tenant_slice),
        access_(table, context) {
    for (const WeightedKind& entry : table.options.mix) total_weight_ += entry.weight;
  }

  TransactionPlan draw_transaction() override {
    kind_ = draw_kind();
    uint32_t tenant = 0;
    do {
      tenant = draw_tenant();
      access_.select_tenant(tenant);
      draw_keys();
    } while (is_write_of_other_partition());
    prefetch_counters();
    return {tenant, kind_ >= TransactionKind::rewrite_sessions};
  }

  Task<Status> run_attempt() override {
    const TenantLayout& layout = access_.get_layout();
    switch (kind_) {
      case TransactionKind::read_session:
      case TransactionKind::read_four_sessions:
        return sections_.read_keys(layout.sessions, indexes_);
      case TransactionKind::read_config_range:
        return sections_.scan_keys(layout.configs, range_, false);
      case TransactionKind::scan_sessions:
        return sections_.scan_keys(layout.sessions, range_, table_.options.is_scan_reverse);
      case TransactionKind::rewrite_sessions:
        if (table_.options.is_redrawing_keys && !has_exclusive_keys()) draw_keys();
        return sections_.rewrite_keys(layout.sessions, indexes_,
                                      table_.options.conflict_range_count);
      case TransactionKind::write_sessions_blindly:
        return sections_.write_blindly(layout.sessions, indexes_);
      case TransactionKind::change_config:
        return sections_.rewrite_keys(layout.configs, indexes_, 0);
      case TransactionKind::enqueue:
        return queues_.enqueue(queue_, item_count_);
      case TransactionKind::dequeue:
        break;
    }
    return queues_.dequeue(queue_, item_count_);
  }

  Task<Status> prepare_chunk(size_t index) override {
    const TableChunk& chunk = select_chunk(index);
    if (chunk.kind == TableChunk::Kind::queues) return queues_.prepare_queues(chunk.indexes);
    return sections_.prepare_keys(get_section(chunk), chunk.indexes);
  }

  Task<Status> audit_chunk(size_t index) override {
    const TableChunk& chunk = select_chunk(index);
    const bool is_partial = table_.options.is_loading_skipped && !table_.is_write_shared;
    if (chunk.kind == TableChunk::Kind::queues) {
      return is_partial ? queues_.audit_tracked(chunk.indexes)
                        : queues_.audit_queues(chunk.indexes);
    }
    if (is_partial) return sections_.audit_tracked(get_section(chunk), chunk.indexes);
    return sections_.scan_keys(get_section(chunk), chunk.indexes, false);
  }

 private:
  bool has_exclusive_keys() const {
    return table_.options.partition_count > 1 && !table_.is_write_shared;
  }

  // Every partition rejects the keys of the others, so together they write the same distribution
  // as a single process.
  bool is_write_of_other_partition() const {
    if (kind_ < TransactionKind::rewrite_sessions || !has_exclusive_keys()) return false;
    const TenantLayout& layout = access_.get_layout();
    uint64_t number = 0;
    if (kind_ == TransactionKind::change_config) {
      number = layout.configs.get_counter(indexes_.front());
    } else if (kind_ == TransactionKind::rewrite_sessions) {
      number = layout.sessions.get_counter(indexes_.front());
    } else {
      number = layout.get_queue_counter(queue_, QueueEnd::head) / 2;
    }
    return number % table_.options.partition_count != table_.options.partition_index;
  }

  // The counters do not fit the CPU cache. They load while the session begins the transaction.
  void prefetch_counters() const {
    const TenantLayout& layout = access_.get_layout();
    const Section& section =
        kind_ == TransactionKind::change_config ? layout.configs : layout.sessions;
    for (const uint32_t index : indexes_) {
      __builtin_prefetch(&access_.get_counter(section.get_counter(index)));
    }
  }

  uint32_t draw_tenant() {
    Random& random = access_.get_random();
    if (tenant_slice_.count == 1) return tenant_popularity_.draw_rank(random);
    return tenant_popularity_.get_rank_at((tenant_slice_.index + random.draw_fraction()) /
                                          tenant_slice_.count);
  }

  TransactionKind draw_kind() {
    uint64_t position = access_.get_random().draw_below(total_weight_);
    const WeightedKind* entry = table_.options.mix.data();
    for (; position >= entry->weight; ++entry) position -= entry->weight;
    return entry->kind;
  }

  void draw_keys() {
    const TenantLayout& layout = access_.get_layout();
    Random& random = access_.get_random();
    indexes_.clear();
    switch (kind_) {
      case TransactionKind::read_session:
        return indexes_.push_back(layout.sessions.popularity.draw_index(random));
      case TransactionKind::read_four_sessions:
        while (indexes_.size() < 4)
          add_distinct_index(layout.sessions.popularity.draw_index(random));
        return;
      case TransactionKind::read_config_range:
        return draw_range(layout.configs, random.draw_between(5, 20));
      case TransactionKind::scan_sessions:
        return draw_range(layout.sessions, table_.options.scan_row_count);
      case TransactionKind::rewrite_sessions:
        for (const size_t count = draw_write_key_count(); indexes_.size() < count;) {
          add_distinct_index(random.draw_below(layout.sessions.key_count));
        }
        return;
      case TransactionKind::write_sessions_blindly:
        return claim_sessions(layout.sessions);
      case TransactionKind::change_config:
        return indexes_.push_back(random.draw_below(layout.configs.key_count));
      case TransactionKind::enqueue:
      case TransactionKind::dequeue:
        queue_ = random.draw_below(layout.queue_count);
        item_count_ = random.draw_between(1, table_.options.max_queue_batch);
    }
  }

  void add_distinct_index(uint32_t index) {
    if (std::ranges::find(indexes_, index) == indexes_.end()) indexes_.push_back(index);
  }

  void draw_range(const Section& section, uint32_t row_count) {
    range_.count = std::min(row_count, section.key_count);
    range_.first = section.popularity.draw_index(access_.get_random()) %
                   (section.key_count - range_.count + 1);
  }

  size_t draw_write_key_count() {
    const TrafficOptions& options = table_.options;
    return std::min<size_t>(
        access_.get_random().draw_between(options.min_write_key_count, options.max_write_key_count),
        access_.get_layout().sessions.key_count);
  }

  // Claims fewer keys only if other clients hold most of the tenant's sessions.
  void claim_sessions(const Section& sessions) {
    const size_t count = draw_write_key_count();
    for (size_t probe_count = 0; indexes_.size() < count && probe_count < 64 * count;
         ++probe_count) {
      const uint32_t index = access_.get_random().draw_below(sessions.key_count);
      if (access_.get_counter(sessions.get_counter(index)).try_submit_exclusively()) {
        indexes_.push_back(index);
      }
    }
    // An empty transaction must not count as a commit.
    if (!indexes_.empty()) return;
    kind_ = TransactionKind::read_session;
    draw_keys();
  }

  const TableChunk& select_chunk(size_t index) {
    const TableChunk& chunk = table_.layout.chunks[index];
    access_.select_tenant(chunk.tenant);
    return chunk;
  }

  const Section& get_section(const TableChunk& chunk) const {
    const TenantLayout& layout = access_.get_layout();
    return chunk.kind == TableChunk::Kind::sessions ? layout.sessions : layout.configs;
  }

  const Table& table_;
  ZipfDistribution tenant_popularity_;
  TenantSlice tenant_slice_;
  uint32_t total_weight_ = 0;
  TableAccess access_;
  SectionTransactions sections_{access_};
  QueueTransactions queues_{access_};

  // The drawn transaction. Each kind uses some of these.
  TransactionKind kind_ = TransactionKind::read_session;
  std::vector<uint32_t> indexes_;
  IndexRange range_;
  uint32_t queue_ = 0;
  uint32_t item_count_ = 0;
};

class TableTraffic final : public Traffic {
 public:
  explicit TableTraffic(const TrafficOptions& options) : table_(options) {}

  std::vector<Bytes> get_tenant_names() const override {
    const TrafficOptions& options = table_.options;
    std::vector<Bytes> names;
    names.reserve(options.tenant_count);
    for (uint32_t tenant = 0; tenant < options.tenant_count; ++tenant) {
      names.push_back(fmt::format("{}-{}-{}-{}-{}/{}", options.dataset, options.tenant_count,
                                  options.key_count, options.value_bytes, options.zipf_exponent,
                                  tenant));
    }
    return names;
  }

  size_t get_chunk_count() const override { return table_.layout.chunks.size(); }
  uint32_t get_chunk_tenant(size_t chunk) const override {
    return table_.layout.chunks[chunk].tenant;
  }

  std::unique_ptr<TrafficClient> make_client(ClientContext context) override {
    return std::make_unique<TableClient>(table_, context);
  }

 private:
  Table table_;
};

}  // namespace

std::unique_ptr<Traffic> make_table_traffic(const TrafficOptions& options) {
  return std::make_unique<TableTraffic>(options);
}

}  // namespace cirrus::traffic
