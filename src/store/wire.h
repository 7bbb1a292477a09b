// Converts the world's types to and from their Protocol Buffers form. `from_wire` throws DataError on nonsense.
#pragma once

#include "dynamics/diagnostics.h"
#include "proto/pool.pb.h"
#include "proto/world.pb.h"
#include "store/store.h"

namespace driftwell {

pb::Physics to_wire(const Physics& physics);
pb::Tally to_wire(const Tally& tally);
pb::Version to_wire(const Version& version);
pb::SliceInfo to_wire(const SliceInfo& info);
Bytes key_to_wire(const Key& key);
void describe(const Conserved& conserved, pb::Commit& commit);

Physics from_wire(const pb::Physics& physics);
Tally from_wire(const pb::Tally& tally);
Version from_wire(const pb::Version& version);
SliceInfo from_wire(const pb::SliceInfo& info);
Key key_from_wire(ByteView bytes);

template <class Message>
Message parse(ByteView bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw DataError("not a valid {}", message.GetTypeName());
  }
  return message;
}

}  // namespace driftwell
