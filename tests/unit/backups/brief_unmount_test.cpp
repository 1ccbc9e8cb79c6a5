// A mount that vanishes and returns between two checks of the store's identity.

#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

class BriefUnmount : public BackupFixture {
 protected:
  std::vector<std::string> read_through_outages(
      const std::function<Task<Status>(const backup::Repository&)>& read);
};

TEST_F(BriefUnmount, AManifestBelowTheMountIsNeverListed) {
  start_cluster();
  start_backup();
  ObjectStoreFaults& faults = get_store().get_faults();
  faults.min_latency = faults.max_latency = 50ms;
  const auto has_misplaced_manifest = [&] {
    return std::ranges::any_of(get_store().get_objects_below_mount(), [](const auto& object) {
      return object.first.starts_with("manifests/");
    });
  };
  Random random(1);
  for (int round = 0; !has_misplaced_manifest(); ++round) {
    ASSERT_LT(round, 1000);
    run_for(random.draw_duration(1s, 2s));
    faults.is_unmounted = true;
    cluster->get_world().run_until(has_misplaced_manifest, 40ms);
    faults.is_unmounted = false;
  }

  faults.min_latency = faults.max_latency = 100us;
  for (int step = 0; step < 20; ++step) {
    run_for(100ms);
    const Version listed_version = get_status().progress.windows.back().latest_version;
    EXPECT_LE(listed_version, read_manifests().back().end_version);
  }
}

// Returns the errors and the wrong results of `read`, for one outage during each of its requests.
std::vector<std::string> BriefUnmount::read_through_outages(
    const std::function<Task<Status>(const backup::Repository&)>& read) {
  const backup::Repository repository =
      *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
  ObjectStoreFaults& faults = get_store().get_faults();
  faults.min_latency = faults.max_latency = 10ms;
  std::vector<std::string> results;
  for (int request_index = 0; request_index < 6; ++request_index) {
    cluster->get_world().call_after(5ms + request_index * 10ms,
                                    [&] { faults.is_unmounted = true; });
    cluster->get_world().call_after(15ms + request_index * 10ms,
                                    [&] { faults.is_unmounted = false; });
    const Status status = cluster->run(read(repository));
    if (!status.is_ok() && !status.has_error(ErrorCode::backup_not_found))
      results.push_back(status.get_error().to_string());
    run_for(100ms);
  }
  return results;
}

Task<Status> check_chain_end(const backup::Repository& repository,
                             backup::SequenceNumber expected_sequence) {
  const Result<std::optional<backup::Manifest>> newest = co_await repository.read_newest_manifest();
  CIRRUS_CO_RETURN_IF_ERROR(newest);
  if (newest->has_value() && (*newest)->sequence == expected_sequence) co_return Status();
  co_return make_error(ErrorCode::check_failed, "the chain ends before manifest {}",
                       expected_sequence);
}

TEST_F(BriefUnmount, NeitherHidesTheNewestManifestNorReportsItMissing) {
  start_cluster();
  start_backup();
  run_for(5s);
  BackupClient client(get_database());
  ASSERT_EQ(describe(cluster->run(client.stop_backup())), "ok");
  run_for(5s);
  const backup::SequenceNumber sequence = read_manifests().back().sequence;
  // An earlier outage has left it there.
  get_store().get_objects_below_mount()[backup::make_manifest_name(sequence - 2)] = "";
  EXPECT_EQ(read_through_outages([&](const backup::Repository& repository) {
              return check_chain_end(repository, sequence);
            }),
            std::vector<std::string>());
}

}  // namespace
}  // namespace cirrus::simulator
