#include "protocol/cluster_file_updater.h"

#include <unistd.h>

#include <algorithm>

namespace cirrus {

ClusterFileUpdater::ClusterFileUpdater(std::string path, const ClusterFile& content)
    : path_(std::move(path)), content_(content) {
  record_content(content);
}

void ClusterFileUpdater::record_content(const ClusterFile& content) {
  is_incarnation_new_ |= content.incarnation != content_.incarnation;
  are_coordinators_new_ |= content.coordinators != content_.coordinators;
  content_ = content;
  recorded_coordinators_.insert(content.coordinators.begin(), content.coordinators.end());
}

bool ClusterFileUpdater::is_same_cluster(const ClusterFile& stored) const {
  return stored.cluster_id == content_.cluster_id &&
         std::ranges::any_of(stored.coordinators, [&](const Address& address) {
           return recorded_coordinators_.contains(address);
         });
}

Status ClusterFileUpdater::write_file() const {
  const Result<ClusterFile> stored = read_cluster_file(path_);
  if (stored.is_ok() && !is_same_cluster(*stored)) {
    return make_error(ErrorCode::wrong_cluster, "{} now names another cluster, {}", path_,
                      stored->to_string());
  }
  // In a read-only directory the cluster file may still be writable, and only this write fails.
  if (is_incarnation_new_ && stored.is_ok() && stored->incarnation != content_.incarnation) {
    std::ignore = write_incarnation_file(path_, content_.incarnation);
  }
  if (stored.is_ok() && stored->to_string() == content_.to_string()) return {};
  return are_coordinators_new_ ? write_cluster_file(path_, content_) : Status();
}

void ClusterFileUpdater::write_content_if_permitted(const ClusterFile& content) {
  record_content(content);
  if (access(path_.c_str(), W_OK) == 0) std::ignore = write_file();
}

Status ClusterFileUpdater::store_incarnation_privately() const {
  if (!is_incarnation_new_ || !content_.has_earlier_incarnation) return {};
  const Result<ClusterFile> stored = read_cluster_file(path_);
  if (!stored.is_ok() || stored->incarnation == content_.incarnation || !is_same_cluster(*stored))
    return {};
  const Status status = write_private_incarnation_file(path_, content_.incarnation);
  if (status.is_ok()) return {};
  return make_error(status.get_error().code,
                    "cannot write {}.incarnation, nor a private copy ({}), so later processes "
                    "would accept a restore of older disks; distribute that file from a node, or "
                    "set XDG_STATE_HOME to a writable directory",
                    path_, status.get_error().message);
}

}  // namespace cirrus
