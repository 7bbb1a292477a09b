// One long-lived gRPC stream between two servers, whichever of them dialled. Each side first sends a pb::Greeting, and
// frames (frames.h) after that. A link is used only on the thread that drains its completion queue.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>

#include <functional>
#include <memory>
#include <optional>

#include "platform/certificates.h"
#include "platform/frames.h"
#include "proto/trust.pb.h"

namespace driftwell {

// Every tag on the queue is one of these, made with `new`, and deleted once it has run.
using Completion = std::function<void(bool ok)>;

class Link : public std::enable_shared_from_this<Link> {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // May throw DataError, which closes the link.
    virtual void on_greeting(Link& link, const pb::Greeting& greeting) = 0;
    virtual void on_packet(Link& link, Lane lane, Packet packet) = 0;
    virtual void on_writable(Link& link) = 0;
    // Not called after `close`.
    virtual void on_broken(Link& link, const std::string& why) = 0;
  };

  Link(Owner& owner, const Clock& clock);

  // One of these two starts the link. `on_call` runs when someone has called.
  void dial(std::shared_ptr<grpc::Channel> channel, grpc::CompletionQueue& queue, const pb::Greeting& greeting);
  void accept(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue& queue, Task on_call);

  bool dialled() const { return caller_ != nullptr; }
  // What the other side showed in the TLS handshake.
  std::string peer_chain() const;

  bool writable() const { return !writing_ && !closed_; }
  void greet(const pb::Greeting& greeting);
  // An empty frame only shows that this side is alive. Returns the bytes sent, framing included.
  size_t write(const Frame& frame);
  void close();

  Instant last_read() const { return last_read_; }  // Or when the link was started.
  Instant last_write() const { return last_write_; }

  // For the owner's use.
  ServerId peer = 0;
  std::optional<Identity> identity;  // Set while the peer is welcome.
  Instant last_packet{};
  Instant roused{};  // When a packet was last sent after a long quiet.

 private:
  struct Caller {
    std::shared_ptr<grpc::Channel> channel;
    grpc::ClientContext context;
    std::unique_ptr<grpc::GenericClientAsyncReaderWriter> stream;
    grpc::Status status;
  };
  struct Callee {
    grpc::GenericServerContext context;
    grpc::GenericServerAsyncReaderWriter stream{&context};
  };

  // Keeps this object alive until the operation has ended.
  void* tag(Completion completion);
  void read();
  void digest();
  void ended();
  void fail(const std::string& why);

  Owner& owner_;
  const Clock& clock_;
  std::unique_ptr<Caller> caller_;
  std::unique_ptr<Callee> callee_;
  grpc::ByteBuffer arrived_;
  Inbox inbox_;
  bool greeted_ = false;
  bool writing_ = false;
  bool closed_ = false;
  Instant last_read_;
  Instant last_write_;
};

}  // namespace driftwell
