#include "roles/backup/span_pipeline.h"

#include "backup/chain_rules.h"
#include "backup/history_check.h"
#include "backup/repository.h"
#include "base/probe.h"
#include "runtime/combinators.h"

namespace cirrus::backup {
namespace {

constexpr int kMaxTaskAttemptCount = 3;
// A task fails by itself without progress. A timeout discards its uploads, so it is a last resort.
constexpr Duration kMutationTaskTimeout = 5min;
constexpr size_t kMaxSpanCount = 8;
static_assert(kMaxSpanCount < kMaxNameLead);
constexpr Version kMaxSpanLength = 10 * kVersionsPerSecond;
// A lagging backup chooses the length of its spans for this many objects from each task.
constexpr size_t kObjectsPerTask = 8;
// After this many manifest intervals a task reports its progress, and another one continues.
constexpr int kReadIntervalCount = 30;

// One task reads a log group once for all its streams.
std::vector<std::vector<StreamAssignment>> group_streams(std::vector<StreamAssignment> streams,
                                                         const ClusterState& state,
                                                         Version position) {
  const auto next =
      std::ranges::upper_bound(state.generations, position, {}, &Generation::begin_version);
  const Generation& generation = next == state.generations.begin() ? *next : *std::prev(next);
  std::vector<std::vector<StreamAssignment>> groups(generation.log_groups.size());
  for (StreamAssignment& stream : streams) {
    groups[generation.get_group_index(stream.team)].push_back(std::move(stream));
  }
  std::erase_if(groups, [](const auto& group) { return group.empty(); });
  return groups;
}

}  // namespace

SpanPipeline::SpanPipeline(ManagerContext& context, Instant start_time)
    : context_(context),
      delta_cursor_(context.role.transport, context.role.views, kMetadataDeltaStream,
                    context.get_manifest().end_version, {.is_committed_only = true}),
      delta_position_(context.get_manifest().end_version),
      next_sequence_(context.next_sequence),
      max_span_length_(compute_min_span_length()),
      tasks_(context.role.runtime.get_scheduler()) {
  tasks_.spawn(plan_spans(start_time));
}

Task<Result<Manifest>> SpanPipeline::build_manifest() {
  while (spans_.empty() || !spans_.front().status.has_value()) co_await changed_.wait();
  CIRRUS_CO_RETURN_IF_ERROR(spans_.front().status.value_or(Status()));
  Manifest manifest = continue_chain(context_.get_manifest());
  CIRRUS_ASSERT(manifest.sequence == next_sequence_);
  ++next_sequence_;
  for (; !spans_.empty(); spans_.pop_front()) {
    Span& span = spans_.front();
    if (!span.status.has_value() || !span.status->is_ok()) break;
    CIRRUS_ASSERT(span.begin_version == manifest.end_version);
    if (span.begin_version > manifest.begin_version) CIRRUS_PROBE("a manifest has several spans");
    manifest.end_version = span.end_version;
    manifest.history = span.history;
    manifest.layout = std::move(span.layout);
    std::ranges::move(span.catalog_changes, std::back_inserter(manifest.catalog_changes));
    std::ranges::move(span.objects, std::back_inserter(manifest.mutation_objects));
  }
  // Retention deletes by these names.
  const std::string min_name = make_data_name_prefix(manifest.sequence);
  for (const DataObject& object : manifest.mutation_objects) CIRRUS_ASSERT(object.name > min_name);
  changed_.notify_all();
  co_return manifest;
}

// A backup that keeps up has one span in each interval, which must not be cut.
Version SpanPipeline::compute_min_span_length() const {
  const double seconds = 2 * to_seconds(context_.options.manifest_interval);
  return std::min(static_cast<Version>(seconds * kVersionsPerSecond), kMaxSpanLength);
}

// More spans would only wait for a worker, and add that time to the lag.
size_t SpanPipeline::compute_max_span_count() const {
  const size_t task_count =
      context_.mutation_dispatcher.count_workers() * CopyMutationsRequest::kMaxCountPerWorker;
  return std::clamp<size_t>(task_count / tasks_per_span_, 2, kMaxSpanCount);
}

Status SpanPipeline::check_continuity(const Span& span) const {
  return check_history(get_view().state, span.history, span.end_version);
}

Task<> SpanPipeline::plan_spans(Instant start_time) {
  Runtime& runtime = context_.role.runtime;
  const Manifest& manifest = context_.get_manifest();
  Span previous{
      .end_version = manifest.end_version, .history = manifest.history, .layout = manifest.layout};
  while (true) {
    co_await sleep_for(std::max<Duration>(start_time - runtime.get_time(), 0s));
    while (spans_.size() >= compute_max_span_count()) co_await changed_.wait();
    start_time = runtime.get_time();
    const Result<bool> is_current = co_await start_span(previous);
    if (!is_current.is_ok()) {
      spans_.push_back({.status = is_current.to_status()});
      changed_.notify_all();
      co_return;
    }
    if (*is_current) start_time += context_.options.manifest_interval;
  }
}

// Replaces `previous` with the bounds of the new span.
Task<Result<bool>> SpanPipeline::start_span(Span& previous) {
  // The sample also proves that the view is current, as check_history() requires.
  const TimeSample newest_sample = co_await context_.sampler.wait_for_next_sample();
  CIRRUS_CO_RETURN_IF_ERROR(check_continuity(previous));
  const Version begin_version = previous.end_version;
  Version end_version =
      choose_end_version(begin_version, max_span_length_, newest_sample.version, get_view().state);
  // A snapshot pass completes only at a sampled version.
  end_version =
      context_.sampler.find_last_version(begin_version, end_version).value_or(end_version);

  DeltaTranslator translator(previous.layout);
  const Status status = co_await read_deltas(previous, end_version, translator);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  CIRRUS_CO_RETURN_IF_ERROR(check_continuity(previous));
  previous = {begin_version, end_version, make_history_mark(get_view().state),
              translator.get_layout(), translator.get_catalog_changes()};

  // Each earlier span may get a manifest of its own.
  const TaskContext task_context{context_.configuration.destination,
                                 next_sequence_ + spans_.size()};
  std::vector<CopyMutationsRequest> requests;
  for (std::vector<StreamAssignment>& streams :
       group_streams(translator.list_assignments(), get_view().state, begin_version)) {
    requests.push_back({task_context, begin_version, end_version, previous.history,
                        get_view().get_generation().id, std::move(streams),
                        kReadIntervalCount * context_.options.manifest_interval});
  }
  tasks_per_span_ = std::max<size_t>(requests.size(), 1);
  tasks_.spawn(copy_span(spans_.emplace_back(previous), std::move(requests)));
  co_return end_version >= newest_sample.version;
}

Task<Status> SpanPipeline::read_deltas(const Span& previous, Version end_version,
                                       DeltaTranslator& translator) {
  while (delta_position_ < end_version) {
    Result<CursorBatch> next = co_await delta_cursor_.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(next);
    CIRRUS_CO_RETURN_IF_ERROR(check_continuity(previous));
    std::ranges::move(next->batch.entries, std::back_inserter(unused_deltas_));
    delta_position_ = next->batch.end_version;
  }
  for (; !unused_deltas_.empty(); unused_deltas_.pop_front()) {
    const StreamEntry& entry = unused_deltas_.front();
    if (entry.version > end_version) break;
    const Result<MetadataStreamEntry> decoded = deserialize<MetadataStreamEntry>(entry.payload);
    CIRRUS_CO_RETURN_IF_ERROR(decoded);
    if (const std::optional<MetadataDelta>& delta = decoded->delta) {
      CIRRUS_CO_RETURN_IF_ERROR(translator.apply_delta(*delta, entry.version));
    }
  }
  co_return Status();
}

Task<> SpanPipeline::copy_span(Span& span, std::vector<CopyMutationsRequest> requests) {
  std::vector<Task<Result<std::vector<DataObject>>>> copies;
  copies.reserve(requests.size());
  for (CopyMutationsRequest& request : requests) copies.push_back(copy_streams(std::move(request)));
  auto results = co_await run_all(std::move(copies));
  Status status;
  size_t max_object_count = 1;
  for (Result<std::vector<DataObject>>& objects : results) {
    if (!objects.is_ok()) {
      status = objects.get_error();
      break;
    }
    max_object_count = std::max(max_object_count, objects->size());
    std::ranges::move(*objects, std::back_inserter(span.objects));
  }
  const Version length = std::min(span.end_version - span.begin_version, kMaxSpanLength);
  max_span_length_ =
      std::clamp(length * Version{kObjectsPerTask} / static_cast<Version>(max_object_count),
                 compute_min_span_length(), kMaxSpanLength);
  span.status = std::move(status);
  changed_.notify_all();
}

// A failure repeats only the last task.
Task<Result<std::vector<DataObject>>> SpanPipeline::copy_streams(CopyMutationsRequest request) {
  std::vector<DataObject> objects;
  for (int failure_count = 0; request.begin_version < request.end_version;) {
    // No task ends within a version, which a slow store may need longer for.
    Result<CopyMutationsReply> reply = co_await context_.mutation_dispatcher.run_task(
        request, kMutationTaskTimeout * (1 << failure_count));
    if (!reply.is_ok()) {
      if (is_gap(reply.get_error()) || ++failure_count == kMaxTaskAttemptCount) {
        co_return reply.get_error();
      }
      context_.chain_error = reply.get_error();
      continue;
    }
    failure_count = 0;
    std::ranges::move(reply->objects, std::back_inserter(objects));
    request.begin_version = reply->reached_version.value_or(request.end_version);
  }
  co_return objects;
}

}  // namespace cirrus::backup
