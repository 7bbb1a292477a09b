#include "gravity/remote_cells.h"

#include <set>

#include "gravity/cell_codec.h"
#include "gravity/threads.h"

namespace driftwell::fmm {
namespace {

constexpr int kLevelBits = 4;
constexpr int kMostLevels = (1 << kLevelBits) - 1;

// Calls `visit(cell, openers)` for each tip of the tree that another server keeps, and that someone would open.
template <class Visit>
void for_opened_tips(const TopTree& top, uint32_t index, Forecast& forecast, Forecast::Openers parents,
                     const Visit& visit) {
  const Forecast::Openers openers = forecast.openers(top.cell(index), parents);
  if (openers.empty()) return;
  const uint32_t children = top.node(index).children;
  if (children == 0) return visit(top.cell(index), openers);
  for_opened_tips(top, children, forecast, openers, visit);
  for_opened_tips(top, children + 1, forecast, openers, visit);
}

void attach(const Cell& hollow, const Cell& whole) {
  if (whole.is_hollow() || whole.is_leaf != hollow.is_leaf || whole.centre != hollow.centre ||
      whole.radius != hollow.radius) {
    throw DataError("a reply does not hold the cell that was asked for");
  }
  if (!hollow.is_hollow()) return;
  Cell& cell = const_cast<Cell&>(hollow);  // No walk runs meanwhile.
  cell.count = whole.count;
  whole.is_leaf ? void(cell.leaf = whole.leaf) : void(cell.children = whole.children);
}

}  // namespace

// Writes subtrees, as deep as they are asked for or forecast.
class RemoteCells::Answer {
 public:
  Answer(const RemoteCells& remote, Peer& peer, std::span<const Target> targets, Message kind = Message::reply)
      : top_(remote.top_), peer_(peer), forecast_(remote.rules_, targets), writer_(start_message(kind)) {}

  bool offer(const Prefix& name) {
    const Cell& cell = *top_.find(name);
    if (forecast_.openers(cell, forecast_.everyone()).empty()) return false;
    writer_.put_flag(true);
    writer_.put_name(name);
    add(cell, 1);
    return true;
  }
  void end_offers() { writer_.put_flag(false); }

  void add(const Cell& cell, int levels) { add(cell, levels, forecast_.everyone()); }
  Bytes take() { return writer_.take(); }

 private:
  void add(const Cell& cell, int levels, Forecast::Openers parents) {
    if (cell.keeper != 0) return put_foreign(writer_, cell, top_.node_of(cell)->name);
    __builtin_prefetch(cell.children);
    const Forecast::Openers openers = forecast_.openers(cell, parents);
    if (levels <= 0 && openers.empty()) {
      peer_.lent.push_back(&cell);
      return put_hollow(writer_, cell);
    }
    put_opened(writer_, cell);
    if (cell.is_leaf) return;
    add(cell.children[0], levels - 1, openers);
    add(cell.children[1], levels - 1, openers);
  }

  const TopTree& top_;
  Peer& peer_;
  Forecast forecast_;
  BitWriter writer_;
};

RemoteCells::RemoteCells(const Rules& rules, const TopTree& top, Workspace& workspace)
    : rules_(rules), top_(top), workspace_(workspace) {}

void RemoteCells::foresee(std::span<const uint32_t> own_tips) {
  if (own_tips.size() == top_.node(TopTree::kRoot).end_tip) return;
  const std::vector<Target> targets = describe_targets(rules_, top_, own_tips, 0);
  Forecast forecast(rules_, targets);
  std::map<ServerId, std::vector<bool>> is_near;
  for_opened_tips(top_, TopTree::kRoot, forecast, forecast.everyone(),
                  [&](const Cell& cell, Forecast::Openers openers) {
                    if (cell.keeper == 0) return;
                    want(cell, 1);
                    forecast.mark(openers, is_near.try_emplace(cell.keeper, targets.size()).first->second);
                  });
  for (const auto& [keeper, near] : is_near) {
    for (size_t i = 0; i < targets.size(); ++i) {
      if (near[i]) peers_[keeper].next.targets.push_back(targets[i]);
    }
  }
}

void RemoteCells::push(std::span<const Summary> published, std::vector<Letter>& out) {
  std::map<ServerId, std::vector<uint32_t>> tips;
  for (uint32_t tip = 0; tip < top_.node(TopTree::kRoot).end_tip; ++tip) {
    const ServerId keeper = top_.find(top_.tip(tip).name)->keeper;
    if (keeper != 0) tips[keeper].push_back(tip);
  }
  for (const auto& [server, theirs] : tips) {
    std::vector<Target> targets = describe_targets(rules_, top_, theirs, 0);
    for (Target& target : targets) {
      if (target.kind == Target::Kind::region) target.kind = Target::Kind::bucket;
    }
    Answer answer(*this, peers_[server], targets, Message::push);
    bool any = false;
    for (const Summary& summary : published) any |= answer.offer(summary.name);
    answer.end_offers();
    if (any) out.push_back({server, answer.take()});
  }
}

void RemoteCells::take_push(ServerId from, Peer& peer, ByteView bytes) {
  BitReader reader = open_message(bytes, Message::push);
  SubtreeReader subtrees{reader, workspace_.threads.local().tree, from, peer.next_handle, names_};
  peer.has_pushed = true;
  while (reader.get_flag()) {
    const Cell* hollow = top_.find(reader.get_name());
    Cell whole;
    subtrees.get(&whole);
    if (hollow != nullptr && hollow->keeper == from && hollow->is_hollow()) attach(*hollow, whole);
  }
  std::erase_if(peer.next.cells, [](const Cell* cell) { return !cell->is_hollow(); });
}

void RemoteCells::want(const Cell& cell, int levels) {
  if (!asked_.insert(&cell).second) return;
  Request& request = peers_[cell.keeper].next;
  request.cells.push_back(&cell);
  request.levels = std::clamp(levels, request.levels, kMostLevels);
}

void RemoteCells::send_requests(std::vector<Letter>& out, bool patient) {
  for (auto& [server, peer] : peers_) {
    if (peer.next.cells.empty() || !peer.awaited.empty() || (patient && !peer.has_pushed)) continue;
    out.push_back({server, encode(peer.next)});
    peer.awaited = std::exchange(peer.next, {}).cells;
  }
}

Bytes RemoteCells::encode(const Request& request) const {
  BitWriter writer = start_message(Message::request);
  writer.put(request.levels, kLevelBits);
  writer.put_number(request.targets.size());
  for (const Target& target : request.targets) target.put(writer);
  writer.put_number(request.cells.size());
  for (const Cell* cell : request.cells) {
    const TopTree::Node* node = top_.node_of(*cell);
    writer.put_flag(node != nullptr || cell->by_name);
    if (node != nullptr || cell->by_name) {
      writer.put_name(node != nullptr ? node->name : names_[cell->handle]);
    } else {
      writer.put_number(cell->handle);
    }
  }
  return writer.take();
}

Bytes RemoteCells::answer(Peer& peer, ByteView request) const {
  BitReader reader = open_message(request, Message::request);
  const auto levels = static_cast<int>(reader.get(kLevelBits));
  std::vector<Target> targets(reader.get_count());
  for (Target& target : targets) target = Target::get(reader);
  Answer answer(*this, peer, targets);
  for (size_t count = reader.get_count(); count > 0; --count) {
    const Cell* cell = nullptr;
    if (reader.get_flag()) {
      cell = top_.find(reader.get_name());
    } else if (const uint64_t handle = reader.get_number(); handle < peer.lent.size()) {
      cell = peer.lent[handle];
    }
    if (cell == nullptr || cell->keeper != 0) throw DataError("a cell was asked for that is not kept here");
    answer.add(*cell, levels);
  }
  return answer.take();
}

void RemoteCells::fill_in(ServerId from, Peer& peer, ByteView reply) {
  BitReader reader = open_message(reply, Message::reply);
  SubtreeReader subtrees{reader, workspace_.threads.local().tree, from, peer.next_handle, names_};
  for (const Cell* hollow : std::exchange(peer.awaited, {})) {
    Cell whole;
    subtrees.get(&whole);
    attach(*hollow, whole);
  }
}

void RemoteCells::receive(std::span<const Received> letters, std::vector<Letter>& out) {
  // A push comes before any reply, and must be read first.
  const auto is_push = [](const Received& letter) { return kind_of(letter.bytes) == Message::push; };
  for (const Received& letter : letters) {
    if (is_push(letter)) take_push(letter.from, peers_[letter.from], letter.bytes);
  }
  // A peer has at most one request and one reply under way, and the two touch different things.
  std::set<std::pair<ServerId, Message>> seen;
  for (const Received& letter : letters) {
    if (!seen.emplace(letter.from, kind_of(letter.bytes)).second) throw DataError("a peer wrote out of turn");
    peers_[letter.from];
  }
  std::vector<Bytes> answers(letters.size());
  deal(letters.size(), [&](size_t i) {
    const Received& letter = letters[i];
    Peer& peer = peers_.at(letter.from);
    if (kind_of(letter.bytes) == Message::request) {
      answers[i] = answer(peer, letter.bytes);
    } else if (!is_push(letter)) {
      fill_in(letter.from, peer, letter.bytes);
    }
  });
  for (size_t i = 0; i < letters.size(); ++i) {
    if (!answers[i].empty()) out.push_back({letters[i].from, std::move(answers[i])});
  }
}

}  // namespace driftwell::fmm
