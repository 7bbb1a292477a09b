// Queries any server while the faults go on, through the product's query engine, and checks the third promise: an
// answer holds exactly the particles of one committed step. It also checks that `latest` never goes backward.
#pragma once

#include <map>

#include "tests/sim/host.h"

namespace driftwell::sim {

class Referee;

class Researchers {
 public:
  Researchers(World& world, const Referee& referee, uint64_t seed) : world_(world), referee_(referee), chance_(seed) {}

  // Queries come now and then from here on.
  void start();
  // In a pool that has healed, each of these servers must answer about its latest step.
  void require_answers(const std::vector<Host*>& hosts);
  // Asks one server, which must be responsive.
  void ask_latest(Host& host);

 private:
  void ask_step(Host& host, const StepKey& step);
  void ask_halves(Host& host, const StepMaps& maps, const Tally& committed, const Particles& whole);
  void ask_ids(Host& host, const StepMaps& maps, const Particles& whole);
  // `done` runs only if the scan succeeds.
  void pick(Host& host, const StepMaps& maps, const pb::Selection& selection, std::function<void(Particles)> done);

  World& world_;
  const Referee& referee_;
  Chance chance_;
  std::map<RunId, Step> latest_given_;
  std::map<ServerId, uint64_t> answers_;  // How many whole steps each server has given.
};

}  // namespace driftwell::sim
