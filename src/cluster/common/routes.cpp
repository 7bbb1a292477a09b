#include "cluster/common/routes.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Networks forget a quiet path after about half a minute.
constexpr Duration kHailEvery = 8s;
constexpr Duration kHailAgainAfter = 1s;
constexpr Duration kWarmFor = 20s;
// While a pool forms its rows keep changing, and following them would mean meeting everyone.
constexpr Duration kRowsSettleIn = 3s;
constexpr Duration kGrowingRowsSettleIn = 10s;
constexpr Duration kRowWarmsIn = 5s;  // A few first contacts, side by side.

// Eight followers, and the neighbours in space that take nine tenths of the remote cells and migrants.
constexpr size_t kMostBulkPeers = 24;
constexpr double kLeastBulkBytes = 64 << 10;  // Of `recent_bytes_`, which halves at each choice.
constexpr Duration kChooseBulkPeersEvery = 2s;
// A server with this many links takes on only those that the rows and the relay tree need.
constexpr size_t kMostLinks = 96;

pb::Frame frame_of(pb::Frame::Kind kind) {
  pb::Frame frame;
  frame.set_kind(kind);
  return frame;
}

}  // namespace

std::vector<std::vector<ServerId>> rows_of(const pb::Charter& charter) {
  std::map<std::string, std::vector<ServerId>> labs;
  for (const pb::Enrolment& member : charter.members()) {
    labs[member.server().lab()].push_back(server_id(member.server().name()));
  }
  const double root = std::sqrt(charter.members_size());
  std::vector<std::vector<ServerId>> rows;
  const auto last_is_full = [&] { return rows.empty() || static_cast<double>(rows.back().size()) >= root / 2; };
  for (const auto& [name, servers] : labs) {
    const auto parts = static_cast<size_t>(std::ceil(static_cast<double>(servers.size()) / (1.5 * root)));
    for (size_t part = 0; part < parts; ++part) {
      if (last_is_full()) rows.emplace_back();
      for (size_t i = part; i < servers.size(); i += parts) rows.back().push_back(servers[i]);
    }
  }
  // A short last row would be everyone's door.
  if (rows.size() > 1 && !last_is_full()) {
    const std::vector<ServerId> rest = std::move(rows.back());
    rows.pop_back();
    rows.back().insert(rows.back().end(), rest.begin(), rest.end());
  }
  return rows;
}

std::vector<ServerId> row_with(const std::vector<std::vector<ServerId>>& rows, ServerId server) {
  for (const std::vector<ServerId>& row : rows) {
    if (std::find(row.begin(), row.end(), server) != row.end()) return row;
  }
  return {};
}

Routes::Routes(ServerId self, size_t direct_up_to, const Clock& clock, Send send)
    : self_(self), direct_up_to_(direct_up_to), clock_(clock), send_(std::move(send)) {}

void Routes::arrange(const pb::Charter& charter, const Plan& plan) {
  const auto is_self = [&](const pb::Enrolment& member) { return server_id(member.server().name()) == self_; };
  const auto own = std::find_if(charter.members().begin(), charter.members().end(), is_self);
  lab_mates_.clear();
  for (const pb::Enrolment& member : charter.members()) {
    if (own != charter.members().end() && member.server().lab() == own->server().lab()) {
      lab_mates_.insert(server_id(member.server().name()));
    }
  }
  const bool routed = charter.members().size() > static_cast<int>(direct_up_to_) && own != charter.members().end();
  if (std::vector<Row> rows = routed ? rows_of(charter) : std::vector<Row>(); rows != rows_) {
    const bool growing = !rows_.empty() && std::cmp_greater(charter.members_size(), row_of_.size() + rows_[0].size());
    rows_settled_ = std::max(rows_settled_, clock_.now() + (growing ? kGrowingRowsSettleIn : kRowsSettleIn));
    rows_ = std::move(rows);
    row_of_.clear();
    for (size_t row = 0; row < rows_.size(); ++row) {
      for (size_t place = 0; place < rows_[row].size(); ++place) {
        row_of_[rows_[row][place]] = row;
        if (rows_[row][place] == self_) place_ = place;
      }
    }
  }
  rest_until_ = {};
  const auto before = std::exchange(present_, {});
  tree_neighbours_.clear();
  mates_and_doors_.clear();
  if (rows_.empty()) return;

  for (const auto& [server, parent] : plan.parents) {
    if (server != self_) present_[server] = before.contains(server) ? before.at(server) : clock_.now();
    if (parent == self_) tree_neighbours_.push_back(server);
    if (server == self_ && parent != 0) tree_neighbours_.push_back(parent);
  }
  std::erase_if(links_, [&](const auto& entry) { return !present_.contains(entry.first); });
  const size_t own_row = row_of_.at(self_);
  mates_and_doors_ = rows_[own_row];
  for (size_t row = 0; row < rows_.size(); ++row) {
    if (row != own_row) mates_and_doors_.push_back(door_into(row));
  }
}

bool Routes::is_warm(ServerId server) const {
  const auto link = links_.find(server);
  return link != links_.end() && link->second.warm_until > clock_.now();
}

bool Routes::is_reliable(ServerId server) const {
  const auto present = present_.find(server);
  return present != present_.end() && clock_.now() > std::max(present->second, rows_settled_) + kRowWarmsIn &&
         is_warm(next_hop(server));
}

std::vector<ServerId> Routes::lost_mates(Duration silence) const {
  std::vector<ServerId> lost;
  if (rows_.empty() || clock_.now() < rows_settled_ + kRowWarmsIn) return lost;
  for (const ServerId mate : rows_[row_of_.at(self_)]) {
    const auto link = links_.find(mate);
    if (link == links_.end() || !link->second.unanswered_since) continue;
    if (clock_.now() > std::max(*link->second.unanswered_since, present_.at(mate) + kRowWarmsIn) + silence) {
      lost.push_back(mate);
    }
  }
  return lost;
}

template <class Test>
ServerId Routes::first_in(const Row& row, size_t place, Test test) {
  for (size_t i = 0; i < row.size(); ++i) {
    if (const ServerId server = row[(place + i) % row.size()]; test(server)) return server;
  }
  return 0;
}

ServerId Routes::any_mate(uint64_t draw) const {
  if (rows_.empty()) return 0;
  const Row& own = rows_[row_of_.at(self_)];
  return first_in(own, draw % own.size(), [&](ServerId server) { return is_warm(server); });
}

// The server in the same place, so that two are each other's doors. Each row picks another stand-in for an absent one,
// unless many are absent: the first server of a lab to return would be everyone's door. Then it is 0.
ServerId Routes::door_into(size_t row) const {
  const ServerId opposite = rows_[row][place_ % rows_[row].size()];
  if (present_.contains(opposite)) return opposite;
  const auto is_present = [&](ServerId server) { return present_.contains(server); };
  const size_t present = std::count_if(rows_[row].begin(), rows_[row].end(), is_present);
  return 4 * present >= 3 * rows_[row].size() ? first_in(rows_[row], place_ + row_of_.at(self_), is_present) : 0;
}

ServerId Routes::next_hop(ServerId to, bool forwarded) const {
  const auto row = row_of_.find(to);
  if (row == row_of_.end() || to == self_ || !present_.contains(to) || is_warm(to)) return to;
  const size_t own_row = row_of_.at(self_);
  const auto warm = [&](ServerId server) { return is_warm(server); };
  // Its own row's links to it are warm. Past the door, the search starts at a place that spreads the load.
  const ServerId door = row->second == own_row ? to : door_into(row->second);
  if (is_warm(door)) return door;
  if (const ServerId other = first_in(rows_[row->second], to + place_, warm)) return other;
  if (const ServerId mate = forwarded ? 0 : first_in(rows_[own_row], to + place_, warm)) return mate;
  // Or else everyone without a door would call the same busy server, such as the leader.
  const auto is_present = [&](ServerId server) { return present_.contains(server); };
  return door != 0 ? door : first_in(rows_[row->second], place_ + own_row, is_present);
}

void Routes::note(ServerId to, size_t bytes) {
  if (!rows_.empty()) recent_bytes_[to] += static_cast<double>(bytes);
}

void Routes::receive(ServerId from, const pb::Frame& frame) {
  if (frame.kind() == pb::Frame::INVITATION) {
    if (links_.size() < kMostLinks) hail_if_due(frame.origin() != 0 ? frame.origin() : from);
    return;
  }
  if (frame.kind() == pb::Frame::HAIL) {
    send_(from, frame_of(pb::Frame::WELCOME));
    if (present_.contains(from)) links_.try_emplace(from, Link{.hailed = clock_.now() - kHailAgainAfter});
  }
  if (frame.kind() == pb::Frame::WELCOME || frame.welcomed()) confirm(from);
}

void Routes::confirm(ServerId server) {
  if (!present_.contains(server)) return;
  Link& link = links_[server];
  link.warm_until = clock_.now() + kWarmFor;
  link.unanswered_since.reset();
}

void Routes::choose_bulk_peers() {
  bulk_peers_chosen_ = clock_.now();
  std::vector<std::pair<double, ServerId>> ranked;
  for (auto& [server, bytes] : recent_bytes_) {
    const bool is_needed = std::count(mates_and_doors_.begin(), mates_and_doors_.end(), server) > 0;
    if (bytes >= kLeastBulkBytes && !is_needed) ranked.emplace_back(bytes, server);
    bytes /= 2;
  }
  std::erase_if(recent_bytes_, [](const auto& entry) { return entry.second < 1; });
  std::sort(ranked.rbegin(), ranked.rend());
  bulk_peers_.clear();
  for (size_t i = 0; i < std::min(ranked.size(), kMostBulkPeers); ++i) bulk_peers_.push_back(ranked[i].second);
  size_t links = links_.size();
  for (const ServerId server : bulk_peers_) {
    if (!links_.contains(server) && links++ < kMostLinks) invite(server);
  }
}

// Even a call that is declined is a first contact, so the peer is asked by the present route, and calls if it has room.
void Routes::invite(ServerId server) {
  pb::Frame invitation = frame_of(pb::Frame::INVITATION);
  invitation.set_destination(server);
  if (const ServerId hop = next_hop(server); hop != server) send_(hop, std::move(invitation));
}

void Routes::hail_if_due(ServerId server) {
  if (!present_.contains(server)) return;
  const Instant now = clock_.now();
  const auto [entry, is_new] = links_.try_emplace(server);
  Link& link = entry->second;
  if (!is_new && (link.warm_until - now > kWarmFor - kHailEvery || now - link.hailed < kHailAgainAfter)) return;
  link.hailed = now;
  link.unanswered_since = link.unanswered_since.value_or(now);
  pb::Frame hail = frame_of(pb::Frame::HAIL);
  hail.set_welcomed(is_warm(server));
  send_(server, std::move(hail));
}

void Routes::tick() {
  if (rows_.empty()) return;
  const Instant now = clock_.now();
  if (now < rest_until_) return;
  if (now - bulk_peers_chosen_ >= kChooseBulkPeersEvery) choose_bulk_peers();
  std::erase_if(links_, [&](const auto& entry) {
    return now > std::max(entry.second.warm_until, entry.second.hailed + kWarmFor);
  });

  for (const ServerId server : tree_neighbours_) hail_if_due(server);
  for (const ServerId server : bulk_peers_) {
    if (links_.contains(server)) hail_if_due(server);
  }
  // One first contact a tick, so that a whole pool's handshakes do not come at once.
  const size_t most_links = links_.size() + (now < rows_settled_ ? 0 : 1);
  for (const ServerId server : mates_and_doors_) {
    if (links_.contains(server) || links_.size() < most_links) hail_if_due(server);
  }
  if (links_.size() < most_links) rest_until_ = now + kHailAgainAfter / 2;
}

}  // namespace driftwell
