#pragma once

#include <string>

#include "workloads/bench/bench.h"

namespace cirrus::bench {

std::string format_report_text(const BenchResult& result);

// One line.
std::string format_report_json(const BenchResult& result);

}  // namespace cirrus::bench
