// Fetches the cells that a server's walk needs from the servers that keep them, and serves its own to others.
//
// The first request to each peer describes the targets near it, and the peer sends all the cells that it predicts they
// will open. A stub is a cell without what lies below it. Stubs that the walk still has to open are asked for in small
// follow-ups. One request to a peer is open at a time. A node of the top tree is asked for by its name, and a lower
// cell by the handle under which its owner sent it.
//
// From its second pass on, a server sends those first requests *early*, before the top of the tree is known. It goes
// by the top of its last pass and names no cells, and the peer answers from the nodes that it has published. So most
// bytes travel while both wait for the slowest server. The true top then shows what is still to be asked for.
//
// Until the packets above the buckets have their cells, hardly any bucket can begin, and those cells are few. So a long
// reply begins with an *outline*: a short message that has them, and promises some of its stubs. The *details* of those
// follow unasked, as if the stubs were asked for, and travel during the walk (journal/decisions/the-last-server.md).
//
// Several owners of a shared bucket may send it. A cell keeps the first contents that come, so the tree only grows, and
// at the end it has all that the walk has used. The sample for an audit (audit.h) is cut from that tree.
//
// The moments of a stub must be those that follow from what is later sent to fill it. If they are not, the cell is a
// *misfit*, and some server computes wrongly. The walk goes on all the same, so that audits can show which one it is.
#pragma once

#include <tbb/concurrent_vector.h>

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_set>
#include <vector>

#include "gravity/exchange/cell_selector.h"
#include "gravity/exchange/publish.h"
#include "gravity/workspace.h"

namespace driftwell::fmm {

// For each misfit in the tree, the cell that follows from its contents.
using Misfits = std::map<const Cell*, Cell>;
// Whether the contents of one cell can be read as those of the other.
bool have_same_form(const Cell& a, const Cell& b);

class RemoteCells {
 public:
  using CellMessage = ForcePass::CellMessage;
  struct Received {
    ServerId from;
    Bytes bytes;
  };

  RemoteCells(const Rules& rules, const Publication& own, Workspace& workspace);

  void ask_early(const Domain& domain, std::span<const Summary> buckets, std::vector<CellMessage>& out);
  // Takes the top of the tree. Asks for what the walk for these of its branch nodes is likely to lack, if it has this
  // share of the predicted tolerance. A lower share costs bytes, and saves follow-ups.
  void foresee(std::shared_ptr<const TopTree> top, std::span<const uint32_t> own_branch_nodes,
               float share_of_tolerance);
  // Asks for a stub, and this many levels below it.
  void want(const Cell& cell, int levels);

  // Answers requests, and fills in the cells that replies bring. Until `foresee`, requests must be early ones.
  void receive(std::span<const Received> cell_messages, std::vector<CellMessage>& out);
  // Writes the details that outlines have promised, until it has written this many bytes.
  void send_details(size_t bytes, std::vector<CellMessage>& out);
  bool owes_details() const { return !owed_.empty(); }
  void send_requests(std::vector<CellMessage>& out);
  Bytes answer_outside_walk(uint64_t outside_walk, ByteView request);
  const Misfits& misfits() const { return misfits_; }

 private:
  struct Request {
    std::vector<const Cell*> cells;
    std::vector<Target> targets;
    int levels = 1;
    std::vector<std::vector<LiveBlock>> openers;  // Of each cell, if an outline has found them already.
  };
  struct Peer {
    Request next;
    std::vector<const Cell*> awaited;
    bool owes_early_reply = false;
    std::vector<std::pair<Prefix, Cell>> unplaced;  // What that has brought, until the top is known.

    std::vector<const Cell*> lent;  // The stubs sent to it, by handle.
    Request promised;               // By the last outline sent to it, until the details follow.
  };

  Bytes encode(const Request& request) const;
  const Cell& read_kept_cell(const Peer& peer, BitReader& reader) const;
  std::vector<const Cell*> choose_published(std::span<const Target> targets, BitWriter& heading) const;
  Request decode(const Peer& peer, ByteView request, BitWriter& heading) const;
  Bytes answer(Peer& peer, const Request& request, BitWriter heading, bool may_outline) const;

  void attach(const Cell& stub, const Cell& whole);
  void fill_in(ServerId from, Peer& peer, ByteView reply);
  void place_early_cells();

  const Rules& rules_;
  const Publication& own_;
  std::shared_ptr<const TopTree> top_;  // Null until `foresee`.
  Workspace& workspace_;
  std::map<ServerId, Peer> peers_;
  std::deque<ServerId> owed_;  // Those with promised details.
  std::map<uint64_t, Peer> outside_walks_;
  std::unordered_set<const Cell*> asked_;
  tbb::concurrent_vector<Prefix> names_;
  std::mutex misfits_mutex_;  // Several threads read replies.
  Misfits misfits_;
};

}  // namespace driftwell::fmm
