#include "workloads/workload.h"

#include "workloads/random_operations/random_operations.h"

namespace cirrus {

std::vector<std::string_view> get_workload_names() { return {"random-operations"}; }

Result<std::unique_ptr<Workload>> make_workload(std::string_view name, uint64_t seed) {
  if (name == "random-operations") return make_random_operations_workload(seed);
  return make_error(ErrorCode::invalid_argument, "no workload has the name '{}'", name);
}

}  // namespace cirrus
