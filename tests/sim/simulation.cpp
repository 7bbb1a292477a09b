#include "tests/sim/simulation.h"

#include "cluster/consensus/caps.h"
#include "tests/sim/attack.h"
#include "tests/sim/clients.h"
#include "tests/sim/copy_referee.h"
#include "tests/sim/drill.h"
#include "tests/sim/faults.h"
#include "tests/sim/file_referee.h"
#include "tests/sim/guest_situations.h"
#include "tests/sim/operator.h"
#include "tests/sim/replayer.h"
#include "tests/sim/researchers.h"
#include "tests/sim/series_clients.h"
#include "tests/sim/staging.h"
#include "tests/sim/wiretap.h"

namespace driftwell::sim {
namespace {

// Far longer than any recovery should take, even with the most patient time-outs: this is about getting stuck.
constexpr Duration kTimeToRecover = 150s;
constexpr Duration kTimeBesideRecomputing = 40s;
constexpr uint64_t kSeedsPerQueriedSeed = 4;

bool is_running(const pb::Run& run) { return !run.hidden() && run.state() == pb::Run::RUNNING; }

class Simulation {
 public:
  Simulation(uint64_t seed, const Options& options)
      : options_(options),
        world_(seed, options),
        referee_(world_, options),
        faults_(world_, referee_),
        operator_(world_, referee_),
        loses_old_steps_(seed % kSeedsPerQueriedSeed >= 2) {
    if (!options.staged.empty()) {
      replayer_.emplace(world_, referee_, seed);
      clients_.emplace(world_, referee_, seed);
      researchers_.emplace(world_, referee_, seed);
      world_.serves_requests = serves_requests_in(options.staged);
      return;
    }
    if (options.files) {
      clients_.emplace(world_, referee_, seed);
      series_.emplace(world_, referee_, seed);
      return;
    }
    if (seed % kSeedsPerQueriedSeed == 0) researchers_.emplace(world_, referee_, seed);
    if (seed % kSeedsPerQueriedSeed == 1) replayer_.emplace(world_, referee_, seed);
    const bool has_storm = !options.hostile && !options.drill && !options.calm && !options.garbled;
    if (seed % kSeedsPerQueriedSeed == 2 && has_storm) clients_.emplace(world_, referee_, seed);
  }

  Outcome run() {
    Outcome outcome;
    try {
      timeline().trace("{}", world_.scenario.describe());
      if (options_.trace) trace_packets(world_);
      operator_.found_pool();
      if (options_.drill) {
        Drill(world_, referee_, options_.report).run(options_.only);
      } else if (options_.hostile) {
        Attack(world_, referee_).run(options_.only);
      } else {
        options_.calm ? count_traffic() : options_.garbled ? garble() : suffer_and_recover();
      }
    } catch (const Violation& violation) {
      outcome.violation = fmt::format("at {:.3f} s, {}", seconds(timeline().now()), violation.what);
    }
    outcome.fingerprint = timeline().fingerprint();
    outcome.counts = timeline().counts();
    return outcome;
  }

 private:
  Timeline& timeline() { return world_.timeline; }

  void suffer_and_recover() {
    if (!options_.staged.empty() && replayer_ && clients_ && researchers_) {
      stage_situation(options_.staged, {world_, referee_, faults_, operator_, *replayer_, *clients_, *researchers_});
    } else {
      storm();
    }
    faults_.heal();
    if (series_) series_->stop();
    if (!referee_.promises_apply()) {
      timeline().count("referee", "(sim) more damage than the promises cover");
      timeline().run(10s);
      return;
    }
    copy_referee_.begin();
    const RunRecord* run = require_progress_of_each_run();
    if (!run) return;
    // A server may have shown enough steps, and have been left out just before a note was confirmed. Its view is then
    // old, which is allowed. It must have the note once it shows a step that was committed later.
    const auto has_notes = [&](const Host* host) { return operator_.has_notes(*host->view()->config); };
    if (!std::ranges::all_of(members(), has_notes)) require_progress(*run, 1, "after a note was confirmed");
    for (const Host* host : members()) operator_.check_notes(*host->view()->config);
    if (researchers_ && !world_.serves_requests) researchers_->require_answers(members());
    if (clients_ && world_.serves_requests) clients_->require_final_answers(members(), *run);
    if (replayer_) await("replay the steps that were asked for", 1s, [&] { return replayer_->outstanding(); });
    revoke_stranger();
    require_repair(*run);
    copy_referee_.end();
    if (loses_old_steps_) lose_old_steps(*run);
    if (timeline().chance.happens(0.1)) suffer_full_disks(*run);
    if (series_) require_files(*series_);
    if (referee_.all_repaired() && !timeline().chance.happens(0.5)) lose_a_minority(*run);
    restart_all_members(*run);
    if (series_) lose_files(*series_, *referee_.runs().find(run->id()));
    if (options_.small_caps) stay_away_under_changing_leaders();
  }

  void lose_a_minority(const RunRecord& run) {
    require_progress(run, 4, "after its repair");
    const Duration ordinary_step = referee_.longest_gap(referee_.shown() - 3);
    const uint64_t before = referee_.shown();
    lost_ = faults_.amputate(run);
    if (lost_.empty()) return;
    require_progress(run, 7, "without a minority");
    // A figure, not a promise: a pool that has just been through a storm is more patient than usual.
    const double delay = seconds(referee_.longest_gap(before) - 2 * ordinary_step);
    timeline().count("referee", delay < 2   ? "(gap) two steps and under 2 s"
                                : delay < 5 ? "(gap) two steps and 2 to 5 s"
                                            : "(gap) two steps and over 5 s");
  }

  // A pool whose members are all back goes on by itself.
  void restart_all_members(const RunRecord& run) {
    world_.fabric.mend_all();
    for (Host& host : world_.hosts) {
      if (!lost_.contains(host.id)) continue;
      host.wanted = true;
      host.start();
    }
    if (world_.scenario.saved_seeds) {
      require_progress(run, 1, "before its guests come");
      let_guests_visit(world_, referee_);
    }
    timeline().count("fault", "(fault) all members restart in the end");
    operator_.stop_vouching();
    referee_.note_fault();
    for (Host* host : members()) {
      timeline().chance.happens(0.5) ? host->cut_power() : host->crash();
      timeline().after(timeline().chance.skewed(0s, 5s), [host] { host->start(); });
    }
    require_progress(run, 2, "after all members restarted");
  }

  // A revocation has the leader restore the holds, which must do no harm when nobody has tampered with them. But it
  // rightly asks again for kept steps that were thinned out, if there is room now.
  void revoke_stranger() {
    const pb::ClusterConfig& config = referee_.config();
    const auto is_thinned = [&](const pb::Hold& hold) {
      return hold.reason() == pb::Hold::KEPT && hold.stride() != find_run(config, hold.run())->keep_every();
    };
    if (std::ranges::any_of(wanted(config), is_thinned)) return;
    const auto is_done = std::make_shared<bool>();
    await("take a revocation", 100ms, [&] {
      if (!*is_done) operator_.revoke_stranger([is_done] { *is_done = true; });
      return *is_done ? "" : "it is not confirmed";
    });
  }

  void storm() {
    if (researchers_) researchers_->start();
    if (replayer_) replayer_->start();
    if (clients_) clients_->start();
    if (series_) series_->start();
    const Scenario& scenario = world_.scenario;
    Chance& chance = timeline().chance;
    world_.fabric.weather = scenario.weather;
    const uint64_t head_start = chance.among({0, 2, 2, 2, 10});
    timeline().run(10s, [&] { return referee_.shown() >= head_start; });
    const double meddling = chance.among({0.0, 0.0, 0.3, 0.3, 0.6, 0.6, 0.9, 1.0});
    for (const Instant end = timeline().now() + scenario.storm; timeline().now() < end;) {
      const bool meddles = chance.happens(meddling);
      meddles ? operator_.meddle() : faults_.strike();
      const bool hurries = chance.happens(meddles ? 0.6 : 0.25);
      const Instant next =
          timeline().now() + (hurries ? chance.skewed(0ms, 300ms) : chance.between(0ms, scenario.lull));
      while (timeline().now() < next) {
        timeline().run(std::min<Duration>(next - timeline().now(), 500ms));
        if (scenario.job.run.id() % 4 == 1) operator_.vouch_for_sound_disks();
      }
    }
  }

  std::vector<Host*> members() {
    std::vector<Host*> found;
    for (Host& host : world_.hosts) {
      if (host.wanted) found.push_back(&host);
    }
    return found;
  }

  // `lacking` says in words what is still wrong, or nothing.
  void await(
      const std::string& what, Duration interval, const std::function<std::string()>& lacking,
      const std::function<Duration()>& time_allowed = [] { return kTimeToRecover; }) {
    std::string why;
    for (const Instant began = timeline().now(); timeline().now() < began + time_allowed();) {
      timeline().run(interval);
      if ((why = lacking()).empty()) return;
    }
    throw Violation{fmt::format("the pool does not {}: {}", what, why)};
  }

  // Every server that should be there must come to show `steps` more steps, unless the run is replaced meanwhile.
  void require_progress(const RunRecord& run, uint64_t steps, const char* when) {
    const uint64_t goal = run.end() + steps;
    // No pool can recompute steps faster than it computed them. Each step counts only once.
    const auto time_allowed = [&, before = steps_recomputed(), most = run.first_shown.size(),
                               pace = median_step_time(run)] {
      const auto recomputed = static_cast<int64_t>(std::min<uint64_t>(steps_recomputed() - before, most));
      return std::max(kTimeToRecover, recomputed * pace + kTimeBesideRecomputing);
    };
    const auto lacking = [&] {
      if (!referee_.runs().is_wanted(run)) return std::string();
      operator_.focus_on(&run);
      std::string lagging = operator_.outstanding();
      for (const Host* host : members()) {
        const auto view = host->view();
        const uint64_t end = view ? history_of(view->histories, run.id()).end().value : 0;
        if (end >= goal && referee_.is_member(*host)) continue;
        lagging += view ? fmt::format(" {} has {} steps ({});", host->name(), end, view->waiting)
                        : fmt::format(" {} is down;", host->name());
      }
      return lagging;
    };
    await(fmt::format("reach {} steps of {} {}", goal, run.name(), when), 500ms, lacking, time_allowed);
  }

  uint64_t steps_recomputed() {
    const auto count = timeline().counts().find("committed step recomputed");
    return count == timeline().counts().end() ? 0 : count->second;
  }

  static Duration median_step_time(const RunRecord& run) {
    std::vector<Duration> gaps;
    for (size_t i = 1; i < run.first_shown.size(); ++i) gaps.push_back(run.first_shown[i] - run.first_shown[i - 1]);
    std::ranges::sort(gaps);
    return gaps.empty() ? Duration{} : gaps[(gaps.size() - 1) / 2];
  }

  // Each run goes on from where it was suspended. Returns the one that is advancing in the end, if any is left.
  const RunRecord* require_progress_of_each_run() {
    Runs& runs = referee_.runs();
    const RunRecord* last = nullptr;
    // The newest first, since it may replace an earlier one.
    for (auto run = runs.end(); run != runs.begin();) {
      if (runs.is_wanted(*--run)) require_progress(*(last = &*run), 4, "after everything healed");
    }
    // A submission that was answered late may have taken a run away.
    return last && !runs.is_wanted(*last) ? require_progress_of_each_run() : last;
  }

  void require_repair(const RunRecord& run) {
    const RunRecord* running = timeline().chance.happens(0.3) ? &run : nullptr;
    await("repair its old steps", 1s, [&] {
      operator_.focus_on(running);
      return referee_.unrepaired();
    });
  }

  void pause_all_runs() {
    const auto is_at_rest = [&] { return std::ranges::none_of(referee_.config().runs(), is_running); };
    await("pause its runs", 2s, [&, shown = uint64_t{0}]() mutable {
      operator_.focus_on(nullptr);
      return std::exchange(shown, referee_.shown()) == referee_.shown() && is_at_rest() ? "" : "one goes on";
    });
  }

  // Storms seldom leave a run that has snapshots in a state other than living.
  void put_away(RunRecord& run) {
    Chance& chance = timeline().chance;
    RunRecord& branch = operator_.add_branch(run, chance.among({run.first(), run.end() - 1}));
    if (chance.happens(0.6)) {
      branch.replaces = run.id();
      branch.is_reversible = chance.happens(0.7);
    }
    operator_.submit(branch);
    await("take a branch", 500ms, [&] { return operator_.outstanding(); });
    if (branch.given_up) return;
    require_progress(branch, 2, "as a branch");
    await("put a run away", 1s, [&] {
      if (branch.replaces == 0) operator_.delete_unless_last(run);
      const pb::Run* listed = find_run(referee_.config(), run.id());
      return listed == nullptr || listed->hidden() ? operator_.outstanding() : "it is still there";
    });
  }

  // By now the pool may have runs in every state. Two servers lose their snapshots and rows, and it must tell the
  // truth.
  void lose_files(const SeriesClients& series, RunRecord& run) {
    pause_all_runs();
    if (referee_.all_repaired() && referee_.runs().is_wanted(run) && timeline().chance.happens(0.7)) put_away(run);
    pause_all_runs();
    await("complete its files again", 1s, [&] { return lack_of_snapshots(world_, referee_) + series.lack_of_rows(); });
    CountReferee count(world_, referee_);
    HostSet emptied;
    for (Host* host : {timeline().chance.among(members()), timeline().chance.among(members())}) {
      emptied.insert(host->id);
      host->crash();
      FolderContents files = contents_of(host->folder);
      std::erase_if(files, [](const auto& file) {
        return file.first.parent_path().parent_path().filename() == kSnapshotFolder ||
               file.first.extension() == ".rows";
      });
      host->replace_files(files);
      host->start();
    }
    await("mend or report the files that two servers have lost", 100ms, [&] {
      const std::string rows = series.lack_of_rows();
      count.check_status(emptied, rows);
      return count.unmended() + rows;
    });
  }

  // No leader lasts as long as the pool waits for an absent server, and its snapshots must be copied all the same.
  void stay_away_under_changing_leaders() {
    Host& absent = *timeline().chance.among(members());
    std::set<std::string> machines;
    for (const Host* host : members()) {
      if (host != &absent) machines.insert(host->server.machine());
    }
    const auto leaves_a_majority = [&](const Host* restarting) {
      HostSet rest;
      for (const Host* host : members()) {
        if (host != &absent && host != restarting) rest.insert(host->id);
      }
      return referee_.is_majority(rest);
    };
    if (machines.size() < 2 || !std::ranges::all_of(members(), leaves_a_majority)) return;
    CountReferee count(world_, referee_);
    absent.wanted = false;
    absent.crash();
    timeline().count("fault", "(fault) a server stays away under changing leaders");
    await("copy the snapshots of a server that stays away", std::chrono::seconds(caps.seconds_of_a_long_absence / 2),
          [&] {
            for (Host* host : members()) {
              if (host->up() && host->view()->leader == host->id) host->restart();
            }
            return count.unmended();
          });
  }

  // With all runs paused, the files must become whole. A removal must then leave them so at the moment when it ends.
  void require_files(SeriesClients& series) {
    const auto lacking = [&] {
      return lack_of_snapshots(world_, referee_) + lack_of_digests(world_, referee_) + series.lack_of_rows();
    };
    pause_all_runs();
    await("complete its files", 1s, [&] {
      const std::string unread = series.outstanding();
      return unread.empty() ? lacking() : unread;
    });
    if (options_.file_faults) {
      Host& host = *timeline().chance.among(members());
      for (int files = 0; files < 3; ++files) faults_.rot_a_file(host);
      await("mend the files that have rotted on a running server", 1s, lacking);
    }
    const uint64_t shown = referee_.shown();
    Host& leaver = *timeline().chance.among(members());
    operator_.remove(leaver);
    await("remove a server", 200ms, [&] { return operator_.outstanding(); });
    if (!leaver.removed || referee_.shown() != shown) return;
    timeline().count("referee", "(referee) checks the files after a removal");
    const std::string lack = lacking();
    require(lack.empty(), "a removal has ended too early: {}", lack);
  }

  // Storms seldom destroy both copies of an old step, as they must leave every run able to go on.
  void lose_old_steps(const RunRecord& run) {
    constexpr int kTries = 4;
    bool has_struck = false;
    for (int i = 0; i < kTries && !has_struck; ++i) has_struck = faults_.empty_two_disks();
    if (!has_struck) return;
    require_progress(run, 2 * kStepsInFlight, "after two disks were emptied");
    require_repair(run);
  }

  void suffer_full_disks(const RunRecord& run) {
    const std::vector<Host*> full = faults_.fill_most_disks();
    if (timeline().chance.happens(0.5)) timeline().chance.among(full)->restart();
    await("name its full disks", 500ms, [&] {
      operator_.focus_on(&run);
      const auto names_them = [&](const pb::Alert& alert) {
        return alert.text().find("full") != std::string::npos &&
               alert.text().find(full[0]->name()) != std::string::npos;
      };
      const auto& alerts = referee_.config().alerts();
      return std::ranges::any_of(alerts, names_them) || full.size() > 8 ? "" : "there is no such alert";
    });
    timeline().run(timeline().chance.skewed(0s, 20s));
    const size_t notes = operator_.confirmed_notes();
    await("obey commands with full disks", 1s, [&] {
      operator_.leave_note();
      operator_.focus_on(nullptr);
      const bool is_paused = std::ranges::none_of(referee_.config().runs(), is_running);
      return is_paused && operator_.confirmed_notes() > notes ? "" : "they are not carried out";
    });
    faults_.free_disks();
    require_progress(run, 4, "after its disks were full");
    require_repair(run);
  }

  void garble() {
    referee_.stop_judging();
    garble_packets(world_);
    for (int round = 0; round < 10; ++round) {
      timeline().run(1500ms);
      operator_.meddle();
      if (round % 3 == 2) world_.hosts[timeline().chance.below(world_.scenario.members)].restart();
    }
  }

  // The first steps are left out: they make the first copies and the first checkpoint.
  void count_traffic() {
    constexpr uint64_t kWarmUp = 5, kCounted = 5;
    const auto run_until_shown = [&](uint64_t steps) {
      require(timeline().run(kTimeToRecover, [&] { return referee_.shown() >= steps; }), "a calm pool is stuck");
    };
    run_until_shown(kWarmUp);
    const uint64_t first = referee_.shown();
    Traffic traffic(world_);
    run_until_shown(first + kCounted);
    traffic.print(*world_.hosts.front().view(), first, referee_.shown() - first, world_.scenario.job.initial.size());
  }

  Options options_;
  World world_;
  Referee referee_;
  CopyReferee copy_referee_{world_};
  Faults faults_;
  Operator operator_;
  bool loses_old_steps_;
  HostSet lost_;  // They come back only for the last restart.
  std::optional<Researchers> researchers_;
  std::optional<Replayer> replayer_;
  std::optional<Clients> clients_;
  std::optional<SeriesClients> series_;
};

}  // namespace

Outcome simulate(uint64_t seed, const Options& options) { return Simulation(seed, options).run(); }

}  // namespace driftwell::sim
