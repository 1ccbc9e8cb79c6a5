#include "roles/backup/worker_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace cirrus::backup {
namespace {

using testing::ElementsAre;

class BackupWorkerTable : public testing::Test {
 protected:
  BackupWorkerTable() { table.set_workers({first, second}); }

  void pass_probes() {
    for (const Address& worker : table.begin_probes(now)) table.end_probe(worker, true, now);
  }

  // Returns the worker of a task, which ends after `duration`, or fails without one.
  Address run_task(std::optional<Duration> duration) {
    Address worker = table.begin_task(now).value();
    const Instant start_time = std::exchange(now, now + duration.value_or(1s));
    if (duration.has_value()) {
      table.record_success(worker, *duration, now);
    } else {
      table.record_failure(worker, now);
    }
    table.end_task(worker, start_time);
    return worker;
  }

  const Address local{"local", 1};
  const Address first{"first", 1};
  const Address second{"second", 1};
  WorkerTable table{local, 2, 1s};
  Instant now{};
};

TEST_F(BackupWorkerTable, AFailedWorkerGetsNoTaskUntilItPassesAProbe) {
  EXPECT_EQ(run_task(1s), local);
  pass_probes();
  EXPECT_EQ(run_task({}), first);
  for (int round = 0; round < 100; ++round) {
    now += 10s;
    EXPECT_THAT(table.begin_probes(now), ElementsAre(first));
    EXPECT_EQ(run_task(1s), second);
    table.end_probe(first, false, now);
  }
  now += 10s;
  pass_probes();
  EXPECT_EQ(run_task(1s), first);
}

TEST_F(BackupWorkerTable, AWorkerThatPassesProbesAndFailsTasksGetsFewOfThem) {
  int failure_count = 0;
  for (const Instant end_time = now + 1h; now < end_time; now += 1s) {
    pass_probes();
    if (table.list_usable_workers().front() != first) continue;
    EXPECT_EQ(run_task({}), first);
    ++failure_count;
  }
  EXPECT_LE(failure_count, 8);
}

TEST_F(BackupWorkerTable, AllWorkersReturnAtOnceAfterAnOutageOfTheStore) {
  for (int round = 0; round < 10; ++round, now += 1s) {
    pass_probes();
    EXPECT_EQ(run_task({}), first);
    EXPECT_EQ(run_task({}), second);
    EXPECT_EQ(run_task({}), local);
  }
}

TEST_F(BackupWorkerTable, TasksSpreadOverTheWorkersAndWaitForAFastOne) {
  pass_probes();
  for (const Address& worker : {first, second, first, second}) {
    EXPECT_EQ(table.begin_task(now), worker);
  }
  EXPECT_EQ(table.begin_task(now), std::nullopt);
  for (const Address& worker : {first, second, first, second}) table.end_task(worker, now);

  EXPECT_EQ(run_task(10s), first);
  EXPECT_EQ(table.begin_task(now), second);
  EXPECT_EQ(table.begin_task(now), second);
  EXPECT_EQ(table.begin_task(now), std::nullopt);
}

}  // namespace
}  // namespace cirrus::backup
