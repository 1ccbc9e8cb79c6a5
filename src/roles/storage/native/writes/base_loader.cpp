#include "roles/storage/native/writes/base_loader.h"

#include "roles/storage/native/reads/run_merger.h"

namespace cirrus::native_engine {
namespace {

// A load leaves this fraction of the disk's reserve, like a batch.
constexpr uint64_t kReserveDivisor = 4;

bool may_have_entries(const std::shared_ptr<const Run>& run, KeyRangeView range) {
  RunMerger merger({&run, 1}, {range}, false);
  return merger.move_to_next() || !merger.get_status().is_ok();
}

}  // namespace

Status BaseLoader::begin(BytesView /*end_key*/) { return discard(); }

Status BaseLoader::add_rows(const KeyValueList& rows) {
  if (writer_ == nullptr) {
    writer_ = std::make_unique<RunWriter>(
        store_.get_context(), store_.get_layout(*store_.get_current()), kBaseRunId, RunSpan(),
        store_.make_write_gate(kReserveDivisor, [](uint64_t /*byte_count*/) {}));
  }
  for (const KeyValueView& row : rows) {
    if (last_key_ >= row.key || row.key >= kEngineKeyEnd) {
      return make_error(ErrorCode::invalid_argument, "key {} is out of order in a load",
                        escape_bytes(row.key));
    }
    last_key_ = row.key;
    CIRRUS_RETURN_IF_ERROR(writer_->add_row(EntryKind::value, row.key, row.value));
  }
  return {};
}

// The range has no rows, but it may have deletions and the rows that they hide. They are cut out.
Status BaseLoader::commit() {
  if (!last_key_.has_value()) return discard();
  CIRRUS_RETURN_IF_ERROR(writer_->finish_run(kEngineKeyEnd));
  const std::vector<Slice>& slices = writer_->get_slices();
  const KeyRangeView range{slices.front().begin, slices.back().end};
  const std::scoped_lock lock(write_mutex_);
  CIRRUS_RETURN_IF_ERROR(store_.confirm_state());
  CIRRUS_RETURN_IF_ERROR(store_.commit_change(*writer_, [&](RunSet& runs) {
    const RunSet original = runs;
    for (const auto& run : original.get_runs()) {
      // A cut through a run without entries in the range would only add a slice.
      if (run->id != kBaseRunId && !may_have_entries(run, range)) continue;
      runs.remove_from_run(run->id, {&range, 1});
    }
    store_.record_removed_ranges({&range, 1});
    runs.add_slices(kBaseRunId, 0, slices);
  }));
  return discard();
}

Status BaseLoader::discard() {
  writer_.reset();
  last_key_.reset();
  return {};
}

}  // namespace cirrus::native_engine
