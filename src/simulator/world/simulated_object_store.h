#pragma once

#include <map>

#include "base/random.h"
#include "runtime/object_store.h"

namespace cirrus::simulator {

class World;

struct ObjectStoreFaults {
  Duration min_latency = 100us;
  Duration max_latency = 5ms;
  std::optional<double> bytes_per_second;       // Of each creation or read, whatever the others do.
  std::optional<double> link_bytes_per_second;  // All of them share it equally.
  // A failed creation takes effect half of the time, up to `max_delayed_creation` later.
  double error_probability = 0;
  ErrorCode error_code = ErrorCode::io_error;
  Duration max_delayed_creation = 2s;
  bool is_unresponsive = false;               // Every operation then fails after a timeout.
  const Scheduler* cut_off_client = nullptr;  // So do the operations of this process alone.
  // Operations see an empty directory instead, as below a mount point. It accepts objects.
  bool is_unmounted = false;
  // A creation fails with disk_full if the objects would exceed this size.
  std::optional<uint64_t> capacity_bytes;
  std::map<std::string, ErrorCode> read_errors;  // Each read of these objects fails.
  std::map<std::string, Duration> read_delays;   // Each read of these objects stalls first.
  bool lists_sizes = true;
};

// The objects of one URL, which all processes of a World share.
class SimulatedObjectStore final : public ObjectStore {
 public:
  SimulatedObjectStore(World& world, std::string url, uint64_t seed)
      : world_(world), url_(std::move(url)), random_(seed) {}

  Task<Status> create_object(std::string name, Bytes content) override;
  Task<Result<Bytes>> read_object(std::string name, uint64_t offset, size_t size) override;
  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       size_t max_count) override;
  Task<Status> delete_object(std::string name) override;
  const std::string& get_url() const override { return url_; }

  ObjectStoreFaults& get_faults() { return faults_; }
  std::map<std::string, Bytes>& get_objects() { return objects_; }
  std::map<std::string, Bytes>& get_objects_below_mount() { return objects_below_mount_; }
  uint64_t count_stored_bytes() const;
  uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  // Waits for the latency of one operation, and returns its injected error.
  Task<Status> delay_operation();
  Task<> delay_transfer(size_t byte_count);
  std::map<std::string, Bytes>& get_visible_objects() {
    return faults_.is_unmounted ? objects_below_mount_ : objects_;
  }

  World& world_;
  std::string url_;
  Random random_;
  ObjectStoreFaults faults_;
  std::map<std::string, Bytes> objects_;
  std::map<std::string, Bytes> objects_below_mount_;
  uint64_t read_bytes_ = 0;
  size_t transfer_count_ = 0;  // On the shared link.
};

}  // namespace cirrus::simulator
