#include "cli/admin/ended_pins.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <thread>

#include "api/pin_memory.h"
#include "cli/admin/branch.h"
#include "cli/admin/in_parallel.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_order.h"
#include "cluster/retention/storage_params.h"
#include "platform/trust/signed_request.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr std::chrono::seconds kTimeForAServer(10);
constexpr std::chrono::seconds kTimeToReachAStep(30);
constexpr size_t kServersAskedForPins = 16;  // Any one that has been present throughout would do.
// A pin lasts this much longer than its client has asked.
constexpr double kSpareSeconds = std::chrono::duration<double>(kLongestWaitForCopies).count();

using Pin = std::tuple<RunId, Step, std::string>;  // With the owner.

// A run that had false commits goes on as a branch (false_commits.h), which computes the same later steps.
Pin pin_of(const Json& entry, const pb::ClusterConfig& config) {
  RunId id = entry.at("run");
  const Step step{entry.at("step")};
  for (const pb::Run& branch : config.runs()) {
    if (branch.parent() == id && mends_its_parent(branch) && branch.first_step() <= step.value) id = branch.id();
  }
  return {id, step, entry.at("owner")};
}

// A token that was revoked has lost its pins, even if another has its name now.
bool has_its_token(const AccessList& access, const Json& pin) {
  if (pin.at("owner") == kPoolSigner) return true;
  const std::optional<pb::AccessRecord> token = access.find(pb::AccessRecord::TOKEN, pin.at("owner"));
  const double now_s = static_cast<double>(microseconds_since_1970(std::chrono::system_clock::now())) / 1e6;
  return token && !token->revoked() &&
         static_cast<double>(token->serial()) / 1e6 <= now_s - pin.at("age_s").get<double>();
}

struct Unreleased {
  double left_s = 0;        // For which the pin should still last.
  bool is_vouched = false;  // A remaining member was asked for it, so no other has invented it.

  void merge(const Unreleased& other) {
    left_s = std::max(left_s, other.left_s);
    is_vouched |= other.is_vouched;
  }
};

// The pins that nobody has released through these members.
std::map<Pin, Unreleased> unreleased_pins(const RemotePool& pool, const pb::ClusterConfig& config,
                                          const AccessList& access, const std::vector<AccessEditor::Member>& members) {
  std::mutex mutex;
  std::map<Pin, uint64_t> released_until_ms;
  std::map<std::pair<Pin, uint64_t>, Unreleased> seen;
  in_parallel(members.size(), [&](size_t i) {
    try {
      const HttpClient client = pool.client(members[i].url()).with_timeout(kTimeForAServer);
      const std::string target = fmt::format("{}?pins={:d}", kPinsPath, i < kServersAskedForPins);
      const Json memory = Json::parse(expect_success(client.get(target)).body);
      const std::lock_guard lock(mutex);
      for (const Json& release : memory.at("releases")) {
        uint64_t& until_ms = released_until_ms[pin_of(release, config)];
        until_ms = std::max<uint64_t>(until_ms, release.at("asked_ms"));
      }
      for (const auto& [list, is_vouched] : {std::pair("pins", false), std::pair("asked", true)}) {
        for (const Json& pin : memory.value(list, Json::array())) {
          if (!has_its_token(access, pin)) continue;
          seen[{pin_of(pin, config), pin.at("asked_ms")}].merge(
              {pin.at("left_s").get<double>() - kSpareSeconds, is_vouched});
        }
      }
    } catch (const std::exception& error) {
      spdlog::warn("{} could not be asked about pins: {}", members[i].name(), error.what());
    }
  });
  std::map<Pin, Unreleased> pins;
  for (const auto& [key, unreleased] : seen) {
    const auto& [pin, asked_ms] = key;
    if (released_until_ms.contains(pin) && asked_ms <= released_until_ms.at(pin)) continue;
    pins[pin].merge(unreleased);
  }
  return pins;
}

// Those that somebody vouches for come first, as the pool may lack the room for all. If a token seems to have more pins
// than it may, some are invented or released, and to restore those would keep the token from pinning.
std::vector<std::pair<Pin, Unreleased>> pins_to_believe(std::map<Pin, Unreleased> pins,
                                                        const pb::ClusterConfig& config) {
  std::erase_if(pins, [&](const auto& entry) {
    const pb::Run* run = find_run(config, std::get<0>(entry.first));
    return entry.second.left_s <= 0 || !run || !is_in_use(config, *run, std::get<Step>(entry.first));
  });
  std::map<std::string, uint64_t> count_of;
  for (const auto& entry : pins) ++count_of[std::get<std::string>(entry.first)];
  std::vector<std::pair<Pin, Unreleased>> believed;
  std::ranges::copy_if(pins, std::back_inserter(believed), [&](const auto& entry) {
    return entry.second.is_vouched || count_of.at(std::get<std::string>(entry.first)) <= kMaxPinsOfAnOwner;
  });
  std::stable_partition(believed.begin(), believed.end(), [](const auto& entry) { return entry.second.is_vouched; });
  return believed;
}

bool lasts_for(const pb::ClusterConfig& config, const Pin& pin, double left_s) {
  const auto& [run, step, owner] = pin;
  const pb::Run* replay = find_replay(config, run, step);
  if (replay && is_awaited_by(replay->replay(), owner)) return true;
  const auto lasts_in = [&, step = step, owner = owner](RunId holder) {
    const pb::Hold* hold = find_pin(config.retention(), holder, step, owner);
    return hold &&
           static_cast<double>(hold->expires_ms()) >= static_cast<double>(config.retention().clock_ms()) + 1e3 * left_s;
  };
  return lasts_in(run) || (replay && lasts_in(replay->id()));
}

// A deleted run has no record, but each branch that shares the step lists it.
RunId run_with_record_of(const pb::ClusterConfig& config, RunId source, Step step) {
  for (const pb::Run& run : config.runs()) {
    if (!run.hidden() && run_with_step(config, run, step).id() == source) return run.id();
  }
  return source;
}

void pin_again(RemotePool& pool, const pb::ClusterConfig& config, const Pin& pin, double left_s,
               std::chrono::steady_clock::time_point deadline) {
  const auto& [run, step, owner] = pin;
  const RunId recorded_in = run_with_record_of(config, run, step);
  while (!recorded_digest(pool, recorded_in, step)) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw InputError("give this command again when the run has computed that step");
    }
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  pb::Command command;
  command.set_run(run);
  pb::Command::ReplayStep& replay = *command.mutable_replay();
  replay.set_id(ByteReader(random_bytes(sizeof(RunId))).get<RunId>() | 1U);
  replay.mutable_pin()->set_step(step.value);
  replay.mutable_pin()->set_owner(owner);
  replay.mutable_pin()->set_seconds(static_cast<uint32_t>(std::min(left_s + 1, seconds(kLongestPin))));
  const std::string digest = recorded_digest(pool, recorded_in, step).value_or("");
  constexpr size_t kDigitsOfAHalf = 16;
  if (digest.size() != 2 * kDigitsOfAHalf) throw InputError("the run's record lacks its digest");
  *replay.mutable_expected() =
      to_wire(Tally{.state = {.low = std::stoull(digest.substr(kDigitsOfAHalf), nullptr, 16),
                              .high = std::stoull(digest.substr(0, kDigitsOfAHalf), nullptr, 16)}});
  pool.command(command);
}

// Such a pin may be true, if it came through the revoked member or one that has restarted. So it must last, but it need
// not keep its token from pinning.
void free_places_of_unvouched(RemotePool& pool, const pb::ClusterConfig& config,
                              const std::map<Pin, Unreleased>& pins) {
  constexpr int kPinsInACommand = 200;
  std::vector<pb::Command> commands;
  for (const pb::Hold& hold : config.retention().holds()) {
    const pb::Run* run = find_run(config, hold.run());
    if (!run || !is_clients_pin(hold) || hold.is_unvouched()) continue;
    const RunId origin = run->has_replay() ? run->replay().run() : run->id();
    const auto known = pins.find(pin_of({{"run", origin}, {"step", hold.first()}, {"owner", hold.owner()}}, config));
    if (known != pins.end() && known->second.is_vouched) continue;
    if (commands.empty() || commands.back().unvouched().pins_size() == kPinsInACommand) commands.emplace_back();
    pb::Hold& named = *commands.back().mutable_unvouched()->add_pins();
    named.set_run(hold.run());
    named.set_first(hold.first());
    named.set_owner(hold.owner());
    named.set_asked_ms(hold.asked_ms());
  }
  try {
    for (const pb::Command& command : commands) pool.command(command);
  } catch (const InputError& refusal) {
    spdlog::warn("pins that may be invented still take their tokens' places: {}", refusal.what());
  }
}

}  // namespace

void restore_ended_pins(RemotePool& pool, const AccessList& access, const std::vector<AccessEditor::Member>& members) {
  // Clients go on pinning and releasing meanwhile, so a pin must be missing both before and after the servers are
  // asked.
  const pb::ClusterConfig before = pool.config();
  const std::map<Pin, Unreleased> pins = unreleased_pins(pool, before, access, members);
  free_places_of_unvouched(pool, before, pins);
  const pb::ClusterConfig config = pool.config();
  const auto deadline = std::chrono::steady_clock::now() + kTimeToReachAStep;
  size_t restored = 0;
  bool may_have_restored_inventions = false;
  for (const auto& [pin, unreleased] : pins_to_believe(pins, config)) {
    const auto& [id, step, owner] = pin;
    const pb::Run* run = find_run(config, id);
    const double left_s = unreleased.left_s;
    if (lasts_for(before, pin, left_s) || lasts_for(config, pin, left_s)) continue;
    try {
      pin_again(pool, config, pin, left_s, deadline);
      ++restored;
      may_have_restored_inventions |= !unreleased.is_vouched;
    } catch (const InputError& error) {
      fmt::print("The pin of {} on step {} of run {} has ended early, and could not be restored: {}\n", owner,
                 step.value, run->name(), error.what());
    }
  }
  if (restored > 0) fmt::print("Restored {} pins that had ended early.\n", restored);
  if (!may_have_restored_inventions) return;
  const pb::ClusterConfig after = pool.config();
  free_places_of_unvouched(pool, after, unreleased_pins(pool, after, access, members));
}

}  // namespace driftwell
