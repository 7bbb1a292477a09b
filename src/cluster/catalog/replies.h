// The usual answers to a command.
#pragma once

#include <string>
#include <utility>

#include "proto/pool.pb.h"

namespace driftwell {

inline pb::Reply accept(std::string message = "") {
  pb::Reply reply;
  reply.set_message(std::move(message));
  return reply;
}

inline pb::Reply refuse(std::string why) {
  pb::Reply reply = accept(std::move(why));
  reply.set_outcome(pb::Reply::REFUSED);
  return reply;
}

}  // namespace driftwell
