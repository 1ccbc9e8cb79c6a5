#include "simulator/world/simulated_disk.h"

#include "simulator/world.h"

namespace cirrus::simulator {

SimulatedDisk::QueuedJob::QueuedJob(SimulatedDisk& disk, DiskLane lane,
                                    std::unique_ptr<DiskJob> work)
    : job(std::move(work)), event([this, &disk, lane] { disk.advance_job(lane, *this); }) {}

SimulatedDisk::SimulatedDisk(Process& process)
    : process_(process), file_system_(process.get_device()) {}

void SimulatedDisk::submit(DiskLane lane, std::unique_ptr<DiskJob> job) {
  if (has_crashed_) return;
  process_.charge_cpu(process_.get_world().get_options().cpu.disk_job_cost);
  std::list<QueuedJob>& jobs = get_lane(lane);
  jobs.emplace_back(*this, lane, std::move(job));
  if (jobs.size() == 1 || lane == DiskLane::storage_read) start_job(lane, jobs.back());
}

Future<std::vector<DirectRead>> SimulatedDisk::read_directly(std::vector<DirectRead> reads) {
  return run(DiskLane::storage_read, [reads = std::move(reads)]() mutable {
    for (DirectRead& read : reads) {
      read.buffer = std::make_unique<char[]>(read.size);
      read.bytes = {read.buffer.get(), read.size};
    }
    return std::move(reads);
  });
}

Duration SimulatedDisk::get_stall_duration(DiskLane lane) const {
  const std::list<QueuedJob>& jobs = lanes_.at(static_cast<size_t>(lane));
  return jobs.empty() ? Duration() : process_.get_world().get_time() - jobs.front().start_time;
}

Duration SimulatedDisk::get_engine_call_stall() const {
  const Duration now = process_.get_world().get_time();
  Duration stall{};
  for (const DiskLane lane :
       {DiskLane::storage_write, DiskLane::storage_read, DiskLane::storage_compaction}) {
    const std::list<QueuedJob>& jobs = lanes_.at(static_cast<size_t>(lane));
    if (jobs.empty()) continue;
    const QueuedJob& job = jobs.front();
    stall =
        std::max(stall, now < job.calls_end_time ? (now - job.calls_start_time) % job.call_duration
                                                 : now - job.due_time);
  }
  return stall;
}

void SimulatedDisk::start_job(DiskLane lane, QueuedJob& job) {
  World& world = process_.get_world();
  job.start_time = world.get_time();
  const Duration max_latency = world.get_options().disk.max_start_latency;
  const Duration latency = world.get_random().draw_duration(1us, max_latency);
  schedule_job(job, latency + draw_read_delay(lane));
}

void SimulatedDisk::schedule_job(QueuedJob& job, Duration latency, const DiskWork& work) {
  World& world = process_.get_world();
  latency *= process_.get_device().slowdown;
  job.call_duration = latency / std::max<int64_t>(work.read_count + work.sync_count, 1) + 1ns;
  job.calls_start_time = world.get_time();
  job.calls_end_time = job.calls_start_time + latency;
  job.due_time = job.calls_end_time + Duration(1s) * work.compacted_bytes /
                                          world.get_options().disk.compaction_bytes_per_second;
  if (work.has_opened_engine) {
    job.due_time = std::max(job.due_time, process_.get_device().engine_opening_end_time);
  }
  world.get_events().schedule(job.event, job.due_time);
}

Duration SimulatedDisk::draw_latency(const DiskWork& work) {
  const DiskModel& model = process_.get_world().get_options().disk;
  const Duration max_latency =
      model.max_sync_latency * work.sync_count + model.max_read_latency * work.read_count;
  const int64_t log_read_rate = process_.get_device().log_read_bytes_per_second;
  return process_.get_world().get_random().draw_duration(max_latency / 4, max_latency) +
         (log_read_rate > 0 ? Duration(1s) * work.log_read_bytes / log_read_rate : 0s) +
         Duration(1s) * work.byte_count / model.bytes_per_second;
}

Duration SimulatedDisk::draw_read_delay(DiskLane lane) {
  const auto [probability, max_delay] = process_.get_device().read_delay;
  if (lane != DiskLane::storage_read || max_delay == 0s) return {};
  Random& random = process_.get_world().get_random();
  return random.draw_boolean(probability) ? random.draw_duration({}, max_delay) : Duration();
}

void SimulatedDisk::advance_job(DiskLane lane, QueuedJob& job) {
  EventQueue& events = process_.get_world().get_events();
  const DiskDevice& device = process_.get_device();
  const bool is_exempt = lane == DiskLane::control && device.is_control_lane_exempt_from_stalls;
  if (device.stalled_until > events.get_time() && !is_exempt) {
    return events.schedule(job.event, device.stalled_until);
  }

  if (!job.has_executed) {
    job.has_executed = true;
    file_system_.take_work();
    job.job->execute();
    const DiskWork work = file_system_.take_work();
    const Duration latency = draw_latency(work);
    return schedule_job(job, latency + draw_read_delay(lane), work);
  }
  const std::unique_ptr<DiskJob> finished_job = std::move(job.job);
  std::list<QueuedJob>& jobs = get_lane(lane);
  jobs.erase(std::ranges::find(jobs, &job, [](QueuedJob& other) { return &other; }));
  if (!jobs.empty() && lane != DiskLane::storage_read) start_job(lane, jobs.front());
  finished_job->complete();
  process_.wake();
}

void SimulatedDisk::end_stall() {
  for (std::list<QueuedJob>& jobs : lanes_) {
    for (QueuedJob& job : jobs) {
      if (job.event.is_scheduled()) schedule_job(job, {});
    }
  }
}

void SimulatedDisk::crash() {
  has_crashed_ = true;
  Random& random = process_.get_world().get_random();
  const bool is_stalled = process_.get_device().stalled_until > process_.get_world().get_time();
  for (std::list<QueuedJob>& jobs : lanes_) {
    for (QueuedJob& job : jobs) job.event.cancel();
    if (jobs.empty() || jobs.front().has_executed || is_stalled) continue;
    const uint64_t max_modification_count = random.draw_boolean(0.7) ? 2 : 12;
    file_system_.disconnect_after(random.draw_below(max_modification_count + 1));
    jobs.front().job->execute();
  }
  file_system_.disconnect_after(0);
}

void SimulatedDisk::discard_jobs() {
  for (std::list<QueuedJob>& jobs : lanes_) jobs.clear();
}

}  // namespace cirrus::simulator
