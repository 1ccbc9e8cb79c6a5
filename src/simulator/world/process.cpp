#include "simulator/world/process.h"

#include "runtime/disk_space.h"
#include "runtime/object_store_location.h"
#include "simulator/world.h"
#include "simulator/world/simulated_disk.h"
#include "simulator/world/simulated_object_store.h"
#include "simulator/world/work_counter.h"

namespace cirrus::simulator {
namespace {

constexpr int64_t kMillion = 1'000'000;

// A process has one worker, and each job takes as long as a step of a TLS handshake.
constexpr Duration kWorkerJobCost = 250us;
constexpr Duration kReferenceWorkCost = 50us;

Duration scale_duration(Duration duration, int64_t numerator, int64_t denominator) {
  if (numerator == denominator) return duration;
  return Duration(static_cast<int64_t>(__int128_t{duration.count()} * numerator / denominator));
}

}  // namespace

class Process::SimulatedRuntime final : public Runtime, private Network {
 public:
  explicit SimulatedRuntime(Process& process)
      : Runtime(process.world_.get_random().draw_bits(), process.read_clock()),
        process_(process),
        disk_(process),
        resolver_(get_scheduler(), [&process](Address address) {
          return process.world_.get_network().look_up_name(process, std::move(address));
        }) {
    set_minimum_severity(process.world_.get_trace().get_minimum_severity());
  }

  Network& get_network() override { return *this; }
  SimulatedDisk& get_disk() override { return disk_; }

  UnixTime read_wall_clock() const override {
    return process_.world_.get_wall_time() + process_.wall_clock_error_;
  }

  BootClock read_boot_clock() const override {
    return {(uint64_t{process_.index_} << 32) + process_.boot_count_,
            process_.world_.get_time() - process_.boot_time_};
  }

  Result<std::shared_ptr<ObjectStore>> open_object_store(
      const ObjectStoreLocation& location) override {
    return process_.world_.get_object_store(location.url);
  }

  Task<> run_in_worker(std::function<void()> job) override {
    worker_busy_until_ = std::max(worker_busy_until_, get_time()) + kWorkerJobCost;
    co_await sleep_for(worker_busy_until_ - get_time());
    job();
  }

  Task<> run_blocking_job(std::function<void()> job) override {
    if (process_.file_stall_duration_ > 0s) co_await sleep_for(process_.file_stall_duration_);
    job();
  }

  Duration get_suspended_time() const override { return process_.suspended_time_; }

  ProcessUsage get_usage() const override {
    return {static_cast<uint32_t>(process_.index_ + 1), process_.cpu_time_,
            process_.resident_bytes_};
  }

  Duration time_reference_work() override {
    process_.charge_cpu(kReferenceWorkCost);
    return kReferenceWorkCost * process_.cpu_slowdown_;
  }

 private:
  bool is_alive() const { return process_.is_running_ && process_.runtimes_.back().get() == this; }

  Task<Result<std::unique_ptr<Connection>>> connect(Address address) override {
    const HostResolver::Resolution resolution = co_await resolver_.resolve_address(address);
    CIRRUS_CO_RETURN_IF_ERROR(resolution);
    auto connection = co_await process_.world_.get_network().connect(process_, resolution->front());
    if (connection.is_ok()) (*connection)->resolved_address = resolution->front();
    co_return connection;
  }

  Task<Result<std::vector<Address>>> resolve_address(Address address) override {
    return resolver_.resolve_address(std::move(address));
  }

  Task<> wait_for_address_change(Address address, Address resolved_address) override {
    return resolver_.wait_for_address_change(std::move(address), std::move(resolved_address));
  }

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    return process_.world_.get_network().listen(process_, address);
  }

  void write_log(Severity severity, std::string_view event, std::string_view message) override {
    if (is_alive()) process_.log(severity, event, message);
  }

  void exit_with_error(const Error& error) override {
    if (!is_alive()) return;
    process_.exit_error_ = error;
    process_.stop();
    process_.log(Severity::error, kExitEvent, error.to_string());
  }

  Process& process_;
  SimulatedDisk disk_;
  HostResolver resolver_;
  Instant worker_busy_until_;
};

Process::Process(World& world, std::string name, size_t index)
    : world_(world),
      name_(std::move(name)),
      index_(index),
      clock_origin_(world.get_random().draw_duration(1h, 1000h)),
      turn_([this] { run_turn(); }) {
  device_.sync_observer = [this](const FileContent& file) {
    if (world_.get_trace().sync_observer) world_.get_trace().sync_observer(*this, file);
  };
  restart();
}

Process::~Process() = default;

Runtime& Process::get_runtime() { return *runtimes_.back(); }

void Process::spawn(Task<> task) {
  CIRRUS_ASSERT(is_running_, "process {} is not running", name_);
  tasks_->spawn(std::move(task));
  wake();
}

void Process::set_main(Main main) {
  main_ = std::move(main);
  if (is_running_) spawn(main_(get_runtime()));
}

void Process::crash() {
  if (!is_running_) return;
  stop();
  log(Severity::info, "process_crashed");
}

void Process::lose_power(std::optional<PowerLossModel> model) {
  if (!has_power_) return;
  has_power_ = false;
  stop();
  if (!model.has_value()) model = PowerLossModel::draw(world_.get_random());
  device_.image.lose_power(*model, world_.get_random());
  log(Severity::info, "power_lost",
      fmt::format("survival_probability {}", model->survival_probability));
}

void Process::stop() {
  if (!is_running_) return;
  // Disconnect first, so that destructors send and write nothing.
  is_running_ = false;
  is_paused_ = false;
  turn_.cancel();
  world_.get_network().close_sockets(*this);
  runtimes_.back()->get_disk().crash();
  if (!is_in_turn_) release_memory();
}

void Process::release_memory() {
  tasks_.reset();
  while (!objects_.empty()) objects_.pop_back();
  runtimes_.back()->get_disk().discard_jobs();
}

void Process::restart() {
  CIRRUS_ASSERT(!is_in_turn_, "process {} cannot restart within its own turn", name_);
  crash();
  if (!std::exchange(has_power_, true)) {
    ++boot_count_;
    boot_time_ = world_.get_time();
    world_.get_network().retransmit_all();
  }
  is_running_ = true;
  exit_error_.reset();
  runtimes_.push_back(std::make_unique<SimulatedRuntime>(*this));
  tasks_.emplace(get_runtime().get_scheduler());
  if (runtimes_.size() > 1) log(Severity::info, "process_restarted");
  if (main_) spawn(main_(get_runtime()));
}

void Process::pause() {
  if (!is_running_ || std::exchange(is_paused_, true)) return;
  turn_.cancel();
  log(Severity::info, "process_paused");
}

void Process::resume() {
  if (!std::exchange(is_paused_, false)) return;
  log(Severity::info, "process_resumed");
  wake();
}

void Process::suspend_machine(Duration duration) {
  pause();
  const Instant time = read_clock();
  world_.run_for(duration);
  clock_origin_ = time;
  clock_origin_time_ = world_.get_time();
  suspended_time_ += duration;
  resume();
}

Instant Process::read_clock() const {
  return clock_origin_ + scale_duration(world_.get_time() - clock_origin_time_,
                                        kMillion + clock_drift_parts_per_million_, kMillion);
}

Duration Process::convert_to_world_time(Instant instant) const {
  // The extra nanosecond makes up for rounding down.
  return clock_origin_time_ + 1ns +
         scale_duration(instant - clock_origin_, kMillion,
                        kMillion + clock_drift_parts_per_million_);
}

void Process::set_clock_drift(int64_t parts_per_million) {
  clock_origin_ = read_clock();
  clock_origin_time_ = world_.get_time();
  clock_drift_parts_per_million_ = parts_per_million;
  wake();
}

void Process::advance_clock(Duration jump) {
  clock_origin_ += jump;
  wake();
}

void Process::stall_disk(Duration duration) {
  device_.stalled_until = world_.get_time() + duration;
  runtimes_.back()->get_disk().end_stall();
}

void Process::restore_disk(const DiskImage& snapshot) {
  CIRRUS_ASSERT(!is_running_, "crash process {} before replacing its disk", name_);
  device_.image = snapshot.clone();
  log(Severity::info, "disk_replaced");
}

std::optional<std::string> Process::corrupt_disk(std::string_view path_prefix) {
  std::vector<std::string> paths = device_.image.list_files();
  std::erase_if(paths, [&](const std::string& path) {
    return !path.starts_with(path_prefix) || path == kBallastFileName ||
           device_.image.find(path)->content.get_bytes().size() == 0;
  });
  if (paths.empty()) return std::nullopt;
  Random& random = world_.get_random();
  const std::string& path = random.draw_element(paths);
  FileContent& content = device_.image.find(path)->content;
  const uint64_t offset = content.get_bytes().draw_written_offset(random);
  content.flip_bit(offset, static_cast<int>(random.draw_below(8)));
  damaged_start_count_ = get_start_count();
  log(Severity::info, "bit_flipped", fmt::format("{} at offset {}", path, offset));
  return path;
}

void Process::charge_cpu(Duration cost) {
  cost *= cpu_slowdown_;
  cpu_time_ += cost;
  busy_until_ = get_busy_until() + cost;
}

Duration Process::get_busy_until() const { return std::max(busy_until_, world_.get_time()); }

Duration Process::queue_packet(Duration cost) {
  const Duration now = world_.get_time();
  Duration& busy_until = *interface_busy_until_;
  busy_until = std::max(busy_until, now) + cost;
  return busy_until - now;
}

void Process::wake() {
  if (is_running_ && !is_in_turn_) schedule_turn(get_runtime().get_next_input_time());
}

void Process::schedule_turn(Instant earliest_time) {
  if (is_paused_) return;
  const std::optional<Instant> deadline = get_runtime().get_scheduler().get_next_deadline();
  if (!deadline.has_value()) return;
  world_.get_events().schedule_by(
      turn_, std::max(busy_until_, convert_to_world_time(std::max(*deadline, earliest_time))));
}

void Process::run_turn() {
  is_in_turn_ = true;
  const CpuModel& cpu = world_.get_options().cpu;
  const Duration idle_time = get_busy_until() - busy_until_;
  charge_cpu(cpu.turn_cost +
             std::min(idle_time * cpu.wakeup_cost_percent / 100, cpu.max_wakeup_cost));
  const uint64_t start_step_count = WorkCounter::get_step_count();
  get_runtime().get_scheduler().run_turn(read_clock());
  max_turn_step_count_ =
      std::max(max_turn_step_count_, WorkCounter::get_step_count() - start_step_count);
  is_in_turn_ = false;
  is_running_ ? schedule_turn(get_runtime().get_time()) : release_memory();
}

void Process::log(Severity severity, std::string_view event, std::string_view message) {
  world_.get_trace().record({world_.get_time(), this, severity, event, message});
}

}  // namespace cirrus::simulator
