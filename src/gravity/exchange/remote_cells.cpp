#include "gravity/exchange/remote_cells.h"

#include <set>

#include "gravity/exchange/cell_codec.h"
#include "gravity/threads.h"
#include "gravity/tree/leaf.h"
#include "world/prefetch.h"

namespace driftwell::fmm {
namespace {

constexpr int kLevelBits = 4;
constexpr int kMaxLevels = (1 << kLevelBits) - 1;
constexpr size_t kMaxParts = 32;
constexpr size_t kMinSubtreeBytes = 2;
// An outline costs a message, and the moments of the stubs that it promises. A reply of this size is not worth that.
constexpr size_t kBytesOfAShortReply = 30'000;
// A node of the last top that reaches over more ranges than this was not expected to be opened.
constexpr size_t kMaxRangesAskedEarly = 16;

// Calls `visit(index, openers)` for each branch node of the tree that someone would open, except below the nodes of
// which `is_own(node)` is true. Those are most of the tree.
template <class IsOwn, class Visit>
void for_opened_branch_nodes(const TopTree& top, uint32_t index, CellSelector& cell_selector,
                             CellSelector::Openers parents, const IsOwn& is_own, const Visit& visit) {
  if (is_own(top.node(index))) return;
  const CellSelector::Openers openers = cell_selector.openers(top.cell(index), parents);
  if (openers.empty()) return;
  const uint32_t children = top.node(index).children;
  if (children == 0) return visit(index, openers);
  for_opened_branch_nodes(top, children, cell_selector, openers, is_own, visit);
  for_opened_branch_nodes(top, children + 1, cell_selector, openers, is_own, visit);
}

// For each server, the targets that would open one of its branch nodes. `keepers_of(index)` says whose that is.
template <class IsOwn, class Keepers>
std::map<ServerId, std::vector<Target>> targets_by_keeper(const Rules& rules, const TopTree& top,
                                                          std::span<const Target> targets, const IsOwn& is_own,
                                                          const Keepers& keepers_of) {
  CellSelector cell_selector(rules, targets);
  std::map<ServerId, std::vector<bool>> is_near;
  const auto mark = [&](uint32_t index, CellSelector::Openers openers) {
    for (const ServerId keeper : keepers_of(index)) {
      cell_selector.mark(openers, is_near.try_emplace(keeper, targets.size()).first->second);
    }
  };
  for_opened_branch_nodes(top, TopTree::kRoot, cell_selector, cell_selector.everyone(), is_own, mark);
  std::map<ServerId, std::vector<Target>> result;
  for (const auto& [keeper, near] : is_near) {
    std::vector<Target>& its_targets = result[keeper];
    for (size_t i = 0; i < targets.size(); ++i) {
      if (near[i]) its_targets.push_back(targets[i]);
    }
  }
  return result;
}

bool have_same_moments(const Cell& a, const Cell& b) {
  const auto same = [](float x, float y) { return x == y || (std::isnan(x) && std::isnan(y)); };
  return a.centre == b.centre && a.finest == b.finest && a.widest == b.widest && same(a.mass, b.mass) &&
         same(a.radius, b.radius) && same(a.variance, b.variance) &&
         std::ranges::equal(a.remainder, b.remainder, same) && std::ranges::equal(a.quadrupole, b.quadrupole, same);
}

// Decides where the outline of a reply ends.
class Outline {
 public:
  Outline(const Rules& rules, std::span<const Target> targets) : lanes_(rules, as_lanes(targets)) {}

  // `bytes` have been written of the present part. Only a target that opens the cell can do so as a lane.
  bool leaves_out(const Cell& cell, std::span<const LiveBlock> openers, size_t bytes) {
    return bytes_before_ + bytes > kBytesOfAShortReply && lanes_.openers(cell, lanes_.resume(openers)).empty();
  }
  void end_part(size_t bytes) { bytes_before_ += bytes; }

 private:
  static std::vector<Target> as_lanes(std::span<const Target> targets) {
    std::vector<Target> lanes(targets.begin(), targets.end());
    for (Target& lane : lanes) lane.kind = Target::Kind::lane;
    return lanes;
  }

  CellSelector lanes_;
  size_t bytes_before_ = 0;
};

// One part of a reply: subtrees, as deep as they are asked for or predicted to be opened.
class PartWriter {
 public:
  PartWriter(const TopTree* top, CellSelector cell_selector, Outline* outline)
      : top_(top), outline_(outline), cell_selector_(std::move(cell_selector)) {}

  void add(const Cell& cell, int levels) { add(cell, levels, cell_selector_.openers(cell, cell_selector_.everyone())); }
  void add(const Cell& cell, int levels, std::span<const LiveBlock> openers) {
    add(cell, levels, cell_selector_.resume(openers));
  }

  BitWriter writer;
  std::vector<const Cell*> lent;
  std::vector<bool> is_promised;                // For each of those.
  std::vector<std::vector<LiveBlock>> openers;  // For each that is.

 private:
  void add(const Cell& cell, int levels, CellSelector::Openers of_cell) {
    if (cell.owner != 0) return cells_.put_foreign(cell, top_->node_of(cell)->name);
    const std::span<const LiveBlock> blocks = cell_selector_.blocks_of(of_cell);
    if (levels <= 0 && (blocks.empty() || (outline_ != nullptr && outline_->leaves_out(cell, blocks, writer.size())))) {
      lent.push_back(&cell);
      is_promised.push_back(!blocks.empty());
      if (!blocks.empty()) openers.emplace_back(blocks.begin(), blocks.end());
      return cells_.put_stub(cell);
    }
    cells_.put_opened(cell);
    if (cell.is_leaf) return;
    for (const Cell& child : std::span(cell.children, 2)) {
      if (!child.is_stub()) child.is_leaf ? prefetch(std::span(child.leaf, 1)) : prefetch(std::span(child.children, 2));
    }
    const auto [of_first, of_second] = cell_selector_.openers_of_children(cell, of_cell);
    add(cell.children[0], levels - 1, of_first);
    add(cell.children[1], levels - 1, of_second);
  }

  const TopTree* top_;  // Not needed below published nodes.
  Outline* outline_;    // Null if the reply is whole.
  CellSelector cell_selector_;
  CellWriter cells_{writer};
};

// Those that the writer of a subtree keeps, in the order of their handles.
void list_stubs(const Cell& cell, std::vector<const Cell*>& stubs) {
  if (cell.is_stub()) {
    if (!cell.by_name) stubs.push_back(&cell);
  } else if (!cell.is_leaf) {
    for (const Cell& child : std::span(cell.children, 2)) list_stubs(child, stubs);
  }
}

// A reply comes in parts, so that several threads can write it and read it.
size_t part_count(size_t cells) { return std::min(cells, kMaxParts); }

std::span<const Cell* const> cells_of_part(std::span<const Cell* const> cells, size_t part) {
  const size_t parts = part_count(cells.size()), begin = part * cells.size() / parts;
  return cells.subspan(begin, (part + 1) * cells.size() / parts - begin);
}

}  // namespace

// A leaf's radius says in which form it keeps its particles.
bool have_same_form(const Cell& a, const Cell& b) {
  const auto form = [](const Cell& cell) {
    return std::tuple(cell.is_leaf, cell.is_leaf && cell.radius >= kWideRadius,
                      cell.is_leaf && cell.radius >= kHugeRadius);
  };
  return form(a) == form(b);
}

RemoteCells::RemoteCells(const Rules& rules, const Publication& own, Workspace& workspace)
    : rules_(rules), own_(own), workspace_(workspace) {}

void RemoteCells::ask_early(const Domain& domain, std::span<const Summary> buckets, std::vector<CellMessage>& out) {
  if (!workspace_.last_top || domain.contains({})) return;
  const TopTree& top = *workspace_.last_top;
  std::vector<Target> targets = describe_buckets(rules_, top, buckets);
  targets.insert(targets.end(), workspace_.last_lanes.begin(), workspace_.last_lanes.end());
  for (const auto& [name, leaf] : workspace_.refined_buckets) targets.push_back(leaf);
  const auto present_owners = [&](uint32_t index) {
    const Prefix& name = top.node(index).name;
    const size_t first = domain.cuts().range_of(name.first), end = domain.cuts().range_of(name.last()) + 1;
    std::set<ServerId> owners;
    for (size_t range = first; range < end && end - first <= kMaxRangesAskedEarly; ++range)
      owners.insert(domain.owners()[range]);
    // Each owner of a shared bucket has all of it.
    if (owners.erase(domain.self()) > 0 && top.node(index).count <= kBucketSize) owners.clear();
    return owners;
  };
  const auto is_own = [&](const TopTree::Node& node) { return domain.contains(node.name); };
  for (auto& [server, near] : targets_by_keeper(rules_, top, targets, is_own, present_owners)) {
    out.push_back({server, encode({.targets = std::move(near)})});
    peers_[server].owes_early_reply = true;
  }
}

void RemoteCells::foresee(std::shared_ptr<const TopTree> top, std::span<const uint32_t> own_branch_nodes,
                          float share_of_tolerance) {
  workspace_.last_top = top_ = std::move(top);
  workspace_.last_lanes.clear();
  place_early_cells();
  if (own_branch_nodes.size() == top_->node(TopTree::kRoot).end_branch_node) return;
  std::vector<Target> targets = describe_targets(rules_, *top_, own_branch_nodes, 0);
  for (Target& target : targets) {
    if (target.kind == Target::Kind::lane) workspace_.last_lanes.push_back(target);
    target.tolerance *= share_of_tolerance;
  }
  for (const auto& [name, leaf] : workspace_.refined_buckets) targets.push_back(leaf);
  const auto want_if_lacking = [&](uint32_t index) {
    const Cell& cell = top_->cell(index);
    if (cell.is_stub()) want(cell, 1);
    return std::span(&cell.owner, cell.is_stub() ? 1 : 0);
  };
  const auto is_own = [&](const TopTree::Node& node) {
    return branch_nodes_within(node, own_branch_nodes) == node.end_branch_node - node.first_branch_node;
  };
  for (auto& [server, near] : targets_by_keeper(rules_, *top_, targets, is_own, want_if_lacking)) {
    peers_[server].next.targets = std::move(near);
  }
}

void RemoteCells::want(const Cell& cell, int levels) {
  if (!asked_.insert(&cell).second) return;
  Request& request = peers_[cell.owner].next;
  request.cells.push_back(&cell);
  request.levels = std::clamp(levels, request.levels, kMaxLevels);
}

void RemoteCells::send_requests(std::vector<CellMessage>& out) {
  for (auto& [server, peer] : peers_) {
    if (peer.next.cells.empty() || !peer.awaited.empty() || peer.owes_early_reply) continue;
    std::erase_if(peer.next.cells, [](const Cell* cell) { return !cell->is_stub(); });
    if (!peer.next.cells.empty()) out.push_back({server, encode(peer.next)});
    peer.awaited = std::exchange(peer.next, {}).cells;
  }
}

Bytes RemoteCells::encode(const Request& request) const {
  BitWriter writer = start_message(request.cells.empty() ? Message::early_request : Message::request);
  writer.put(request.levels, kLevelBits);
  writer.put_number(request.targets.size());
  for (const Target& target : request.targets) target.put(writer);
  writer.put_number(request.cells.size());
  for (const Cell* cell : request.cells) {
    const TopTree::Node* node = top_->node_of(*cell);
    writer.put_flag(node != nullptr || cell->by_name);
    if (node != nullptr || cell->by_name) {
      writer.put_name(node != nullptr ? node->name : names_[cell->handle]);
    } else {
      writer.put_number(cell->handle);
    }
  }
  return writer.take();
}

const Cell& RemoteCells::read_kept_cell(const Peer& peer, BitReader& reader) const {
  const Cell* cell = nullptr;
  if (reader.get_flag()) {
    const Prefix name = reader.get_name();
    cell = top_ ? top_->find(name) : nullptr;
  } else if (const uint64_t handle = reader.get_number(); handle < peer.lent.size()) {
    cell = peer.lent[handle];
  }
  if (cell == nullptr || cell->owner != 0) throw DataError("a cell was asked for that is not kept here");
  return *cell;
}

std::vector<const Cell*> RemoteCells::choose_published(std::span<const Target> targets, BitWriter& heading) const {
  CellSelector cell_selector(rules_, targets);
  std::vector<const Cell*> cells;
  for (const uint32_t node : own_.nodes) {
    const Cell& cell = own_.tree.cell(node);
    if (!cell_selector.openers(cell, cell_selector.everyone()).empty()) cells.push_back(&cell);
  }
  heading.put_number(cells.size());
  for (const Cell* cell : cells) heading.put_name(own_.tree.node_of(*cell)->name);
  return cells;
}

RemoteCells::Request RemoteCells::decode(const Peer& peer, ByteView bytes, BitWriter& heading) const {
  const bool is_early = kind_of(bytes) == Message::early_request;
  BitReader reader = open_message(bytes, is_early ? Message::early_request : Message::request);
  Request request{.levels = static_cast<int>(reader.get(kLevelBits))};
  request.targets.resize(reader.get_count());
  for (Target& target : request.targets) target = Target::get(reader);
  request.cells.resize(reader.get_count());
  for (const Cell*& cell : request.cells) cell = &read_kept_cell(peer, reader);
  if (is_early) request.cells = choose_published(request.targets, heading);
  return request;
}

Bytes RemoteCells::answer_outside_walk(uint64_t outside_walk, ByteView request) {
  Peer& peer = outside_walks_[outside_walk];
  BitWriter heading = start_message(Message::reply);
  const Request asked = decode(peer, request, heading);
  return answer(peer, asked, std::move(heading), false);
}

Bytes RemoteCells::answer(Peer& peer, const Request& request, BitWriter heading, bool may_outline) const {
  std::optional<Outline> outline;
  if (may_outline && !request.targets.empty()) outline.emplace(rules_, request.targets);
  std::vector<Bytes> parts(part_count(request.cells.size()));
  std::vector<std::vector<const Cell*>> lent(parts.size());
  std::vector<std::vector<bool>> is_promised(parts.size());
  const CellSelector cell_selector(rules_, request.targets);
  const auto write = [&](size_t i) {
    PartWriter part(top_.get(), cell_selector, outline ? &*outline : nullptr);
    for (const Cell* const& cell : cells_of_part(request.cells, i)) {
      request.openers.empty() ? part.add(*cell, request.levels)
                              : part.add(*cell, request.levels, request.openers[&cell - request.cells.data()]);
    }
    parts[i] = part.writer.take();
    lent[i] = std::move(part.lent);
    is_promised[i] = std::move(part.is_promised);
    if (!outline) return;
    outline->end_part(parts[i].size());
    std::ranges::move(part.openers, std::back_inserter(peer.promised.openers));
  };
  if (outline) {
    for (size_t i = 0; i < parts.size(); ++i) write(i);
  } else {
    deal(parts.size(), write);
  }

  std::vector<bool> promises;  // For each stub of the reply.
  size_t size = 0;
  for (size_t i = 0; i < parts.size(); ++i) {
    heading.put_number(peer.lent.size());
    heading.put_number(parts[i].size());
    peer.lent.insert(peer.lent.end(), lent[i].begin(), lent[i].end());
    for (size_t stub = 0; stub < lent[i].size(); ++stub) {
      if (is_promised[i][stub]) peer.promised.cells.push_back(lent[i][stub]);
    }
    promises.insert(promises.end(), is_promised[i].begin(), is_promised[i].end());
    size += parts[i].size();
  }
  peer.promised.cells.empty() ? promises.clear() : void(peer.promised.targets = request.targets);
  heading.put_number(promises.size());
  for (const bool promise : promises) heading.put_flag(promise);
  Bytes reply = heading.take();
  reply.reserve(reply.size() + size);
  for (const Bytes& part : parts) reply += part;
  return reply;
}

void RemoteCells::send_details(size_t bytes, std::vector<CellMessage>& out) {
  for (size_t written = 0; owes_details() && written < bytes; owed_.pop_front()) {
    Peer& peer = peers_.at(owed_.front());
    const Request promised = std::exchange(peer.promised, {});
    out.push_back({owed_.front(), answer(peer, promised, start_message(Message::reply), false)});
    written += out.back().bytes.size();
  }
}

void RemoteCells::attach(const Cell& stub, const Cell& whole) {
  if (!stub.is_stub()) return;  // Another owner of a shared bucket was quicker.
  if (whole.is_stub() || !have_same_form(whole, stub))
    throw DataError("a reply does not hold the cell that was asked for");
  if (!have_same_moments(whole, stub)) {
    const std::lock_guard lock(misfits_mutex_);
    misfits_[&stub] = whole;
  }

  Cell& cell = const_cast<Cell&>(stub);  // No walk runs meanwhile.
  cell.count = whole.count;
  cell.heaviest = whole.heaviest;
  cell.lost_mass = whole.lost_mass;
  whole.is_leaf ? void(cell.leaf = whole.leaf) : void(cell.children = whole.children);
}

void RemoteCells::fill_in(ServerId from, Peer& peer, ByteView reply) {
  BitReader heading = open_message(reply, Message::reply);
  std::vector<const Cell*> cells = std::exchange(peer.awaited, {});
  const bool is_early = std::exchange(peer.owes_early_reply, false);
  if (is_early) {
    peer.unplaced.resize(heading.get_count(kMinSubtreeBytes));
    for (auto& [name, cell] : peer.unplaced) {
      name = heading.get_name();
      cells.push_back(&cell);
    }
  }
  std::vector<uint32_t> first_handles;
  std::vector<size_t> sizes;
  for (size_t i = 0; i < part_count(cells.size()); ++i) {
    first_handles.push_back(heading.get_number());
    sizes.push_back(heading.get_number());
  }
  std::vector<bool> promises(heading.get_count());
  for (auto&& promise : promises) promise = heading.get_flag();
  ByteReader body(heading.rest());
  std::vector<ByteView> parts;
  for (const size_t size : sizes) parts.push_back(body.take(size));

  std::vector<std::vector<const Cell*>> stubs(parts.size());
  deal(parts.size(), [&](size_t i) {
    BitReader reader(parts[i]);
    CellReader subtrees(reader, rules_);
    CellReader::Destination destination{workspace_.threads.local().tree, from, first_handles[i], names_};
    for (const Cell* stub : cells_of_part(cells, i)) {
      Cell whole;
      subtrees.get_subtree(destination, &whole);
      is_early ? void(const_cast<Cell&>(*stub) = whole) : attach(*stub, whole);
      if (promises.empty()) continue;
      if (whole.is_stub()) throw DataError("an outline lacks a cell that was asked for");
      list_stubs(whole, stubs[i]);
    }
  });

  auto promise = promises.begin();
  for (const std::vector<const Cell*>& of_part : stubs) {
    for (const Cell* stub : of_part) {
      if (promise == promises.end()) throw DataError("an outline has too many stubs");
      if (*promise++) peer.awaited.push_back(stub);
    }
  }
}

// A node is left out if the top has a coarser one in its place.
void RemoteCells::place_early_cells() {
  for (auto& [server, peer] : peers_) {
    for (const auto& [name, whole] : std::exchange(peer.unplaced, {})) {
      if (const Cell* stub = top_->find(name); stub != nullptr) attach(*stub, whole);
    }
  }
}

void RemoteCells::receive(std::span<const Received> cell_messages, std::vector<CellMessage>& out) {
  // A peer has at most one request and one reply under way, and the two touch different things. But a reply may be an
  // outline and its details, which are read in that order.
  std::map<std::pair<ServerId, bool>, std::vector<ByteView>> by_peer_and_way;
  for (const auto& [from, bytes] : cell_messages) {
    const bool is_reply = kind_of(bytes) == Message::reply;
    std::vector<ByteView>& messages = by_peer_and_way[{from, is_reply}];
    messages.push_back(bytes);
    const bool is_owed_details = !peers_[from].promised.cells.empty();
    if (!is_reply && (messages.size() > 1 || is_owed_details)) throw DataError("a peer wrote out of turn");
  }
  const std::vector tasks(by_peer_and_way.begin(), by_peer_and_way.end());
  std::vector<Bytes> answers(tasks.size());
  deal(tasks.size(), [&](size_t i) {
    const auto [from, is_reply] = tasks[i].first;
    Peer& peer = peers_.at(from);
    if (is_reply) {
      for (const ByteView reply : tasks[i].second) fill_in(from, peer, reply);
      return;
    }
    BitWriter heading = start_message(Message::reply);
    const Request request = decode(peer, tasks[i].second.front(), heading);
    answers[i] = answer(peer, request, std::move(heading), true);
  });
  for (size_t i = 0; i < tasks.size(); ++i) {
    if (answers[i].empty()) continue;
    const ServerId to = tasks[i].first.first;
    out.push_back({to, std::move(answers[i])});
    if (!peers_.at(to).promised.cells.empty()) owed_.push_back(to);
  }
  if (top_) place_early_cells();
}

}  // namespace driftwell::fmm
