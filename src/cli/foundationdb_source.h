#pragma once

#include "restore/foreign_import.h"
#include "workloads/bench/client_library.h"

namespace cirrus::cli {

// A FoundationDB cluster, through its own client library. It works while the database is locked.
class FoundationDbSource final : public ForeignDatabase {
 public:
  explicit FoundationDbSource(const bench::ClientLibrary& library) : library_(library) {}
  ~FoundationDbSource() override { library_.close_database(); }

  Task<Result<Version>> get_read_version() override;
  Task<Result<RangeResult>> read_first_rows(KeyRange range) override;
  Task<Result<Version>> commit_conflict_ranges(Version read_version,
                                               std::vector<KeyRange> read_ranges,
                                               KeyRange write_range) override;

 private:
  bench::ClientLibrary library_;
};

}  // namespace cirrus::cli
