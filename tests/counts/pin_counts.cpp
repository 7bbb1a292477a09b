// Does one of the leader's or the stores' chores for a run with many pins, so that pin_counts.py can count its
// instructions. Usage: pin_counts CHORE PINS
#include <functional>
#include <map>
#include <string>

#include "cluster/repair/lost_steps.h"
#include "cluster/repair/repair_goals.h"
#include "cluster/repair/replay_source.h"
#include "cluster/retention/pins.h"
#include "cluster/retention/retention_policy.h"
#include "dynamics/model.h"
#include "store/wire.h"

using namespace driftwell;

namespace {

constexpr RunId kRun = 1;

// The run goes on, and keeps every other step. So half of the pins take room. Each token has 32 of them.
struct Pool {
  explicit Pool(uint64_t pins) : last(pins + 100) {
    pb::Run& run = *config.add_runs();
    run.set_id(kRun);
    run.set_keep_every(2);
    *run.mutable_physics() = to_wire(Model::parse(with_newest_version("plummer:n=100"))->physics());
    open_slots(config, run);
    for (uint64_t step = 0; step <= last; ++step) {
      pb::Commit commit;
      commit.set_step(step);
      commit.set_interval_s(1);
      commit.mutable_tally()->set_count(100);
      histories[kRun].add(commit);
    }
    for (uint64_t step = 1; step <= pins; ++step) {
      pb::Hold& pin = *config.mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, kRun, {step}, 2);
      pin.set_owner(std::to_string(step / 32));
      pin.set_expires_ms(3'600'000);
    }
  }

  RetentionInputs inputs() const {
    return {config, histories, timing, 1000, {.usable_bytes = uint64_t{1} << 40}, {last - 45}, Step{last}};
  }

  const uint64_t last;
  pb::ClusterConfig config;
  Histories histories;
  Timing timing;
};

void review(Pool& pool) { review_holds(*pool.config.mutable_retention(), pool.inputs()); }

// Readers stay on a third as many steps as are pinned.
void visits(Pool& pool) {
  for (uint64_t step = 0; step < pool.last / 3; ++step) {
    pb::Hold& owed = *pool.config.mutable_retention()->add_owed() = hold_on_step(pb::Hold::PIN, kRun, {step}, 0);
    owed.set_charged_to("ada");
    owed.set_expires_ms(60'000);
  }
  review(pool);
}

// Every pinned step is lost.
void losses(Pool& pool) {
  LossSurvey survey;
  for (uint64_t step = 1; step <= pool.last - 100; ++step) survey.missing.insert({kRun, {step}});
  RetentionInputs inputs = pool.inputs();
  inputs.unreadable = std::make_shared<const std::set<RunStep>>(survey.missing);
  const Amend amend = [&]() -> pb::ClusterConfig& { return pool.config; };
  DW_CHECK(review_lost_steps(amend, inputs, survey).unreadable_steps == survey.missing.size());
}

void pin(Pool& pool) {
  pb::Command::Pin pin;
  pin.set_step(pool.last);
  pin.set_seconds(60);
  pin.set_owner("ada");
  DW_CHECK(add_pin(*pool.config.mutable_retention(), pool.inputs(), pool.config.runs(0), pin).empty());
}

void repair(Pool& pool) { DW_CHECK(steps_to_repair(pool.inputs(), {}).size() >= pool.last - 100); }

void replay(Pool& pool) { DW_CHECK(route_to(pool.inputs(), pool.config.runs(0), {7}, Sources::any)->length() == 0); }

void store(Pool& pool) {
  slots_of(*pool.config.mutable_retention(), pool.config.runs(0)).set_oldest_recent(pool.last);
  const Retention retention = store_retention(pool.config, {kRun, {pool.last}});
  for (uint64_t step = 0; step <= pool.last - 100; ++step) DW_CHECK(retention.holds(kRun, {step}));
}

}  // namespace

// Only what this calls is counted.
extern "C" [[gnu::noinline]] void counted_chore(const std::function<void(Pool&)>* chore, Pool* pool) {
  (*chore)(*pool);
}

int main(int count, char** words) {
  const std::map<std::string, std::function<void(Pool&)>> chores{
      {"review", review}, {"visits", visits}, {"losses", losses}, {"pin", pin},
      {"repair", repair}, {"replay", replay}, {"store", store}};
  DW_CHECK(count == 3);
  Pool pool(std::stoull(words[2]));
  counted_chore(&chores.at(words[1]), &pool);
}
