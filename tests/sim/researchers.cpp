#include "tests/sim/researchers.h"

#include "store/wire.h"
#include "tests/sim/referee.h"

namespace driftwell::sim {

void Researchers::start() {
  world_.timeline.after(chance_.skewed(0ms, 3s), [this] { start(); });
  Host& host = world_.hosts[chance_.below(world_.hosts.size())];
  const auto view = host.view();
  if (!host.responsive() || view->history().empty()) return;
  if (chance_.happens(0.6)) return ask_latest(host);
  // It may be a step that is no longer stored, or one that is stored but not committed.
  const uint64_t end = view->history().end().value + 2;
  const Step step{end - 1 - chance_.below(chance_.happens(0.5) ? end : std::min<uint64_t>(end, 6))};
  ask_step(host, {view->for_step(step).run().id(), step});
}

void Researchers::require_answers(const std::vector<Host*>& hosts) {
  constexpr int kAttempts = 30;
  for (Host* host : hosts) {
    const uint64_t before = answers_[host->id];
    const auto has_answered = [&] { return answers_[host->id] > before; };
    for (int attempt = 0; attempt < kAttempts && !has_answered(); ++attempt) {
      if (host->responsive()) ask_latest(*host);
      world_.timeline.run(5s, has_answered);
    }
    require(has_answered(), "{} answers no query after everything healed", host->name());
  }
}

void Researchers::ask_latest(Host& host) {
  // A submitter's run is never the default, so it is named if the operator has none that has begun.
  const auto view = host.view();
  const auto has_begun = [&](const pb::Run& each) {
    return !each.hidden() && !each.submitter().empty() && !history_of(view->histories, each.id()).empty();
  };
  const auto own = std::ranges::find_if(view->config->runs(), has_begun);
  const RunId run = view->history().empty() && own != view->config->runs().end() ? own->id() : view->run().id();
  host.queries().latest(run, [this, &host, run, owed = latest_given_[run]](const QueryOutcome<Step>& outcome) {
    const Step* step = std::get_if<Step>(&outcome);
    if (step == nullptr) return world_.timeline.count(host.name(), "(query) no latest step");
    // Like the referee's own check of the order of steps, this holds only while the damage is within the promises.
    require(*step >= owed || !referee_.promises_apply(), "{} gives step {} as the latest, after step {} was given",
            host.name(), step->value, owed.value);
    latest_given_[run] = std::max(latest_given_[run], *step);
    ask_step(host, {run, *step});
  });
}

// The referee has checked every commit that a server shows against the reference.
void Researchers::ask_step(Host& host, const StepKey& step) {
  host.queries().locate({step}, false, [this, &host, step](const QueryOutcome<StepMaps>& outcome) {
    const StepMaps* maps = std::get_if<StepMaps>(&outcome);
    if (maps == nullptr) return world_.timeline.count(host.name(), "(query) step not found");
    const auto view = host.view();
    const pb::Commit* commit = history_of(view->histories, step.run).find(step.step);
    require(commit != nullptr, "{} has found step {}, which it has not shown", host.name(), step.step.value);
    pick(host, *maps, {},
         [this, &host, step, maps = *maps, committed = from_wire(commit->tally())](const Particles& whole) {
           require(tally(whole) == committed, "{} gives {} particles that are not step {}", host.name(), whole.size(),
                   step.step.value);
           ++answers_[host.id];
           chance_.happens(0.5) ? ask_halves(host, maps, committed, whole) : ask_ids(host, maps, whole);
         });
  });
}

// Two boxes that meet at a particle must hold the whole step between them.
void Researchers::ask_halves(Host& host, const StepMaps& maps, const Tally& committed, const Particles& whole) {
  const pb::Run* run = find_run(*host.view()->config, maps[0]->version().run());
  if (run == nullptr) return;
  const auto axis = static_cast<int>(chance_.below(3));
  const double cut = from_wire(run->physics()).grid.position(axis, chance_.among(whole.position[axis]));
  pb::Selection below;
  below.mutable_box()->Resize(3, -INFINITY);
  below.mutable_box()->Resize(6, INFINITY);
  pb::Selection above = below;
  below.set_box(3 + axis, cut);
  above.set_box(axis, cut);
  pick(host, maps, below, [=, this, &host](const Particles& first) {
    pick(host, maps, above, [=, &host](Particles both) {
      both.append(first);
      require(tally(both) == committed, "two halves from {} are not step {}", host.name(), maps[0]->version().step());
    });
  });
}

void Researchers::ask_ids(Host& host, const StepMaps& maps, const Particles& whole) {
  pb::Selection selection;
  Particles expected;
  for (size_t index = chance_.below(whole.size()); index < whole.size(); index += 1 + chance_.below(whole.size())) {
    selection.add_ids(whole.id[index]);
    expected.push_back(whole.get(index));
  }
  pick(host, maps, selection, [=, &host](const Particles& found) {
    require(tally(found) == tally(expected), "{} gives wrong particles by ID in step {}", host.name(),
            maps[0]->version().step());
  });
}

void Researchers::pick(Host& host, const StepMaps& maps, const pb::Selection& selection,
                       std::function<void(Particles)> done) {
  ScanRequest request{.maps = maps, .parts = parts_touched(maps, selection)};
  *request.task.mutable_selection() = selection;
  request.task.mutable_pick()->set_max_per_part(UINT64_MAX);
  request.task.set_urgency(chance_.happens(0.5) ? pb::QueryTask::SMALL : pb::QueryTask::WIDE);
  const auto take = [this, &host, done = std::move(done)](const QueryOutcome<pb::PartialResult>& outcome) {
    const auto* result = std::get_if<pb::PartialResult>(&outcome);
    world_.timeline.count(host.name(), result != nullptr ? "(query) answered" : "(query) scan failed");
    if (result == nullptr) return;
    Particles particles;
    for (const pb::PartialResult::Picked& picked : result->picked()) particles.append(unpack(picked.particles()));
    done(std::move(particles));
  };
  host.queries().scan(std::move(request), take).detach();
}

}  // namespace driftwell::sim
