#include "client/c_api/status_key.h"

#include <nlohmann/json.hpp>

#include "client/transaction.h"

namespace cirrus::c_api {

Task<Result<std::optional<Bytes>>> read_status_key(DatabaseHandle& database) {
  constexpr Duration kProbeTimeout = 3s;
  Runtime& runtime = database.database->get_runtime();
  const Instant start_time = runtime.get_current_time();
  Transaction probe(*database.database);
  probe.set_timeout(kProbeTimeout, start_time);
  const Result<Version> version = co_await probe.get_read_version();
  const bool is_available = version.is_ok();

  nlohmann::json coordinators = nlohmann::json::array();
  for (const Address& address : database.database->get_cluster_file().coordinators) {
    coordinators.push_back({{"address", address.to_string()}});
  }
  nlohmann::json status;
  status["client"] = {
      {"cluster_file", {{"path", database.cluster_file_path}}},
      {"coordinators", {{"coordinators", coordinators}, {"quorum_reachable", is_available}}},
      {"database_status", {{"available", is_available}, {"healthy", is_available}}},
      {"messages", nlohmann::json::array()}};
  status["cluster"] = {{"connection_string", database.database->get_cluster_file().to_string()},
                       {"database_available", is_available}};
  if (is_available) {
    status["cluster"]["latency_probe"]["transaction_start_seconds"] =
        to_seconds(runtime.get_current_time() - start_time);
  } else {
    status["client"]["messages"].push_back(
        {{"name", "status_incomplete_error"},
         {"description", "no read version arrived: " + version.get_error().to_string()}});
  }
  co_return status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace cirrus::c_api
