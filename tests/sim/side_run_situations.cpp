#include "tests/sim/side_run_situations.h"

#include <algorithm>

#include "proto/cluster.pb.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

class LoneSideRun : Actors {
 public:
  explicit LoneSideRun(const Actors& actors) : Actors(actors) {
    const RunRecord& active = *referee.runs().begin();
    require(world.timeline.run(150s, [&] { return active.end() >= 8; }), "the pool does not advance");
    for (Host& host : world.hosts) host.charge_side_jobs();
    admin.focus_on(nullptr);
    run_ = &admin.add_branch(active, 0, 1);
    admin.submit(*run_);
    admin.set_state(active.id(), pb::Run::PAUSED);
    time_for(40);
  }

  Duration time_for(uint64_t steps) {
    const Instant since = world.timeline.now();
    require(world.timeline.run(600s, [&, goal = run_->end() + steps] { return run_->end() >= goal; }),
            "a side run stands still");
    return world.timeline.now() - since;
  }

  Duration median_of(size_t steps) {
    std::vector<Duration> times(steps);
    std::ranges::generate(times, [this] { return time_for(1); });
    std::ranges::sort(times);
    return times[steps / 2];
  }

  Host& leader() {
    const auto leads = [](const Host& host) { return host.up() && host.view()->leader == host.id; };
    require(world.timeline.run(150s, [&] { return std::ranges::any_of(world.hosts, leads); }), "nobody leads");
    return *std::ranges::find_if(world.hosts, leads);
  }

  Host& follower_in_another_lab() {
    const std::string lab = leader().server.lab();
    return *std::ranges::find_if(world.hosts, [&](const Host& host) { return host.server.lab() != lab; });
  }

  // Only a slice's owner sends its records.
  Host& follower_with_the_largest_slice() {
    std::pair<uint64_t, ServerId> largest;
    const auto listen = world.fabric.tap;
    world.fabric.tap = [&, leader = leader().id](ServerId from, ServerId to, Lane lane, Packet& packet) {
      if (listen) listen(from, to, lane, packet);
      const auto message = parse<pb::Message>(parse<pb::Frame>(packet.head).channel().head());
      if (from != leader) largest = std::max(largest, {message.record().info().tally().count(), from});
    };
    world.timeline.run(1s);
    world.fabric.tap = listen;
    require(largest.first > 0, "no follower has particles");
    return *std::ranges::find(world.hosts, largest.second, &Host::id);
  }

 private:
  RunRecord* run_ = nullptr;
};

void slow_down(Host& host, int factor) {
  host.slow_down(Queue::compute, factor);
  for (size_t index = 0; index < kSideQueues; ++index) host.slow_down(side_queue(index), factor);
}

}  // namespace

void lag_a_lab_under_a_side_run(const Actors& actors) {
  World& world = actors.world;
  LoneSideRun run(actors);
  const Duration calm = run.median_of(20);
  const Host& leader = run.leader();
  const std::string lab = run.follower_in_another_lab().server.lab();
  world.fabric.set_lag(lab, 300ms);
  const auto is_placed_rightly = [&](const Host& host) {
    const std::shared_ptr<const Plan> plan = leader.view()->plan;
    return plan && plan->parents.contains(host.id) == (host.wanted && host.server.lab() != lab);
  };
  require(world.timeline.run(20s, [&] { return std::ranges::all_of(world.hosts, is_placed_rightly); }),
          "a lab with slow links is not left out");
  // The lab is tried again now and then, which slows a few steps.
  const Duration after = run.median_of(60);
  require(after < 2 * calm, "a step takes {:.2f} s, and took {:.2f} s before", seconds(after), seconds(calm));
}

// A simulated job takes as long without particles, so the pace cannot show what the relief gains.
void slow_a_worker_under_a_side_run(const Actors& actors) {
  Timeline& timeline = actors.world.timeline;
  LoneSideRun run(actors);
  const auto is_taken = [&] { return timeline.counts().contains("step taken from a straggler"); };
  require(!is_taken(), "a sound server is taken for a straggler");
  const Duration calm = run.time_for(10);
  Host& host = run.follower_with_the_largest_slice();
  slow_down(host, 200);
  require(timeline.run(2 * calm + 5s, is_taken), "a straggler keeps its step");
  run.time_for(3);
  slow_down(host, 1);
}

void slow_the_leader_under_a_side_run(const Actors& actors) {
  LoneSideRun run(actors);
  Host& host = run.leader();
  slow_down(host, 20);
  run.time_for(40);
  require(run.leader().id != host.id, "a very slow leader does not step down");
  slow_down(host, 1);
}

}  // namespace driftwell::sim
