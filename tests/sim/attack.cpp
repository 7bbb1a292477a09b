#include "tests/sim/attack.h"

#include "cluster/consensus/quorum.h"
#include "store/wire.h"
#include "tests/sim/hostile_member.h"

namespace driftwell::sim {
namespace {

constexpr Duration kTimeToRecover = 150s;  // As after a storm.

}  // namespace

Attack::Attack(World& world, Referee& referee)
    : world_(world),
      referee_(referee),
      run_(*referee.runs().begin()),
      hostile_(world.hosts[world.scenario.members - 1]) {
  for (size_t i = 0; i + 1 < world.scenario.members; ++i) honest_.push_back(&world.hosts[i]);
}

void Attack::run(const std::string& only) {
  Timeline& timeline = world_.timeline;
  const uint64_t head_start = timeline.chance.between(3, 20);
  await("start", [&] {
    return servers_behind(head_start) + (hostile_.up() && hostile_.view()->caught_up ? "" : " it is behind");
  });

  // The usual referee assumes that no server lies.
  referee_.stop_judging();
  world_.on_exit = [this](Host& host) { require(&host == &hostile_, "{} was made to exit", host.name()); };
  {
    HostileMember attacker(world_, hostile_, only);
    const Duration lull = timeline.chance.among<Duration>({100ms, 500ms, 3s});
    for (const Instant end = timeline.now() + world_.scenario.storm; timeline.now() < end;) {
      attacker.attack();
      timeline.run(timeline.chance.between(1ms, lull));
    }
  }
  revoke();
  timeline.run(5s);  // The operator looks at the status.
  clean_up();

  const uint64_t goal = run_.end() + 5;
  await("advance with every honest server", [&] { return servers_behind(goal); });
  await("have every honest server at work", [&] { return servers_left_out(); });
  await("give its latest step", [&] { return latest_not_answered(); });
  await("keep its steps", [&] { return steps_not_kept(); });
  check_digests();
}

// What `driftwell revoke lab` does.
void Attack::revoke() {
  world_.timeline.trace("operator: revokes the lab of {}", hostile_.name());
  HostSet others;
  for (const Host* host : honest_) others.insert(host->id);
  world_.fabric.cut({{hostile_.id}, others});
  world_.fabric.cut({others, {hostile_.id}});
  hostile_.crash();
  hostile_.wanted = false;
  hostile_.removed = true;

  pb::Command revocation;
  *revocation.mutable_note() = revocation_of(hostile_.server.lab(), world_.timeline);
  command(revocation);
  pb::Command removal;
  removal.set_remove(hostile_.name());
  removal.set_force(true);
  await("remove the revoked member", [&] {
    command(removal);
    return find_member(referee_.config(), hostile_.id) ? "it is still enrolled" : "";
  });
}

void Attack::clean_up() {
  const auto has_harm = [&](const auto& is_harmed) {
    return std::ranges::any_of(honest_, [&](const Host* host) { return host->up() && is_harmed(*host->view()); });
  };
  const auto has_bars = [](const PoolView& view) {
    return std::ranges::any_of(view.config->members(), [](const auto& member) { return !member.barred().empty(); });
  };
  if (has_harm(has_bars)) {
    world_.timeline.count("operator", "(operator) pardons all");
    pb::Command pardon;
    pardon.set_pardon_all(true);
    command(pardon);
  }
  if (has_harm([](const PoolView& view) { return view.run().state() == pb::Run::FAILED; })) {
    world_.timeline.count("operator", "(operator) resumes the run");
    pb::Command resume;
    resume.set_run(run_.id());
    resume.set_set_state(pb::Run::RUNNING);
    command(resume);
  }
}

// Gives the command to one honest server after another, until it is carried out.
void Attack::command(const pb::Command& command) {
  enum class Stage { to_be_sent, sent, answered };
  const auto stage = std::make_shared<Stage>(Stage::to_be_sent);
  await("carry out " + command.ShortDebugString(), [&] {
    if (*stage != Stage::to_be_sent) return *stage == Stage::answered ? "" : "it does not answer";
    *stage = Stage::sent;
    const pb::Command signed_command = signed_by_operator(command, world_.timeline);
    world_.timeline.chance.among(honest_)->command(signed_command, [stage](const pb::Reply& reply) {
      *stage = reply.outcome() == pb::Reply::UNAVAILABLE ? Stage::to_be_sent : Stage::answered;
    });
    return "no leader has answered";
  });
}

void Attack::await(const std::string& what, const std::function<std::string()>& lacking) {
  std::string why;
  for (const Instant end = world_.timeline.now() + kTimeToRecover; world_.timeline.now() < end;) {
    if ((why = lacking()).empty()) return;
    world_.timeline.run(500ms);
  }
  throw Violation{fmt::format("the pool does not {}: {}", what, why)};
}

// ---- What must hold ----

std::string Attack::servers_behind(uint64_t end) {
  std::string why;
  for (const Host* host : honest_) {
    const auto view = host->view();
    const pb::MemberEntry* member = view ? find_member(*view->config, host->id) : nullptr;
    if (!member || !member->barred().empty()) {
      why += fmt::format(" {} is down, barred or no member;", host->name());
    } else if (const uint64_t own_end = history_of(view->histories, run_.id()).end().value; own_end < end) {
      why += fmt::format(" {} has {} of {} steps ({});", host->name(), own_end, end, view->waiting);
    } else if (!hostile_.wanted && find_member(*view->config, hostile_.id)) {
      why += fmt::format(" {} still counts the hostile member;", host->name());
    }
  }
  return why;
}

std::string Attack::servers_left_out() {
  const auto reply = std::make_shared<pb::Reply>();
  pb::Command status;
  status.set_status(true);
  honest_.front()->command(status, [reply](pb::Reply answer) { *reply = std::move(answer); });
  if (!world_.timeline.run(5s, [&] { return !reply->servers().empty(); })) return "it gives no status";
  std::string why;
  for (const pb::ServerStatus& server : reply->servers()) {
    if (server.state() == pb::ServerStatus::WORKING || server.state() == pb::ServerStatus::IDLE) continue;
    why += fmt::format(" {} is {} ({});", server.name(), pb::ServerStatus::State_Name(server.state()), server.why());
  }
  return why;
}

std::string Attack::latest_not_answered() {
  std::string why;
  for (Host* host : honest_) {
    const auto answer = std::make_shared<std::optional<QueryOutcome<Step>>>();
    host->queries().latest(run_.id(), [answer](QueryOutcome<Step> outcome) { *answer = std::move(outcome); });
    world_.timeline.run(10s, [&] { return answer->has_value(); });
    const Step* step = *answer ? std::get_if<Step>(&**answer) : nullptr;
    if (!step || step->value >= run_.end()) why += fmt::format(" {} has none that is committed;", host->name());
  }
  return why;
}

std::string Attack::steps_not_kept() {
  Autopsy disks(world_);
  const uint64_t stride = run_.job.run.keep_every();
  for (uint64_t step = 0; step + kStepsInFlight < run_.end(); step += stride) {
    if (const size_t copies = disks.copies(run_, step); copies < 2) {
      return fmt::format("step {} has {} copies", step, copies);
    }
    for (const Host* host : honest_) {
      if (!host->view()->is_held({step})) return fmt::format("{} does not list step {}", host->name(), step);
    }
  }
  return "";
}

void Attack::check_digests() {
  for (const Host* host : honest_) {
    for (const pb::Commit* commit : history_of(host->view()->histories, run_.id()).since({})) {
      require(from_wire(commit->tally()) == run_.expected(commit->step()).tally, "{} shows step {} with a wrong digest",
              host->name(), commit->step());
    }
  }
}

}  // namespace driftwell::sim
