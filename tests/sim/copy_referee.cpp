#include "tests/sim/copy_referee.h"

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
    if (lane == Lane::background && since_ && world_.timeline.now() >= *since_) observe(from, to, packet);
  };
}

void CopyReferee::observe(ServerId hop, ServerId to, const Packet& packet) {
  const auto frame = parse<pb::Frame>(packet.head);
  const bool is_response = frame.rpc().kind() == pb::RpcFrame::RESPONSE && frame.destination() == 0;
  pb::CopyPiece piece;
  if (!is_response || !packet.body || !piece.ParseFromString(*packet.body) || piece.info().box_size() != 6) return;
  // When a route changes, a call's check can overtake its response, which is then rightly taken for lost.
  const Route route{frame.first_forwarder(), hop};
  if (first_routes_.try_emplace({to, frame.rpc().call()}, route).first->second != route) return;
  const SliceInfo info = from_wire(piece.info());
  world_.timeline.count("referee", "(sim) a copy is watched on its way");
  const uint64_t received = bytes_received_[{to, info.version, info.slice}] += piece.bytes().size();
  require(received <= piece.total_size(), "slice {} of step {} is sent to {:x} again, with no fault to blame",
          info.slice, info.version.step.value, to);
}

}  // namespace driftwell::sim
