#include "tests/sim/copy_referee.h"

#include "cluster/catalog/holds.h"
#include "proto/cluster.pb.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

// The network may deliver a packet for a second time up to 5 s after it was sent.
constexpr Duration kTimeForLatePackets = 6s;

}  // namespace

void CopyReferee::begin() {
  since_ = world_.timeline.now() + kTimeForLatePackets;
  world_.fabric.tap = [this, other = world_.fabric.tap](ServerId from, ServerId to, Lane lane, Packet& packet) {
    if (other) other(from, to, lane, packet);
    if (since_) observe(from, to, lane, packet);
  };
}

bool CopyReferee::has_ended(Process process) const {
  const auto host = std::ranges::find(world_.hosts, process.server, &Host::id);
  return !host->up() || incarnations_.at(process.server).back() != process.incarnation;
}

// A server rightly deletes the copies of a step that nothing holds any more, and a revocation may hold that step again.
void CopyReferee::forget_released_copies(ServerId receiver) {
  auto copy = copies_.lower_bound({receiver, {}, {}});
  if (copy == copies_.end() || std::get<0>(copy->first) != receiver) return;
  const auto host = std::ranges::find(world_.hosts, receiver, &Host::id);
  if (!host->up()) return;
  const auto view = host->view();
  while (copy != copies_.end() && std::get<0>(copy->first) == receiver) {
    const Version& version = std::get<1>(copy->first);
    const bool is_held_now = is_held(*view->config, version.run, version.step);
    const bool is_released = std::exchange(copy->second.was_held, is_held_now) && !is_held_now;
    copy = is_released ? copies_.erase(copy) : std::next(copy);
  }
}

void CopyReferee::note_holds(ServerId receiver) {
  const auto host = std::ranges::find(world_.hosts, receiver, &Host::id);
  const auto view = host->up() ? host->view() : nullptr;
  KnownHolds& known = known_holds_[receiver];
  if (!view || std::exchange(known.last_seen, view->config) == view->config) return;
  for (const pb::Hold& hold : view->config->retention().holds()) {
    if (hold.first() == hold.last()) known.steps.emplace(hold.run(), hold.first());
  }
}

void CopyReferee::note_orders(ServerId leader, ServerId receiver, const Packet& packet) {
  pb::Datagram datagram;
  const auto host = std::ranges::find(world_.hosts, leader, &Host::id);
  if (!packet.body || !datagram.ParseFromString(*packet.body) || !datagram.has_repair_orders() || !host->up()) return;
  for (const pb::RepairOrders::Order& order : datagram.repair_orders().orders()) {
    const Version version = from_wire(order.version());
    if (order.has_fetch() && is_held(*host->view()->config, version.run, version.step))
      ordered_under_a_hold_.emplace(receiver, version, SliceId{order.slice()});
  }
}

void CopyReferee::observe(ServerId hop, ServerId to, Lane lane, const Packet& packet) {
  note_holds(to);
  forget_released_copies(to);
  const auto frame = parse<pb::Frame>(packet.head);
  const Process sender{frame.origin() != 0 ? frame.origin() : hop, frame.incarnation()};
  std::vector<uint64_t>& known = incarnations_[sender.server];
  if (std::ranges::count(known, sender.incarnation) == 0) known.push_back(sender.incarnation);
  if (frame.has_datagram() && frame.origin() == 0)
    note_orders(hop, frame.destination() != 0 ? frame.destination() : to, packet);
  if (lane != Lane::background) return;
  // A caller checks on its open calls all the time, so the caller of every call that is alive gets known.
  if (frame.rpc().kind() == pb::RpcFrame::REQUEST || frame.rpc().kind() == pb::RpcFrame::CHECK) {
    callers_[{sender.server, frame.rpc().call()}] = sender;
  }
  if (world_.timeline.now() < *since_) return;

  const bool is_response = frame.rpc().kind() == pb::RpcFrame::RESPONSE && frame.destination() == 0;
  pb::CopyPiece piece;
  if (!is_response || !packet.body || !piece.ParseFromString(*packet.body) || piece.info().box_size() != 6) return;
  // When a route changes, a call's check can overtake its response, which is then rightly taken for lost.
  const Route route{frame.first_forwarder(), hop};
  if (first_routes_.try_emplace({to, frame.rpc().call()}, route).first->second != route) return;
  const auto caller = callers_.find({to, frame.rpc().call()});
  if (caller == callers_.end() || has_ended(caller->second)) return;
  const SliceInfo info = from_wire(piece.info());
  world_.timeline.count("referee", "(sim) a copy is watched on its way");
  const CopyName name{to, info.version, info.slice};
  Copy& copy = copies_[name];
  // A copy that was not finished begins anew. So does one whose last piece came after the news of its source's end.
  const bool is_cut_off = copy.bytes < piece.total_size() || copy.source_had_ended;
  if (copy.bytes > 0 && (has_ended(copy.receiver) || (is_cut_off && has_ended(copy.source)))) copy = {};
  copy = {sender, caller->second, copy.bytes + piece.bytes().size(), has_ended(sender)};
  // A first copy may have been ordered under a hold that has ended while it was on its way.
  if (ever_sent_.insert(name).second) {
    copy.was_held = ordered_under_a_hold_.erase(name) > 0 &&
                    known_holds_[to].steps.contains({info.version.run, info.version.step.value});
  }
  require(copy.bytes <= piece.total_size(), "slice {} of step {} is sent to {:x} again, with no fault to blame",
          info.slice, info.version.step.value, to);
}

}  // namespace driftwell::sim
