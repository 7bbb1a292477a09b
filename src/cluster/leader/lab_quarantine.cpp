#include "cluster/leader/lab_quarantine.h"

#include <algorithm>
#include <utility>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Among 600 virtual machines a cut took up to half a minute to reach them all.
constexpr Duration kLongestSpread = 35s;
// Until a cut is well under way, each of the lab's servers may still find some way to the leader.
constexpr Duration kShortestDarkness = 10s;
constexpr Duration kHeardFor = 7s;  // Longer than between the join requests of the most patient server.
// The pool does without labs on a mere guess only if they are at most one part in so many.
constexpr size_t kMinParts = 5;

struct Lab {
  std::vector<ServerId> servers;
  std::set<std::string> lost_machines;
  size_t missing = 0;
  bool out_of_touch = false;

  // A few servers are late for any prepare round, so it takes more evidence against a lab that had no part in the
  // failure.
  bool is_failing() const {
    return lost_machines.size() >= 2 && missing > 0 && (out_of_touch || 3 * missing > servers.size());
  }
};

}  // namespace

bool own_lab_is_fading(const pb::ClusterConfig& config, const std::string& own_lab, const std::set<ServerId>& present,
                       const std::set<ServerId>& excused) {
  constexpr size_t kManyIsOneIn = 8;  // A twentieth may be very slow, and late for any prepare round.
  std::set<std::string> labs;
  std::set<std::string> thinned;
  size_t missing = 0;
  for (const pb::MemberEntry& member : config.members()) {
    const ServerId id = server_id(member.server().name());
    if (excused.contains(id)) continue;
    const std::string& lab = member.server().lab();
    if (lab == own_lab && !present.contains(id)) return false;
    labs.insert(lab);
    if (present.contains(id)) continue;
    thinned.insert(lab);
    ++missing;
  }
  return labs.size() >= kMinParts && 3 * thinned.size() >= 2 * labs.size() &&
         kManyIsOneIn * missing >= present.size() + missing;
}

std::optional<std::string> LabQuarantine::review(const pb::ClusterConfig& config, const Plan& last_plan,
                                                 const Losses& losses, Instant now) {
  std::erase_if(lately_lost_, [&](const auto& entry) { return now - entry.second > kLongestSpread; });
  for (const ServerId server : losses.missing) lately_lost_[server] = now;
  std::map<std::string, Lab> labs;
  for (const pb::MemberEntry& member : config.members()) {
    const ServerId id = server_id(member.server().name());
    if (!last_plan.parents.contains(id) && !lately_lost_.contains(id)) continue;
    Lab& lab = labs[member.server().lab()];
    lab.servers.push_back(id);
    if (lately_lost_.contains(id)) lab.lost_machines.insert(member.server().machine());
    lab.missing += losses.missing.contains(id);
    lab.out_of_touch |= losses.out_of_touch.contains(id);
  }

  std::erase_if(labs, [&](const auto& entry) { return !entry.second.is_failing() || entry.first == own_lab_; });
  const auto lost_fewer = [](const auto& a, const auto& b) { return a.second.missing < b.second.missing; };
  const auto worst = std::max_element(labs.begin(), labs.end(), lost_fewer);
  if (worst == labs.end()) return {};
  size_t left_out = worst->second.servers.size();
  for (const auto& [name, darkness] : labs_) left_out += name == worst->first ? 0 : darkness.last_heard.size();
  if (std::cmp_greater(kMinParts * left_out, config.members_size())) return {};

  Darkness& darkness = labs_[worst->first] = {.began = now};
  for (const ServerId server : worst->second.servers) darkness.last_heard[server];
  return worst->first;
}

void LabQuarantine::keep(ServerId server) {
  for (auto& entry : labs_) entry.second.last_heard.erase(server);
}

void LabQuarantine::heard(ServerId server, Instant now) {
  lately_lost_.erase(server);
  for (auto& entry : labs_) {
    auto& last_heard = entry.second.last_heard;
    if (last_heard.contains(server)) last_heard[server] = now;
  }
}

bool LabQuarantine::contains(ServerId server) const {
  return std::any_of(labs_.begin(), labs_.end(), [&](auto& entry) { return entry.second.last_heard.contains(server); });
}

bool LabQuarantine::Darkness::has_ended(Instant now) {
  const auto is_heard = [&](const auto& entry) { return entry.second && now - *entry.second < kHeardFor; };
  if (last_heard.empty()) return true;
  const size_t heard = std::count_if(last_heard.begin(), last_heard.end(), is_heard);
  some_heard_since = heard > 0 ? std::optional(some_heard_since.value_or(now)) : std::nullopt;
  all_heard_since = heard == last_heard.size() ? std::optional(all_heard_since.value_or(now)) : std::nullopt;
  if (!some_heard_since || now - began < kShortestDarkness) return false;
  // The longer its own servers took to return, the longer the last of the other labs' machines may still take.
  if (all_heard_since) return now - *all_heard_since >= (*all_heard_since - *some_heard_since) / 3;
  return now - *some_heard_since > kLongestSpread;  // The rest are dead.
}

void LabQuarantine::tick(Instant now) {
  for (auto lab = labs_.begin(); lab != labs_.end();) {
    if (!lab->second.has_ended(now)) {
      ++lab;
      continue;
    }
    for (const auto& entry : lab->second.last_heard) lately_lost_.erase(entry.first);
    lab = labs_.erase(lab);
  }
}

}  // namespace driftwell
