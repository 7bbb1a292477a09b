#include "query/series/placement.h"

#include <fmt/ranges.h>

#include "query/series/params.h"

namespace driftwell {
namespace {

using namespace series_params;
using State = pb::SeriesState;

bool may_keep(const pb::MemberEntry& member) { return member.barred().empty() && !member.server().is_guest(); }

// The estimate is that of a usual series. Room is set aside for the worst one, since a series without room never ends.
uint64_t bytes_of_rows(const SeriesOrder& order) {
  if (order.state.bytes() > 0) return order.state.bytes();
  const auto asks_for_pictures = [](const auto& given) { return given.name() == "format" && given.value() == "png"; };
  return order.estimated_bytes *
         (std::ranges::any_of(order.definition->parameters(), asks_for_pictures) ? kUsualPixelsInAByte : 1);
}

// No list shows these, so their owner must learn of them here.
std::string advice_to_delete(const pb::ClusterConfig& config, std::span<const SeriesOrder> others,
                             const std::string& owner) {
  constexpr size_t kMaxNamed = 16;
  std::vector<std::string> ids;
  for (const SeriesOrder& other : others) {
    if (other.definition->owner() == owner && is_dormant(config, *other.definition) && ids.size() < kMaxNamed)
      ids.push_back(series_id_text(other.state.id()));
  }
  return ids.empty() ? "delete some"
                     : fmt::format("delete some, such as these of replaced runs: {}", fmt::join(ids, ", "));
}

void check_quota(const pb::ClusterConfig& config, std::span<const SeriesOrder> others, const SeriesOrder& order,
                 bool of_token) {
  const std::string& owner = order.definition->owner();
  Quota taken{1, 1, order.definition->ByteSizeLong(), order.estimated_bytes};
  for (const SeriesOrder& other : others) {
    if (of_token && other.definition->owner() != owner) continue;
    // One that the pool has opened again, to make a copy, is not its owner's doing.
    const bool is_under_way = other.state.stage() == State::OPEN &&
                              (other.state.keepers().empty() || other.state.is_superseded()) &&
                              !is_dormant(config, *other.definition);
    taken.open += is_under_way ? 1 : 0;
    ++taken.stored;
    taken.definition_bytes += other.definition->ByteSizeLong();
    taken.row_bytes += other.estimated_bytes;
  }
  const Quota& most = of_token ? kOfAToken : kOfThePool;
  const char* const who = of_token ? "this token" : "the pool";
  if (taken.definition_bytes > most.definition_bytes) {
    throw HttpError(
        413,
        "the series of {} may have lists of IDs and points of {} MiB in all, which leaves no room for this one; {}",
        who, most.definition_bytes >> 20, advice_to_delete(config, others, owner));
  }
  if (taken.stored > most.stored || taken.row_bytes > most.row_bytes) {
    throw HttpError(413, "{} has {} series of about {} MiB, which leaves no room for this one; {}", who,
                    taken.stored - 1, (taken.row_bytes - order.estimated_bytes) >> 20,
                    advice_to_delete(config, others, owner));
  }
  if (taken.open > most.open) {
    throw HttpError(429, "{} has {} series under way, which is the most; wait, or delete one", who, most.open);
  }
}

std::vector<ServerId> keepers_of(const pb::ClusterConfig& config, const State& state) {
  if (state.stage() == State::WHOLE) return {state.keepers().begin(), state.keepers().end()};
  std::vector<ServerId> servers = ranking(config, state);
  servers.resize(std::min(servers.size(), kKeepers));
  return servers;
}

}  // namespace

std::vector<ServerId> ranking(const pb::ClusterConfig& config, const State& state) {
  std::map<uint64_t, const pb::Server*> by_hash;
  for (const pb::MemberEntry& member : config.members()) {
    if (may_keep(member) && !member.has_departure())
      by_hash[checksum(series_id_text(state.id()) + member.server().name())] = &member.server();
  }
  std::map<std::pair<bool, std::string>, size_t> of_lab;
  std::multimap<std::pair<bool, size_t>, const pb::Server*> by_place;
  for (const auto& [hash, server] : by_hash) {
    const ServerId id = server_id(server->name());
    const bool is_full = std::ranges::count(state.without_room(), id) > 0;
    by_place.emplace(std::pair(is_full, of_lab[{is_full, server->lab()}]++), server);
  }
  std::vector<ServerId> servers;
  for (const auto& [place, server] : by_place) servers.push_back(server_id(server->name()));
  // Two servers on one machine are not two copies.
  const auto second = std::ranges::find_if(by_place, [&](const auto& entry) {
    const auto& [place, first] = *by_place.begin();
    return entry.first.first == place.first && entry.second->machine() != first->machine();
  });
  if (second != by_place.end()) {
    const auto at = servers.begin() + std::distance(by_place.begin(), second);
    std::rotate(servers.begin() + 1, at, at + 1);
  }
  return servers;
}

bool is_dormant(const pb::ClusterConfig& config, const pb::SeriesDefinition& series) {
  const pb::Run* run = find_run(config, series.run());
  return run == nullptr || run->hidden();
}

State admitted(const pb::ClusterConfig& config, const SeriesRooms& rooms, std::span<const SeriesOrder> others,
               const SeriesOrder& order) {
  for (const bool of_token : {true, false}) check_quota(config, others, order, of_token);

  const std::string& owner = order.definition->owner();
  std::map<ServerId, uint64_t> taken, of_token;
  for (const SeriesOrder& other : others) {
    for (const ServerId server : keepers_of(config, other.state)) {
      taken[server] += bytes_of_rows(other);
      of_token[server] += other.definition->owner() == owner ? bytes_of_rows(other) : 0;
    }
  }
  const auto free_bytes = [&](ServerId server) {
    if (!rooms.contains(server)) return UINT64_MAX;
    const uint64_t room = rooms.at(server), share = room - room / kRoomForOtherTokens;
    return std::min(room - std::min(room, taken[server]), share - std::min(share, of_token[server]));
  };
  State state = order.state;
  state.clear_without_room();
  const std::vector<ServerId> servers = ranking(config, state);
  const uint64_t needed = bytes_of_rows(order);
  std::vector<uint64_t> free;
  for (const ServerId server : servers) {
    if (free.emplace_back(free_bytes(server)) < needed) state.add_without_room(server);
  }
  std::ranges::sort(free, std::greater());
  const uint64_t most = free.empty() ? UINT64_MAX : free[std::min(free.size(), kKeepers) - 1];
  if (most >= needed) return state;
  throw HttpError(413, "this series would take about {} MiB, and the servers' disks allow {} MiB; raise every{}",
                  needed >> 20, most >> 20,
                  others.empty() ? "" : ", or look at your series and " + advice_to_delete(config, others, owner));
}

}  // namespace driftwell
