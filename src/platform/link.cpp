#include "platform/link.h"

#include <grpc/grpc_security_constants.h>

namespace driftwell {
namespace {

constexpr const char* kMethod = "/driftwell.Peer/Link";

// HTTP/2 and gRPC put 14 bytes before a message. TLS adds 22 to each record of up to 16 KiB.
size_t framed(size_t bytes) { return 14 + bytes + 22 * (bytes / (16 << 10) + 1); }

grpc::Slice borrow(const FramePart& part) {
  return {const_cast<char*>(part.bytes.data()), part.bytes.size(),
          [](void* owner) { delete static_cast<SharedBytes*>(owner); }, new SharedBytes(part.owner)};
}

ByteView view(const grpc::Slice& slice) { return {reinterpret_cast<const char*>(slice.begin()), slice.size()}; }

std::string first_value(const grpc::AuthContext& context, const char* property) {
  const auto values = context.FindPropertyValues(property);
  return values.empty() ? "" : std::string(values[0].data(), values[0].size());
}

}  // namespace

Link::Link(Owner& owner, const Clock& clock)
    : owner_(owner), clock_(clock), last_read_(clock.now()), last_write_(last_read_) {}

void* Link::tag(Completion completion) {
  return new Completion([self = shared_from_this(), completion = std::move(completion)](bool ok) {
    if (!self->closed_) completion(ok);
  });
}

void Link::dial(std::shared_ptr<grpc::Channel> channel, grpc::CompletionQueue& queue, const pb::Greeting& greeting) {
  caller_ = std::make_unique<Caller>();
  caller_->channel = std::move(channel);
  caller_->stream = grpc::GenericStub(caller_->channel).PrepareCall(&caller_->context, kMethod, &queue);
  caller_->stream->StartCall(tag([this, greeting](bool ok) {
    if (!ok) return ended();
    greet(greeting);
    read();
  }));
}

void Link::accept(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue& queue, Task on_call) {
  callee_ = std::make_unique<Callee>();
  void* const called = tag([this, on_call = std::move(on_call)](bool ok) {
    if (!ok) return;  // The server is shutting down.
    last_read_ = clock_.now();
    on_call();
    read();
  });
  service.RequestCall(&callee_->context, &callee_->stream, &queue, &queue, called);
}

std::string Link::peer_chain() const {
  const auto context = caller_ ? caller_->context.auth_context() : callee_->context.auth_context();
  if (!context) return "";
  return first_value(*context, GRPC_X509_PEM_CERT_PROPERTY_NAME) +
         first_value(*context, GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME);
}

void Link::greet(const pb::Greeting& greeting) {
  const SharedBytes bytes = share(greeting.SerializeAsString());
  write({{*bytes, bytes}});
}

size_t Link::write(const Frame& frame) {
  DW_CHECK(writable());
  std::vector<grpc::Slice> slices;
  slices.reserve(frame.size());
  for (const FramePart& part : frame) slices.push_back(borrow(part));
  const grpc::ByteBuffer message(slices.data(), slices.size());

  writing_ = true;
  last_write_ = clock_.now();
  void* const written = tag([this](bool ok) {
    if (!ok) return;  // The read fails too, and reports it.
    writing_ = false;
    owner_.on_writable(*this);
  });
  caller_ ? caller_->stream->Write(message, written) : callee_->stream.Write(message, written);
  return framed(message.Length());
}

void Link::read() {
  void* const arrived = tag([this](bool ok) {
    if (!ok) return ended();
    last_read_ = clock_.now();
    try {
      digest();
    } catch (const DataError& error) {
      fail(error.what());
    }
    if (!closed_) read();
  });
  caller_ ? caller_->stream->Read(&arrived_, arrived) : callee_->stream.Read(&arrived_, arrived);
}

void Link::digest() {
  std::vector<grpc::Slice> slices;
  if (!arrived_.Dump(&slices).ok()) throw DataError("a frame is unreadable");
  arrived_.Clear();
  if (!std::exchange(greeted_, true)) {
    Bytes bytes;
    for (const grpc::Slice& slice : slices) bytes += view(slice);
    pb::Greeting greeting;
    if (!greeting.ParseFromString(bytes)) throw DataError("the greeting is unreadable");
    return owner_.on_greeting(*this, greeting);
  }
  if (!identity) throw DataError("it is not welcome");
  const Inbox::Deliver deliver = [this](Lane lane, Packet packet) { owner_.on_packet(*this, lane, std::move(packet)); };
  for (const grpc::Slice& slice : slices) inbox_.feed(view(slice), deliver);
}

void Link::ended() {
  if (!caller_) return fail("it closed the connection");
  caller_->stream->Finish(&caller_->status, tag([this](bool) { fail(caller_->status.error_message()); }));
}

void Link::fail(const std::string& why) {
  close();
  owner_.on_broken(*this, why);
}

void Link::close() {
  if (std::exchange(closed_, true)) return;
  caller_ ? caller_->context.TryCancel() : callee_->context.TryCancel();
}

}  // namespace driftwell
