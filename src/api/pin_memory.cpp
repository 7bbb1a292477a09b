#include "api/pin_memory.h"

#include "cluster/retention/storage_params.h"
#include "query/answers/parameters.h"
#include "query/json.h"

namespace driftwell {
namespace {

// That is a new pin every ten seconds for each of 200 tokens.
constexpr size_t kMaxEntries = 72'000;
constexpr size_t kMaxOwnerBytes = 64;
constexpr std::chrono::minutes kSweepEvery(1);
constexpr Duration kLongestTerm = kLongestPin + kLongestWaitForCopies;

}  // namespace

void PinMemory::List::add(const std::string& owner, const Key& key, Term term) {
  if (term.from >= next_sweep_) sweep(term.from);
  if (owner.size() > kMaxOwnerBytes) return;
  std::map<Key, Term>& terms = entries_[owner];
  if (!terms.try_emplace(key, term).second) return;
  owners_by_size_.erase({terms.size() - 1, owner});
  owners_by_size_.emplace(terms.size(), owner);
  if (++size_ > kMaxEntries) forget_one();
}

void PinMemory::List::forget_one() {
  const std::string owner = owners_by_size_.extract(std::prev(owners_by_size_.end())).value().second;
  std::map<Key, Term>& terms = entries_.at(owner);
  terms.erase(terms.begin());
  --size_;
  if (terms.empty()) {
    entries_.erase(owner);
  } else {
    owners_by_size_.emplace(terms.size(), owner);
  }
}

void PinMemory::List::sweep(Instant now) {
  next_sweep_ = now + kSweepEvery;
  owners_by_size_.clear();
  for (auto& [owner, terms] : entries_) {
    size_ -= std::erase_if(terms, [&](const auto& entry) { return entry.second.until < now; });
    if (!terms.empty()) owners_by_size_.emplace(terms.size(), owner);
  }
  std::erase_if(entries_, [](const auto& entry) { return entry.second.empty(); });
}

RunId PinMemory::first_run_of(RunId id) const {
  const pb::Run* run = config_ ? find_run(*config_, id) : nullptr;
  return run && run->has_replay() ? run->replay().run() : id;
}

void PinMemory::observe(const std::shared_ptr<const pb::ClusterConfig>& config) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(config_, config) == config) return;
  const Instant now = clock_.now();
  const uint64_t clock_ms = config->retention().clock_ms();
  for (const pb::Hold& hold : config->retention().holds()) {
    if (!is_clients_pin(hold) || hold.expires_ms() <= clock_ms) continue;
    const std::chrono::milliseconds left(
        std::min<uint64_t>(hold.expires_ms() - clock_ms, kLongestTerm / std::chrono::milliseconds(1)));
    pins_.add(hold.owner(), {hold.asked_ms(), first_run_of(hold.run()), hold.first()}, {now, now + left});
  }
}

void PinMemory::observe(const pb::Command& command) {
  if (!command.unpin().has_step()) return;
  const std::lock_guard lock(mutex_);
  const Instant now = clock_.now();
  const pb::Command::Unpin& unpin = command.unpin();
  releases_.add(unpin.owner(), {unpin.asked_until_ms(), first_run_of(command.run()), unpin.step()},
                {now, now + kLongestTerm});
}

void PinMemory::observe(const pb::Command& command, const pb::Reply& reply) {
  const pb::Command::Pin& pin = command.has_replay() ? command.replay().pin() : command.pin();
  if (pin.owner().empty() || pin.may_be_owed() || (!reply.has_pin_asked_ms() && !reply.has_pin_number())) return;
  const std::lock_guard lock(mutex_);
  const Instant now = clock_.now();
  const uint64_t asked_ms = reply.has_pin_asked_ms() ? reply.pin_asked_ms() : reply.pin_number();
  asked_.add(pin.owner(), {asked_ms, first_run_of(command.run()), pin.step()},
             {now, now + std::chrono::seconds(pin.seconds()) + kLongestWaitForCopies});
}

Route PinMemory::route() {
  return {"GET", kPinsPath, Role::administrator, [this](const HttpRequest& request) {
            Parameters parameters(request);
            // Off by default, since every server has much the same list. Turn it on for a few of them. The gain was not
            // measured. See journal/bugs/open/false-steps-outlast-a-revocation.md.
            const bool lists_pins = parameters.whole("pins", 0, 1) == 1U;
            parameters.finish();
            const auto list = [this](const List& shared) {
              std::unique_lock lock(mutex_);
              const List::Entries copy = shared.copy_entries();
              lock.unlock();
              const Instant now = clock_.now();
              Json entries = Json::array();
              for (const auto& [owner, terms] : copy) {
                for (const auto& [key, term] : terms) {
                  if (term.until < now) continue;
                  entries.push_back({{"run", std::get<1>(key)},
                                     {"step", std::get<2>(key)},
                                     {"owner", owner},
                                     {"asked_ms", std::get<0>(key)},
                                     {"age_s", seconds(now - term.from)},
                                     {"left_s", seconds(term.until - now)}});
                }
              }
              return entries;
            };
            return HttpResponse{.body = json_text({{"releases", list(releases_)},
                                                   {"asked", list(asked_)},
                                                   {"pins", lists_pins ? list(pins_) : Json::array()}})};
          }};
}

}  // namespace driftwell
