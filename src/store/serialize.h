// For messages that are stored. `SerializeAsString` reports a failure only by returning nothing, and nothing is a valid
// message, which would then replace the true one.
#pragma once

#include <google/protobuf/message_lite.h>

#include "base/bytes.h"

namespace driftwell {

inline Bytes serialize_for_disk(const google::protobuf::MessageLite& message) {
  Bytes bytes;
  if (!message.SerializeToString(&bytes)) {
    throw DiskError("a {} of {} bytes is too large to store", message.GetTypeName(), message.ByteSizeLong());
  }
  return bytes;
}

}  // namespace driftwell
