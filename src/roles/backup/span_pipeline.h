#pragma once

#include <deque>

#include "cluster/streams/stream_cursor.h"
#include "roles/backup/delta_translator.h"
#include "roles/backup/manager_context.h"

namespace cirrus::backup {

// Copies the versions after the context's manifest in consecutive spans. Several spans are copied
// at once, also while a manifest is written, so a lag adds workers and connections.
//
// Invariant: a manifest gets whole spans in their order, and none after one that has failed. The
// names of a span's objects are not below the sequence number of that manifest.
class SpanPipeline {
 public:
  // The first span ends at `start_time` or later.
  SpanPipeline(ManagerContext& context, Instant start_time);

  // Waits for the next span, and returns the successor of the context's manifest with that span and
  // the following complete ones. Requires: the previous result has become the context's manifest.
  Task<Result<Manifest>> build_manifest();

 private:
  struct Span {
    Version begin_version = 0;
    Version end_version = 0;
    HistoryMark history;  // Of `end_version`.
    StreamLayout layout;  // At `end_version`.
    std::vector<CatalogChange> catalog_changes;
    std::vector<DataObject> objects;
    std::optional<Status> status;  // Empty while it is copied.
  };

  Task<> plan_spans(Instant start_time);
  // Returns whether the span ends at the newest sample.
  Task<Result<bool>> start_span(Span& previous);
  Task<Status> read_deltas(const Span& previous, Version end_version, DeltaTranslator& translator);
  Task<> copy_span(Span& span, std::vector<CopyMutationsRequest> requests);
  Task<Result<std::vector<DataObject>>> copy_streams(CopyMutationsRequest request);

  const ClusterView& get_view() const { return *context_.role.views.get(); }
  // Fails if the cluster's history no longer continues `span`.
  Status check_continuity(const Span& span) const;
  size_t compute_max_span_count() const;
  Version compute_min_span_length() const;

  ManagerContext& context_;
  StreamCursor delta_cursor_;
  Version delta_position_;
  std::deque<StreamEntry> unused_deltas_;  // Up to `delta_position_`.

  std::deque<Span> spans_;        // Those that no manifest has been built from.
  SequenceNumber next_sequence_;  // Of the manifest that gets the first of `spans_`.
  Version max_span_length_;
  size_t tasks_per_span_ = 1;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
