#include "tests/sim/take_referee.h"

#include "proto/cluster.pb.h"
#include "store/wire.h"

namespace driftwell::sim {

TakeReferee::TakeReferee(World& world, std::function<bool()> applies) : applies_(std::move(applies)) {
  world.fabric.tap = [this, other = world.fabric.tap](ServerId from, ServerId to, Lane lane, Packet& packet) {
    if (lane == Lane::store && applies_()) take_packet(from, packet);
    if (other) other(from, to, lane, packet);
  };
}

void TakeReferee::take_packet(ServerId last_hop, const Packet& packet) {
  const auto frame = parse<pb::Frame>(packet.head);
  const auto message = parse<pb::Message>(frame.channel().head());
  if (!message.has_record()) return;
  const SliceInfo info = from_wire(message.record().info());
  // Later epochs and stints send a version's slices too, from other owners.
  if (info.version.epoch != Epoch{frame.channel().channel()}) return;
  OfSlice& slice = slices_.try_emplace({info.version, info.slice}, OfSlice{info.from, info.tally}).first->second;
  require(slice.from == info.from && slice.tally == info.tally, "slice {} of step {} was computed in two ways",
          info.slice, info.version.step.value);
  const ServerId sender = frame.origin() != 0 ? frame.origin() : last_hop;
  require(slice.senders.try_emplace({message.stint(), message.take()}, sender).first->second == sender,
          "slice {} of step {} has two owners in take {}", info.slice, info.version.step.value, message.take());
}

}  // namespace driftwell::sim
