#include "tests/sim/day/day.h"

#include <algorithm>

#include "cluster/consensus/succession.h"
#include "tests/sim/day/modelled_gravity.h"

namespace driftwell::sim {
namespace {

constexpr size_t kParticlesPerServer = 256;
constexpr double kBareStepS = 180e-9;  // For each particle.
constexpr double kUsualFaultEveryS = 35;
constexpr Duration kLongestHandoverOfAGuest = 18s;  // As in app/server.cpp.

// For each particle, as measured on one-core virtual machines.
constexpr double kGenerateS = 150e-9, kRewindS = 30e-9, kLoadS = 800e-9, kHotLoadS = 45e-9;
// Most of a load replays the changes since the last base, of which a young run has few. The rest is an estimate.
constexpr double kChangesInAUsualLog = 48, kLoadBaseS = 200e-9;

Options simulation_options(const DayOptions& options) {
  return {.servers = options.servers,
          .particles = kParticlesPerServer * options.servers,
          .real_particles_per_server = options.particles_per_server,
          .calm = true,
          .day = true};
}

double count_in(const Plan& plan, size_t slice) {
  const Key* end = slice + 1 < plan.slices.size() ? &plan.slices[slice + 1].from : nullptr;
  return modelled_world().count_between(plan.slices[slice].from, end);
}

}  // namespace

Day::Day(const DayOptions& options)
    : options_(options),
      simulation_options_(simulation_options(options)),
      world_(options.seed, simulation_options_),
      plan_(~options.seed),
      referee_(world_, simulation_options_),
      operator_(world_, referee_),
      timetable_(timeline_, options.print_steps) {
  ModelledWorld& model = modelled_world() = {.servers = options.servers,
                                             .force_cost = options.force_cost,
                                             .particle_weight = static_cast<double>(world_.scenario.particle_weight),
                                             .on_kick = std::bind_front(&Day::take_kick, this)};
  const Particles& particles = world_.scenario.job.initial;
  for (size_t i = 0; i < particles.size(); ++i)
    model.keys.push_back(key_of(particles.get(i).position, particles.id[i]));
  std::sort(model.keys.begin(), model.keys.end());

  for (Host& host : world_.hosts) give_a_core(host);
  world_.fabric.handling_time = [this](ServerId server, Lane lane, const Packet& packet) {
    return cores_.at(server)->carry(lane, modelled_size(lane, packet));
  };
  world_.on_start = [this, referee = world_.on_start](Host& host) {
    if (referee) referee(host);
    duties_[host.id].plans = 0;
  };
  world_.on_plan = std::bind_front(&Day::take_plan, this);
  world_.on_view = [this, referee = world_.on_view](Host& host, const PoolView& view) {
    host.core->upkeep.loop_s -= Core::measure([&] { referee(host, view); });
    timetable_.shown({referee_.shown()});
  };
}

void Day::give_a_core(Host& host) {
  host.core = std::make_unique<Core>(timeline_);
  host.core->has_old_scheduler = options_.old_scheduler;
  cores_[host.id] = host.core.get();
}

void Day::lend_a_guest() {
  pb::Server server = world_.scenario.servers[world_.hosts.size() % options_.servers];
  server.set_name(fmt::format("guest{}", world_.hosts.size() - options_.servers));
  server.set_address(server.name() + ":7400");
  server.set_machine(server.name());
  server.set_is_guest(true);
  Host& guest = *guests_.emplace_back(&world_.hosts.emplace_back(world_, server));
  give_a_core(guest);
  guest.start();
}

void Day::exchange_guests() {
  timeline_.after(times(options_.guest_every_s, 1s), [this] { exchange_guests(); });
  for (size_t i = 0; i < options_.guests_at_once; ++i) {
    fmt::print("{:8.1f} * {} gets SIGTERM, and another guest starts\n", seconds(now()), guests_.front()->name());
    guests_.front()->leave_within(kLongestHandoverOfAGuest);
    guests_.pop_front();
    lend_a_guest();
  }
}

size_t Day::play() {
  double mean_speed = options_.slow_from_start ? mix_speeds() : 1;
  if (options_.wander) wander();
  operator_.found_pool();
  for (size_t i = 0; i < options_.guests; ++i)
    timeline_.after(world_.scenario.start_up + 5s, [this] { lend_a_guest(); });
  timeline_.run(world_.scenario.submit_after);
  if (options_.pause_s > 0) timeline_.after(times(options_.pause_at_s, 1s), [this] { pause_once(); });
  if (options_.dead_links_at_s > 0) timeline_.after(times(options_.dead_links_at_s, 1s), [this] { cut_links(); });
  size_t uncaused = pass("From the submission", options_.healthy_s, mean_speed);
  uncaused += pass("In a calm pool", options_.calm_s, mean_speed);
  if (!options_.slow_from_start && !options_.even_speeds) mean_speed = mix_speeds();
  uncaused += pass("With mixed speeds", options_.slowdown_s, mean_speed);
  for (Host& host : world_.hosts) {
    if (!options_.no_queries) send_queries(host);
  }
  const Duration between_faults = times(options_.fault_every_s.value_or(kUsualFaultEveryS), 1s);
  if (between_faults > Duration{}) timeline_.after(plan_.between(Duration{}, between_faults), [this] { strike(); });
  if (options_.guest_every_s > 0 && options_.guests > 0)
    timeline_.after(times(options_.guest_every_s / 2, 1s), [this] { exchange_guests(); });
  return uncaused + pass("The working day", options_.day_s, mean_speed);
}

size_t Day::pass(const std::string& name, int span_s, double mean_speed) {
  if (span_s == 0) return 0;
  const Instant from = timeline_.now();
  const uint64_t first_step = referee_.shown();
  traffic_.forget();
  for (Host& host : world_.hosts) host.core->upkeep = {};
  timeline_.run(std::chrono::seconds(span_s));
  const double ideal_step_s = kBareStepS * static_cast<double>(options_.particles_per_server) / mean_speed;
  const size_t uncaused = timetable_.summarize(name, from, ideal_step_s);
  traffic_.summarize(referee_.shown() - first_step);
  print_upkeep(span_s);
  return uncaused;
}

void Day::print_upkeep(int span_s) const {
  const auto print = [&](std::string_view who, const auto& rank) {
    const Core::Upkeep& upkeep = std::ranges::max_element(world_.hosts, {}, rank)->core->upkeep;
    fmt::print("  {:33} {:.1f}% of a core for packets; on this computer {:.1f}% in its loop and {:.1f}% for plans\n",
               who, 100 * upkeep.packets_s / span_s, 100 * upkeep.loop_s / span_s, 100 * upkeep.planning_s / span_s);
  };
  print("the server that led longest", [](const Host& host) { return host.core->upkeep.planning_s; });
  print("the one with most traffic", [](const Host& host) { return host.core->upkeep.packets_s; });
}

// The force pass charges for itself. This adds what it costs to get slices into memory.
void Day::take_plan(Host& host, const Version& version, const Plan& plan) {
  if (plan.slices.empty()) return;
  Duties& duties = duties_[host.id];
  const bool is_new_epoch = std::exchange(duties.epoch, version.epoch) != version.epoch;
  if (is_new_epoch) duties.steps.clear();
  const std::set<SliceId> backed_up = std::exchange(duties.backed_up, {});
  std::set<ServerId> owners;
  double owned = 0;
  double taken_over = 0;
  size_t stretches = 0;
  for (size_t i = 0; i < plan.slices.size(); ++i) {
    const SlicePlan& slice = plan.slices[i];
    if (i == 0 || slice.owner != plan.slices[i - 1].owner) {
      owners.insert(slice.owner);
      ++stretches;
    }
    if (std::ranges::count(slice.backups, host.id) > 0) duties.backed_up.insert(slice.id);
    if (slice.owner != host.id) continue;
    const double count = count_in(plan, i);
    owned += count;
    if (backed_up.contains(slice.id)) taken_over += count;
  }
  timetable_.planned(version, owners.size());
  if (!timetable_.is_start(version) && owners.contains(host.id)) {
    duties.steps.emplace_back(version, fmt::format("{:.1f}M particles and {} backups. The pool has {} stretches",
                                                   owned / 1e6, duties.backed_up.size(), stretches));
  }
  if (timetable_.is_start(version)) {
    host.core->spend(owned * (timetable_.end() == Step{} ? kGenerateS : kRewindS));
    host.core->hold(owned);
  }
  const double share_of_a_log = std::min(static_cast<double>(version.step.value) / kChangesInAUsualLog, 1.0);
  const double cold_load_s = options_.long_logs ? kLoadS : std::lerp(kLoadBaseS, kLoadS, share_of_a_log);
  host.core->spend((++duties.plans > kSlicesPerServer ? kHotLoadS : cold_load_s) * taken_over);
}

void Day::take_kick(ServerId server) {
  auto& steps = duties_.at(server).steps;
  if (steps.empty()) return;  // The job is left over from an earlier epoch.
  Host& host = *std::ranges::find(world_.hosts, server, &Host::id);
  if (server == to_pause_) {
    to_pause_ = 0;
    timeline_.after({}, [this, &host] { pause(host); });
  }
  host.core->on_job_end = [this, &host, step = steps.front()] {
    timetable_.computed(step.first, fmt::format("{}, of speed {:.2f} over {:.2f}, with {}", host.name(),
                                                host.core->speed, host.core->slowness, step.second));
  };
  steps.pop_front();
}

// Returns the mean speed.
double Day::mix_speeds() {
  std::vector<double> speeds;
  for (size_t i = 0; i < options_.servers; ++i) {
    const size_t percentile = (100 * i + 50) / options_.servers;
    speeds.push_back(percentile < 50 ? 1 : percentile < 80 ? 0.5 : percentile < 95 ? 0.4 : 0.1);
    std::swap(speeds.back(), speeds[plan_.below(speeds.size())]);
  }
  double sum = 0;
  for (size_t i = 0; i < speeds.size(); ++i) sum += world_.hosts[i].core->speed = speeds[i];
  fmt::print("{:8.1f} * Half the servers slow down\n", seconds(now()));
  return sum / static_cast<double>(speeds.size());
}

// journal/trials/parts-of-the-day.md has the fit.
void Day::wander() {
  for (Host& host : world_.hosts) {
    balance::HostLoad& load = host_loads_[host.id];
    load.advance({.wander = 0.095, .jitter = 0.072, .crowding = 0.162}, wander_random_);
    host.core->slowness = load.slowness();
  }
  timeline_.after(1500ms, [this] { wander(); });
}

// They come in bursts, and take 7% of a fast core.
void Day::send_queries(Host& host) {
  timeline_.after(timeline_.chance.between(0s, 15s), [this, &host] {
    host.core->answer_queries(host.core->speed * seconds(timeline_.chance.skewed(20ms, 2s)));
    send_queries(host);
  });
}

Host& Day::full_speed_follower() {
  const ServerId leader = world_.hosts.front().view()->leader;
  Host* host = nullptr;
  while (!host || host->id == leader || host->core->speed < 1) host = &world_.hosts[plan_.below(world_.hosts.size())];
  return *host;
}

Fabric::Cut Day::choose_dead_links() {
  Fabric::Cut cut;
  if (options_.dead_links == DeadLinks::backups) {
    const Host& host = full_speed_follower();
    const std::shared_ptr<const Plan> plan = host.view()->plan;
    cut.from = {host.id};
    for (const SlicePlan& slice : plan->slices) {
      if (slice.owner == host.id) cut.to.insert(slice.backups.begin(), slice.backups.end());
    }
    return cut;
  }
  const Host& leader = *std::ranges::find(world_.hosts, world_.hosts.front().view()->leader, &Host::id);
  const bool is_leaders = options_.worst_case && options_.dead_links == DeadLinks::fading_lab;
  for (size_t i = 0; i < world_.hosts.size(); ++i) {
    const Host& host = world_.hosts[i];
    if (options_.dead_links == DeadLinks::scattered) {
      if (i % 4 >= 2) (i % 4 == 2 ? cut.from : cut.to).insert(host.id);
    } else if (host.server.lab() == (is_leaders ? leader.server.lab() : "lab1")) {
      cut.from.insert(host.id);
    } else if (host.server.lab() == "lab2" || options_.dead_links == DeadLinks::fading_lab) {
      cut.to.insert(host.id);
    }
  }
  return cut;
}

void Day::cut_links() {
  const Fabric::Cut cut = choose_dead_links();
  fmt::print("{:8.1f} * {} servers lose their links to {}\n", seconds(now()), cut.from.size(), cut.to.size());
  timetable_.fault();
  for (const ServerId server : cut.to) {
    const auto cut_off = [this, from = cut.from, server] {
      world_.fabric.cut({from, {server}});
      world_.fabric.cut({{server}, from});
    };
    options_.dead_links == DeadLinks::fading_lab ? timeline_.after(plan_.between(0s, 4s), cut_off) : cut_off();
  }
}

Host& Day::costliest_follower() {
  const std::shared_ptr<const PoolView> view = world_.hosts.front().view();
  const auto host_of = [&](ServerId id) -> Host& { return *std::ranges::find(world_.hosts, id, &Host::id); };
  std::map<std::pair<ServerId, ServerId>, double> load_times;  // By owner and backup.
  for (size_t i = 0; i < view->plan->slices.size(); ++i) {
    const SlicePlan& slice = view->plan->slices[i];
    if (is_voter(*view->config, slice.owner) || slice.owner == view->leader || slice.backups.empty()) continue;
    const ServerId backup = slice.backups.front();
    load_times[{slice.owner, backup}] += count_in(*view->plan, i) / host_of(backup).core->speed;
  }
  return host_of(std::ranges::max_element(load_times, {}, [](const auto& entry) { return entry.second; })->first.first);
}

void Day::pause_once() {
  if (!options_.worst_case) return pause(full_speed_follower());
  to_pause_ = costliest_follower().id;
}

void Day::pause(Host& paused) {
  Host* host = &paused;
  fmt::print("{:8.1f} * {} is paused for {} s\n", seconds(now()), host->name(), options_.pause_s);
  timetable_.fault_without_excuse();
  host->pause();
  timeline_.after(times(options_.pause_s, 1s), [host] { host->resume(); });
}

void Day::strike() {
  constexpr int kSlowDisk = 40;  // A write then takes a third of a second on average.
  constexpr size_t kStoppingFaults = 3;
  const double every_s = options_.fault_every_s.value_or(kUsualFaultEveryS);
  timeline_.after(plan_.between(times(every_s / 2, 1s), times(1.5 * every_s, 1s)), [this] { strike(); });
  Host& host = world_.hosts[plan_.below(options_.servers)];
  if (!struck_.insert(host.id).second) return;
  const double speed = host.core->speed;
  const double slow_speed = std::min(speed, 0.1 + 0.4 * plan_.fraction());
  struct Fault {
    std::string name;
    Task begin;
    Task end;
  };
  const std::vector<Fault> faults{
      {"is paused", [&] { host.pause(); }, [&] { host.resume(); }},
      {"is killed", [&] { host.crash(); }, [&] { host.start(); }},
      {"loses power", [&] { host.cut_power(); }, [&] { host.start(); }},
      {fmt::format("slows to {:.2f}", slow_speed), [&] { host.core->speed = slow_speed; },
       [&host, speed] { host.core->speed = speed; }},
      {"has a slow disk", [&] { host.slow_down(Queue::store, kSlowDisk); }, [&] { host.slow_down(Queue::store, 1); }}};
  const Fault& fault = options_.fault_every_s ? faults[plan_.below(kStoppingFaults)] : plan_.among(faults);
  // About as many servers are away at any rate of faults.
  const Duration lasting = times(std::min(every_s / kUsualFaultEveryS, 1.0),
                                 &fault == faults.data() ? plan_.between(1s, 60s) : plan_.between(20s, 150s));
  fmt::print("{:8.1f} * {}, of speed {}, {} for {:.0f} s\n", seconds(now()), host.name(), speed, fault.name,
             seconds(lasting));
  timetable_.fault();
  fault.begin();
  timeline_.after(lasting, [this, id = host.id, end = fault.end] {
    end();
    struck_.erase(id);
  });
}

}  // namespace driftwell::sim
