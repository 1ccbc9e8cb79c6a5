// Manifests with a valid checksum and an impossible content.

#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

using backup::Manifest;

class ForgedManifest : public BackupFixture {
 protected:
  void SetUp() override {
    start_cluster();
    start_backup();
    ASSERT_TRUE(cluster->run(BackupClient(get_database()).stop_backup()).is_ok());
    run_for(5s);
    manifests_ = read_manifests();
  }

  void replace_manifest(const Manifest& manifest) {
    const backup::Repository repository =
        *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
    get_store().get_objects().erase(backup::make_manifest_name(manifest.sequence));
    ASSERT_TRUE(cluster->run(repository.create_manifest(manifest)).is_ok());
  }

  std::vector<Manifest> manifests_;
};

TEST_F(ForgedManifest, RestoreRefusesItsPages) {
  const auto original = std::ranges::find_if(
      manifests_, [](const Manifest& entry) { return !entry.page_objects.empty(); });
  ASSERT_NE(original, manifests_.end());
  Manifest manifest = *original;
  manifest.page_objects.front().newest_version = std::numeric_limits<Version>::max();
  replace_manifest(manifest);
  EXPECT_TRUE(restore_copy({}).has_error(ErrorCode::data_corrupt));

  manifest = *original;
  manifest.page_objects.front().range.end = Bytes(20, '\xff');
  replace_manifest(manifest);
  EXPECT_TRUE(restore_copy({}).has_error(ErrorCode::data_corrupt));
}

TEST_F(ForgedManifest, NoReaderAcceptsItsState) {
  using Forgery = void (*)(Manifest&);
  const backup::Repository repository =
      *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
  for (const Forgery forge : std::initializer_list<Forgery>{
           [](Manifest& manifest) { manifest.state.windows.clear(); },
           [](Manifest& manifest) { manifest.state.completed_pass->first_sequence = 1000; },
           [](Manifest& manifest) { manifest.state.announced_first_pass = {0, 1000}; },
           [](Manifest& manifest) { manifest.state.windows.back().last_sequence = UINT64_MAX; },
           [](Manifest& manifest) { manifest.state.running_pass = {0, {{"a", "c"}, {"a", "b"}}}; },
           [](Manifest& manifest) {
             manifest.layout.moving_ranges.push_back({{"", Bytes(20, '\xff')}, 1});
           }}) {
    Manifest manifest = manifests_.back();
    forge(manifest);
    replace_manifest(manifest);
    EXPECT_TRUE(cluster->run(repository.read_manifest(manifest.sequence))
                    .has_error(ErrorCode::data_corrupt));
  }
}

}  // namespace
}  // namespace cirrus::simulator
