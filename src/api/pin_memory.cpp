#include "api/pin_memory.h"

#include "cluster/state/storage_params.h"
#include "query/answers/parameters.h"
#include "query/json.h"

namespace driftwell {
namespace {

// That is a new pin every ten seconds for each of 200 tokens. A full list keeps its older entries.
constexpr size_t kMaxEntries = 72'000;
constexpr size_t kMaxOwnerBytes = 64;
constexpr std::chrono::minutes kSweepEvery(1);
constexpr Duration kLongestTerm = kLongestPin + kLongestWaitForCopies;

RunId first_run_of(const pb::ClusterConfig& config, RunId id) {
  const pb::Run* run = find_run(config, id);
  return run && run->has_replay() ? run->replay().run() : id;
}

}  // namespace

void PinMemory::observe(const std::shared_ptr<const pb::ClusterConfig>& config) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(config_, config) == config) return;
  const uint64_t clock_ms = config->retention().clock_ms();
  for (const pb::Hold& hold : config->retention().holds()) {
    if (!is_clients_pin(hold) || hold.expires_ms() <= clock_ms) continue;
    const uint64_t left_ms =
        std::min<uint64_t>(hold.expires_ms() - clock_ms, kLongestTerm / std::chrono::milliseconds(1));
    add(pins_, {first_run_of(*config, hold.run()), hold.first(), hold.owner(), hold.asked_ms()},
        std::chrono::milliseconds(left_ms));
  }
}

void PinMemory::observe(const pb::Command& command) {
  if (!command.unpin().has_step()) return;
  const std::lock_guard lock(mutex_);
  const pb::Command::Unpin& unpin = command.unpin();
  const RunId run = config_ ? first_run_of(*config_, command.run()) : command.run();
  add(releases_, {run, unpin.step(), unpin.owner(), unpin.asked_until_ms()}, kLongestTerm);
}

void PinMemory::add(Terms& terms, const Key& key, Duration left) {
  const Instant now = clock_.now();
  if (now >= next_sweep_) {
    next_sweep_ = now + kSweepEvery;
    for (Terms* each : {&pins_, &releases_})
      std::erase_if(*each, [&](auto& entry) { return entry.second.until < now; });
  }
  if (terms.size() >= kMaxEntries || std::get<std::string>(key).size() > kMaxOwnerBytes) return;
  terms.try_emplace(key, Term{now, now + left});
}

Route PinMemory::route() {
  return {"GET", kPinsPath, Role::administrator, [this](const HttpRequest& request) {
            Parameters parameters(request);
            // Off by default, since every server has much the same list. Turn it on for a few of them. The gain was not
            // measured. See journal/bug-false-steps-outlast-a-revocation.md.
            const bool lists_pins = parameters.whole("pins", 0, 1) == 1U;
            parameters.finish();
            const auto list = [this](const Terms& shared) {
              std::unique_lock lock(mutex_);
              const std::vector<std::pair<Key, Term>> terms(shared.begin(), shared.end());
              lock.unlock();
              const Instant now = clock_.now();
              Json entries = Json::array();
              for (const auto& [key, term] : terms) {
                if (term.until < now) continue;
                entries.push_back({{"run", std::get<0>(key)},
                                   {"step", std::get<1>(key)},
                                   {"owner", std::get<2>(key)},
                                   {"asked_ms", std::get<3>(key)},
                                   {"age_s", seconds(now - term.from)},
                                   {"left_s", seconds(term.until - now)}});
              }
              return entries;
            };
            return HttpResponse{
                .body = json_text({{"releases", list(releases_)}, {"pins", lists_pins ? list(pins_) : Json::array()}})};
          }};
}

}  // namespace driftwell
