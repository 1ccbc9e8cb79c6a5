#pragma once

#include <map>

#include "client/transaction.h"

namespace cirrus::simulator {

// A tenant with one writer of random mutations, whose rows are known at every version.
class ModeledTenant {
 public:
  using Rows = std::map<Bytes, Bytes>;

  ModeledTenant(Bytes name, uint64_t seed, size_t key_count)
      : name_(std::move(name)), random_(seed), key_count_(key_count) {}

  const Bytes& get_name() const { return name_; }

  // Commits transactions until request_stop(). Requires: the tenant exists.
  Task<> run_writer(Database& database, Duration max_interval);
  void request_stop() { is_stopping_ = true; }

  // Returns once the model includes every commit that precedes the call.
  Task<> wait_for_running_commit();

  // False after a commit whose outcome has expired.
  bool is_model_exact() const { return is_model_exact_; }
  std::vector<Version> list_commit_versions() const;
  Rows compute_rows(Version version) const;

  // Fails with check_failed unless the tenant `copy_name` has the rows of `version`.
  Task<Status> compare_copy(Database& database, Bytes copy_name, Version version);

 private:
  Bytes draw_key();
  MutationList draw_mutations();

  Bytes name_;
  Random random_;
  size_t key_count_;
  std::map<Version, MutationList> commits_;
  bool is_committing_ = false;
  bool is_stopping_ = false;
  bool is_model_exact_ = true;
  Condition commit_ended_;
};

}  // namespace cirrus::simulator
