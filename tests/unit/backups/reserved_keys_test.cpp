// Version 0.4.0 let any tenant write its reserved keys, so its backups may have such mutations.

#include "restore/staging.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

using ReservedKeys = BackupFixture;

constexpr TenantId kSourceTenant = 100;

Task<Result<restore::WrittenData>> write_reserved_keys(backup::ReplayTarget& target) {
  MutationList mutations;
  mutations.push_back({MutationType::set, "cleared", "value"});
  mutations.push_back({MutationType::clear_range, "", "\xff\x80"});
  mutations.push_back({MutationType::set, "\xff/restore/", "another fingerprint"});
  mutations.push_back({MutationType::set, "\xff/other", "value"});
  mutations.push_back({MutationType::set, "kept", "value"});
  const Status status = co_await target.write_mutations(kSourceTenant, std::move(mutations));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return restore::WrittenData{};
}

TEST_F(ReservedKeys, RestoreOmitsThem) {
  start_cluster();
  for (const Bytes& name : {Bytes(), Bytes("resumable")}) {
    const restore::TenantSource source{.tenants = {{kSourceTenant, "copy" + name}},
                                       .fingerprint = name,
                                       .write_data = write_reserved_keys};
    ASSERT_EQ(describe(cluster->run(restore::create_tenants(get_database(), source, {}, progress))),
              "ok");
    Transaction transaction(get_database(), get_database().open_tenant("copy" + name));
    transaction.enable_system_key_reads();
    const Result<RangeResult> range = cluster->run(transaction.get_range({"", "\xff\xfe"}));
    ASSERT_EQ(range->rows.size(), 1);
    EXPECT_EQ(range->rows.begin()->key, "kept");
  }
}

}  // namespace
}  // namespace cirrus::simulator
