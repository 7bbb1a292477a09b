#include "tests/sim/replayer.h"

#include "cluster/catalog/replays.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

constexpr size_t kMaxWishes = 4;
constexpr uint32_t kPinSeconds = 3600;

}  // namespace

void Replayer::start() {
  world_.timeline.after(chance_.skewed(100ms, 10s), [this] {
    if (has_stopped_ || wishes_.size() == kMaxWishes) return;
    wish();
    start();
  });
}

void Replayer::wish() {
  std::vector<RunRecord*> started;
  for (RunRecord& run : referee_.runs()) {
    if (run.has_started() && referee_.runs().is_wanted(run)) started.push_back(&run);
  }
  if (started.empty()) return;
  RunRecord* run = chance_.among(started);
  const uint64_t step = chance_.between(run->first(), run->end() - 1);
  if (!is_held(referee_.config(), run->id(), {step})) ask_for(*run, step);
}

void Replayer::ask(const Wish& wish) {
  Host& host = world_.hosts[chance_.below(world_.hosts.size())];
  if (!host.responsive()) return;
  pb::Command command;
  command.set_run(wish.run->id());
  pb::Command::ReplayStep& replay = *command.mutable_replay();
  replay.set_id(chance_.bits() | 1);
  *replay.mutable_expected() = to_wire(wish.run->expected(wish.step).tally);
  replay.mutable_pin()->set_step(wish.step);
  replay.mutable_pin()->set_seconds(kPinSeconds);
  replay.mutable_pin()->set_owner(world_.signatures.token_for("historian"));
  referee_.runs().note_replay(replay.id());
  host.command(command, [](const pb::Reply&) {});
}

void Replayer::check_stored(const Wish& wish, const pb::Run& replay) {
  const bool went_backward = replay.replay().from_step() > wish.step;
  world_.timeline.count("referee",
                        went_backward ? "(sim) a step is replayed backward" : "(sim) a step is replayed forward");
  const Physics physics = from_wire(replay.physics());
  const size_t copies = Autopsy(world_).copies(physics, replay.id(), wish.step, wish.run->expected(wish.step).tally);
  require(copies >= 2 || wish.run->intact_from > 0, "replayed step {} of {} has {} copies", wish.step, wish.run->name(),
          copies);
}

std::string Replayer::outstanding() {
  has_stopped_ = true;
  std::string what;
  std::erase_if(wishes_, [&](const Wish& wish) {
    const pb::ClusterConfig& config = referee_.config();
    if (!referee_.runs().is_wanted(*wish.run)) return true;
    const pb::Run* replay = find_replay(config, wish.run->id(), {wish.step});
    if (!replay && is_held(config, wish.run->id(), {wish.step})) return true;
    if (replay && replay->replay().stage() == pb::Replay::FINISHED) {
      check_stored(wish, *replay);
      return true;
    }
    if (replay && replay->replay().stage() == pb::Replay::FAILED) {
      throw Violation{
          fmt::format("the replay of step {} of {} failed: {}", wish.step, wish.run->name(), replay->failure())};
    }
    ask(wish);
    what += fmt::format(" step {} of {} is not back;", wish.step, wish.run->name());
    return false;
  });
  return what;
}

}  // namespace driftwell::sim
