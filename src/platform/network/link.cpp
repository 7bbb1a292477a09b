#include "platform/network/link.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>

#include "platform/network/bundle.h"

namespace driftwell {
namespace asio = boost::asio;
using boost::system::error_code;
namespace {

constexpr size_t kMaxGreetingBytes = 4096;
constexpr uint32_t kStripeMark = 0x5712'1BE5;  // In the place of the greeting's length.

// An urgent packet cannot pass what the kernel holds already, which would otherwise grow to 4 MiB.
constexpr int kMaxUnsentBytes = 4 * kFrameBytes;

// Where packets are very large, Linux often fails to grow a receive window beyond two of them: 3 MB took 1.4 s over a
// round trip of 32 ms, and 0.15 s after this. A high low-water mark makes the kernel enlarge the buffer, which stays
// when the mark is put back. Unlike SO_RCVBUF, that needs no privilege, and lets the buffer go on growing.
void widen_receive_window(int socket) {
  for (const int mark : {2 << 20, 1}) ::setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
}

// Asio would hand the kernel 64 KiB at a time.
size_t all_at_once(const error_code& error, size_t) { return error ? 0 : kMaxUnsentBytes; }

}  // namespace

Link::Link(Owner& owner, const Clock& clock, Socket socket, std::shared_ptr<SSL_CTX> tls, DeliveryGauge gauge)
    : owner_(&owner),
      clock_(clock),
      socket_(std::move(socket)),
      tls_(std::move(tls)),
      gauge_(std::move(gauge)),
      last_read_(clock.now()),
      last_write_(last_read_) {}

Link::~Link() = default;

void Link::dial(const Endpoints& endpoints, const pb::Greeting& greeting) {
  dialled_ = true;
  opening_ = greeting;
  asio::async_connect(socket_, endpoints, [self = shared_from_this()](const error_code& error, const auto&) {
    if (self->closed_) return;
    if (!error) return self->begin(TlsSession::Side::caller);
    self->fail(error == asio::error::connection_refused ? Fault::nobody_listens : Fault::unreachable, error.message());
  });
}

void Link::dial_stripe(const Link& of, uint64_t ticket, const pb::Greeting& greeting) {
  ticket_ = ticket;
  error_code gone;  // The call then fails too.
  const auto endpoint = of.socket_.remote_endpoint(gone);
  dial(gone ? Endpoints{} : Endpoints{endpoint}, greeting);
}

void Link::answer() { begin(TlsSession::Side::callee); }

void Link::begin(TlsSession::Side side) {
  connected_ = true;
  const int on = 1;
  ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof kMaxUnsentBytes);
  widen_receive_window(socket_.native_handle());
  if (tls_) session_.emplace(*tls_, side);
  shake_hands();
  await_bytes();
}

// Sends what the handshake has to say, and a caller's greeting as soon as it is over.
void Link::shake_hands() {
  if (opening_ && (!session_ || session_->established())) return greet(*std::exchange(opening_, std::nullopt));
  if (session_) send({});
}

void Link::greet(const pb::Greeting& greeting) {
  ByteWriter opening;
  if (ticket_ && dialled_) {
    opening.put(kStripeMark);
    opening.put(*ticket_);
  }
  opening.put<uint32_t>(greeting.ByteSizeLong());
  greeting_sent_ = true;
  write({part_of(opening.take() + greeting.SerializeAsString())});
}

size_t Link::write(Frame frame) {
  last_write_ = clock_.now();
  owes_beat = false;
  return send(std::move(frame));
}

size_t Link::send(Frame frame) {
  if (session_) {
    if (!frame.empty()) session_->expect(size_of(frame));
    for (const FramePart& part : frame) {
      if (!session_->encrypt(part.bytes)) ::shutdown(socket_.native_handle(), SHUT_RDWR);  // The read reports it.
    }
    Bytes records = session_->take_output();
    if (records.empty()) return 0;
    frame = {part_of(std::move(records))};
  }
  unsent_.insert(unsent_.end(), frame.begin(), frame.end());
  written_ += size_of(frame);
  if (!writing_) flush();
  return size_of(frame);
}

TcpPath Link::path() const {
  std::array<char, 16> control{};
  socklen_t size = control.size() - 1;
  ::getsockopt(descriptor(), IPPROTO_TCP, TCP_CONGESTION, control.data(), &size);
  const TcpDelivery delivery = measure();
  return {delivery.shortest_round_trip, delivery.segment_bytes, std::string_view(control.data()).starts_with("bbr")};
}

void Link::flush() {
  std::vector<asio::const_buffer> buffers;
  buffers.reserve(unsent_.size());
  for (const FramePart& part : unsent_) buffers.emplace_back(part.bytes.data(), part.bytes.size());
  writing_ = true;
  asio::async_write(
      socket_, buffers, all_at_once,
      [self = shared_from_this(), kept = std::exchange(unsent_, {})](const error_code& error, size_t) mutable {
        kept.clear();                        // The next frame can have its memory, which is in the cache.
        if (error || self->closed_) return;  // The read fails too, and reports it.
        self->writing_ = false;
        self->unsent_.empty() ? self->owner_->on_writable(*self) : self->flush();
      });
}

// Waiting needs no buffer, so all of a thread's links read into one.
void Link::await_bytes() {
  socket_.async_wait(Socket::wait_read, [self = shared_from_this()](const error_code&) {
    if (!self->closed_) self->read();
    if (!self->closed_) self->await_bytes();
  });
}

void Link::read() {
  thread_local Bytes buffer(kFrameBytes, 0);
  const ssize_t size = ::recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (size <= 0) return fail(Fault::hung_up, size == 0 ? "it closed the connection" : std::strerror(errno));
  try {
    const ByteView arrived(buffer.data(), size);
    session_ ? session_->decrypt(arrived, std::bind_front(&Link::digest, this)) : digest(arrived);
  } catch (const DataError& error) {
    if (closed_) return;
    if (session_) send({});  // The alert that tells why.
    return fail(Fault::nonsense, error.what());
  }
  if (identity) last_read_ = clock_.now();
  if (!closed_) shake_hands();
}

void Link::digest(ByteView bytes) {
  if (!greeted_) take_greeting(bytes);
  if (closed_ || bytes.empty()) return;
  if (!identity) throw DataError("it is not welcome");
  owner_->on_bytes(*this, bytes);
}

void Link::take_greeting(ByteView& bytes) {
  constexpr size_t kLengthBytes = sizeof(uint32_t);
  if (!fill(their_greeting_, kLengthBytes, bytes)) return;
  const size_t length = ByteReader(their_greeting_).get<uint32_t>();
  if (length == kStripeMark && !dialled_ && !ticket_) {
    if (!fill(their_greeting_, kLengthBytes + sizeof(uint64_t), bytes)) return;
    ticket_ = ByteReader(ByteView(their_greeting_).substr(kLengthBytes)).get<uint64_t>();
    their_greeting_.clear();
    return take_greeting(bytes);
  }
  if (length > kMaxGreetingBytes) throw DataError("it is no server of a pool, or only one of the two uses TLS");
  if (!fill(their_greeting_, kLengthBytes + length, bytes)) return;
  pb::Greeting greeting;
  if (!greeting.ParseFromString(their_greeting_.substr(kLengthBytes))) throw DataError("its greeting is unreadable");
  greeted_ = true;
  if (ticket_ && session_) session_->save_memory();
  owner_->on_greeting(*this, greeting);
}

void Link::fail(Fault fault, const std::string& why) {
  close();
  owner_->on_broken(*this, fault, why);
}

void Link::close() {
  closed_ = true;
  error_code ignored;
  socket_.close(ignored);
  if (bundle) bundle->close();
}

void Link::abort() {
  error_code ignored;
  socket_.set_option(Socket::linger(true, 0), ignored);
  close();
}

}  // namespace driftwell
