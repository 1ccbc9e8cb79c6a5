#include "simulator/world/simulated_object_store.h"

#include <absl/cleanup/cleanup.h>

#include "simulator/world.h"

namespace cirrus::simulator {

Task<Status> SimulatedObjectStore::delay_operation() {
  constexpr Duration kOperationTimeout = 5s;
  const Scheduler& client = co_await GetScheduler{};
  if (faults_.is_unresponsive || faults_.cut_off_client == &client) {
    co_await sleep_for(kOperationTimeout);
    co_return make_error(ErrorCode::timed_out, "{} has not answered", url_);
  }
  co_await sleep_for(random_.draw_duration(faults_.min_latency, faults_.max_latency));
  if (!random_.draw_boolean(faults_.error_probability)) co_return Status();
  co_return make_error(faults_.error_code, "injected error of {}", url_);
}

Task<> SimulatedObjectStore::delay_transfer(size_t byte_count) {
  constexpr size_t kChunkBytes = 256;
  ++transfer_count_;
  const absl::Cleanup end_transfer = [this] { --transfer_count_; };
  for (size_t offset = 0; offset < byte_count && faults_.link_bytes_per_second.has_value();
       offset += kChunkBytes) {
    const size_t round_bytes = std::min(kChunkBytes, byte_count - offset) * transfer_count_;
    co_await sleep_for(
        from_seconds(static_cast<double>(round_bytes) / *faults_.link_bytes_per_second));
  }
  if (!faults_.bytes_per_second.has_value()) co_return;
  co_await sleep_for(from_seconds(static_cast<double>(byte_count) / *faults_.bytes_per_second));
}

uint64_t SimulatedObjectStore::count_stored_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [name, content] : objects_) byte_count += content.size();
  return byte_count;
}

Task<Status> SimulatedObjectStore::create_object(std::string name, Bytes content) {
  co_await delay_transfer(content.size());
  const Status status = co_await delay_operation();
  if (!status.is_ok()) {
    if (!faults_.is_unresponsive && random_.draw_boolean()) {
      world_.call_after(random_.draw_duration(0s, faults_.max_delayed_creation),
                        [this, name, content] { objects_.try_emplace(name, content); });
    }
    co_return status;
  }
  if (faults_.capacity_bytes.has_value() &&
      count_stored_bytes() + content.size() > *faults_.capacity_bytes) {
    co_return make_error(ErrorCode::disk_full, "{} is full", url_);
  }
  const bool is_new = get_visible_objects().try_emplace(name, std::move(content)).second;
  // The caller may crash after the creation has taken effect.
  co_await sleep_for(random_.draw_duration(100us, faults_.max_latency));
  if (is_new) co_return Status();
  co_return make_error(ErrorCode::object_exists, "{}/{} exists", url_, name);
}

Task<Result<Bytes>> SimulatedObjectStore::read_object(std::string name, uint64_t offset,
                                                      size_t size) {
  if (faults_.read_delays.contains(name)) co_await sleep_for(faults_.read_delays.at(name));
  const Status status = co_await delay_operation();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  if (const auto error = faults_.read_errors.find(name); error != faults_.read_errors.end()) {
    co_return make_error(error->second, "cannot read {}/{}", url_, name);
  }
  const auto object = get_visible_objects().find(name);
  if (object == get_visible_objects().end()) {
    co_return make_error(ErrorCode::file_not_found, "{}/{} does not exist", url_, name);
  }
  Bytes content = object->second.substr(std::min<size_t>(offset, object->second.size()), size);
  read_bytes_ += content.size();
  co_await delay_transfer(content.size());
  co_return content;
}

Task<Result<std::vector<ListedObject>>> SimulatedObjectStore::list_objects(std::string prefix,
                                                                           std::string start_after,
                                                                           size_t max_count) {
  const Status status = co_await delay_operation();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  std::vector<ListedObject> listing;
  const std::map<std::string, Bytes>& objects = get_visible_objects();
  for (auto object = objects.upper_bound(std::max(prefix, start_after));
       object != objects.end() && object->first.starts_with(prefix) && listing.size() < max_count;
       ++object) {
    listing.push_back(
        {object->first, faults_.lists_sizes ? std::optional(object->second.size()) : std::nullopt});
  }
  co_return listing;
}

Task<Status> SimulatedObjectStore::delete_object(std::string name) {
  const Status status = co_await delay_operation();
  if (status.is_ok()) get_visible_objects().erase(name);
  co_return status;
}

}  // namespace cirrus::simulator
