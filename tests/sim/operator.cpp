#include "tests/sim/operator.h"

namespace driftwell::sim {

Operator::Operator(World& world, Referee& referee) : world_(world), chance_(world.timeline.chance), referee_(referee) {
  world_.on_exit = [this](Host& host) {
    retire_removed();
    if (host.wanted) host.start();
  };
}

void Operator::found_pool() {
  constexpr Duration kPioneersLead = 10s;
  const Scenario& scenario = world_.scenario;
  const size_t founders = scenario.founding == Scenario::Founding::one_by_one ? 1 : scenario.members;
  MetadataRecord metadata_record{.promised = Epoch{1}};
  metadata_record.config.set_pool(kPoolId);
  metadata_record.config.set_epoch(metadata_record.promised.value);
  for (size_t i = 0; i < founders; ++i) *metadata_record.config.add_members()->mutable_server() = scenario.servers[i];
  if (scenario.founding == Scenario::Founding::with_run) {
    add_first_holds(metadata_record.config, *metadata_record.config.add_runs() = scenario.job.run);
  }
  for (size_t i = 0; i < founders; ++i) write_metadata_record(world_.hosts[i].disk, metadata_record);
  for (const SliceRecord& record : slices_of(scenario.job)) {
    Store(world_.hosts[record.info.slice % scenario.members].disk, scenario.store).write({record});
  }

  for (size_t i = 0; i < scenario.members; ++i) {
    Host& host = world_.hosts[i];
    host.wanted = true;
    const Duration lead = scenario.pioneers > 0 ? kPioneersLead : 0s;
    world_.timeline.after(i < scenario.pioneers ? 0s : lead + chance_.skewed(0ms, scenario.start_up),
                          [&host] { host.start(); });
  }
  if (scenario.founding != Scenario::Founding::with_run) {
    world_.timeline.after(scenario.submit_after, [this] { insist_on_run(); });
  }
}

// Each slice goes to one server only: the pool must make the second copy before it shows step 0.
std::vector<SliceRecord> Operator::slices_of(const Job& job) {
  if (!job.uploaded()) return {};
  std::set<Key> starts{Key{}};
  for (uint64_t cuts = chance_.below(2 * world_.scenario.members); cuts > 0; --cuts) {
    const Particle mark = job.initial.get(chance_.below(job.initial.size()));
    starts.insert(key_of(mark.position, mark.id));
  }
  const Cuts cuts({starts.begin(), starts.end()});
  std::vector<Particles> slices(starts.size());
  for (const auto stray : cuts.strays(job.initial, SIZE_MAX))
    slices[stray.range].push_back(job.initial.get(stray.index));
  std::vector<SliceRecord> records;
  for (SliceId id = 0; id < slices.size(); ++id) {
    const SliceInfo info{id, {job.run.id(), {}, {}}, cuts.starts()[id], tally(slices[id]), bounds(slices[id])};
    records.push_back({info, std::nullopt, share(pack(slices[id]))});
  }
  return records;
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
  if (referee_.shown() > 0 || replacing_) return;
  pb::Command command;
  *command.mutable_submit()->mutable_run() = world_.scenario.job.run;
  ask(command);
  world_.timeline.after(1s, [this] { insist_on_run(); });
}

void Operator::replace_run() {
  const std::optional<Job>& sequel = world_.scenario.sequel;
  if (!sequel || replacing_ || removed_ || referee_.shown() == 0 || !referee_.all_repaired()) return;
  replacing_ = true;
  to_upload_ = slices_of(*sequel);
  if (sequel->uploaded()) referee_.note_upload();
  insist_on_sequel();
}

void Operator::insist_on_sequel() {
  const Job& sequel = *world_.scenario.sequel;
  if (&referee_.job() == &sequel) return;
  world_.timeline.after(500ms, [this] { insist_on_sequel(); });
  pb::Command command;
  if (!to_upload_.empty()) {
    command.set_expect_run(sequel.run.id());
    return ask(command, [this] { upload_sequel(); });
  }
  command.set_run(world_.scenario.job.run.id());
  command.set_set_state(pb::Run::STOPPED);
  ask(command, [this, &sequel] {
    pb::Command submit;
    *submit.mutable_submit()->mutable_run() = sequel.run;
    submit.mutable_submit()->set_replace(true);
    ask(submit);
  });
}

void Operator::upload_sequel() {
  std::erase_if(to_upload_, [&](const SliceRecord& record) {
    Host& host = world_.hosts[chance_.below(world_.hosts.size())];
    const auto view = host.view();
    const auto is_its_upload = [&](const pb::Hold& hold) {
      return hold.reason() == pb::Hold::UPLOAD && hold.run() == record.info.version.run;
    };
    return view && view->caught_up && std::ranges::any_of(view->config->retention().holds(), is_its_upload) &&
           host.upload(record);
  });
}

void Operator::meddle() {
  Host& host = world_.hosts[chance_.below(world_.hosts.size())];
  pb::Command command;
  switch (chance_.below(9)) {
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
    case 6:
    case 7:
      return replace_run();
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
  world_.timeline.count("operator", "(operator) pins a step");
  command.mutable_pin()->set_owner("researcher");
  command.mutable_pin()->set_step(step.value);
  command.mutable_pin()->set_seconds(kLength.count());
  ask(command, [this, step, began_in_sequel = &referee_.job() != &world_.scenario.job,
                until = world_.timeline.now() + kByTheFastestClock] {
    if (!replacing_ || began_in_sequel) referee_.note_pin(step, until);
  });
}

void Operator::leave_note() {
  pb::Command command;
  command.mutable_note()->set_key(fmt::format("note {}", notes_left_++));
  command.mutable_note()->set_value("kept");
  ask(command, [this, key = command.note().key()] { confirmed_notes_.insert(key); });
}

bool Operator::has_notes(const pb::ClusterConfig& config) const {
  return std::ranges::all_of(confirmed_notes_, [&](const std::string& key) { return config.notes().contains(key); });
}

void Operator::check_notes(const pb::ClusterConfig& config) const {
  for (const std::string& key : confirmed_notes_)
    require(config.notes().contains(key), "{} was confirmed, and is lost", key);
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
  if (removed_ || replacing_ || !referee_.is_member(host) || machines.size() < 3 || !referee_.all_repaired() ||
      referee_.shown() == 0)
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
  const bool paused = active_run(referee_.config()).state() != pb::Run::RUNNING;
  if (replacing_ && &referee_.job() == &world_.scenario.job) return false;
  if (paused) set_state(pb::Run::RUNNING);
  retire_removed();
  if (removed_ && !removed_->wanted && referee_.is_member(*removed_)) {
    // It was enrolled again just as it was switched off, so the pool may rightly wait for it.
    removed_->wanted = true;
    removed_->start();
  }
  const bool lingers = removed_ && removed_->wanted;
  if (lingers) ask_removal(*removed_);
  return !paused && !lingers;
}

}  // namespace driftwell::sim
