#include "tests/sim/staging.h"

#include "balance/balancer.h"
#include "cluster/catalog/replays.h"
#include "cluster/consensus/context.h"
#include "cluster/consensus/params.h"
#include "cluster/consensus/succession.h"
#include "cluster/health/audit_signatures.h"
#include "cluster/health/suspicion_timeout.h"
#include "cluster/node.h"
#include "dynamics/model.h"
#include "proto/cluster.pb.h"
#include "query/watch.h"
#include "store/wire.h"
#include "tests/sim/consensus_situations.h"
#include "tests/sim/enrolment_situations.h"
#include "tests/sim/guest_situations.h"
#include "tests/sim/shortage_situations.h"
#include "tests/sim/side_run_situations.h"

namespace driftwell::sim {
namespace {

class Stage : public Actors {
 public:
  explicit Stage(const Actors& actors) : Actors(actors), run_(*referee.runs().begin()) {}

  void cut_power_after_a_promise() { sim::cut_power_after_a_promise(*this); }
  void lend_thirty_guests() { let_guests_come_and_go(*this, 30); }
  void lend_a_thousand_guests() { let_guests_come_and_go(*this, 1000); }
  void receive_guests_in_a_storm() { sim::receive_guests_in_a_storm(*this); }
  void outnumber_the_members() { sim::outnumber_the_members(*this); }
  void restart_in_turn() { sim::restart_in_turn(*this); }
  void crash_during_a_wave_of_joins() { sim::crash_during_a_wave_of_joins(*this); }
  void join_with_plain_invitations() { sim::join_with_plain_invitations(*this); }
  void overtake_an_append() { sim::overtake_an_append(*this); }
  void split_during_a_change() { sim::split_during_a_change(*this); }
  void lag_a_lab_under_a_side_run() { sim::lag_a_lab_under_a_side_run(*this); }
  void slow_a_worker_under_a_side_run() { sim::slow_a_worker_under_a_side_run(*this); }
  void slow_the_leader_under_a_side_run() { sim::slow_the_leader_under_a_side_run(*this); }

  // Both holders of a kept step fall silent again and again, so that they rest for ever longer before they may work.
  // They answer polls while they rest, and so the step must never be called lost.
  void leave_out_holders() {
    constexpr int kRounds = 6;
    advance(run_, 20);
    const std::vector<Host*> holders = holders_of_a_slice(run_.job.run.keep_every());
    for (int round = 0; round < kRounds; ++round) {
      for (Host* host : holders) host->pause();
      world.timeline.run(world.timeline.chance.between(3s, 6s));
      for (Host* host : holders) host->resume();
      world.timeline.run(world.timeline.chance.between(3s, 6s));
    }
  }

  // The step nearest to a replay is a recent one that is lost. Nothing restores it, so the replay must start elsewhere.
  void lose_source_of_replay() {
    const auto oldest_recent = [&] { return oldest_recent_step(referee.config(), run_.id()).value; };
    await("let its first steps go", [&] { return oldest_recent() > 10; });
    await("have a checkpoint", [&] { return faults.empty_disks_if_covered(holders_of_a_slice(oldest_recent())); });
    advance(run_, 2 * kStepsInFlight);
    replayer.ask_for(run_, oldest_recent() - 1);
    await("begin the replay", [&] {
      return replayer.outstanding().empty() || std::ranges::any_of(referee.config().runs(), &pb::Run::has_replay);
    });
  }

  // An uploaded run has only its first step, and all copies of a slice go. That is more damage than the promises cover,
  // and nothing can be recomputed, but the operator must be told.
  void lose_upload() {
    await("copy the upload", [&] { return run_.has_started() && referee.unrepaired().empty(); });
    faults.give_empty_disks(holders_of_a_slice(0));
    await("say that the upload is lost", [&] { return has_alert("step 0 of run simulated is lost"); });
  }

  // A recent step is down to one copy when it is pinned, and copies are slow. The confirmation must wait for them.
  void pin_step_with_one_copy() {
    constexpr uint64_t kStep = 3;
    constexpr Duration kSlowCopies = 10s;
    advance(run_, 15);
    await("have a disk to spare", [&] { return faults.empty_disks_if_covered({holders_of_a_slice(kStep).front()}); });
    await("take the server back", [&] { return referee.all_repaired(); });
    advance(run_, 1);
    const Instant end = world.fabric.background_is_slow_until = world.timeline.now() + kSlowCopies;
    admin.pin(run_, kStep, 1000s);
    while (world.timeline.now() < end) {
      world.timeline.run(250ms);
      referee.inspect_all_steps();
    }
  }

  // Another program fills the disks until kept steps are thinned, and then frees them. The thinning must end.
  void crowd_disks_for_a_while() {
    constexpr double kCrowdedButNotFull = 0.8;
    advance(run_, 10);
    faults.fill_all_disks_to(kCrowdedButNotFull);
    await("thin its kept steps", [&] { return has_alert("thinned"); });
    faults.free_disks();
    await("learn that it has room", [&] { return !referee.storage().was_short_of_room(world.timeline.now()); });
    advance(run_, 20);
  }

  // Newcomers get both copies of some slices of a kept step at once. No inventory may call that step lost.
  void take_inventory_as_servers_join() {
    advance(run_, 1);
    world.timeline.run(world.timeline.chance.between(0s, 1s));
    for (size_t i = world.scenario.members; i < world.hosts.size(); ++i) {
      world.hosts[i].wanted = true;
      world.hosts[i].start();
    }
    advance(run_, 8);
  }

  // The two disks that are left have room for only some of the lost copies. Repair must not fill them.
  void lose_server_among_crowded_disks() {
    constexpr double kAtFirst = 0.7, kFull = 0.85;
    advance(run_, 30);
    await("pause", [&] {
      admin.focus_on(nullptr);
      return find_run(referee.config(), run_.id())->state() == pb::Run::PAUSED;
    });
    world.timeline.run(30s);
    for (Host& host : world.hosts) {
      Disk::Space space = {host.disk.space().used, host.disk.space().used};
      while (static_cast<double>(space.used) > kAtFirst * static_cast<double>(space.usable()))
        space.capacity += Disk::kBlockBytes;
      host.disk.set_capacity(space.capacity);
    }
    referee.storage().note_full_disks();
    followers(1).front()->crash();
    const auto is_full = [](const Host& host) {
      return static_cast<double>(host.disk.space().used) > kFull * static_cast<double>(host.disk.space().usable());
    };
    require(!world.timeline.run(60s, [&] { return std::ranges::any_of(world.hosts, is_full); }), "repair fills a disk");
  }

  // The stores give up an older checkpoint while their disks are short. A later revocation promises it for a week.
  void revoke_after_a_checkpoint_was_given_up() {
    constexpr double kShortButNotFull = 0.7;
    advance(run_, 5);
    world.timeline.run(20 * world.scenario.timing.checkpoint_every);  // The floor counts six of these as an hour.
    faults.fill_all_disks_to(kShortButNotFull);
    world.timeline.run(2s);
    faults.free_disks();
    await("learn that it has room", [&] { return !referee.storage().was_short_of_room(world.timeline.now()); });
    admin.revoke_stranger([] {});
    const auto held = [&] { return steps_held_for(referee.config(), run_.id(), {pb::Hold::TRUSTED}, {run_.end()}); };
    await("hold its older checkpoints", [&] { return !held().empty(); });
    const auto is_stored = [&](Step step) { return Autopsy(world).copies(run_, step.value) > 0; };
    require(!std::ranges::all_of(held(), is_stored), "the situation cannot be staged");
    await("bring its older checkpoints back", [&] { return std::ranges::all_of(held(), is_stored); });
  }

  // Every disk fills in the middle of a step, before the leader can know. The stores refuse the step, but their reserve
  // is left for the journal, so no server may give up its vote, and commands must still work.
  void fill_disks_during_a_step() {
    advance(run_, 5);
    faults.fill_all_disks_to(1);
    await("name its full disks", [&] { return has_alert("full"); });
    await("obey commands with full disks", [&] {
      admin.leave_note();
      return admin.confirmed_notes() > 0;
    });
    require(!world.timeline.counts().contains("disk failed"),
            "a server gives up its vote, though its disk is only full");
  }

  // The disks fill between an upload and its submission. The upload ends, but only once the run has waited for room.
  void end_an_upload_for_room() {
    advance(run_, 5);
    Job job = run_.job;
    job.run.set_id(run_.id() + 2);
    job.run.set_name("later");
    RunRecord& later = admin.upload_only(std::move(job));
    const auto has_upload = [&] {
      return std::ranges::any_of(referee.config().retention().holds(),
                                 [](const pb::Hold& hold) { return hold.reason() == pb::Hold::UPLOAD; });
    };
    await("take the upload", [&] { return has_upload() && admin.has_uploaded(); });
    faults.fill_all_disks_to(1);
    await("end the upload", [&] { return !has_upload(); });
    admin.submit(later);
    await("refuse the run", [&] { return world.timeline.counts().contains("(operator) begins an upload again"); });
    faults.free_disks();
    advance(later, 3);
  }

  // A branch of a branch must keep the steps of both ancestors, when one is deleted and the other replaced.
  void delete_ancestors() {
    advance(run_, 12);
    RunRecord& child = admin.add_branch(run_, run_.job.run.keep_every());
    admin.submit(child);
    advance(child, 12);
    RunRecord& grandchild = admin.add_branch(child, child.first() + run_.job.run.keep_every());
    grandchild.replaces = child.id();
    admin.submit(grandchild);
    advance(grandchild, 4);
    admin.delete_unless_last(run_);
    await("delete the first run", [&] { return admin.outstanding().empty(); });
    advance(grandchild, 20);
  }

  // The leader is paused and cut off, and the others go on. When it wakes it still believes that it leads, and must not
  // deny the steps that it has missed.
  void wake_replaced_leader() {
    advance(run_, 5);
    const auto leads = [](const Host& host) { return host.up() && host.view()->leader == host.id; };
    await("have a leader", [&] { return std::ranges::any_of(world.hosts, leads); });
    Host& leader = *std::ranges::find_if(world.hosts, leads);
    leader.pause();
    faults.isolate(leader);
    const uint64_t end = run_.end() + 2 * kStepsInFlight;
    await("go on without its leader", [&] { return run_.end() >= end; });
    clients.ask_about(leader, run_, end - 1);
    leader.resume();
    world.timeline.run(10s);
  }

  // The same with no append under way, so that only the barrier's own append can tell the leader of its successor.
  void wake_leader_replaced_at_rest() {
    advance(run_, 5);
    await("pause", [&] {
      admin.focus_on(nullptr);
      return find_run(referee.config(), run_.id())->state() == pb::Run::PAUSED;
    });
    world.timeline.run(world.timeline.chance.between(10s, 20s));
    Host& replaced = leader();
    replaced.pause();
    faults.isolate(replaced);
    advance(run_, 2 * kStepsInFlight);
    clients.ask_about(replaced, run_, run_.end() - 1);
    replaced.resume();
    world.timeline.run(10s);
  }

  // One or two servers stand still while a run is deleted. They wake to the heartbeats that have waited for them, and
  // to each other's, but hear nothing from the rest. The leader may be among them.
  void wake_after_a_deletion() {
    Chance& chance = world.timeline.chance;
    advance(run_, 5);
    RunRecord& doomed = admin.add_branch(run_, 0, 0.5);
    admin.submit(doomed);
    advance(doomed, 3);
    std::vector<Host*> sleepers = followers(chance.between(size_t{1}, size_t{2}));
    if (chance.happens(0.5)) sleepers.front() = &leader();
    for (Host* host : sleepers)
      await("answer", [&] { return clients.await_sums(*host, doomed, doomed.first(), 5s) == 200; });

    HostSet asleep;
    HostSet awake;
    for (Host& host : world.hosts) (std::ranges::count(sleepers, &host) > 0 ? asleep : awake).insert(host.id);
    for (Host* host : sleepers) host->pause();
    world.timeline.run(400ms);
    world.fabric.cut({asleep, awake});
    world.fabric.cut({awake, asleep});
    advance(run_, 2 * kStepsInFlight);
    doomed.given_up = true;
    pb::Command deletion;
    deletion.set_delete_run(true);
    deletion.set_run(doomed.id());
    const auto is_confirmed = std::make_shared<bool>();
    await("delete the run", [&] {
      admin.ask(deletion, [is_confirmed] { *is_confirmed = true; });
      return world.timeline.run(1s, [&] { return *is_confirmed; });
    });

    for (Host* host : sleepers) host->resume();
    for (int turn = 0; turn < 30; ++turn) {
      for (Host* host : sleepers) {
        clients.ask_about(*host, doomed, doomed.first(), [host](const HttpResponse& response) {
          require(response.status != 200, "{} answers from a deleted run", host->name());
        });
      }
      world.timeline.run(100ms);
    }
    world.timeline.run(10s);
  }

  // Two of four servers are being removed, and each is also asked to drain, which the pool must refuse.
  void refuse_drains_during_removals() {
    advance(run_, 12);
    world.fabric.background_is_slow_until = world.timeline.now() + 20s;
    const std::vector<Host*> leavers = followers(2);
    for (Host* host : leavers) {
      admin.remove(*host);
      admin.ask(removal_of(*host), [&referee = referee, host] {
        require(!referee.is_member(*host), "the removal of {} is confirmed, but it is a member", host->name());
      });
    }
    world.timeline.run(1s);
    pb::Command drain;
    drain.set_drain(leavers[0]->name());
    admin.ask(drain);
    world.timeline.run(20s);
  }

  // The leader has waited for its recent steps to expire, and hands over. Its successor must not give it new ones.
  void remove_leader() {
    advance(run_, 12);
    Host& leaver = leader();
    admin.remove(leaver);
    await("hand the lead over", [&] {
      admin.ask(removal_of(leaver));
      return world.timeline.counts().contains("leader handed over") || !referee.is_member(leaver);
    });
    const Instant handed_over = world.timeline.now();
    await("remove its leader", [&] {
      if (referee.is_member(leaver)) admin.ask(removal_of(leaver));
      return !referee.is_member(leaver);
    });
    require(world.timeline.now() - handed_over < world.scenario.timing.retention,
            "the removal of the leader begins again under its successor");
  }

  // The leader dies after the order has ceased to be sent again. Its successor must end the departure by itself.
  void crash_leader_during_a_departure() {
    advance(run_, 12);
    world.are_digests_being_fetched = true;  // That holds the departure up.
    Host& leaver = *followers(1).front();
    pb::Command order = removal_of(leaver);
    const bool for_good = world.timeline.chance.happens(0.5);
    for_good ? admin.remove(leaver) : order.set_drain(leaver.name());
    Host& first_leader = leader();
    first_leader.command(signed_by_operator(order, world.timeline), [](const pb::Reply&) {});
    world.timeline.run(60s);
    first_leader.crash();
    world.timeline.run(5s);
    first_leader.start();
    world.are_digests_being_fetched = false;
    await("go on with the departure", [&] {
      return world.timeline.counts().contains("(sim) exits, dismissed") && !(for_good && referee.is_member(leaver));
    });
  }

  // A leader that is being removed hands over while its run is paused, and nobody repeats the order. Its successor
  // must give it no copy of the newest step.
  void remove_leader_at_rest() {
    advance(run_, 12);
    world.are_digests_being_fetched = true;
    Host& leaver = leader();
    admin.remove(leaver);
    admin.ask(removal_of(leaver));
    world.timeline.run(60s);
    await("pause", [&] {
      admin.focus_on(nullptr);
      return active_run(referee.config()).state() == pb::Run::PAUSED;
    });
    world.are_digests_being_fetched = false;
    await("hand the lead over", [&] { return world.timeline.counts().contains("leader handed over"); });
    require(world.timeline.run(world.scenario.timing.retention, [&] { return !referee.is_member(leaver); }),
            "the removal of the leader does not go on under its successor");
  }

  // A drained leader misses its successor's prepare round. It still runs, so it must not pass for gone.
  void drain_leader_that_misses_the_election() {
    advance(run_, 12);
    Host& leaver = leader();
    pb::Command drain;
    drain.set_drain(leaver.name());
    await("hand the lead over", [&] {
      admin.ask(drain);
      return world.timeline.run(2s, [&] { return world.timeline.counts().contains("leader handed over"); });
    });
    leaver.pause();
    require(world.timeline.run(60s, [&, end = run_.end()] { return run_.end() > end + kStepsInFlight; }),
            "the pool does not go on without its leader");
    const auto is_confirmed = std::make_shared<bool>();
    const auto ask = [&] { admin.ask(drain, [is_confirmed] { *is_confirmed = true; }); };
    ask();
    world.timeline.run(300ms);
    leaver.resume();
    await("confirm the drain", [&] {
      if (!world.timeline.run(10s, [&] { return *is_confirmed; })) ask();
      return *is_confirmed;
    });
    require(world.timeline.run(10s, [&] { return world.timeline.counts().contains("(sim) exits, dismissed"); }),
            "a drain is confirmed, but its server stays");
  }

  // A server that has stalled twice rests outside the epoch. It still runs, so its recent steps must be waited for.
  void remove_server_that_is_left_out() {
    advance(run_, 12);
    Host& leaver = *followers(1).front();
    const auto takes_part = [&] { return leader().view()->plan && leader().view()->plan->parents.contains(leaver.id); };
    for (int silences = 0; silences < 2; ++silences) {
      await("take the server back", takes_part);
      advance(run_, 2 * kStepsInFlight);
      leaver.pause();
      await("leave the server out", [&] { return !takes_part(); });
      advance(run_, 1);
      leaver.resume();
    }
    const std::vector<Version> stored = leaver.store()->versions(run_.id());
    admin.remove(leaver);
    await("remove the server", [&] {
      if (referee.is_member(leaver)) admin.ask(removal_of(leaver));
      return !referee.is_member(leaver);
    });
    require(stored.empty() || stored.back().step < oldest_recent_step(referee.config(), run_.id()),
            "a running server is removed while it stores a recent step");
  }

  // The leader's successor must go on with the other removal, and give that server no new steps to wait for.
  void remove_leader_and_follower() {
    advance(run_, 12);
    const std::vector<Host*> leavers{&leader(), followers(1).front()};
    for (Host* host : leavers) admin.remove(*host);
    const Instant began = world.timeline.now();
    await("remove both", [&] {
      for (Host* host : leavers) {
        if (referee.is_member(*host)) admin.ask(removal_of(*host));
      }
      return std::ranges::none_of(leavers, [&](const Host* host) { return referee.is_member(*host); });
    });
    require(world.timeline.now() - began < 2 * world.scenario.timing.retention,
            "a removal begins again under the leader's successor");
  }

  // The leader dies between the two appends that take a server off the list. Its successor makes the second at once, so
  // it must give that server no slices.
  void crash_leader_as_a_removal_ends() {
    advance(run_, 12);
    Host& leaver = *world.timeline.chance.among(followers(world.scenario.members));
    struct Epochs {
      std::optional<uint64_t> first_leaving;
      std::set<uint64_t> inherit_the_removal;
      std::set<uint64_t> give_it_slices;
    };
    const auto epochs = std::make_shared<Epochs>();
    const auto watch = [this, epochs, &leaver](ServerId from, ServerId, Lane, Packet& packet) {
      const auto frame = parse<pb::Frame>(packet.head);
      if (!packet.body || !frame.has_channel() || !frame.channel().head().empty()) return;
      const auto message = parse<pb::Message>(*packet.body);
      for (const auto& slice : message.step_plan().plan().slices()) {
        if (std::ranges::count(slice.holders(), leaver.id) > 0)
          epochs->give_it_slices.insert(frame.channel().channel());
      }
      const pb::MemberEntry* entry = find_member(message.append().config(), leaver.id);
      if (!entry || entry->state() != pb::MemberEntry::LEAVING) return;
      if (!epochs->first_leaving) {
        epochs->first_leaving = frame.channel().channel();
        world.timeline.after({}, [host = &*std::ranges::find(world.hosts, from, &Host::id)] { host->crash(); });
      }
      if (frame.channel().channel() != epochs->first_leaving)
        epochs->inherit_the_removal.insert(frame.channel().channel());
    };
    const auto earlier_tap = std::exchange(world.fabric.tap, watch);
    admin.remove(leaver);
    await("begin to take the server off its list", [&] {
      if (!epochs->first_leaving) admin.ask(removal_of(leaver));
      return epochs->first_leaving.has_value();
    });
    advance(run_, 2 * kStepsInFlight);
    world.fabric.tap = earlier_tap;
    for (const uint64_t epoch : epochs->inherit_the_removal)
      require(!epochs->give_it_slices.contains(epoch), "a new leader gives slices to a server that it is removing");
  }

  // Three of seven servers are down, and the other four share a machine. No copy can be made, so none may be given up.
  void remove_with_one_machine_here() {
    advance(run_, 12);
    await("copy its steps", [&] { return referee.unrepaired().empty(); });
    for (const size_t absent : {4, 5, 6}) world.hosts[absent].crash();
    Host& leaver = world.hosts[6];
    admin.remove(leaver);
    for (int i = 0; i < 20; ++i) {
      admin.ask(removal_of(leaver));
      world.timeline.run(1s);
      require(referee.is_member(leaver), "a server is removed while only one machine has copies");
    }
  }

  // A second removal is ordered while the leader lets the last steps settle for its own.
  void remove_follower_during_a_handover() {
    advance(run_, 12);
    const std::vector<Host*> leavers{&leader(), followers(1).front()};
    admin.remove(*leavers[0]);
    await("begin to hand the lead over", [&] {
      admin.ask(removal_of(*leavers[0]));
      return world.timeline.run(2s, [&] { return world.timeline.counts().contains("leader began to hand over"); });
    });
    admin.remove(*leavers[1]);
    admin.ask(removal_of(*leavers[1]));
    advance(run_, 2 * kStepsInFlight);
  }

  // A drain becomes a removal while the leader lets the last steps settle. It must then wait for more, here for
  // digests, and the run must go on meanwhile.
  void remove_leader_during_its_drain() {
    advance(run_, 12);
    Host& leaver = leader();
    pb::Command drain;
    drain.set_drain(leaver.name());
    await("begin to hand the lead over", [&] {
      admin.ask(drain);
      return world.timeline.run(60s, [&] { return world.timeline.counts().contains("leader began to hand over"); });
    });
    world.are_digests_being_fetched = true;
    admin.remove(leaver);
    leaver.command(signed_by_operator(removal_of(leaver), world.timeline), [](const pb::Reply&) {});
    advance(run_, 2 * kStepsInFlight);
    world.are_digests_being_fetched = false;
  }

  // The order for a slow removal is repeated far more often than the leader has places for commands.
  void repeat_slow_removal() {
    advance(run_, 12);
    world.fabric.background_is_slow_until = world.timeline.now() + 60s;
    Host& leaver = holder_of_a_live_slice();
    admin.remove(leaver);
    for (int i = 0; i < 400; ++i) {
      admin.ask(removal_of(leaver));
      world.timeline.run(10ms);
    }
    admin.leave_note();
    require(world.timeline.run(5s, [&] { return admin.confirmed_notes() > 0; }), "a removal crowds out a command");
    require(referee.is_member(leaver), "the removal was not slow");
  }

  // Researchers' commands come faster than appends are committed. The pool must still turn to another run.
  void change_runs_amid_commands() {
    advance(run_, 5);
    RunRecord& other = admin.add_branch(run_, 0);
    admin.submit(other);
    advance(other, 3);
    pb::Command pin;
    pin.set_run(run_.id());
    pin.mutable_pin()->set_seconds(1);
    await("change runs amid commands", [&, end = run_.end() + 3] {
      admin.focus_on(&run_);
      for (Duration delay{}; delay < 200ms; delay += 5ms) {
        world.timeline.after(delay, [&host = leader(), pin] { host.command(pin, [](const pb::Reply&) {}); });
      }
      return run_.end() >= end;
    });
  }

  // Epochs come and go during a slow removal. What inventories have found must outlast them, or a removal could never
  // end in a pool that has more kept steps than one epoch has time to ask about.
  void open_epochs_during_removal() {
    advance(run_, 12);
    RunRecord& other = admin.add_branch(run_, 0);
    admin.submit(other);
    advance(other, 3);
    advance(run_, 3);
    world.fabric.background_is_slow_until = world.timeline.now() + 60s;
    Host& leaver = holder_of_a_live_slice();
    admin.remove(leaver);
    world.timeline.run(3s);
    advance(other, 3);
    const auto has_doubts = [&] { return referee.config().retention().shortfall().unchecked_steps() > 0; };
    await("check every step", [&] { return !has_doubts(); });
    const uint64_t checked_in = referee.config().epoch();
    bool has_lost_its_work = false;
    for (int turn = 0; turn < 10 && referee.is_member(leaver); ++turn) {
      admin.focus_on(turn % 2 == 0 ? &run_ : &other);
      const bool has_forgotten = world.timeline.run(1s, has_doubts);
      // Steps are rightly checked again when the server loses its work. That happens once, and within an epoch.
      if (has_forgotten && referee.config().epoch() == checked_in && !std::exchange(has_lost_its_work, true)) {
        await("check every step again", [&] { return !has_doubts(); });
        continue;
      }
      require(!has_forgotten || !referee.is_member(leaver), "a new epoch voids the inventories during a removal");
    }
  }

  // The servers that stay have not fetched the old digests yet, and the one that leaves may have the only copy.
  void remove_before_digests_are_fetched() {
    advance(run_, 12);
    world.are_digests_being_fetched = true;
    Host& leaver = *followers(1).front();
    admin.remove(leaver);
    const auto has_gone = [&] { return !referee.is_member(leaver); };
    require(!world.timeline.run(60s, has_gone), "a server is removed before the others have its digests");
    world.are_digests_being_fetched = false;
    await("remove the server", has_gone);
  }

  // Two disks take most of the kept steps with them, and clients pin a few of those, one after another. No stretch may
  // be computed twice, each step must come back when it has been reached, and the run must never pause for long.
  void restore_many_steps() {
    for (int i = 0; i < 4; ++i) advance(run_, 40);
    const uint64_t span = run_.end();
    await("have its copies", [&] { return faults.empty_disks_if_covered(holders_of_a_slice(span / 16 * 8)); });
    await("miss its steps", [&] { return has_alert("is lost"); });
    advance(run_, 2 * kStepsInFlight);
    const uint64_t shown = run_.end();
    const uint64_t epoch = referee.config().epoch();

    std::map<RunId, uint64_t> computed;
    const auto are_all_back = [&] {
      for (const Host& host : world.hosts) {
        if (!host.up()) continue;
        for (const pb::Run& run : host.view()->config->runs()) {
          const uint64_t end = std::max(history_of(host.view()->histories, run.id()).end().value, run.first_step() + 1);
          if (is_restoring(run)) computed[run.id()] = std::max(computed[run.id()], end - run.first_step() - 1);
        }
      }
      return !has_alert("is lost");
    };
    for (const uint64_t eighths : {4, 2, 6, 3, 5}) {
      admin.pin(run_, span * eighths / 64 * 8, 1000s);
      world.timeline.run(2s, are_all_back);
    }
    await("restore its steps", are_all_back);
    require(referee.config().epoch() == epoch, "restoring has ended an epoch");

    uint64_t total = 0;
    for (const auto& entry : computed) total += entry.second;
    require(total <= span * 5 / 4, "{} steps are recomputed in a run of {}", total, span);
    std::vector<Duration> gaps;
    for (uint64_t step = shown; step < run_.end(); ++step)
      gaps.push_back(run_.first_shown[step] - run_.first_shown[step - 1]);
    const Duration step_time = (run_.first_shown[span - 1] - run_.first_shown[span - 101]) / 100;
    for (const Duration gap : gaps) {
      require(gap <= 2 * step_time + 2s, "the run pauses for {:.2f} s, and a step takes {:.2f} s", seconds(gap),
              seconds(step_time));
    }
  }

  // A client's replay and two runs with a share start, pause and end. None of that may cost the first run its epoch.
  void advance_side_by_side() {
    advance(run_, 16);
    const Step step{run_.end() / 2};
    await("let a step go", [&] { return !is_held(referee.config(), run_.id(), step); });
    const uint64_t epoch = referee.config().epoch();
    replayer.ask_for(run_, step.value);
    std::vector<RunRecord*> runs{&run_, &submit_side_run(), &submit_side_run()};
    advance_all(runs, 6);
    admin.set_state(runs.back()->id(), pb::Run::PAUSED);
    await("suspend a side run", [&] { return find_run(referee.config(), runs.back()->id())->has_suspended_at(); });
    admin.set_state(runs.back()->id(), pb::Run::RUNNING);
    advance_all(runs, 6);
    admin.delete_unless_last(*runs.back());
    await("delete a side run", [&] { return !find_run(referee.config(), runs.back()->id()); });
    await("replay the step", [&] { return replayer.outstanding().empty(); });
    require(referee.config().epoch() == epoch, "a side run has ended the epoch");
  }

  // Three runs advance at once while faults strike. The referee checks the promises for each of them.
  void strike_side_by_side() {
    advance(run_, 8);
    const std::vector<RunRecord*> runs{&run_, &submit_side_run(), &submit_side_run()};
    advance_all(runs, 3);
    for (int round = 0; round < 8; ++round) {
      faults.strike();
      world.timeline.run(world.timeline.chance.skewed(0s, 4s));
    }
  }

  // One run has half of the servers to itself, and three of two submitters share the rest with the active run.
  void strike_among_submitters() {
    advance(run_, 4);
    RunRecord& half = submit_side_run(0.5);
    advance_all({&run_, &half}, 14);
    await("leave half of the servers to a side run", [&] {
      std::set<ServerId> owners;
      for (const SlicePlan& slice : world.hosts.front().view()->plan->slices) owners.insert(slice.owner);
      return owners.size() <= world.scenario.members / 2;
    });
    advance_all({&submit_side_run(1, "ada"), &submit_side_run(1, "ada"), &submit_side_run(1, "bob"), &run_, &half}, 3);
    for (int round = 0; round < 6; ++round) {
      faults.strike();
      world.timeline.run(world.timeline.chance.skewed(0s, 2s));
    }
  }

  RunRecord& submit_side_run(double share = 0.3, const std::string& submitter = "") {
    RunRecord& branch = admin.add_branch(run_, 0, share, submitter);
    admin.submit(branch);
    return branch;
  }

  void advance_all(const std::vector<RunRecord*>& runs, uint64_t steps) {
    for (const RunRecord* run : runs) {
      const uint64_t goal = run->end() + steps;
      await("advance all of its runs", [&] { return run->end() >= goal; });
    }
  }

  // Kept steps are recomputed on the way to the newest, on disks so full that repair drops spare copies. The next step
  // of the recomputation may need any of those.
  void recompute_on_tight_disks() {
    constexpr double kTightButNotCrowded = 0.65;
    for (int i = 0; i < 2; ++i) advance(run_, 20);
    faults.fill_all_disks_to(kTightButNotCrowded);
    for (Host* host : followers_that_leave_a_start(4)) host->crash();
    advance(run_, 2 * kStepsInFlight);
  }

  // No pool can go on without any whole step, and more servers than a first step has copies may take all of them.
  std::vector<Host*> followers_that_leave_a_start(size_t count) {
    std::vector<Host*> chosen;
    HostSet ids;
    for (Host* host : followers(world.hosts.size())) {
      if (chosen.size() == count) break;
      ids.insert(host->id);
      Autopsy rest(world, ids);
      bool has_a_start = !run_.job.run.model().empty();
      for (uint64_t step = 0; !has_a_start && step < run_.end(); ++step) has_a_start = rest.copies(run_, step) > 0;
      if (has_a_start) {
        chosen.push_back(host);
        continue;
      }
      require(ids.size() >= kCheckpointCopies, "the loss of {} servers would leave no step", ids.size());
      world.timeline.count("stage", "(sim) the last holder of a start is spared");
      ids.erase(host->id);
    }
    require(chosen.size() == count, "the situation cannot be staged");
    return chosen;
  }

  // A drained server exits, and could then be removed without ever being asked for its digests.
  void drain_before_digests_are_fetched() {
    advance(run_, 12);
    world.are_digests_being_fetched = true;
    pb::Command drain;
    drain.set_drain(followers(1).front()->name());
    admin.ask(drain);
    const auto has_gone = [&] { return world.timeline.counts().contains("server dismissed"); };
    require(!world.timeline.run(60s, has_gone), "a server is drained before the others have its digests");
    world.are_digests_being_fetched = false;
    await("drain the server", has_gone);
  }

  // Both holders of a slice are gone, and one is removed by force. That must not wait for the long recomputation.
  void force_removal_during_recomputation() {
    for (int i = 0; i < 3; ++i) advance(run_, 20);
    pb::Command removal = removal_of(*crash_holders_of_a_live_slice().front());
    removal.set_force(true);
    await("recompute", [&] { return has_alert("being recomputed"); });
    const auto is_done = std::make_shared<bool>();
    await("remove the server", [&] {
      if (!*is_done) admin.ask(removal, [is_done] { *is_done = true; });
      return *is_done;
    });
    require(has_alert("being recomputed"), "a forced removal waits for a recomputation");
  }

  // A run is paused while its newest step is being recomputed from its first. Another must get the pool at once.
  void pause_during_recomputation() {
    for (int i = 0; i < 3; ++i) advance(run_, 20);
    RunRecord& other = admin.add_branch(run_, 0);
    admin.submit(other);
    await("copy the branch's first step",
          [&] { return find_run(referee.config(), other.id()) && !is_being_branched(referee.config(), other.id()); });

    crash_holders_of_a_live_slice();
    await("recompute", [&] { return has_alert("being recomputed"); });
    admin.focus_on(&other);
    require(world.timeline.run(10s, [&] { return active_run(referee.config()).id() == other.id(); }),
            "a paused run keeps the pool while it is recomputed");
  }

  // The newest step is lost with many kept steps before it. The recomputation must start from the newest that is whole.
  void lose_many_kept_steps() {
    for (int i = 0; i < 2; ++i) advance(run_, 15);
    await("pause", [&] {
      admin.focus_on(nullptr);
      return active_run(referee.config()).state() == pb::Run::PAUSED;
    });
    // While one holder is away, repair gives other servers its copies of the steps so far.
    Host& absent = holder_of_a_live_slice();
    absent.crash();
    world.timeline.run(20s);
    absent.start();
    const uint64_t whole = run_.end() - 1;
    for (int i = 0; i < 2; ++i) advance(run_, 15);
    crash_holders_of_a_live_slice();

    uint64_t start = run_.end();
    while (start > 0 && !is_whole_on_running_servers(--start)) continue;
    await("recompute",
          [&, end = run_.end()] { return has_alert("being recomputed") || run_.end() > end + kStepsInFlight; });
    for (uint64_t step = 0; step < std::min(start, whole); ++step) {
      for (const pb::Alert& alert : referee.config().alerts()) {
        require(!alert.text().ends_with(fmt::format("recomputed from step {}", step)),
                "the run is recomputed from step {}, though step {} is whole", step, start);
      }
    }
  }

  // A forwarder raises one server's suspicion timeout to the most, and that server then falls silent until it is put on
  // probation. It must return although it is slow to ask.
  void put_patient_server_on_probation() {
    advance(run_, 5);
    Host& host = *followers(1).front();
    const auto earlier_tap = world.fabric.tap;
    world.fabric.tap = [&host, earlier_tap](ServerId from, ServerId to, Lane lane, Packet& packet) {
      if (earlier_tap) earlier_tap(from, to, lane, packet);
      const auto frame = parse<pb::Frame>(packet.head);
      if (to != host.id || !packet.body || !frame.has_channel() || !frame.channel().head().empty()) return;
      auto message = parse<pb::Message>(*packet.body);
      if (!message.has_step_plan() || frame.destination() != 0) return;
      message.mutable_step_plan()->set_suspicion_timeout_ms(UINT32_MAX);
      packet.body = share(message.SerializeAsString());
    };
    for (int silences = 0; silences < 2; ++silences) {
      advance(run_, 3);
      host.pause();
      world.timeline.run(5s);
      host.resume();
      await("take the server back", [&] { return leader().view()->plan->parents.contains(host.id); });
    }
    world.fabric.tap = earlier_tap;
  }

  // A server was led to promise the very last epoch that the others would accept, so the one after it is beyond them.
  void promise_at_the_ceiling() {
    advance(run_, 5);
    Host& host = *followers(1).front();
    host.cut_power();
    world.timeline.run(10s);
    advance(run_, 5);
    MetadataRecord record = *read_metadata_record(host.disk);
    constexpr uint64_t kBurst = static_cast<uint64_t>(election::kEpochBurst) << kEpochRandomBits;
    record.promised = {leader().view()->config->epoch() + kBurst};
    write_metadata_record(host.disk, record);
    host.start();
    await("take the server back", [&] { return host.view()->caught_up; });
    await("have all its servers in one epoch", [&] {
      const auto view = host.view();
      return std::ranges::all_of(view->config->members(), [&](const pb::MemberEntry& member) {
        return view->plan->parents.contains(id_of(member.server()));
      });
    });
  }

  // A server was the only one to log its newest step with a spoiled digest, in a later epoch than the true one. It must
  // take the true one when it returns, whether to a running pool or to an election.
  void return_with_another_digest() {
    advance(run_, 8);
    Host& host = *followers(1).front();
    host.cut_power();
    advance(run_, 2 * kStepsInFlight);
    MetadataRecord record = *read_metadata_record(host.disk);
    History& history = record.histories.at(run_.id());
    pb::Commit spoiled = history.newest();
    spoiled.set_epoch(spoiled.epoch() + 1);
    spoiled.mutable_tally()->set_state_low(spoiled.tally().state_low() + 1);
    history.add(spoiled);
    write_metadata_record(host.disk, record);
    if (world.timeline.chance.happens(0.5)) {
      for (Host& other : world.hosts) other.cut_power();
    }
    for (Host& other : world.hosts) {
      if (other.wanted && !other.up()) other.start();
    }
    await("take the server back", [&] { return host.view()->caught_up; });
    world.timeline.run(2s);
    host.cut_power();
    host.start();
    await("take the server back again", [&] { return host.view()->caught_up; });
  }

  // A server was the only one to log an append of spoiled steps, as long as one can be: the adopted steps, and those
  // that ran ahead of them. None of them may stay in its history, whether the pool is past them by then or not.
  void return_with_a_spoiled_tail() {
    Chance& chance = world.timeline.chance;
    advance(run_, 8);
    Host& host = *followers(1).front();
    host.cut_power();
    MetadataRecord record = *read_metadata_record(host.disk);
    History& history = record.histories.at(run_.id());
    const Step first = history.end();
    for (uint64_t count = 0; count < 3 * kRunAheadSteps; ++count) {
      pb::Commit spoiled = history.newest();
      spoiled.set_step(spoiled.step() + 1);
      spoiled.mutable_tally()->set_state_low(spoiled.tally().state_low() + 1);
      history.add(spoiled);
    }
    write_metadata_record(host.disk, record);
    advance(run_, chance.happens(0.5) ? kStepsInFlight : 3 * kStepsInFlight);
    if (chance.happens(0.5)) {
      for (Host& other : world.hosts) other.cut_power();
    }
    for (Host& other : world.hosts) {
      if (other.wanted && !other.up()) other.start();
    }
    await("take the server back", [&] { return host.view()->caught_up; });
    advance(run_, 4 * kStepsInFlight);
    const History mended = read_metadata_record(host.disk)->histories.at(run_.id());
    require(mended.find(first)->tally().state_low() != history.find(first)->tally().state_low(),
            "a spoiled commit stays in a history");
  }

  // One queue of the leader or of a follower hangs, and that does not heal while the others must go on.
  void hang_for_good() {
    Chance& chance = world.timeline.chance;
    advance(run_, 5);
    const Queue queue = chance.among({Queue::compute, Queue::plan, Queue::store, Queue::metadata, Queue::background});
    Host& host = queue == Queue::plan || chance.happens(0.3) ? leader() : holder_of_a_live_slice();
    const bool spins = queue != Queue::background && chance.happens(0.25);
    host.set_hang(queue, spins ? Runtime::Hang::spinning : Runtime::Hang::blocked);
    require_left_out(host, "thread", spins ? 130s : queue == Queue::background ? 15s : promised_gap(host));
    const uint64_t shown = referee.shown();
    advance(run_, 40);
    require(referee.longest_gap(shown) < 10s, "a server that still hangs holds up the pool again");
    host.set_hang(queue, Runtime::Hang::none);
  }

  // The disk of a server that holds slices of a side run hangs, with or without an active run that advances.
  void hang_under_a_side_run() {
    Chance& chance = world.timeline.chance;
    advance(run_, 8);
    admin.focus_on(nullptr);
    RunRecord& side = submit_side_run(0.5);
    if (chance.happens(0.5)) admin.set_state(run_.id(), pb::Run::PAUSED);
    const auto longest_gap = [&](uint64_t steps) {
      Duration longest{};
      for (const uint64_t goal = side.end() + steps; side.end() < goal;) {
        const Instant since = world.timeline.now();
        require(world.timeline.run(150s, [&, end = side.end()] { return side.end() > end; }),
                "a side run stands still");
        longest = std::max(longest, world.timeline.now() - since);
      }
      return longest;
    };
    longest_gap(10);
    const Duration usual = longest_gap(6);
    const HostSet holders = Autopsy(world).holders_of_a_slice(side.id(), {side.end() - 1});
    Host& host = *std::ranges::find(world.hosts, *holders.begin(), &Host::id);
    const Duration bound = 2 * usual + (is_voter(referee.config(), host.id) ? 5s : 2s);
    for (const Queue queue : {Queue::store, Queue::metadata}) host.set_hang(queue, Runtime::Hang::blocked);
    const Duration gap = longest_gap(2 * kStepsInFlight);
    require(gap < bound, "a gap of {:.1f} s passes its bound of {:.1f} s", seconds(gap), seconds(bound));
    for (const Queue queue : {Queue::store, Queue::metadata}) host.set_hang(queue, Runtime::Hang::none);
  }

  // A small side run gets only some of the servers. They must still have a lab for each copy.
  void keep_three_copies_of_a_side_run() {
    advance(run_, 3);
    admin.focus_on(nullptr);
    for (int runs = 0; runs < 3; ++runs) {
      RunRecord& side = admin.add_branch(run_, 0, 0.2, "", 3);
      admin.submit(side);
      advance_all({&side}, 20);
      std::set<std::string> labs;
      for (const ServerId id : Autopsy(world).holders_of_a_slice(side.id(), {side.end() - 1}))
        labs.insert(find_member(referee.config(), id)->server().lab());
      require(labs.size() == 3, "the three copies of a slice lie in {} labs", labs.size());
    }
  }

  void spin_for_good() {
    require_promised_gap([](Host& host) { host.set_hang(Queue::compute, Runtime::Hang::spinning); }, 2s);
  }

  // The spin begins with a new epoch, before that has committed anything.
  void spin_as_an_epoch_opens() {
    advance(run_, 10);
    const std::shared_ptr<const Plan> plan = leader().view()->plan;
    const auto is_a_follower_with_work = [&](const Host& host) {
      return std::ranges::count(plan->slices, host.id, &SlicePlan::owner) > 0 && host.id != leader().id;
    };
    const auto host = std::ranges::find_if(world.hosts, is_a_follower_with_work);
    if (host == world.hosts.end()) return;
    const Duration bound = promised_gap(*host);
    const uint64_t epoch = referee.config().epoch();
    admin.revoke_stranger([] {});
    require(world.timeline.run(10s, [&] { return leader().view()->config->epoch() != epoch; }), "no epoch opens");
    host->set_hang(Queue::compute, Runtime::Hang::spinning);
    require_left_out(*host, "thread", bound + 2s);  // The end of the first epoch is a second fault.
    host->set_hang(Queue::compute, Runtime::Hang::none);
  }

  // The hang is found in an epoch that has stored no step yet, though every slice has its copies.
  void hang_at_a_change_of_run() {
    advance(run_, 5);
    RunRecord& second = admin.add_branch(run_, 0);
    admin.submit(second);
    advance(second, 5);
    await("pause its runs", [&] {
      admin.focus_on(nullptr);
      return std::ranges::count(referee.config().runs(), pb::Run::RUNNING, &pb::Run::state) == 0;
    });
    world.timeline.run(2s);
    const auto host =
        std::ranges::find_if(world.hosts, [&](const Host& each) { return !is_voter(referee.config(), each.id); });
    require(host != world.hosts.end(), "every server is a voter");
    host->set_hang(Queue::compute, Runtime::Hang::blocked);
    const uint64_t end = run_.end();
    await("resume the first run", [&] {
      admin.focus_on(&run_);
      return find_run(referee.config(), run_.id())->state() == pb::Run::RUNNING;
    });
    require(world.timeline.run(4s, [&] { return run_.end() > end; }), "a hang holds up a change of run");
    host->set_hang(Queue::compute, Runtime::Hang::none);
  }

  void spin_in_a_first_step() {
    await("commit a step", [&] { return run_.end() > 0; });
    const std::shared_ptr<const Plan> plan = leader().view()->plan;
    const auto is_a_followers = [&](const SlicePlan& slice) { return slice.owner != leader().id; };
    const auto slice = std::ranges::find_if(plan->slices, is_a_followers);
    if (slice == plan->slices.end()) return;
    Host& host = *std::ranges::find(world.hosts, slice->owner, &Host::id);
    const Instant began = world.timeline.now();
    const uint64_t shown = referee.shown();
    const Duration allowance = is_voter(referee.config(), host.id) ? 5s : 2s;
    host.set_hang(Queue::compute, Runtime::Hang::spinning);
    require(world.timeline.run(30s, [&] { return run_.end() > 10; }), "a spin holds up the first steps for {:.0f} s",
            seconds(world.timeline.now() - began));
    const Duration gap = referee.longest_gap(shown), bound = 2 * referee.longest_gap(referee.shown() - 4) + allowance;
    require(gap < bound, "a gap of {:.1f} s passes its bound of {:.1f} s", seconds(gap), seconds(bound));
    host.set_hang(Queue::compute, Runtime::Hang::none);
  }

  void spin_in_a_side_runs_first_step() {
    advance(run_, 8);
    admin.focus_on(nullptr);
    const RunRecord& side = submit_side_run(0.5);
    require(world.timeline.run(150s, [&] { return side.end() > 0; }), "a side run does not begin");
    HostSet holders = Autopsy(world).holders_of_a_slice(side.id(), {side.end() - 1});
    holders.erase(leader().id);
    require(!holders.empty(), "only the leader holds a slice of the side run's first step");
    Host& host = *std::ranges::find(world.hosts, *holders.begin(), &Host::id);
    for (size_t i = 0; i < kSideQueues; ++i) host.set_hang(side_queue(i), Runtime::Hang::spinning);
    require(world.timeline.run(30s, [&] { return side.end() > 5; }), "a spin holds up the first steps");
    for (size_t i = 0; i < kSideQueues; ++i) host.set_hang(side_queue(i), Runtime::Hang::none);
  }

  void pause_a_worker() {
    require_promised_gap([](Host& host) { host.pause(); }, 2s);
  }

  void cut_links_inside_a_lab() {
    const auto cut = [&](Host& host) {
      HostSet lab;
      for (const Host& other : world.hosts) {
        if (other.server.lab() == host.server.lab()) lab.insert(other.id);
      }
      world.fabric.cut({lab, lab});
    };
    require_promised_gap(cut, 5s);
  }

  void fade_a_lab() {
    require_promised_gap([&](Host& host) { fade(host.server.lab()); }, 5s);
  }

  void fade_the_leaders_lab() {
    require_promised_gap([&](Host&) { fade(leader().server.lab()); }, 5s);
  }

  // The cut reaches the other labs' machines one by one.
  void fade(const std::string& name) {
    HostSet lab;
    for (const Host& host : world.hosts) {
      if (host.server.lab() == name) lab.insert(host.id);
    }
    for (const Host& host : world.hosts) {
      if (lab.contains(host.id)) continue;
      world.timeline.after(world.timeline.chance.between(0s, 4s), [&fabric = world.fabric, lab, id = host.id] {
        fabric.cut({{id}, lab});
        fabric.cut({lab, {id}});
      });
    }
    world.timeline.run(4s);
  }

  // A disk hangs for ever longer. Each hang must cost the pool as little as the first.
  void hang_again_and_again() {
    advance(run_, 5);
    Host& host = holder_of_a_live_slice();
    for (const Duration length : {15s, 20s, 25s}) {
      const Instant end = world.timeline.now() + length;
      const Duration gap = promised_gap(host);
      for (const Queue queue : {Queue::store, Queue::metadata}) host.set_hang(queue, Runtime::Hang::blocked);
      require_left_out(host, "thread", gap);
      world.timeline.run(std::max(end - world.timeline.now(), Duration{}));
      for (const Queue queue : {Queue::store, Queue::metadata}) host.set_hang(queue, Runtime::Hang::none);
      await("take the server back", [&] { return leader().view()->plan->parents.contains(host.id); });
      advance(run_, 5);
    }
  }

  // On every server each write is blocked for longer than is tolerated at first. The run must go on all the same.
  void block_all_writes_for_long() {
    advance(run_, 5);
    const uint64_t end = run_.end() + 2 * kStepsInFlight;
    for (int writes = 0; run_.end() < end; ++writes) {
      require(writes < 100, "the pool does not go on with writes that are merely long");
      for (Host& host : world.hosts) host.set_hang(Queue::store, Runtime::Hang::blocked);
      world.timeline.run(20s);
      for (Host& host : world.hosts) host.set_hang(Queue::store, Runtime::Hang::none);
      world.timeline.run(100ms);
    }
  }

  // A storm in which queues hang too, each for as long as the storm lasts or until its server restarts.
  void hang_in_a_storm() {
    Chance& chance = world.timeline.chance;
    advance(run_, 3);
    for (const Instant end = world.timeline.now() + 40s; world.timeline.now() < end;) {
      Host& host = world.hosts[chance.below(world.scenario.members)];
      const auto hang = chance.among({Runtime::Hang::blocked, Runtime::Hang::spinning});
      chance.happens(0.4) ? host.set_hang(static_cast<Queue>(chance.below(kQueuesInUse)), hang) : faults.strike();
      world.timeline.run(chance.between(0s, 6s));
    }
    for (Host& host : world.hosts) {
      for (size_t queue = 0; queue < kQueues; ++queue) host.set_hang(static_cast<Queue>(queue), Runtime::Hang::none);
    }
  }

  // A server is paused and cut off while a step that it knows to be gone is replayed. When it wakes, it must not say
  // that the step is gone.
  void replay_step_in_absence() {
    constexpr Step kStep{3};
    Host& absent = world.hosts[world.timeline.chance.below(world.scenario.members)];
    advance(run_, 10);
    await("let a step go", [&] { return absent.up() && absent.view()->caught_up && !absent.view()->is_held(kStep); });
    absent.pause();
    faults.isolate(absent);
    replayer.ask_for(run_, kStep.value);
    await("replay the step", [&] { return replayer.outstanding().empty(); });
    clients.ask_about(absent, run_, kStep.value);
    absent.resume();
    world.timeline.run(10s);
  }

  // The same, but the server is asked so soon that it still believes that it follows a leader.
  void replay_step_just_after_a_cut() {
    constexpr Step kStep{3};
    advance(run_, 10);
    Host& cut_off = *world.timeline.chance.among(followers(world.scenario.members));
    await("let a step go", [&] { return cut_off.view()->caught_up && !cut_off.view()->is_held(kStep); });
    faults.isolate(cut_off);
    replayer.ask_for(run_, kStep.value);
    await("begin the replay", [&] {
      const auto has_begun = [&] { return find_replay(referee.config(), run_.id(), kStep) != nullptr; };
      return replayer.outstanding().empty() || world.timeline.run(1s, has_begun);
    });
    clients.ask_about(cut_off, run_, kStep.value);
    world.timeline.run(10s);
  }

  // The leader dies, and no election can end, since no promise reaches a disk. A step can be read all the same, also
  // where the leader owned slices of it. But a server that is then cut off cannot know what it has missed.
  void ask_without_a_leader() {
    advance(run_, 5);
    const std::vector<Host*> others = followers(3);
    const uint64_t step = run_.end() - 1;
    for (Host* host : others) await("show the step everywhere", [&] { return has_shown(*host->view(), {step}); });
    require(clients.await_sums(*others[2], run_, step, 5s) == 200, "a healthy pool does not answer");
    world.timeline.run(1s);  // The step's pin reaches every server.

    leader().crash();
    for (Host& host : world.hosts) host.set_hang(Queue::metadata, Runtime::Hang::blocked);
    world.timeline.run(1500ms);
    require(clients.await_sums(*others[1], run_, step, 2s) == 200, "a query waits for a leader");
    faults.isolate(*others[2]);
    world.timeline.run(1500ms);
    require(clients.await_sums(*others[2], run_, step, 10s) == 503, "a server that is cut off answers");
    for (Host& host : world.hosts) host.set_hang(Queue::metadata, Runtime::Hang::none);
  }

  // A server is cut off, and the others go on. Once one of them has given its latest step, it must give no older one.
  void ask_latest_across_a_cut() {
    advance(run_, 5);
    Host& cut_off = world.hosts[world.timeline.chance.below(world.scenario.members)];
    faults.isolate(cut_off);
    const uint64_t end = run_.end() + 2 * kStepsInFlight;
    await("go on without one server", [&] { return run_.end() >= end; });
    for (int round = 0; round < 3; ++round) {
      for (Host& host : world.hosts) {
        if (host.responsive()) researchers.ask_latest(host);
      }
      world.timeline.run(5s);
    }
  }

  // A revocation ends every replay, even the one that the servers are working on. None of them may miss its slices.
  void revoke_during_replay() {
    // The step is so far from any stored one that its replay still runs when the revocation takes effect.
    advance(run_, 8);
    world.timeline.run(15s);
    const Step step{run_.end() / 2 - 1};
    await("let a step go", [&] { return !is_held(referee.config(), run_.id(), step); });
    replayer.ask_for(run_, step.value);
    const auto is_at_work = [](const pb::Run& run) { return run.has_replay() && !run.has_suspended_at(); };
    const auto has_begun = [&] { return std::ranges::any_of(referee.config().runs(), is_at_work); };
    await("begin the replay", [&] { return replayer.outstanding().empty() || world.timeline.run(5s, has_begun); });
    admin.revoke_stranger([] {});
    world.timeline.run(5s);
  }

  // Three of five servers go on alone. After an outage two of them return on old disks, with the two that were absent.
  // These four must wait for the only disk that knows the newest commits.
  void restore_disks_in_two_labs() {
    advance(run_, 15);
    await("have a checkpoint", [&] { return referee.unrepaired().empty(); });
    const size_t backup = faults.back_up();
    for (const size_t absent : {3, 4}) {
      world.hosts[absent].crash();
      advance(run_, 2 * kStepsInFlight);
    }
    const HostSet restored{world.hosts[0].id, world.hosts[1].id};
    await("copy its checkpoint", [&] { return referee.may_damage(restored); });
    referee.note_damage(restored, true);
    for (Host& host : world.hosts) host.cut_power();
    const bool whole_machines = world.timeline.chance.happens(0.5);
    for (const size_t i : {0, 1}) faults.restore(world.hosts[i], backup, whole_machines);
    for (const size_t i : {0, 1, 3, 4}) world.hosts[i].start();
    require_waiting(hosts({0, 1, 3, 4}), "wait for s2");
  }

  // The pool's first machines, one or two, are restored whole to the time when they were its only members.
  void restore_founders() {
    const std::vector<Host*> founders = world.scenario.pioneers == 1 ? hosts({0}) : hosts({0, 1});
    await("enrol its founders", [&] { return founders.back()->notes.seen_members.size() == founders.size(); });
    world.timeline.run(1s);
    const size_t backup = faults.back_up();
    await("enrol the others", [&] { return referee.config().members_size() == 5; });
    advance(run_, 15);
    await("copy its checkpoint", [&] { return referee.may_damage(ids_of(founders)); });
    referee.note_damage(ids_of(founders), true);
    const bool is_cut_off = world.timeline.chance.happens(0.7);
    if (is_cut_off) cut_off(founders);
    for (Host* host : founders) faults.restore(*host, backup, true);
    for (Host* host : founders) host->start();
    if (is_cut_off) require_waiting(founders, "is no member");
  }

  // All three members and seeds of an old membership are restored whole, and cut off together. They cannot tell, and go
  // on as a second pool. The first contact must end that, whether the others are a majority or not.
  void restore_a_whole_membership() {
    const std::vector<Host*> old = hosts({0, 1, 2});
    advance(run_, 15);
    const size_t backup = faults.back_up();
    for (Host& host : world.hosts) {
      host.wanted = true;
      host.start();
    }
    await("enrol the others",
          [&] { return all_show([&](auto& view) { return is_enrolled(view, world.hosts.size()); }); });
    leave_note_for_all();
    referee.waive_promises();
    referee.note_damage(ids_of(old), true);
    cut_off(old);
    for (Host* host : old) faults.restore(*host, backup, true);
    for (Host* host : old) host->start();
    await("fork", [&] { return old[0]->view()->caught_up; });
    world.timeline.run(world.timeline.chance.between(1s, 30s));

    world.fabric.mend_all();
    require(world.timeline.run(20s, [&] { return world.timeline.counts().contains("fork found"); }),
            "the fork goes on");
    world.timeline.run(5s);
    const auto forked_version = [&] {
      ConfigVersion newest;
      for (const Host* host : old) {
        if (is_enrolled(*host->view(), old.size())) newest = std::max(newest, config_version(*host->view()->config));
      }
      return newest;
    };
    const ConfigVersion last = forked_version();
    world.timeline.run(20s);
    require(forked_version() <= last, "the restored servers go on committing after the first contact");
    const bool can_go_on = world.hosts.size() > 2 * old.size();
    await("mend the fork, or say that it waits", [&] {
      if (all_show([&](auto& view) { return admin.has_notes(*view.config) && has_alert_in(view, kLacks); }))
        return true;
      return !can_go_on && old[0]->view()->waiting.find("forked") != std::string::npos;
    });
  }

  // `trust-disks` comes just after the server that makes a majority has started, and before anyone has asked for it.
  void trust_disks_at_once() {
    advance(run_, 8);
    for (Host& host : world.hosts) host.cut_power();
    world.hosts[0].start();
    require_waiting(hosts({0}), "no majority");
    require(trust_disks(world.hosts[0]) == pb::Reply::REFUSED, "`trust-disks` is not refused without a majority");
    world.hosts[1].start();
    require_waiting(hosts({0, 1}), "trust-disks");

    world.hosts[1].crash();
    require_waiting(hosts({0}), "no majority");
    world.hosts[1].start();
    world.timeline.run(world.timeline.chance.between(50ms, 500ms));
    Host& asked = world.hosts[world.timeline.chance.happens(0.5) ? 0 : 1];
    require(trust_disks(asked) == pb::Reply::DONE, "{} refuses `trust-disks`, though a majority waits", asked.name());
  }

  // The run advances, so no server may confirm `trust-disks`, and none may disturb the pool for it.
  void trust_disks_needlessly() {
    advance(run_, 8);
    const auto elections = world.timeline.counts().at("leader elected");
    for (int round = 0; round < 4; ++round) {
      for (Host& host : world.hosts) {
        require(trust_disks(host) == pb::Reply::REFUSED, "{} takes `trust-disks` in a healthy pool", host.name());
      }
      advance(run_, 1);
    }
    require(world.timeline.counts().at("leader elected") == elections, "`trust-disks` has cost an election");
  }

  // The operator vouches for two of three servers, one of them on an empty disk, and so gives up what the third alone
  // knows. When the third returns, it must undo nothing, however late its epoch is.
  void trust_an_empty_disk() {
    Chance& chance = world.timeline.chance;
    Host &returning = world.hosts[0], &emptied = world.hosts[1], &behind = world.hosts[2];
    advance(run_, 8);
    behind.crash();
    advance(run_, 8);
    const bool loses_an_order = chance.happens(0.5);
    if (loses_an_order) await("take an order", [&] { return revoke(); });
    referee.waive_promises();
    referee.note_damage({emptied.id}, false);
    for (Host& host : world.hosts) host.cut_power();
    if (chance.happens(0.5)) {
      MetadataRecord record = *read_metadata_record(returning.disk);
      record.config.set_epoch(record.config.epoch() + (uint64_t{1} << (kEpochRandomBits + 16)));
      write_metadata_record(returning.disk, record);
    }
    emptied.disk = MemoryDisk();
    emptied.start();
    require(trust_disks(emptied) != pb::Reply::DONE, "a server with an empty disk confirms `trust-disks` by itself");
    behind.start();
    require_waiting({&emptied, &behind}, "the disk of s1 is empty");
    // The operator may reach only the server with the empty disk, which must pass the order on.
    Host& asked = run_.id() / 2 % 2 == 0 ? emptied : behind;
    require(trust_disks(asked) == pb::Reply::DONE, "`trust-disks` is not confirmed");
    require(behind.view()->caught_up, "`trust-disks` is confirmed, but the pool has not gone on");
    await("take a note", [&] {
      admin.leave_note();
      return admin.confirmed_notes() > 0;
    });
    world.timeline.run(5s);

    returning.start();
    uint64_t shown = 0;
    const auto check = [&] {
      const auto view = behind.view(), its_view = returning.view();
      admin.check_notes(*view->config);
      const uint64_t end = history_of(view->histories, run_.id()).end().value;
      require(end >= std::exchange(shown, end), "{} goes back to {} steps", behind.name(), end);
      require(its_view->leader != returning.id || its_view->caught_up || !loses_an_order,
              "{} is elected by servers whose commits it refuses", returning.name());
      return false;
    };
    for (int hiccup = 0; hiccup < 8; ++hiccup) {
      Host& paused = hiccup % 2 == 0 ? emptied : behind;
      world.timeline.run(4s, check);
      paused.pause();
      world.timeline.run(4s, check);
      paused.resume();
    }
    await("say that it lacks commits", [&] { return has_alert_in(*behind.view(), kLacks); });
    await("go on", [&] { return history_of(behind.view()->histories, run_.id()).end().value > shown; });
    if (!loses_an_order) await("take the server back", [&] { return returning.view()->caught_up; });
    check();
  }

  // The operator gives up many steps that one server alone knows, and then ends the run before them. That server must
  // be taken back, and the run must stay where it has ended.
  void end_run_before_given_up_steps() {
    Host &returning = world.hosts[0], &restored = world.hosts[1], &behind = world.hosts[2];
    advance(run_, 8);
    const size_t backup = faults.back_up();
    behind.crash();
    const uint64_t last_step = run_.end() + 12;
    advance(run_, 50);
    referee.waive_promises();
    referee.note_damage({restored.id}, true);
    for (Host& host : world.hosts) host.cut_power();
    faults.restore(restored, backup, true);
    restored.start();
    behind.start();
    require_waiting({&restored, &behind}, "trust-disks");
    require(trust_disks(behind) == pb::Reply::DONE, "`trust-disks` is not confirmed");
    pb::Command limit;
    limit.set_run(run_.id());
    limit.set_set_last_step(last_step);
    require(answer_to(signed_by_operator(limit, world.timeline), behind) == pb::Reply::DONE, "the limit is refused");
    const auto end_of = [&](const Host& host) { return history_of(host.view()->histories, run_.id()).end().value; };
    await("reach its last step", [&] { return end_of(behind) > last_step; });
    world.timeline.run(15s);
    const uint64_t end = last_step + 1;

    // It returns to a running pool, or to an election.
    if (world.timeline.chance.happens(0.5)) restored.restart();
    returning.start();
    await("take the server back", [&] { return returning.view()->caught_up; });
    for (Host& host : world.hosts) {
      await("show its last step everywhere", [&] { return all_show([](auto&) { return true; }); });
      for (const Host& each : world.hosts) require(end_of(each) == end, "{} goes beyond the last step", each.name());
      host.restart();
    }
  }

  // A server that is new, was emptied or has long been away lacks many commits, and its link is slow. No append may
  // carry them all, since the whole pool waits for each append.
  void return_far_behind() {
    constexpr int kMostCommits = 520;
    Chance& chance = world.timeline.chance;
    advance(run_, 3);
    const bool is_new = chance.happens(0.3);
    Host& host = is_new ? world.hosts.back() : *followers(1).front();
    host.crash();
    while (run_.end() < kMostCommits + 60) advance(run_, 20);
    if (!is_new && chance.happens(0.5)) faults.empty_disks_if_covered({&host});
    world.fabric.background_is_slow_until = world.timeline.now() + 10s;
    const auto earlier_tap = std::exchange(world.fabric.tap, [](ServerId, ServerId, Lane, Packet& packet) {
      const auto frame = parse<pb::Frame>(packet.head);
      if (!packet.body || !frame.has_channel() || !frame.channel().head().empty()) return;
      const int commits = parse<pb::Message>(*packet.body).append().commits_size();
      require(commits <= kMostCommits, "one append carries {} commits", commits);
    });
    host.wanted = true;
    host.start();
    if (chance.happens(0.3)) leader().restart();  // It then returns to an election.
    await("take the server in", [&] { return host.view()->caught_up; });
    world.fabric.tap = earlier_tap;
    const History history = history_of(host.view()->histories, run_.id());
    require(history.since({}).size() == history.end().value, "{} lacks some commits", host.name());
  }

  // A server misses the submission of many runs, and may be needed when it returns.
  void return_after_many_runs() {
    constexpr int kRuns = 32, kMostRuns = 20;
    Chance& chance = world.timeline.chance;
    advance(run_, 3);
    const std::vector<Host*> away = followers(2);
    Host& host = *away[0];
    const bool is_needed = chance.happens(0.4);
    is_needed ? host.pause() : host.crash();
    for (int i = 0; i < kRuns; ++i) {
      RunRecord& branch = admin.add_branch(run_, 0);
      admin.submit(branch);
      await("take a run", [&] { return find_run(*away[1]->view()->config, branch.id()) != nullptr; });
    }
    if (!is_needed && chance.happens(0.5)) faults.empty_disks_if_covered({&host});
    const auto earlier_tap = std::exchange(world.fabric.tap, [](ServerId, ServerId, Lane, Packet& packet) {
      const auto frame = parse<pb::Frame>(packet.head);
      if (!packet.body || !frame.has_channel() || !frame.channel().head().empty()) return;
      const int runs = parse<pb::Message>(*packet.body).append().config().runs_size();
      require(runs <= kMostRuns, "one append carries {} runs", runs);
    });
    if (is_needed) away[1]->crash();
    host.wanted = true;
    is_needed ? host.resume() : host.start();
    if (!is_needed && chance.happens(0.3)) leader().restart();
    await("take the server in", [&] { return host.view()->caught_up && host.view()->config->runs_size() > kRuns; });
    world.fabric.tap = earlier_tap;
  }

  // A sample shows wrong forces, and one mishap befalls the audit. The server must be barred all the same.
  void disturb_a_dispute() {
    enum class Mishap { lost_message, epoch_ends, leader_dies, receiver_dies, other_run };
    Chance& chance = world.timeline.chance;
    const Mishap mishap = chance.among(
        {Mishap::lost_message, Mishap::epoch_ends, Mishap::leader_dies, Mishap::receiver_dies, Mishap::other_run});
    const auto stage = mishap == Mishap::receiver_dies
                           ? pb::Audit::APPEAL
                           : chance.among({pb::Audit::DISPUTED, pb::Audit::APPEAL, pb::Audit::REJECTED});
    advance(run_, 8);
    if (mishap == Mishap::other_run) {
      RunRecord& other = admin.add_branch(run_, 0);
      admin.submit(other);
      advance(other, 3);
    }
    referee.waive_promises();  // The referee takes every server for sound.
    const std::vector<Host*> parties = followers(2);
    Host &subject = *parties[0], &auditor = *parties[1], &first_leader = leader();
    const auto strike = [&, mishap, stage, has_struck = false](ServerId to, Packet& packet) mutable {
      if (has_struck || !packet.body || !parse<pb::Frame>(packet.head).has_datagram()) return;
      const auto datagram = parse<pb::Datagram>(*packet.body);
      if (!datagram.has_audit() || datagram.audit().stage() != stage) return;
      has_struck = true;
      if (mishap == Mishap::lost_message) packet.body = share(Bytes());
      Host* victim = mishap == Mishap::epoch_ends ? &subject : mishap == Mishap::leader_dies ? &first_leader : nullptr;
      if (mishap == Mishap::receiver_dies) victim = &*std::ranges::find(world.hosts, to, &Host::id);
      if (victim) world.timeline.after({}, [victim] { victim->crash(); });
    };
    const auto earlier_tap =
        std::exchange(world.fabric.tap,
                      [strike = strike](ServerId, ServerId to, Lane, Packet& packet) mutable { strike(to, packet); });
    send_wrong_sample(subject, auditor);
    await("bar the server that has failed an audit",
          [&] { return !find_member(referee.config(), subject.id)->barred().empty(); });
    world.fabric.tap = earlier_tap;
    require(find_run(referee.config(), run_.id())->doubt().last_step() >= 8, "the audited run is not in doubt");
    require(!has_alert("disagree"), "the alert of a dispute outlasts its verdict");
  }

  // A sample shows wrong forces, and one of the two servers is gone before a third can decide. The steps must be
  // doubted.
  void abandon_a_dispute() {
    const bool subject_leaves = world.timeline.chance.happens(0.5);
    advance(run_, 8);
    referee.waive_promises();  // The referee takes every server for sound.
    const std::vector<Host*> parties = followers(2);
    Host &subject = *parties[0], &auditor = *parties[1];
    const auto earlier_tap = std::exchange(world.fabric.tap, [&](ServerId, ServerId, Lane, Packet& packet) {
      if (!packet.body || !parse<pb::Frame>(packet.head).has_datagram()) return;
      const pb::Audit::Stage stage = parse<pb::Datagram>(*packet.body).audit().stage();
      const bool is_lost = subject_leaves ? stage == pb::Audit::DISPUTED && find_member(referee.config(), subject.id)
                                          : stage == pb::Audit::APPEAL;
      if (is_lost) packet.body = share(Bytes());
    });
    send_wrong_sample(subject, auditor);
    if (subject_leaves) {
      admin.remove(subject);
    } else {
      // If the leader is the third server, no packet is needed for the verdict.
      await("note the dispute", [&] { return has_alert("disagree") || has_alert("are in doubt"); });
      auditor.restart();
    }
    await("doubt the steps", [&] { return find_run(referee.config(), run_.id())->doubt().last_step() >= 8; });
    world.fabric.tap = earlier_tap;
  }

  // A server fails an audit, although the steps are true. The pool must find that out without being asked.
  void recheck_after_an_audit() {
    advance(run_, 8);
    admin.focus_on(nullptr);
    referee.waive_promises();  // The referee takes every server for sound.
    const std::vector<Host*> parties = followers(2);
    send_wrong_sample(*parties[0], *parties[1]);
    await("doubt its steps", [&] { return has_alert("are in doubt"); });
    leader().restart();
    world.timeline.run(7min, [&] { return !has_alert("are in doubt"); });
    await("settle the doubt", [&] { return !has_alert("are in doubt"); });
    require(find_run(referee.config(), run_.id())->findings().confirmed_until() + 1 >= run_.end(),
            "the steps are not confirmed");
  }

  // An order to remove a server comes again after that server has been removed and has enrolled anew. It is either the
  // same request, or the same command with a new signature, as from a client that has missed the answer.
  void repeat_removal_after_a_return() {
    advance(run_, 8);
    Host& host = *followers(1).front();
    pb::Command removal = removal_of(host);
    removal.set_serial(1);
    removal.set_force(world.timeline.chance.happens(0.5));
    const pb::Command first = signed_by_operator(removal, world.timeline);
    await("remove the server", [&] {
      answer_to(first, leader());
      return referee.config().removals().contains(host.name());
    });
    const auto is_back = [&] { return referee.is_member(host) && leader().view()->plan->parents.contains(host.id); };
    await("take the server in again", is_back);
    advance(run_, 3);

    const pb::Command again = world.timeline.chance.happens(0.5) ? first : signed_by_operator(removal, world.timeline);
    require(answer_to(again, leader()) == pb::Reply::REFUSED, "an order that has been carried out is not refused");
    require(!world.timeline.run(20s, [&] { return !referee.is_member(host); }) && is_back(),
            "an order that has been carried out sends the server away again");
  }

 private:
  static constexpr std::string_view kLacks = "commits that the pool lacks";

  std::vector<Host*> hosts(std::initializer_list<size_t> numbers) {
    std::vector<Host*> group;
    for (const size_t number : numbers) group.push_back(&world.hosts[number]);
    return group;
  }

  static HostSet ids_of(const std::vector<Host*>& group) {
    HostSet ids;
    for (const Host* host : group) ids.insert(host->id);
    return ids;
  }

  void cut_off(const std::vector<Host*>& group) {
    const HostSet inside = ids_of(group);
    HostSet outside;
    for (const Host& host : world.hosts) {
      if (!inside.contains(host.id)) outside.insert(host.id);
    }
    world.fabric.cut({inside, outside});
    world.fabric.cut({outside, inside});
  }

  // None of them may answer for the pool, and one must say why.
  void require_waiting(const std::vector<Host*>& group, std::string_view words) {
    world.timeline.run(30s);
    for (const Host* host : group) require(!host->view()->caught_up, "{} goes on from old disks", host->name());
    const auto says_them = [&](const Host* host) { return host->view()->waiting.find(words) != std::string::npos; };
    require(std::ranges::any_of(group, says_them), "nobody says \"{}\", but: {}", words, group[0]->view()->waiting);
  }

  bool all_show(const std::function<bool(const PoolView&)>& holds) const {
    return std::ranges::all_of(world.hosts, [&](auto& host) { return host.view()->caught_up && holds(*host.view()); });
  }

  static bool is_enrolled(const PoolView& view, size_t members) {
    return std::cmp_equal(view.config->members_size(), members);
  }

  void leave_note_for_all() {
    await("take a note", [&] {
      if (admin.confirmed_notes() == 0) admin.leave_note();
      return admin.confirmed_notes() > 0 && all_show([&](auto& view) { return admin.has_notes(*view.config); });
    });
    world.timeline.run(2s);
  }

  bool revoke() {
    const auto is_done = std::make_shared<bool>();
    admin.revoke_stranger([is_done] { *is_done = true; });
    const bool was_done = world.timeline.run(10s, [&] { return *is_done; });
    world.timeline.run(2s);
    return was_done;
  }

  pb::Reply::Outcome trust_disks(Host& host) {
    const auto outcome = std::make_shared<std::optional<pb::Reply::Outcome>>();
    admin.trust_disks(host, [outcome](const pb::Reply& reply) { *outcome = reply.outcome(); });
    require(world.timeline.run(30s, [&] { return outcome->has_value(); }), "`trust-disks` gets no answer");
    return outcome->value_or(pb::Reply::UNAVAILABLE);
  }

  pb::Reply::Outcome answer_to(const pb::Command& command, Host& host) {
    const auto outcome = std::make_shared<std::optional<pb::Reply::Outcome>>();
    host.command(command, [outcome](const pb::Reply& reply) { *outcome = reply.outcome(); });
    world.timeline.run(60s, [&] { return outcome->has_value(); });
    return outcome->value_or(pb::Reply::UNAVAILABLE);
  }

  void send_wrong_sample(const Host& subject, const Host& auditor) {
    pb::Datagram datagram;
    pb::Audit& audit = *datagram.mutable_audit();
    audit.set_run(run_.id());
    audit.set_step(run_.end() - 1);
    audit.set_subject(subject.id);
    audit.set_auditor(auditor.id);
    audit.set_sample("wrong forces");
    sign_as_subject({.pool = kPoolId, .sign = std::bind_front(sign_as_server, subject.server)}, audit);
    pb::Frame frame;
    frame.set_pool(kPoolId);
    frame.set_datagram(true);
    world.fabric.arrive(subject.id, auditor.id, Lane::background,
                        {frame.SerializeAsString(), share(datagram.SerializeAsString())});
  }

  static bool has_alert_in(const PoolView& view, std::string_view words) {
    const auto says_them = [&](const pb::Alert& alert) { return alert.text().find(words) != std::string::npos; };
    return std::ranges::any_of(view.config->alerts(), says_them);
  }

  void await(const char* what, const std::function<bool()>& is_done) {
    for (const Instant end = world.timeline.now() + 150s; !is_done(); world.timeline.run(200ms)) {
      require(world.timeline.now() < end, "the pool does not {}", what);
    }
  }

  void advance(const RunRecord& run, uint64_t steps) {
    await("advance", [&, end = run.end() + steps] {
      admin.focus_on(&run);
      return run.end() >= end;
    });
  }

  std::vector<Host*> holders_of_a_slice(uint64_t step) {
    const HostSet ids = Autopsy(world).holders_of_a_slice(run_.id(), {step});
    require(!ids.empty(), "step {} is not stored", step);
    std::vector<Host*> holders;
    for (Host& host : world.hosts) {
      if (ids.contains(host.id)) holders.push_back(&host);
    }
    return holders;
  }

  Host& leader() {
    const auto leads = [](const Host& host) { return host.up() && host.view()->leader == host.id; };
    await("have a leader", [&] { return std::ranges::any_of(world.hosts, leads); });
    return *std::ranges::find_if(world.hosts, leads);
  }

  bool is_whole_on_running_servers(uint64_t step) const {
    for (const Host& host : world.hosts) {
      for (const Version& version : host.up() ? host.store()->versions(run_.id()) : std::vector<Version>()) {
        if (version.step == Step{step} && particles_on_running_servers(version) == run_.job.initial.size()) return true;
      }
    }
    return false;
  }

  uint64_t particles_on_running_servers(const Version& version) const {
    std::set<SliceId> seen;
    uint64_t count = 0;
    for (const Host& host : world.hosts) {
      for (const SliceInfo& info : host.up() ? host.store()->slices(version) : std::vector<SliceInfo>())
        count += seen.insert(info.slice).second ? info.tally.count : 0;
    }
    return count;
  }

  Host& holder_of_a_live_slice() { return *holders_of_a_slice(run_.end() - 1).front(); }

  // Two steps and 2 s for a worker, and two steps and 5 s for the leader or a voter.
  Duration promised_gap(const Host& host) const {
    const bool is_voting = is_voter(referee.config(), host.id);
    return 2 * referee.longest_gap(referee.shown() - 4) + (is_voting ? 5s : 2s);
  }

  // The fault befalls a server that has slices and is no voter, and lasts while the run makes 40 steps.
  void require_promised_gap(const std::function<void(Host&)>& strike, Duration allowance) {
    advance(run_, 10);
    const std::shared_ptr<const Plan> plan = leader().view()->plan;
    const auto is_worker = [&](const Host& host) {
      return std::ranges::count(plan->slices, host.id, &SlicePlan::owner) > 0 && !is_voter(referee.config(), host.id);
    };
    const auto host = std::ranges::find_if(world.hosts, is_worker);
    if (host == world.hosts.end()) return;
    const Duration bound = 2 * referee.longest_gap(referee.shown() - 4) + allowance;
    const uint64_t shown = referee.shown();
    strike(*host);
    advance(run_, 40);
    require(referee.longest_gap(shown) < bound, "a gap of {:.1f} s passes its bound of {:.1f} s",
            seconds(referee.longest_gap(shown)), seconds(bound));
    host->set_hang(Queue::compute, Runtime::Hang::none);
  }

  // The leader's status must come to name the server with these words, and the run must not stand still for longer.
  void require_left_out(const Host& host, std::string_view words, Duration longest_gap) {
    const uint64_t shown = referee.shown();
    const auto is_named = std::make_shared<bool>();
    pb::Command status;
    status.set_status(true);
    await("name the server that holds it up", [&] {
      leader().command(status, [is_named, words, name = host.name()](const pb::Reply& reply) {
        for (const pb::ServerStatus& server : reply.servers())
          *is_named |= server.name() == name && server.why().find(words) != std::string::npos;
      });
      return *is_named;
    });
    advance(run_, 2 * kStepsInFlight);
    require(referee.longest_gap(shown) < longest_gap, "{} holds up the pool for {:.1f} s", host.name(),
            seconds(referee.longest_gap(shown)));
  }

  static pb::Command removal_of(const Host& host) {
    pb::Command command;
    command.set_remove(host.name());
    return command;
  }

  std::vector<Host*> crash_holders_of_a_live_slice() {
    const std::vector<Host*> holders = holders_of_a_slice(run_.end() - 1);
    for (Host* host : holders) host->crash();
    return holders;
  }

  std::vector<Host*> followers(size_t count) {
    await("have a leader", [&] { return world.hosts.front().view()->leader != 0; });
    std::vector<Host*> found;
    for (Host& host : world.hosts) {
      if (found.size() < count && host.up() && host.id != world.hosts.front().view()->leader) found.push_back(&host);
    }
    return found;
  }

  bool has_alert(std::string_view words) const {
    const auto says_them = [&](const pb::Alert& alert) { return alert.text().find(words) != std::string::npos; };
    return std::ranges::any_of(referee.config().alerts(), says_them);
  }

  RunRecord& run_;  // The first.
};

struct Situation {
  std::function<void(Stage&)> play;
  void (*prepare)(Scenario&) = [](Scenario&) {};
  bool serves_requests = true;
};

void keep_only_recent_steps(Scenario& scenario) {
  scenario.job.run.clear_keep_every();
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::fixed));
  scenario.timing.retention = 20s;
}

// Every plan then gives slices to whoever may have some.
void scramble_recent_steps(Scenario& scenario) {
  keep_only_recent_steps(scenario);
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::scrambled));
}

void keep_all_steps_as_recent(Scenario& scenario) {
  keep_only_recent_steps(scenario);
  scenario.timing.retention = 1h;
}

// Any lost step must then be recomputed from the first.
void keep_no_checkpoint(Scenario& scenario) {
  keep_only_recent_steps(scenario);
  scenario.timing.retention = 3s;
  scenario.timing.checkpoint_every_steps = 2000;
  scenario.job_time = 60ms;
}

void keep_every_step(Scenario& scenario) {
  keep_no_checkpoint(scenario);
  scenario.job.run.set_keep_every(1);
  scenario.job_time = 30ms;
}

void scramble_every_step(Scenario& scenario) {
  keep_every_step(scenario);
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::scrambled));
  scenario.job_time = 100ms;
}

void scramble_kept_steps(Scenario& scenario) {
  scenario.job.run.set_keep_every(8);
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::scrambled));
  scenario.job_time = 30ms;
  scenario.steady_clocks = true;
}

// For situations that time the gaps between steps.
void keep_true_time(Scenario& scenario) {
  scenario.job_time = 30ms;
  scenario.steady_clocks = true;
  scenario.timing.retention = 8s;
}

void form_four_labs(Scenario& scenario) {
  keep_true_time(scenario);
  for (size_t i = 0; i < scenario.servers.size(); ++i) {
    scenario.servers[i].set_lab(fmt::format("lab{}", i % 4));
    scenario.servers[i].set_machine(fmt::format("m{}", i));
  }
}

void wait_as_a_large_pool(Scenario& scenario) {
  keep_true_time(scenario);
  scenario.timing.suspicion = least_suspicion_timeout(scenario.timing.suspicion, 600);
}

void upload_the_run(Scenario& scenario) {
  pb::Run& run = scenario.job.run;
  run.clear_model();
  *run.mutable_initial() = to_wire(tally(scenario.job.initial));
}

void upload_one_step(Scenario& scenario) {
  upload_the_run(scenario);
  scenario.job.run.set_last_step(0);
}

// Each server has a lab of its own. The run is made from a model, so that it can be recomputed whatever is lost.
void set_up_labs(Scenario& scenario, size_t members, size_t spares) {
  scenario.members = members;
  scenario.servers.resize(members + spares);
  for (size_t i = 0; i < scenario.servers.size(); ++i) {
    pb::Server& server = scenario.servers[i];
    server.set_name(fmt::format("s{}", i));
    server.set_lab(fmt::format("lab{}", i));
    server.set_machine(server.name());
    server.set_address(server.name() + ":7400");
    server.set_threads(1);
  }
  auto& [run, physics, initial] = scenario.job;
  const auto model = Model::parse(fmt::format("collapse:n=40,seed={}", run.id() % 1000));
  physics = model->physics(ModelDefaults::before_0_6);
  initial = {};
  for (size_t block = 0; block < model->blocks(); ++block) model->generate(physics, block, initial);
  run.clear_initial();
  run.set_model(model->name());
  *run.mutable_physics() = to_wire(physics);
}

// A run as small as this one would otherwise give newcomers no work.
void set_up_for_guests(Scenario& scenario) {
  set_up_labs(scenario, 5, 0);
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::scrambled));
}

// Each new checkpoint would be copied.
void set_up_for_restarts(Scenario& scenario) {
  set_up_labs(scenario, 5, 0);
  scenario.timing.wait_for_holders = Timing().wait_for_holders;
  scenario.timing.checkpoint_every = Timing().checkpoint_every;
  scenario.timing.checkpoint_every_steps = UINT32_MAX;
}

void put_majority_on_one_machine(Scenario& scenario) {
  set_up_labs(scenario, 7, 0);
  for (size_t i = 0; i < scenario.servers.size(); ++i) {
    scenario.servers[i].set_lab(i < 4 ? "lab0" : "lab1");
    if (i < 4) scenario.servers[i].set_machine("shared");
  }
}

void give_one_lab_a_single_server(Scenario& scenario) {
  set_up_labs(scenario, 11, 0);
  for (size_t i = 1; i < scenario.servers.size(); ++i) scenario.servers[i].set_lab(i % 2 == 0 ? "lab1" : "lab2");
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::fixed));
}

// The particles weigh so much that every server gets some of a side run's.
void set_up_for_a_lone_side_run(Scenario& scenario) {
  form_four_labs(scenario);
  scenario.between_labs = 20ms;
  scenario.particle_weight = 100'000;
  scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::adaptive));
}

void make_short_steps(Scenario& scenario) {
  set_up_labs(scenario, 4, 1);
  keep_only_recent_steps(scenario);
  scenario.timing.retention = 3s;
  scenario.job_time = 10ms;
}

void make_small_pieces(Scenario& scenario) {
  set_up_labs(scenario, 3, 0);
  scenario.has_small_pieces = true;
}

void found_one_by_one(Scenario& scenario) {
  set_up_labs(scenario, 5, 0);
  scenario.founding = Scenario::Founding::one_by_one;
  scenario.pioneers = 1 + scenario.job.run.id() / 2 % 2;
  scenario.submit_after = 12s;
}

template <size_t kMembers, uint64_t kDiskBytesPerParticle>
void set_up_small_disks(Scenario& scenario) {
  set_up_labs(scenario, kMembers, 0);
  prepare_small_disks(scenario, kDiskBytesPerParticle);
}

const std::map<std::string, Situation>& situations() {
  static const std::map<std::string, Situation> kSituations{
      {"old-disks-in-two-labs",
       {&Stage::restore_disks_in_two_labs, [](Scenario& scenario) { set_up_labs(scenario, 5, 0); }}},
      {"power-cut-after-a-promise",
       {&Stage::cut_power_after_a_promise, [](Scenario& scenario) { set_up_labs(scenario, 5, 0); }}},
      {"guests", {&Stage::lend_thirty_guests, set_up_for_guests}},
      {"a-thousand-guests",
       {&Stage::lend_a_thousand_guests,
        [](Scenario& scenario) {
          set_up_for_guests(scenario);
          scenario.job.run.set_keep_every(25);
        },
        false}},
      {"guests-in-a-storm", {&Stage::receive_guests_in_a_storm, set_up_for_guests}},
      {"guests-outnumber-members", {&Stage::outnumber_the_members, set_up_for_guests}},
      {"restarts-in-turn", {&Stage::restart_in_turn, set_up_for_restarts}},
      {"overtaken-append",
       {&Stage::overtake_an_append,
        [](Scenario& scenario) {
          set_up_labs(scenario, 5, 0);
          scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::fixed));  // For a flat relay tree.
        }}},
      {"plain-invitations",
       {&Stage::join_with_plain_invitations,
        [](Scenario& scenario) {
          set_up_labs(scenario, 3, 8);
          scenario.plain_invitations = true;
          for (size_t i = 4; i < scenario.servers.size(); ++i)
            scenario.servers[i].set_lab(fmt::format("lab{}", i < 6 ? i - 3 : 0));
        }}},
      {"mass-enrolment", {enrol_during_a_run, prepare_mass_enrolment, false}},
      {"wave-of-joins",
       {&Stage::crash_during_a_wave_of_joins, [](Scenario& scenario) { set_up_labs(scenario, 3, 3); }}},
      {"split-during-a-change",
       {&Stage::split_during_a_change, [](Scenario& scenario) { set_up_labs(scenario, 5, 0); }}},
      {"restored-founders", {&Stage::restore_founders, found_one_by_one}},
      {"restored-membership",
       {&Stage::restore_a_whole_membership,
        [](Scenario& scenario) { set_up_labs(scenario, 3, scenario.job.run.id() / 2 % 2 == 0 ? 2 : 4); }}},
      {"trusted-empty-disk", {&Stage::trust_an_empty_disk, [](Scenario& scenario) { set_up_labs(scenario, 3, 0); }}},
      {"trusted-needlessly", {&Stage::trust_disks_needlessly, [](Scenario& scenario) { set_up_labs(scenario, 3, 0); }}},
      {"trusted-at-once", {&Stage::trust_disks_at_once, [](Scenario& scenario) { set_up_labs(scenario, 3, 0); }}},
      {"ended-before-given-up-steps",
       {&Stage::end_run_before_given_up_steps, [](Scenario& scenario) { set_up_labs(scenario, 3, 0); }}},
      {"far-behind", {&Stage::return_far_behind, make_short_steps}},
      {"many-runs-missed", {&Stage::return_after_many_runs, make_small_pieces}},
      {"recheck-after-an-audit", {&Stage::recheck_after_an_audit}},
      {"abandoned-dispute", {&Stage::abandon_a_dispute}},
      {"hang-under-a-side-run", {&Stage::hang_under_a_side_run, keep_true_time}},
      {"slow-lab-under-a-side-run", {&Stage::lag_a_lab_under_a_side_run, set_up_for_a_lone_side_run}},
      {"straggler-under-a-side-run", {&Stage::slow_a_worker_under_a_side_run, set_up_for_a_lone_side_run}},
      {"slow-leader-under-a-side-run", {&Stage::slow_the_leader_under_a_side_run, set_up_for_a_lone_side_run}},
      {"side-run-with-three-copies", {&Stage::keep_three_copies_of_a_side_run, give_one_lab_a_single_server}},
      {"disturbed-dispute", {&Stage::disturb_a_dispute}},
      {"removal-after-a-return", {&Stage::repeat_removal_after_a_return}},
      {"holders-left-out", {&Stage::leave_out_holders}},
      {"replay-from-a-lost-step", {&Stage::lose_source_of_replay, keep_only_recent_steps}},
      {"lost-upload", {&Stage::lose_upload, upload_one_step}},
      {"pin-with-one-copy", {&Stage::pin_step_with_one_copy, keep_all_steps_as_recent}},
      {"drain-during-removals",
       {&Stage::refuse_drains_during_removals, [](Scenario& scenario) { scenario.members = 4; }}},
      {"leader-dies-during-a-departure", {&Stage::crash_leader_during_a_departure}},
      {"removed-leader-at-rest", {&Stage::remove_leader_at_rest, scramble_recent_steps}},
      {"removal-of-a-draining-leader", {&Stage::remove_leader_during_its_drain}},
      {"drained-leader", {&Stage::drain_leader_that_misses_the_election}},
      {"removed-while-left-out", {&Stage::remove_server_that_is_left_out, scramble_recent_steps}},
      {"removed-leader", {&Stage::remove_leader, scramble_recent_steps}},
      {"removed-leader-and-follower",
       {&Stage::remove_leader_and_follower,
        [](Scenario& scenario) {
          keep_true_time(scenario);
          scramble_recent_steps(scenario);
          scenario.slow_repair = false;
        }}},
      {"leader-dies-as-a-removal-ends", {&Stage::crash_leader_as_a_removal_ends}},
      {"removal-with-one-machine-here", {&Stage::remove_with_one_machine_here, put_majority_on_one_machine}},
      {"removal-during-a-handover", {&Stage::remove_follower_during_a_handover}},
      {"repeated-removal", {&Stage::repeat_slow_removal, keep_only_recent_steps}},
      {"epochs-during-a-removal", {&Stage::open_epochs_during_removal, keep_only_recent_steps}},
      {"drain-before-digests", {&Stage::drain_before_digests_are_fetched, keep_only_recent_steps}},
      {"removal-before-digests", {&Stage::remove_before_digests_are_fetched, keep_only_recent_steps}},
      {"forced-removal", {&Stage::force_removal_during_recomputation, keep_no_checkpoint}},
      {"hung-queue", {&Stage::hang_for_good, keep_true_time}},
      {"ceaseless-commands",
       {&Stage::change_runs_amid_commands, [](Scenario& scenario) { set_up_labs(scenario, 5, 0); }}},
      {"spin-in-a-first-step", {&Stage::spin_in_a_first_step, keep_true_time}},
      {"spin-in-a-side-runs-first-step", {&Stage::spin_in_a_side_runs_first_step, keep_true_time}},
      {"spin-as-an-epoch-opens", {&Stage::spin_as_an_epoch_opens, keep_true_time}},
      {"hang-at-a-change-of-run",
       {&Stage::hang_at_a_change_of_run,
        [](Scenario& scenario) {
          set_up_labs(scenario, 4, 0);
          keep_true_time(scenario);
          scenario.timing = {};
          scenario.job.run.set_balance_mode(static_cast<uint32_t>(BalanceMode::fixed));
        }}},
      {"spinning-thread", {&Stage::spin_for_good, keep_true_time}},
      {"hang-in-a-large-pool", {&Stage::pause_a_worker, wait_as_a_large_pool}},
      {"dead-links-inside-a-lab", {&Stage::cut_links_inside_a_lab, keep_true_time}},
      {"fading-lab", {&Stage::fade_a_lab, form_four_labs}},
      {"fading-leaders-lab", {&Stage::fade_the_leaders_lab, form_four_labs}},
      {"hangs-again", {&Stage::hang_again_and_again, keep_true_time}},
      {"long-writes", {&Stage::block_all_writes_for_long}},
      {"hangs-in-a-storm", {&Stage::hang_in_a_storm}},
      {"pause-while-recomputing", {&Stage::pause_during_recomputation, keep_no_checkpoint}},
      {"many-kept-steps-lost", {&Stage::lose_many_kept_steps, keep_every_step}},
      {"many-steps-restored", {&Stage::restore_many_steps, scramble_kept_steps}},
      {"side-by-side", {&Stage::advance_side_by_side, keep_only_recent_steps}},
      {"side-by-side-in-a-storm", {&Stage::strike_side_by_side}},
      {"submitters-in-a-storm",
       {&Stage::strike_among_submitters,
        [](Scenario& scenario) {
          set_up_labs(scenario, 8, 1);
          scenario.particle_weight = 5000;
          scenario.job_time = 20ms;
        }}},
      {"recomputing-on-tight-disks", {&Stage::recompute_on_tight_disks, scramble_every_step}},
      {"probation-with-a-long-timeout", {&Stage::put_patient_server_on_probation}},
      {"promise-at-the-ceiling", {&Stage::promise_at_the_ceiling}},
      {"spoiled-tail", {&Stage::return_with_a_spoiled_tail}},
      {"two-digests", {&Stage::return_with_another_digest}},
      {"inventory-as-servers-join",
       {&Stage::take_inventory_as_servers_join,
        [](Scenario& scenario) {
          set_up_labs(scenario, 2, 7);
          scramble_every_step(scenario);
          scenario.between_labs = 30ms;
          scenario.timing.inventory_every = {};
        }}},
      {"upload-ended-for-room", {&Stage::end_an_upload_for_room, upload_the_run}},
      {"suddenly-full", {&Stage::fill_disks_during_a_step}},
      {"checkpoint-given-up",
       {&Stage::revoke_after_a_checkpoint_was_given_up,
        [](Scenario& scenario) {
          scenario.job.run.clear_keep_every();
          scenario.timing.checkpoint_every = 3s;
          scenario.particle_weight = 5000;  // Slow steps would let the checkpoint age out of the floor.
          scenario.job_time = 20ms;
        }}},
      {"loss-among-crowded-disks",
       {&Stage::lose_server_among_crowded_disks,
        [](Scenario& scenario) {
          scenario.servers.resize(scenario.members);
          scenario.job.run.set_keep_every(1);
        }}},
      {"overfilled-after-losses", {lose_all_but_three, set_up_small_disks<6, 133>}},
      {"reader-after-three-losses", {read_after_losing_all_but_three, set_up_small_disks<6, 133>}},
      {"reader-after-two-losses", {read_after_losing_all_but_three, set_up_small_disks<5, 168>}},
      {"late-reader", {read_shown_steps_late, set_up_small_disks<4, 333>}},
      {"waypoints-give-way",
       {fill_disks_under_waypoints,
        [](Scenario& scenario) {
          set_up_small_disks<4, 333>(scenario);
          scenario.steady_clocks = true;
        }}},
      {"enlarged-while-resting",
       {enlarge_a_resting_disk,
        [](Scenario& scenario) {
          set_up_labs(scenario, 4, 0);
          prepare_a_tiny_second_lab(scenario);
        }}},
      {"replay-beside-a-large-run",
       {replay_beside_a_large_run,
        [](Scenario& scenario) {
          set_up_labs(scenario, 3, 0);
          prepare_tight_memory(scenario);
        }}},
      {"minutes-of-kept-steps-lost",
       {lose_minutes_of_kept_steps,
        [](Scenario& scenario) {
          set_up_labs(scenario, 7, 0);
          prepare_many_kept_steps(scenario);
        }}},
      {"submitters-run-brought-back",
       {bring_back_a_submitters_run, [](Scenario& scenario) { set_up_labs(scenario, 3, 0); }}},
      {"room-again", {&Stage::crowd_disks_for_a_while}},
      {"deleted-ancestors", {&Stage::delete_ancestors}},
      {"replay-in-absence", {&Stage::replay_step_in_absence}},
      {"replay-just-after-a-cut", {&Stage::replay_step_just_after_a_cut}},
      {"no-leader", {&Stage::ask_without_a_leader, [](Scenario& scenario) { set_up_labs(scenario, 5, 0); }}},
      {"latest-across-a-cut", {.play = &Stage::ask_latest_across_a_cut, .serves_requests = false}},
      {"revoked-during-a-replay",
       {&Stage::revoke_during_replay, [](Scenario& scenario) { scenario.job.run.clear_keep_every(); }}},
      {"woken-after-a-deletion",
       {&Stage::wake_after_a_deletion,
        [](Scenario& scenario) {
          set_up_labs(scenario, 5, 0);
          scenario.job.run.set_copies(3);
          scenario.timing.retention = Timing().retention;
        }}},
      {"replaced-leader-at-rest", {&Stage::wake_leader_replaced_at_rest}},
      {"replaced-leader", {&Stage::wake_replaced_leader}}};
  return kSituations;
}

}  // namespace

std::vector<std::string> names_of_situations() {
  std::vector<std::string> names;
  for (const auto& entry : situations()) names.push_back(entry.first);
  return names;
}

void prepare_situation(const std::string& name, Scenario& scenario) {
  scenario.founding = Scenario::Founding::with_run;
  scenario.weather = {};
  scenario.reckless = false;
  for (pb::Server& server : scenario.servers) {
    server.set_machine(server.name());
    server.clear_memory_bytes();
  }
  scenario.job.run.clear_copies();
  scenario.job.run.set_keep_every(5);
  scenario.job.run.clear_keep_bytes();
  scenario.timing.retention = 3s;
  scenario.steady_clocks = false;
  scenario.timing.checkpoint_every_steps = 12;
  scenario.timing.inventory_every = 1s;
  situations().at(name).prepare(scenario);
}

bool serves_requests_in(const std::string& name) { return situations().at(name).serves_requests; }

void stage_situation(const std::string& name, const Actors& actors) {
  Stage stage(actors);
  situations().at(name).play(stage);
}

}  // namespace driftwell::sim
