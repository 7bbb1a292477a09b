#include "tests/sim/operator.h"

#include "cluster/catalog/enrolments.h"
#include "cluster/catalog/submitters.h"
#include "store/wire.h"

namespace driftwell::sim {

Operator::Operator(World& world, Referee& referee)
    : world_(world), chance_(world.timeline.chance), referee_(referee), runs_(referee.runs()) {
  world_.on_exit = [this](Host& host) {
    retire_removed();
    if (host.wanted) host.start();
  };
  if (world.scenario.retries) retries_.emplace(world, referee);
}

void Operator::found_pool() {
  constexpr Duration kPioneersLead = 10s;
  const Scenario& scenario = world_.scenario;
  const size_t founders = scenario.founding == Scenario::Founding::one_by_one ? 1 : scenario.members;
  MetadataRecord metadata_record{.promised = Epoch{1}};
  metadata_record.config.set_pool(kPoolId);
  metadata_record.config.set_epoch(metadata_record.promised.value);
  metadata_record.config.set_is_checked(true);
  for (const pb::Command::Note& note : {key_of_submitter("ada"), key_of_submitter("bob")})
    (*metadata_record.config.mutable_notes())[note.key()] = note.value();
  metadata_record.config.set_runs_submitted(14);  // So that a block of runs is soon complete (run_blocks.h).
  for (size_t i = 0; i < founders; ++i) {
    enrol(metadata_record.config, scenario.servers[i], signed_by_lab(scenario.servers[i], world_.timeline));
  }
  if (scenario.founding == Scenario::Founding::with_run) {
    pb::Command submission;
    pb::Run& run = *metadata_record.config.add_runs() = *submission.mutable_submit()->mutable_run() = scenario.job.run;
    *run.mutable_submission() = signed_by_operator(submission, world_.timeline).signed_request();
    run.set_number(15);
    metadata_record.config.set_runs_submitted(15);
    open_slots(metadata_record.config, run);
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
    unanswered_.insert(scenario.job.run.id());
    world_.timeline.after(scenario.submit_after, [this] { insist_on(*runs_.begin()); });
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

void Operator::ask_and_listen(const pb::Command& command, OnReply on_reply) {
  const std::vector<Host*> reachable = world_.responsive_hosts();
  if (reachable.empty()) return;
  // A submitter signs what concerns only its own runs.
  const RunRecord* named = runs_.find(command.run());
  const RunRecord* run = command.has_submit() ? runs_.find(command.submit().run().id()) : named;
  const std::string submitter = run && is_order_about_a_run(command) ? run->job.run.submitter() : "";
  const bool is_its_own = !submitter.empty() && (!named || may_change(submitter, named->job.run));
  if (is_its_own) world_.timeline.count("operator", "(submitter) gives an order");
  const pb::Command sent = is_its_own ? signed_by_submitter(command, submitter, world_.timeline)
                                      : signed_by_operator(command, world_.timeline);
  const auto listen = [this, on_reply = std::move(on_reply)](const pb::Reply& reply) {
    world_.timeline.count("operator", "(sim) command " + pb::Reply::Outcome_Name(reply.outcome()));
    if (!reply.message().empty()) world_.timeline.trace("operator: is told that {}", reply.message());
    on_reply(reply);
  };
  retries_ ? retries_->give(sent, listen) : chance_.among(reachable)->command(sent, listen);
}

void Operator::ask(const pb::Command& command, Task on_done) {
  ask_and_listen(command, [on_done = std::move(on_done)](const pb::Reply& reply) {
    if (reply.outcome() == pb::Reply::DONE) on_done();
  });
}

void Operator::meddle() {
  Host& host = world_.hosts[chance_.below(world_.hosts.size())];
  if (retries_ && chance_.happens(0.5)) retries_->overwrite_note();
  pb::Command command;
  switch (chance_.below(16)) {
    case 0:
    case 1:
      return pin();
    case 2:
      return unpin();
    case 3:
      return leave_note();
    case 4:
    case 5:
      return interrupt_run();
    case 6:
      command.set_drain(host.name());
      return ask(command);
    case 7:
    case 8:
      return remove(host);
    case 9:
      command.set_status(true);
      return ask(command);
    case 10:
    case 11:
      return submit_later_job();
    case 12:
    case 13:
      return branch();
    case 14:
      return delete_run();
    default:
      return add_server();
  }
}

std::vector<RunRecord*> Operator::live_runs() {
  std::vector<RunRecord*> live;
  for (RunRecord& run : runs_) {
    if (runs_.is_wanted(run) && !unanswered_.contains(run.id())) live.push_back(&run);
  }
  return live;
}

RunRecord* Operator::any_started_run() {
  std::vector<RunRecord*> started = live_runs();
  std::erase_if(started, [](const RunRecord* run) { return !run->has_started(); });
  return started.empty() ? nullptr : chance_.among(started);
}

void Operator::submit_later_job() {
  const std::vector<Job>& jobs = world_.scenario.later_jobs;
  if (later_jobs_ == jobs.size() || referee_.shown() == 0) return;
  if (jobs[later_jobs_].uploaded() && (is_removing() || !referee_.all_repaired())) return;
  const std::vector<RunRecord*> live = live_runs();
  Job job = jobs[later_jobs_++];
  job.run.set_share(choose_share());
  RunRecord& run = runs_.add(std::move(job));
  if (!live.empty() && chance_.happens(0.5)) run.replaces = chance_.among(live)->id();
  world_.timeline.count("operator", "(operator) submits another run");
  to_upload_[run.id()] = slices_of(run.job);
  submit(run);
}

void Operator::branch() {
  RunRecord* parent = any_started_run();
  if (!parent || branches_ == world_.scenario.branches || !referee_.all_repaired()) return;
  const std::vector<uint64_t> kept = referee_.storage().listed_kept_steps(*parent);
  const uint64_t step =
      !kept.empty() && chance_.happens(0.7) ? chance_.among(kept) : chance_.among({parent->first(), parent->end() - 1});
  if (step < parent->first() || (step < parent->intact_from && Autopsy(world_).copies(*parent, step) == 0)) return;

  const double share = choose_share();
  RunRecord& run = add_branch(*parent, step, share, share > 0 && step % 2 == 0 ? "ada" : "");
  if (chance_.happens(0.5)) run.replaces = parent->id();
  world_.timeline.count("operator", "(operator) branches a run");
  // Chance alone seldom deletes a parent. The branch's random ID decides, so that other seeds keep their draws.
  if (run.replaces == 0 && (run.id() & 2) != 0) {
    world_.timeline.after(3s, [this, parent] { is_meddling_ ? delete_unless_last(*parent) : void(); });
  }
  submit(run);
}

// With half the time step, so that the steps of the branch and of its parent cannot pass for each other.
RunRecord& Operator::add_branch(const RunRecord& parent, uint64_t step, double share, const std::string& submitter,
                                int least_copies) {
  Job job = parent.job;
  job.run.set_share(share);
  job.initial = Reference::particles_after(job.physics, job.initial, step - parent.first());
  job.physics.dt /= 2;
  *job.run.mutable_physics() = to_wire(job.physics);
  job.run.set_id(chance_.bits() | 1);
  job.run.set_name(fmt::format("branch-{}", ++branches_));
  job.run.set_parent(parent.id());
  job.run.set_first_step(step);
  job.run.set_copies(std::max(chance_.among({0, 0, 3}), least_copies));
  job.run.clear_model();
  job.run.clear_initial();
  job.run.clear_last_step();
  job.run.set_submitter(submitter);
  if (!submitter.empty()) {  // The pool refuses a submitter's run that has no end, or is audited more.
    job.run.set_last_step(UINT32_MAX);
    job.run.set_audit_share(std::min(job.run.audit_share(), 0.1));
  }
  return runs_.add(std::move(job));
}

RunRecord& Operator::upload_only(Job job) {
  RunRecord& run = runs_.add(std::move(job));
  to_upload_[run.id()] = slices_of(run.job);
  held_back_ = run.id();
  submit(run);
  return run;
}

void Operator::submit(RunRecord& run) {
  unanswered_.insert(run.id());
  insist_on(run);
}

void Operator::insist_on(RunRecord& run) {
  if (held_back_ == run.id() && to_upload_[run.id()].empty()) unanswered_.erase(std::exchange(held_back_, 0));
  if (!unanswered_.contains(run.id())) return;
  world_.timeline.after(700ms, [this, &run] { insist_on(run); });
  pb::Command command;
  if (!to_upload_[run.id()].empty()) {
    command.set_expect_run(run.id());
    command.set_renews_upload(begun_uploads_.contains(run.id()));
    return ask_and_listen(command, [this, &run](const pb::Reply& reply) {
      if (reply.outcome() == pb::Reply::DONE) return upload(run);
      if (reply.message().find("deleted this upload") != std::string::npos) begin_upload_again(run);
    });
  }
  *command.mutable_submit()->mutable_run() = run.job.run;
  command.mutable_submit()->set_replace(run.replaces != 0);
  if (run.is_reversible) command.mutable_submit()->set_is_reversible(true);
  command.set_run(run.replaces);
  ask_and_listen(command, [this, &run, asked = world_.timeline.now()](const pb::Reply& reply) {
    if (reply.message().find("MB of disk space") != std::string::npos && referee_.is_judging() &&
        referee_.promises_apply()) {
      require(referee_.storage().were_disks_filled(asked), "{} is refused, though the disks have room: {}", run.name(),
              reply.message());
      return world_.timeline.count("operator", "(operator) submits again, as the disks were too small");
    }
    if (reply.message().find("no longer has this run's uploaded particles") != std::string::npos) {
      if (!to_upload_[run.id()].empty()) return;  // It answers an earlier attempt.
      if (referee_.storage().take_excuse_for_ended_upload(run.id())) return begin_upload_again(run);
    }
    if (reply.outcome() == pb::Reply::UNAVAILABLE || unanswered_.erase(run.id()) == 0) return;
    if (reply.outcome() == pb::Reply::DONE) return;
    world_.timeline.count("operator", "(operator) has a submission refused");
    const bool depends_on_another = run.replaces != 0 || run.job.run.parent() != 0;
    require(depends_on_another || !referee_.promises_apply() || !referee_.is_judging(), "{} is refused: {}", run.name(),
            reply.message());
    run.given_up = true;
  });
}

// The slices must be the same, since the run keeps its ID here.
void Operator::begin_upload_again(const RunRecord& run) {
  world_.timeline.count("operator", "(operator) begins an upload again");
  if (auto begun = begun_uploads_.extract(run.id())) to_upload_[run.id()] = std::move(begun.mapped());
}

void Operator::upload(RunRecord& run) {
  begun_uploads_.try_emplace(run.id(), to_upload_[run.id()]);
  std::erase_if(to_upload_[run.id()], [&](const SliceRecord& record) {
    Host& host = world_.hosts[chance_.below(world_.hosts.size())];
    const auto view = host.view();
    const auto is_its_upload = [&](const pb::Hold& hold) {
      return hold.reason() == pb::Hold::UPLOAD && hold.run() == record.info.version.run;
    };
    return view && view->caught_up && std::ranges::any_of(view->config->retention().holds(), is_its_upload) &&
           host.upload(record);
  });
}

// One run always stays, so that there is something to recover.
void Operator::delete_run() {
  const std::vector<RunRecord*> live = live_runs();
  if (live.size() < 2) return;
  delete_unless_last(*chance_.among(live));
}

void Operator::delete_unless_last(RunRecord& run) {
  if (!runs_.is_wanted(run)) return;
  run.given_up = true;
  if (!any_started_run() || !unanswered_.empty()) {
    run.given_up = false;
    return;
  }
  world_.timeline.count("operator", "(operator) deletes a run");
  ask_deletion(run);
}

void Operator::ask_deletion(const RunRecord& run) {
  pb::Command command;
  command.set_delete_run(true);
  command.set_run(run.id());
  ask(command);
}

void Operator::interrupt_run() {
  const std::vector<RunRecord*> live = live_runs();
  if (live.empty()) return;
  const RunId run = chance_.happens(0.7) ? active_run(referee_.config()).id() : chance_.among(live)->id();
  set_state(run, chance_.among({pb::Run::PAUSED, pb::Run::STOPPED}));
  world_.timeline.after(chance_.skewed(1ms, 6s), [this, run] { set_state(run, pb::Run::RUNNING); });
}

void Operator::set_state(RunId run, pb::Run::State state) {
  pb::Command command;
  command.set_run(run);
  command.set_set_state(state);
  ask(command);
}

void Operator::focus_on(const RunRecord* run) {
  for (const pb::Run& listed : referee_.config().runs()) {
    const bool is_chosen = run && listed.id() == run->id();
    if (listed.hidden()) continue;
    if (is_chosen != (listed.state() == pb::Run::RUNNING)) {
      set_state(listed.id(), is_chosen ? pb::Run::RUNNING : pb::Run::PAUSED);
    }
    if (is_chosen && listed.has_last_step() && listed.last_step() < UINT32_MAX) {
      pb::Command command;
      command.set_run(listed.id());
      command.set_set_last_step(UINT32_MAX);
      ask(command);
    }
  }
}

void Operator::pin() {
  const RunRecord* run = any_started_run();
  if (!run) return;
  const uint64_t step = run->end() - 1 - chance_.below(std::min<uint64_t>(run->first_shown.size(), 8));
  pin(*run, step, chance_.among({8s, 8s, 1000s}));
}

void Operator::pin(const RunRecord& run, uint64_t step, std::chrono::seconds length) {
  const std::string owner = world_.signatures.token_for(fmt::format("researcher {}", ++pins_));
  world_.timeline.count("operator", "(operator) pins a step");
  pb::Command command;
  command.set_run(run.id());
  command.mutable_pin()->set_owner(owner);
  command.mutable_pin()->set_step(step);
  command.mutable_pin()->set_seconds(length.count());
  const Instant until = world_.timeline.now() + std::chrono::duration_cast<Duration>(length / kFastestClock);
  ask_and_listen(command, [this, &run, step, owner, until, asked = world_.timeline.now()](const pb::Reply& reply) {
    if (reply.outcome() != pb::Reply::DONE) return;
    referee_.storage().note_pin(owner, run.id(), step, until, asked, reply);
    pin_owners_.push_back(owner);
  });
}

void Operator::unpin() {
  if (pin_owners_.empty()) return;
  pb::Command command;
  command.mutable_unpin()->set_owner(chance_.among(pin_owners_));
  world_.timeline.count("operator", "(operator) unpins a step");
  referee_.storage().note_unpin(command.unpin().owner());
  ask(command);
}

void Operator::leave_note() {
  pb::Command command;
  command.mutable_note()->set_key(fmt::format("note {}", notes_left_++));
  command.mutable_note()->set_value("kept");
  ask(command, [this, key = command.note().key()] { confirmed_notes_.insert(key); });
}

void Operator::revoke_stranger(Task on_done) {
  pb::Command command;
  *command.mutable_note() = revocation_of("a lab without servers", world_.timeline);
  world_.timeline.count("operator", "(operator) revokes a lab");
  ask(command, std::move(on_done));
}

bool Operator::has_notes(const pb::ClusterConfig& config) const {
  return std::ranges::all_of(confirmed_notes_, [&](const std::string& key) { return config.notes().contains(key); });
}

void Operator::check_notes(const pb::ClusterConfig& config) const {
  for (const std::string& key : confirmed_notes_)
    require(config.notes().contains(key), "{} was confirmed, and is lost", key);
}

void Operator::add_server() {
  Host& spare = world_.hosts[chance_.between(world_.scenario.members, world_.hosts.size() - 1)];
  if (spare.wanted || std::ranges::count(removed_, &spare) > 0) return;
  world_.timeline.count(spare.name(), "(operator) starts a new server");
  spare.wanted = true;
  spare.start();
}

void Operator::trust_disks(Host& host, OnReply on_reply) {
  pb::Command command;
  command.set_trust_disks(true);
  host.command(signed_by_operator(command, world_.timeline),
               [this, on_reply = std::move(on_reply), token = referee_.forbid_damage()](const pb::Reply& reply) {
                 if (reply.outcome() == pb::Reply::DONE)
                   world_.timeline.count("operator", "(operator) trusts the disks");
                 on_reply(reply);
               });
}

void Operator::vouch_for_sound_disks() {
  if (!referee_.all_repaired()) return;
  for (Host& host : world_.hosts) {
    if (host.responsive() && host.view()->waiting.find("trust-disks") != std::string::npos)
      trust_disks(host, [](auto&) {});
  }
}

// A pool that restarts before all of its seeds have joined cannot tell that from having been restored. That is the only
// wait which needs the operator once everything has healed.
void Operator::vouch_for_a_young_pool() {
  const auto seeds_end = world_.hosts.begin() + world_.scenario.members;
  const auto has_not_joined = [&](const Host& seed) { return !referee_.is_member(seed) && !seed.removed; };
  if (std::none_of(world_.hosts.begin(), seeds_end, has_not_joined)) return;
  for (Host& host : world_.hosts) {
    const auto view = host.view();
    if (!view || view->waiting.find("the seed") == std::string::npos || !view->waiting_for.empty()) continue;
    if (view->config->members_size() >= referee_.config().members_size()) return trust_disks(host, [](auto&) {});
  }
}

bool Operator::is_removing() const {
  return std::ranges::any_of(removed_, [](const Host* host) { return host->wanted; });
}

// Any number of servers, also at once, if three machines stay. No disk may be damaged, and no upload under way.
void Operator::remove(Host& host) {
  std::set<std::string> machines;
  for (const Host& other : world_.hosts) {
    if (&other != &host && referee_.is_member(other) && std::ranges::count(removed_, &other) == 0) {
      machines.insert(other.server.machine());
    }
  }
  const bool is_uploading =
      std::ranges::any_of(unanswered_, [&](RunId run) { return runs_.find(run)->job.uploaded(); });
  if (!referee_.is_member(host) || std::ranges::count(removed_, &host) > 0 || machines.size() < 3) return;
  if (is_uploading || !referee_.all_repaired() || referee_.shown() == 0) return;
  world_.timeline.count(host.name(),
                        removed_.empty() ? "(operator) removes a server" : "(operator) removes another server");
  removed_.push_back(&host);
  referee_.note_removal(host);
  if (world_.scenario.slow_repair) {
    world_.timeline.count("operator", "(fault) slow links during a removal");
    world_.fabric.background_is_slow_until = world_.timeline.now() + world_.scenario.timing.retention + 20s;
  }
  ask_removal(host);
}

void Operator::ask_removal(const Host& host) {
  pb::Command command;
  command.set_remove(host.name());
  ask(command, [this] { retire_removed(); });
}

// A removed server that went on running would be enrolled again, as a new one.
void Operator::retire_removed() {
  for (Host* host : removed_) {
    if (!host->wanted || referee_.is_member(*host)) continue;
    world_.timeline.trace("{}: is switched off, and its disk is given up", host->name());
    host->wanted = false;
    host->removed = true;
    // This may be called from within that very server.
    world_.timeline.after({}, [host] { host->wanted ? void() : host->crash(); });
    referee_.storage().note_removal();
    referee_.inspect_all_steps();
  }
}

std::string Operator::outstanding() {
  is_meddling_ = false;
  std::string what = retries_ ? retries_->outstanding() : "";
  if (may_vouch_) vouch_for_a_young_pool();
  retire_removed();
  for (Host* host : removed_) {
    if (!host->wanted && referee_.is_member(*host)) {
      // It was enrolled again just as it was switched off, so the pool may rightly wait for it.
      host->wanted = true;
      host->removed = false;
      host->start();
    }
    if (!host->wanted) continue;
    ask_removal(*host);
    what += fmt::format(" {} is not removed;", host->name());
  }
  for (const RunRecord& run : runs_) {
    const pb::Run* listed = find_run(referee_.config(), run.id());
    const bool is_visible = listed && !listed->hidden();
    if (unanswered_.contains(run.id())) {
      what += fmt::format(" the submission of {} is not answered;", run.name());
    } else if (run.given_up && is_visible) {
      ask_deletion(run);
      what += fmt::format(" {} is not deleted;", run.name());
    } else if (runs_.is_wanted(run) && !is_visible) {
      what += fmt::format(" {} was confirmed, and is missing;", run.name());
    } else if (const pb::Run* old = find_run(referee_.config(), run.replaces); old && !old->hidden()) {
      if (!run.has_advanced() || !is_visible) continue;
      what += fmt::format(" {} is not replaced;", old->name());
      // A later order about the old run withdraws its replacement, so the operator has to delete it.
      if (old->state_order().authorization() != listed->submission().authorization())
        ask_deletion(*runs_.find(old->id()));
    }
  }
  return what;
}

}  // namespace driftwell::sim
