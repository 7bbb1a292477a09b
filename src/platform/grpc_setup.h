// How gRPC is set up for links between servers: mutual TLS, bounds on what a stranger can hold, and quick reconnection.
#pragma once

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/grpcpp.h>

#include <chrono>
#include <memory>

#include "platform/address.h"
#include "platform/credentials.h"

namespace driftwell {

// Once for the process, before any other thread is started.
void prepare_grpc();

// A connection of its own, tried again every tenth of a second or so. Without `credentials` there is no TLS.
std::shared_ptr<grpc::Channel> make_channel(const std::string& target, const Credentials* credentials,
                                            std::chrono::milliseconds connect_timeout);

struct Listener {
  grpc::AsyncGenericService service;
  std::unique_ptr<grpc::ServerCompletionQueue> queue;
  std::unique_ptr<grpc::Server> server;
  int port = 0;

  // Throws Error if the port is taken.
  Listener(const Address& address, const Credentials* credentials);
};

}  // namespace driftwell
