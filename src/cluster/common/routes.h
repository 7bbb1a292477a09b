// Which way an epoch's packets go in a large pool, so that no server has more than about a hundred direct peers and no
// step waits for a first contact.
//
// The members stand in rows: a lab each, or several small ones. A server keeps its links warm to the rest of its row,
// to one door into every other row, to its neighbours in the relay tree, and to the peers that it sends the most. A
// packet for anyone else goes through the door into that server's row.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "balance/plan.h"
#include "env/runtime.h"
#include "proto/cluster.pb.h"

namespace driftwell {

class Routes {
 public:
  using Send = std::function<void(ServerId to, pb::Frame)>;
  // In a pool of at most `direct_up_to` members every packet goes directly.
  Routes(ServerId self, size_t direct_up_to, const Clock& clock, Send send);

  // Only servers in the plan are go-betweens: if one of those fails, the epoch ends anyway.
  void arrange(const pb::Charter& charter, const Plan& plan);

  // `to` itself, or a go-between. A packet that has come through one already does not go on along this row.
  ServerId next_hop(ServerId to, bool forwarded = false) const;
  bool shares_lab(ServerId server) const { return lab_mates_.contains(server); }
  bool is_warm(ServerId server) const;
  // Whether the way to that server needs no first contact, as far as this one can tell.
  bool is_reliable(ServerId server) const;
  // Those of its row that have not answered for so long. Packets for them that come through this door are lost.
  std::vector<ServerId> lost_mates(Duration silence) const;
  // One of its row with a warm link, chosen by `draw`, or 0.
  ServerId any_mate(uint64_t draw) const;
  // Counts toward a link of that peer's own.
  void note(ServerId to, size_t bytes);

  static bool takes(const pb::Frame& frame) {
    return frame.kind() == pb::Frame::HAIL || frame.kind() == pb::Frame::WELCOME ||
           frame.kind() == pb::Frame::INVITATION;
  }
  void receive(ServerId from, const pb::Frame& frame);
  // The server has answered something directly.
  void confirm(ServerId server);
  void tick();

 private:
  struct Link {
    Instant hailed{};
    std::optional<Instant> unanswered_since;
    Instant warm_until{};  // Packets have lately passed both ways.
  };
  using Row = std::vector<ServerId>;

  // The first server from this place in the row onward that passes the test, or 0.
  template <class Test>
  static ServerId first_in(const Row& row, size_t place, Test test);
  ServerId door_into(size_t row) const;
  void choose_bulk_peers();
  void invite(ServerId server);
  void hail_if_due(ServerId server);

  const ServerId self_;
  const size_t direct_up_to_;
  const Clock& clock_;
  const Send send_;

  std::vector<Row> rows_;  // Empty in a small pool.
  std::unordered_map<ServerId, size_t> row_of_;
  size_t place_ = 0;  // Of this server in its row.
  Instant rows_settled_{};
  std::unordered_map<ServerId, Instant> present_;  // And since when.
  std::unordered_set<ServerId> lab_mates_;

  std::vector<ServerId> tree_neighbours_;
  std::vector<ServerId> mates_and_doors_;
  std::vector<ServerId> bulk_peers_;
  std::map<ServerId, double> recent_bytes_;
  Instant bulk_peers_chosen_{};
  Instant rest_until_{};  // There is no first contact left to make.
  std::unordered_map<ServerId, Link> links_;
};

// Rows of between half and twice the square root of the pool's size, which divide as few labs as they can. Within a
// lab the order is the charter's, so that a newcomer moves nobody.
std::vector<std::vector<ServerId>> rows_of(const pb::Charter& charter);
// Empty if the server stands in none.
std::vector<ServerId> row_with(const std::vector<std::vector<ServerId>>& rows, ServerId server);

}  // namespace driftwell
