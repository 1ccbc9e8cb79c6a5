#pragma once

#include <vector>

#include "workloads/traffic/counter.h"
#include "workloads/traffic/shared_array.h"
#include "workloads/traffic/table_layout.h"
#include "workloads/traffic/traffic.h"
#include "workloads/traffic/value_codec.h"

namespace cirrus::traffic {

// What the clients of one table share.
struct Table {
  explicit Table(TrafficOptions traffic_options)
      : options(std::move(traffic_options)),
        layout(options),
        codec(options.seed, options.value_bytes),
        counters(layout.counter_count),
        is_write_shared(
            options.partition_count > 1 &&
            (options.max_write_key_count > 1 || layout.queue_count < options.partition_count)) {}

  const TrafficOptions options;
  const TableLayout layout;
  const ValueCodec codec;
  SharedArray<Counter> counters;
  // Whether partitions write the same keys. The checks then have lower bounds only.
  const bool is_write_shared;
};

// Walks over the result of a range read.
using RowCursor = KeyValueList::Iterator;

// Checks the values that one client reads from a table, and writes new ones.
class TableAccess {
 public:
  TableAccess(Table& table, ClientContext context) : table_(table), context_(context) {}

  void select_tenant(uint32_t tenant) { tenant_ = tenant; }
  void begin_transaction() { context_.session.begin(tenant_); }
  const TrafficOptions& get_options() const { return table_.options; }
  const TenantLayout& get_layout() const { return table_.layout.tenants[tenant_]; }
  Session& get_session() const { return context_.session; }
  Random& get_random() { return context_.random; }
  Counter& get_counter(uint64_t index) const { return table_.counters[index]; }

  // Each returns the value's sequence number, or nothing after reporting a violation.
  std::optional<uint32_t> check_value(BytesView key, std::optional<BytesView> value);
  std::optional<uint32_t> consume_row(RowCursor& rows, BytesView expected_key);

  // `minimum` is the counter's acknowledged value from before the transaction's first read.
  void check_sequence(BytesView key, uint32_t sequence, uint32_t minimum, Counter& counter);
  void check_exhausted(const RowCursor& rows);
  void report_violation(BytesView key, std::string_view problem);

  void write_value(BytesView key, uint32_t sequence);

  // Declares that the next commit adds `amount` to `sequence`, which the attempt has read.
  void stage_increment(Counter& counter, uint32_t sequence, uint32_t amount);
  Task<Status> commit();

 private:
  struct Increment {
    Counter* counter;
    uint32_t sequence;
    uint32_t amount;
  };

  Table& table_;
  ClientContext context_;
  uint32_t tenant_ = 0;
  Bytes value_;
  std::vector<Increment> increments_;
};

}  // namespace cirrus::traffic
