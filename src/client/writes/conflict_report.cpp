#include "client/writes/conflict_report.h"

namespace cirrus::client {

Task<Result<KeyRangeList>> find_conflicting_ranges(Attempt& attempt) {
  const KeyRangeList ranges = merge_ranges(attempt.get_writes().get_request().read_ranges);
  if (!attempt.is_prepared()) co_return ranges;
  const ReadContext context = attempt.get_read_context();
  ReadVersionBatcher& batcher = attempt.get_context().read_versions;
  KeyRangeList conflicting_ranges;
  for (auto next = ranges.begin(); next != ranges.end();) {
    const Future<Result<Version>> request = batcher.request_read_version();
    std::vector<std::pair<KeyRangeView, std::optional<Validation>>> queries;
    for (; next != ranges.end() && queries.size() < kMaxFirstReadCount / 4; ++next) {
      queries.emplace_back(*next, batcher.request_validation({context.tenant, *next}));
    }
    const Result<Version>& version = co_await request;
    CIRRUS_CO_RETURN_IF_ERROR(version);
    for (const auto& [range, validation] : queries) {
      if (validation.has_value()) {
        const LastWrites& writes = co_await validation->last_writes;
        const size_t index = validation->index;
        if (index < writes.versions.size() && writes.versions[index] <= context.version) continue;
      }
      conflicting_ranges.push_back(range);
    }
  }
  co_return conflicting_ranges;
}

}  // namespace cirrus::client
