#include "tests/sim/operator.h"

namespace driftwell::sim {

Operator::Operator(World& world, Referee& referee) : world_(world), chance_(world.timeline.chance), referee_(referee) {
  world_.on_exit = [this](Host& host) {
    retire_removed();
    if (host.wanted) host.start();
  };
}

void Operator::found_pool() {
  const Scenario& scenario = world_.scenario;
  const size_t founders = scenario.founding == Scenario::Founding::one_by_one ? 1 : scenario.members;
  Testimony testimony{.promised = Epoch{1}};
  testimony.charter.set_pool(kPoolId);
  testimony.charter.set_epoch(testimony.promised.value);
  for (size_t i = 0; i < founders; ++i) *testimony.charter.add_members()->mutable_server() = scenario.servers[i];
  if (scenario.founding == Scenario::Founding::with_run) *testimony.charter.mutable_run() = scenario.run;
  for (size_t i = 0; i < founders; ++i) write_testimony(world_.hosts[i].disk, testimony);
  if (scenario.run.model().empty()) store_initial_conditions();

  for (size_t i = 0; i < scenario.members; ++i) {
    Host& host = world_.hosts[i];
    host.wanted = true;
    world_.timeline.after(chance_.skewed(0ms, 500ms), [&host] { host.start(); });
  }
  if (scenario.founding != Scenario::Founding::with_run) insist_on_run();
}

// Each slice goes to one server only: the pool must make the second copy before it shows step 0.
void Operator::store_initial_conditions() {
  const Scenario& scenario = world_.scenario;
  std::set<Key> starts{Key{}};
  for (uint64_t cuts = chance_.below(2 * scenario.members); cuts > 0; --cuts) {
    const Particle mark = scenario.initial.get(chance_.below(scenario.initial.size()));
    starts.insert(key_of(mark.position, mark.id));
  }
  const Cuts cuts({starts.begin(), starts.end()});
  std::vector<Particles> slices(starts.size());
  for (const auto stray : cuts.strays(scenario.initial, SIZE_MAX))
    slices[stray.range].push_back(scenario.initial.get(stray.index));
  for (SliceId slice = 0; slice < slices.size(); ++slice) {
    const SliceInfo info{
        slice, {scenario.run.id(), {}, {}}, cuts.starts()[slice], tally(slices[slice]), bounds(slices[slice])};
    Store(world_.hosts[slice % scenario.members].disk, scenario.store)
        .write({{info, std::nullopt, share(pack(slices[slice]))}});
  }
}

void Operator::ask(const pb::Command& command, Task on_done) {
  std::vector<Host*> reachable;
  for (Host& host : world_.hosts) {
    if (host.responsive()) reachable.push_back(&host);
  }
  if (reachable.empty()) return;
  chance_.among(reachable)->command(command, [this, on_done = std::move(on_done)](const pb::Reply& reply) {
    world_.timeline.count("operator", "(sim) command " + pb::Reply::Outcome_Name(reply.outcome()));
    if (!reply.message().empty()) world_.timeline.trace("operator: is told that {}", reply.message());
    if (reply.outcome() == pb::Reply::DONE) on_done();
  });
}

void Operator::insist_on_run() {
  if (referee_.shown() > 0) return;
  pb::Command command;
  *command.mutable_submit()->mutable_run() = world_.scenario.run;
  ask(command);
  world_.timeline.after(1s, [this] { insist_on_run(); });
}

void Operator::meddle() {
  Host& host = world_.hosts[chance_.below(world_.hosts.size())];
  pb::Command command;
  switch (chance_.below(7)) {
    case 0:
      return pin();
    case 1:
      return leave_note();
    case 2:
      set_state(pb::Run::PAUSED);
      return world_.timeline.after(chance_.skewed(1ms, 3s), [this] { set_state(pb::Run::RUNNING); });
    case 3:
      command.set_drain(host.name());
      return ask(command);
    case 4:
      return remove(host);
    case 5:
      command.set_status(true);
      return ask(command);
    default:
      Host& spare = world_.hosts[chance_.between(world_.scenario.members, world_.hosts.size() - 1)];
      if (&spare == removed_ || spare.wanted) return;
      world_.timeline.count(spare.name(), "(operator) starts a new server");
      spare.wanted = true;
      spare.start();
  }
}

void Operator::pin() {
  constexpr auto kLength = 8s, kByTheFastestClock = 6s;
  if (referee_.shown() == 0) return;
  const Step step{chance_.between(referee_.shown() - std::min<uint64_t>(referee_.shown(), 8), referee_.shown() - 1)};
  pb::Command command;
  command.mutable_pin()->set_step(step.value);
  command.mutable_pin()->set_seconds(kLength.count());
  ask(command, [this, step, until = world_.timeline.now() + kByTheFastestClock] { referee_.note_pin(step, until); });
}

void Operator::leave_note() {
  pb::Command command;
  command.mutable_note()->set_key(fmt::format("note {}", notes_left_++));
  command.mutable_note()->set_value("kept");
  ask(command, [this, key = command.note().key()] { confirmed_notes_.insert(key); });
}

void Operator::check_notes(const pb::Charter& charter) const {
  for (const std::string& key : confirmed_notes_)
    require(charter.notes().contains(key), "{} was confirmed, and is lost", key);
}

void Operator::set_state(pb::Run::State state) {
  pb::Command command;
  command.set_set_state(state);
  ask(command);
}

// One server at most, from a pool that can spare it, and only while no disk is damaged.
void Operator::remove(Host& host) {
  std::set<std::string> machines;
  for (const Host& other : world_.hosts) {
    if (&other != &host && referee_.is_member(other)) machines.insert(other.server.machine());
  }
  if (removed_ || !referee_.is_member(host) || machines.size() < 3 || !referee_.all_repaired() || referee_.shown() == 0)
    return;
  world_.timeline.count(host.name(), "(operator) removes a server");
  removed_ = &host;
  referee_.note_removal(host);
  ask_removal(host);
}

void Operator::ask_removal(const Host& host) {
  pb::Command command;
  command.set_remove(host.name());
  ask(command);
}

// A removed server that went on running would be enrolled again, as a new one.
void Operator::retire_removed() {
  if (!removed_ || !removed_->wanted || referee_.is_member(*removed_)) return;
  removed_->wanted = false;
  removed_->crash();
}

bool Operator::satisfied() {
  const bool paused = referee_.charter().run().state() == pb::Run::PAUSED;
  if (paused) set_state(pb::Run::RUNNING);
  retire_removed();
  const bool lingers = removed_ && removed_->wanted;
  if (lingers) ask_removal(*removed_);
  return !paused && !lingers;
}

}  // namespace driftwell::sim
