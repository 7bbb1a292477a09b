#include "tests/sim/drill.h"

#include <algorithm>
#include <cstring>

namespace driftwell::sim {
namespace {

constexpr Duration kLongAbsence = 12s;
constexpr Duration kTimeToRejoin = 25s;
constexpr Duration kTimeToStart = 150s;

uint64_t epochs_opened(const Timeline& timeline) {
  const auto found = timeline.counts().find("epoch opened");
  return found == timeline.counts().end() ? 0 : found->second;
}

}  // namespace

Drill::Drill(World& world, Referee& referee, bool report)
    : world_(world), timeline_(world.timeline), referee_(referee), report_(report) {}

void Drill::run(const std::string& only) {
  std::vector<Fault> faults{{"a worker hangs", &Drill::pause_worker},
                            {"a worker crashes", &Drill::crash_worker},
                            {"a relay loses power", &Drill::cut_relays_power},
                            {"the leader loses power", &Drill::cut_leaders_power},
                            {"the leader crashes", &Drill::crash_leader},
                            {"a relay's lab is cut off", &Drill::cut_off_relays_lab},
                            {"the leader's lab is cut off", &Drill::cut_off_leaders_lab},
                            {"a lab is mute", &Drill::mute_lab},
                            {"a lab is deaf", &Drill::deafen_lab},
                            {"a lab loses packets", &Drill::make_lab_lossy},
                            {"the leader's lab loses packets", &Drill::make_leaders_lab_lossy},
                            {"a voter's link is dead", &Drill::cut_link_to_voter},
                            {"a relay's link is dead", &Drill::cut_link_to_relay},
                            {"a three-way split", &Drill::split_three_ways, 5s, true},
                            {"a hang as an epoch opens", &Drill::hang_as_epoch_opens},
                            {"a disk lost in a prepare round", &Drill::lose_disk_in_prepare}};
  if (world_.hosts.size() > net::kMaxSingleGroup) {
    faults.push_back({"a lab fades away", &Drill::cut_off_other_lab_gradually});
    faults.push_back({"the leader's lab fades away", &Drill::cut_off_leaders_lab_gradually});
  }
  std::erase_if(faults, [&](const Fault& fault) { return !std::strstr(fault.name, only.c_str()); });
  require(!faults.empty(), "no fault has '{}' in its name", only);
  sample_loads();
  start_up();
  for (; !faults.empty(); faults.pop_back()) {
    std::swap(faults.back(), faults[timeline_.chance.below(faults.size())]);
    suffer(faults.back());
  }
  require(misses_.empty(), "the drill missed its bounds:{}", misses_);
  for (const char* path : {"epoch opened from hot slices", "forecast kept across epochs"}) {
    require(!only.empty() || timeline_.counts().contains(path), "no recovery took the path '{}'", path);
  }
}

void Drill::start_up() {
  constexpr uint64_t kTimedSteps = 6;
  await("start", kTimeToStart, [&] { return all_at_work(); });
  const Instant started = timeline_.now();
  const auto await_steps = [&] {
    const uint64_t goal = referee_.shown() + kTimedSteps;
    require(timeline_.run(kTimeToStart, [&] { return referee_.shown() >= goal; }), "a calm pool is stuck");
    return std::pair(timeline_.now(), referee_.shown());
  };
  const auto [begin, first] = await_steps();
  const auto [end, last] = await_steps();
  step_ = (end - begin) / (last - first);
  conclude("start",
           fmt::format("all at work after {:.1f} s, and a step takes {:.2f} s", seconds(started), seconds(step_)));
}

void Drill::suffer(const Fault& fault) {
  timeline_.run(timeline_.chance.between(0s, 3s));
  timeline_.trace("drill: {}", fault.name);
  const uint64_t before = referee_.shown();
  absence_ = timeline_.chance.happens(0.7) ? kLongAbsence : timeline_.chance.between(1s, 5s);
  (this->*fault.strike)();
  timeline_.run(absence_);
  const Instant healed = timeline_.now();
  const double steps_lost = seconds(absence_) / seconds(step_) - static_cast<double>(referee_.shown() - before);
  const uint64_t goal = referee_.shown() + 1;
  await(fmt::format("recover when {}", fault.name), kTimeToRejoin,
        [&] { return all_at_work() && referee_.shown() >= goal; });

  require(!yet_to_strike_, "the drill failed to stage {}", fault.name);

  const Duration delay = referee_.longest_gap(before) - 2 * step_ - (fault.stops_the_pool ? absence_ : 0s);
  if (delay > fault.longest_delay) misses_ += fmt::format(" {}: two steps and {:.1f} s;", fault.name, seconds(delay));
  const auto whole_s = std::max<int64_t>(std::chrono::ceil<std::chrono::seconds>(delay).count(), 0);
  timeline_.count("drill", fmt::format("(gap) {}: two steps and up to {} s", fault.name, whole_s));
  conclude(fault.name, fmt::format("gap {:.1f} s (two steps {:+.1f}), {:.1f} steps lost, all back after {:.1f} s{}",
                                   seconds(delay + 2 * step_), seconds(delay), steps_lost,
                                   seconds(timeline_.now() - healed), std::exchange(detail_, {})));
}

void Drill::conclude(const std::string& name, const std::string& figures) {
  if (peers_.value > kMaxPeers) misses_ += fmt::format(" {}: {} had {} peers;", name, peers_.server, peers_.value);
  if (report_) {
    fmt::print("{:31} {}; {} epochs; most peers {} ({}), the leader's {}; most packets a second {} ({})\n", name,
               figures, epochs_opened(timeline_) - epochs_before_, peers_.value, peers_.server, leaders_peers_,
               packets_.value, packets_.server);
  }
  peers_ = packets_ = {};
  leaders_peers_ = 0;
  epochs_before_ = epochs_opened(timeline_);
}

void Drill::await(const std::string& what, Duration limit, const std::function<bool()>& done) {
  for (const Instant end = timeline_.now() + limit; !done(); timeline_.run(250ms)) {
    require(timeline_.now() < end, "the pool does not {}", what);
  }
}

void Drill::sample_loads() {
  timeline_.after(1s, [this] { sample_loads(); });
  const std::shared_ptr<const PoolView> view = leaders_view();
  for (const auto& [server, load] : world_.fabric.contacts->take_loads()) {
    if (load.peers > peers_.value) peers_ = {load.peers, host(server).name()};
    if (load.packets > packets_.value) packets_ = {load.packets, host(server).name()};
    if (view && view->leader == server) leaders_peers_ = std::max(leaders_peers_, load.peers);
  }
}

Host& Drill::host(ServerId id) const {
  return *std::find_if(world_.hosts.begin(), world_.hosts.end(), [&](const Host& each) { return each.id == id; });
}

std::shared_ptr<const PoolView> Drill::leaders_view() const {
  std::shared_ptr<const PoolView> newest;
  for (const Host& each : world_.hosts) {
    const std::shared_ptr<const PoolView> view = each.view();
    if (view && view->leader == each.id && (!newest || view->history().end() > newest->history().end())) newest = view;
  }
  return newest;
}

bool Drill::all_at_work() const {
  const std::shared_ptr<const PoolView> led = leaders_view();
  return led && led->plan->parents.size() == world_.hosts.size() &&
         std::all_of(world_.hosts.begin(), world_.hosts.end(), [&](const Host& each) {
           const std::shared_ptr<const PoolView> view = each.view();
           return view && view->caught_up && view->leader == led->leader && !view->history().empty();
         });
}

}  // namespace driftwell::sim
