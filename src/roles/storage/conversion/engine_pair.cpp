#include "roles/storage/conversion/engine_pair.h"

namespace cirrus::conversion {

std::vector<EnginePair::Part> EnginePair::split_range(KeyRangeView range) const {
  const KeyRange keys{Bytes(range.begin), Bytes(range.end)};
  std::vector<Part> parts = {{target, keys.intersect({{}, boundary})},
                             {source, keys.intersect({boundary, Bytes(kStateKey)})}};
  std::erase_if(parts, [](const Part& part) { return part.range.is_empty(); });
  return parts;
}

Result<EnginePair::SplitBatch> EnginePair::split_batch(MutationSpan batch) const {
  const BytesView boundary_key = boundary;
  SplitBatch split;
  BatchOrderChecker checker;
  for (const MutationView& mutation : batch) {
    CIRRUS_RETURN_IF_ERROR(checker.check_next(mutation));
    if (mutation.type == MutationType::clear_range) {
      const MutationView below{mutation.type, mutation.key, std::min(mutation.value, boundary_key)};
      const MutationView above{mutation.type, std::max(mutation.key, boundary_key),
                               std::min(mutation.value, kStateKey)};
      if (below.key < below.value) split.target_part.push_back(below);
      if (above.key < above.value) split.source_part.push_back(above);
    } else if (mutation.key < kStateKey) {
      (mutation.key < boundary_key ? split.target_part : split.source_part).push_back(mutation);
    } else {
      return make_error(ErrorCode::invalid_argument, "key {} is reserved for the conversion",
                        escape_bytes(mutation.key));
    }
  }
  return split;
}

std::vector<std::shared_ptr<Engine>> EnginePair::list_engines() const {
  std::vector<std::shared_ptr<Engine>> engines = {source, target};
  std::erase(engines, nullptr);
  return engines;
}

}  // namespace cirrus::conversion
