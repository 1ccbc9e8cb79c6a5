#include "backup/verification.h"

#include "backup/lost_spans.h"
#include "backup/manifest_scanner.h"
#include "backup/revocation_objects.h"

namespace cirrus::backup {
namespace {

// With 100 ms and 30 MB/s on each connection, objects of 8 MiB then arrive at about 1 GB/s.
constexpr size_t kConcurrentObjectCount = 48;

// Checks the relations between consecutive readable manifests.
class ChainCheck {
 public:
  Status check_manifest(const Manifest& manifest) {
    const std::optional<Manifest> previous = std::exchange(previous_, manifest);
    if (previous.has_value()) CIRRUS_RETURN_IF_ERROR(check_succession(*previous, manifest));
    if (manifest.catalog.has_value()) copied_ranges_.emplace(kAbsoluteKeyEnd);
    if (!copied_ranges_.has_value()) return {};
    for (const PageObject& pages : manifest.page_objects) {
      copied_ranges_->assign(pages.range, true);
      copied_ranges_->coalesce(pages.range);
    }
    if (manifest.state.running_pass.has_value()) return {};
    const RangeMap<bool> copied_ranges = *std::move(copied_ranges_);
    copied_ranges_.reset();
    // The pass may have been abandoned.
    if (manifest.state.completed_pass.value_or(CompletedPass()).last_sequence !=
        manifest.sequence) {
      return {};
    }
    for (const auto entry : copied_ranges) {
      if (entry.value) continue;
      return make_error(ErrorCode::data_corrupt, "the pass that ends with manifest {} lacks {}",
                        manifest.sequence, entry.get_range().to_string());
    }
    return {};
  }

 private:
  std::optional<Manifest> previous_;
  std::optional<RangeMap<bool>> copied_ranges_;  // Of a pass whose manifests have all been read.
};

class Verification {
 public:
  Verification(const Repository& repository, VerificationReport& report,
               std::function<void(const Error&)> report_problem)
      : repository_(repository),
        report_(report),
        report_problem_(std::move(report_problem)),
        tasks_(repository.get_runtime().get_scheduler()) {}

  Task<Status> verify_window(Window window) {
    SequenceNumber sequence = window.first_pass.first_sequence;
    ManifestScanner scanner(repository_, sequence, window.last_sequence);
    for (ChainCheck chain; scanner.has_next(); ++sequence) {
      const Result<Manifest> manifest = co_await scanner.read_next();
      if (!manifest.is_ok()) chain = {};
      results_.push_back(
          {sequence, 0, manifest.is_ok() ? chain.check_manifest(*manifest) : manifest.to_status()});
      std::vector<const DataObject*> objects;
      if (manifest.is_ok()) objects = list_data_objects(*manifest);
      for (const DataObject* object : objects) {
        co_await tasks_.wait_until_at_most(kConcurrentObjectCount - 1);
        tasks_.spawn(check_object(sequence, *object));
      }
      const Status status = co_await report_results();
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_await tasks_.join();
    co_return co_await report_results();
  }

 private:
  struct CheckResult {
    SequenceNumber sequence = 0;
    uint64_t byte_count = 0;
    Status status;
  };

  Task<> check_object(SequenceNumber sequence, DataObject object) {
    Status status = co_await verify_object(repository_, object);
    results_.push_back({sequence, object.size, std::move(status)});
  }

  Task<Status> report_results() {
    for (; !results_.empty(); results_.pop_front()) {
      const CheckResult& result = results_.front();
      ++report_.object_count;
      report_.byte_count += result.byte_count;
      if (result.status.is_ok()) continue;
      const Status status = co_await record_error(result.sequence, result.status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  // Ignores an object that retention has deleted since the verification began.
  Task<Status> record_error(SequenceNumber sequence, Error error) {
    if (!is_damage(error)) co_return error;
    if (sequence >= first_needed_sequence_) {
      const Result<ChainEnd> end = co_await repository_.find_chain_end();
      CIRRUS_CO_RETURN_IF_ERROR(end);
      const std::vector<Window> windows = end->manifest.value_or(Manifest{}).state.windows;
      if (!windows.empty()) first_needed_sequence_ = windows.front().first_pass.first_sequence;
    }
    if (sequence < first_needed_sequence_) co_return Status();
    ++report_.problem_count;
    report_problem_(error);
    co_return Status();
  }

  const Repository& repository_;
  VerificationReport& report_;
  std::function<void(const Error&)> report_problem_;
  SequenceNumber first_needed_sequence_ = 0;
  std::deque<CheckResult> results_;  // Not yet in the report.
  TaskGroup tasks_;
};

}  // namespace

Task<Status> verify_backup(const Repository& repository, VerificationReport& report,
                           std::function<void(const Error&)> report_problem) {
  Result<StoredRevocations> revocations = co_await read_revocations(repository);
  CIRRUS_CO_RETURN_IF_ERROR(revocations);
  if (const Status status = revocations->check_completeness(); !status.is_ok()) {
    revocations->errors.push_back(status.get_error());
  }
  report.object_count += revocations->errors.size();
  report.problem_count += revocations->errors.size();
  for (const Error& error : revocations->errors) report_problem(error);
  const Result<ChainEnd> end = co_await repository.find_chain_end();
  CIRRUS_CO_RETURN_IF_ERROR(end);
  report.object_count += end->errors.size();
  report.problem_count += end->errors.size();
  for (const Error& error : end->errors) report_problem(error);
  const ChainState state = end->manifest.value_or(Manifest{}).state;
  for (const Window& window : list_restorable_windows(state)) {
    report.windows.push_back(window.get_bounds());
  }
  Verification verification(repository, report, std::move(report_problem));
  for (const Window& window : state.windows) {
    const Status status = co_await verification.verify_window(window);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace cirrus::backup
