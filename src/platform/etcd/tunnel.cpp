#include "platform/etcd/tunnel.h"

#include <spdlog/spdlog.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>

namespace driftwell {
namespace asio = boost::asio;
using boost::system::error_code;

namespace {

// How long a tunnel may take to open, and how long it may then be silent. etcd sends something on each of its streams
// every 1.7 s.
constexpr Duration kPatience = std::chrono::seconds(10);

}  // namespace

Tunnel::Tunnel(const Home& home, std::shared_ptr<SSL_CTX> tls, LocalSocket local, RemoteSocket remote)
    : home_(home),
      tls_(std::move(tls)),
      local_(std::move(local)),
      remote_(std::move(remote)),
      deadline_(home.clock.now() + kPatience) {}

void Tunnel::dial(ServerId callee, const Endpoints& endpoints) {
  callee_ = callee;
  asio::async_connect(remote_, endpoints, [self = shared_from_this()](const error_code& error, const auto&) {
    error || self->is_closed() ? self->close() : self->begin(TlsSession::Side::caller);
  });
}

void Tunnel::answer() {
  stage_ = Stage::answering;
  error_code ignored;
  caller_ = remote_.remote_endpoint(ignored).address();
  begin(TlsSession::Side::callee);
}

void Tunnel::begin(TlsSession::Side side) {
  // With little waiting in the kernel, a long transfer over a slow link is seen to move, and is not taken for idle.
  const int on = 1, max_unsent_bytes = 2 * kBufferBytes;
  ::setsockopt(remote_.native_handle(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  ::setsockopt(remote_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &max_unsent_bytes, sizeof max_unsent_bytes);
  if (tls_) session_.emplace(*tls_, side);
  digest({});
}

void Tunnel::check() {
  if (home_.clock.now() > deadline_ || (identity_ && !home_.is_welcome(*identity_))) close();
}

void Tunnel::close() {
  stage_ = Stage::closed;
  error_code ignored;
  local_.close(ignored);
  remote_.close(ignored);
}

// ---- Opening ----

// Throws DataError.
void Tunnel::open() {
  if (session_) identity_ = session_->peer();
  const bool is_expected = !identity_ || stage_ == Stage::answering || server_id(identity_->name) == callee_;
  if (identity_ && !(is_expected && home_.is_welcome(*identity_)))
    throw DataError("{:?} is not welcome", identity_->name);
  if (stage_ == Stage::answering) connect_to_etcd();
  stage_ = Stage::open;
}

void Tunnel::connect_to_etcd() {
  // Without waiting: a Unix socket connects at once, unless its listener has long stopped accepting.
  error_code error;
  local_.open({}, error);
  local_.non_blocking(true, error);
  const LocalSocket::endpoint_type etcd(home_.peer_socket);
  if (::connect(local_.native_handle(), etcd.data(), etcd.size()) != 0) throw DataError("etcd is not listening");
}

// ---- From the other server to etcd ----

void Tunnel::read_remote() {
  remote_.async_read_some(
      asio::buffer(from_remote_), [self = shared_from_this()](const error_code& error, size_t size) {
        error || self->is_closed() ? self->close() : self->digest({self->from_remote_.data(), size});
      });
}

void Tunnel::digest(ByteView arrived) {
  try {
    const auto keep = [this](ByteView bytes) { for_local_.append(bytes); };
    session_ ? session_->decrypt(arrived, keep) : keep(arrived);
    if (stage_ != Stage::open && (!session_ || session_->established())) open();
  } catch (const DataError& error) {
    spdlog::debug("a connection of etcd is refused: {}", error.what());
    return close();
  }
  flush();
  if (stage_ != Stage::open) return read_remote();
  deadline_ = home_.clock.now() + kPatience;
  asio::async_write(local_, asio::buffer(for_local_), [self = shared_from_this()](const error_code& error, size_t) {
    self->for_local_.clear();
    error || self->is_closed() ? self->close() : self->read_remote();
  });
}

// ---- From etcd to the other server ----

void Tunnel::read_local() {
  is_reading_local_ = true;
  local_.async_read_some(asio::buffer(from_local_), [self = shared_from_this()](const error_code& error, size_t size) {
    self->is_reading_local_ = false;
    if (error || self->is_closed()) return self->close();
    self->deadline_ = self->home_.clock.now() + kPatience;
    self->send({self->from_local_.data(), size});
    self->flush();
  });
}

void Tunnel::send(ByteView bytes) {
  if (!session_) {
    unsent_.append(bytes);
  } else if (!session_->encrypt(bytes)) {
    close();
  }
}

// Sends what is waiting, the handshake's messages included, and then asks etcd for more.
void Tunnel::flush() {
  if (!sending_.empty() || is_closed()) return;
  sending_ = session_ ? session_->take_output() : std::exchange(unsent_, {});
  if (sending_.empty()) {
    if (stage_ == Stage::open && !is_reading_local_) read_local();
    return;
  }
  asio::async_write(remote_, asio::buffer(sending_), [self = shared_from_this()](const error_code& error, size_t) {
    self->sending_.clear();
    error ? self->close() : self->flush();
  });
}

}  // namespace driftwell
