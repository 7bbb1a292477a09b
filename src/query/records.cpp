#include "query/records.h"

#include "store/wire.h"

namespace driftwell {
namespace {

template <class Map>
Json sorted(const Map& map) {
  return std::map(map.begin(), map.end());
}

Json costs_json(const pb::Costs& costs) {
  return {{"seconds", sorted(costs.seconds())},       {"bytes", sorted(costs.bytes())},
          {"slowest_busy_s", costs.slowest_busy_s()}, {"busiest_bytes", costs.busiest_bytes()},
          {"most_peers", costs.most_peers()},         {"migrants", costs.migrants()},
          {"most_particles", costs.most_particles()}, {"leader_messages", costs.leader_messages()}};
}

}  // namespace

double time_of(const pb::Run& run, Step step) {
  return run.start_time() + static_cast<double>(step.value - run.start_time_step()) * run.physics().dt();
}

Units units_of(const pb::Run& run) {
  const auto label = run.labels().find(Units::kLabel);
  return Units::decode(label == run.labels().end() ? "" : label->second);
}

bool has_diagnostics(const pb::Commit& commit) { return commit.step() > 0 && commit.momentum_size() == 3; }

Json commit_json(const pb::Commit& commit, double time) {
  Json json{{"step", commit.step()},
            {"time", time},
            {"n", commit.tally().count()},
            {"digest", from_wire(commit.tally()).state.hex()},
            {"identity", fmt::format("{:016x}", commit.tally().identity())}};
  if (has_diagnostics(commit)) {
    json.update({{"energy", commit.kinetic() + commit.potential()},
                 {"kinetic", commit.kinetic()},
                 {"potential", commit.potential()},
                 {"momentum", commit.momentum()},
                 {"angular_momentum", commit.angular_momentum()},
                 {"advised_dt", commit.advised_dt()},
                 {"interval_s", commit.interval_s()}});
  }
  if (commit.epoch() > 0) json["epoch"] = commit.epoch();
  if (commit.step() > 0 && commit.has_costs()) json["costs"] = costs_json(commit.costs());
  return json;
}

Json commit_json(const pb::Run& run, const pb::Commit& commit) {
  return commit_json(commit, time_of(run, Step{commit.step()}));
}

}  // namespace driftwell
