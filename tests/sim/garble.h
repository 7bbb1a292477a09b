// Small random changes to valid input.
#pragma once

#include <google/protobuf/message.h>

#include "base/bytes.h"
#include "tests/sim/chance.h"

namespace driftwell::sim {

// Changes a few bytes, or the length.
void garble_bytes(Bytes& bytes, Chance& chance);

// Changes, drops or repeats one field somewhere in the message.
void garble_field(google::protobuf::Message& message, Chance& chance);

}  // namespace driftwell::sim
