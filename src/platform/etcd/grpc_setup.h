// How gRPC is set up, for calls to the etcd that runs beside a server.
#pragma once

#include <grpcpp/grpcpp.h>

#include <chrono>
#include <memory>

namespace driftwell {

// Once for the process, before any other thread is started.
void prepare_grpc();

// A connection of its own, tried again every tenth of a second or so.
std::shared_ptr<grpc::Channel> make_channel(const std::string& target, std::chrono::milliseconds connect_timeout);

}  // namespace driftwell
