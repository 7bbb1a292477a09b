#include "cluster/health/eligibility.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "cluster/health/params.h"

namespace driftwell {
namespace {

using State = Eligibility::State;

bool keeps_out(const Eligibility::Entry& entry) {
  return entry.state != State::eligible && entry.state != State::suspected;
}

int rest_units(int strikes, size_t party_size, size_t pool_size) {
  if (strikes < 2) return 0;
  const auto weight = static_cast<int>(1 + pool_size / (health::kServersPerRest * party_size));
  return weight * std::min(1 << std::min(strikes, 16), health::kLongestRestUnits);
}

}  // namespace

const Eligibility::Entry* Eligibility::obstacle(ServerId server) const {
  for (const auto& [party, entry] : entries_) {
    if (keeps_out(entry) && entry.servers.contains(server)) return &entry;
  }
  return nullptr;
}

bool Eligibility::may_work(ServerId server) const { return obstacle(server) == nullptr; }

std::string Eligibility::explain(ServerId server, Instant now) const {
  const Entry* entry = obstacle(server);
  if (!entry) return "";
  if (entry->state == State::unfit) return entry->reason;
  const std::string relieved = "it was relieved because " + entry->reason;
  if (entry->state == State::relieved) return relieved + ", and has not asked to return";
  return fmt::format("{}; it returns in {:.0f} s if its links stay sound", relieved,
                     std::ceil(std::max(seconds(entry->until - now), 0.0)));
}

size_t Eligibility::left_out() const {
  std::set<ServerId> servers;
  for (const auto& [party, entry] : entries_) {
    if (keeps_out(entry)) servers.insert(entry.servers.begin(), entry.servers.end());
  }
  return servers.size();
}

void Eligibility::strike(Strike strike, size_t pool_size, Instant now) {
  DW_CHECK(!strike.servers.empty());
  Entry& entry = entries_[strike.party];
  if (entry.state == State::unfit) return;
  if (entry.incarnation != strike.incarnation) entry = {.incarnation = strike.incarnation};
  ++entry.strikes;
  entry.state = entry.strikes == 1 && strike.fault == Fault::silence ? State::suspected : State::relieved;
  entry.reason = std::move(strike.reason);
  entry.servers = std::move(strike.servers);
  entry.struck = now;
  entry.until = now + rest_units(entry.strikes, entry.servers.size(), pool_size) * unit_;
  if (strike.fault == Fault::silence) awaited_.insert(strike.party.server);
}

void Eligibility::set_unfit(ServerId server, const std::string& reason) {
  const Party party{.server = server};
  if (!reason.empty()) {
    entries_[party] = {.state = State::unfit, .reason = reason, .servers = {server}};
  } else if (const auto entry = entries_.find(party); entry != entries_.end() && entry->second.state == State::unfit) {
    entries_.erase(entry);
  }
}

bool Eligibility::sighted(ServerId server, uint64_t incarnation, Instant now, Duration suspicion_timeout) {
  const bool was_awaited = awaited_.erase(server) > 0;
  const auto found = entries_.find({.server = server});
  if (found == entries_.end() || found->second.state == State::unfit) return false;
  Entry& entry = found->second;
  if (entry.incarnation != incarnation) {
    entries_.erase(found);
    return false;
  }
  if (entry.state == State::suspected) entry.state = State::eligible;
  return was_awaited && now - entry.struck <= health::kFalseAlarmTimeouts * suspicion_timeout;
}

void Eligibility::asks_to_return(ServerId server, size_t stalled_links, Instant now, Duration suspicion_timeout) {
  const Duration probation = health::kProbationTimeouts * suspicion_timeout;
  for (auto& [party, entry] : entries_) {
    if ((entry.state != State::relieved && entry.state != State::probation) || !entry.servers.contains(server))
      continue;
    const bool seems_unsound = stalled_links >= health::kStallsToFailProbation || now - entry.heard > probation;
    const bool fails = seems_unsound && now - entry.struck < health::kLongestProbation;
    if (entry.state == State::relieved || fails) entry.until = std::max(entry.until, now + probation);
    entry.state = now < entry.until ? State::probation : State::eligible;
    entry.heard = now;
  }
}

void Eligibility::forget_old_strikes(Instant now) {
  std::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    if (entry.state == State::relieved) return now - entry.until > health::kLongestProbation;
    return entry.state != State::unfit && now - entry.until > health::kStrikesRememberedUnits * unit_;
  });
}

}  // namespace driftwell
