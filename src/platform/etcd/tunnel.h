// Carries one connection between two members of etcd: a Unix socket at each end, and TCP with mutual TLS between the
// two servers. No byte of etcd's passes unless the other end is welcome. A tunnel is used only on the thread that runs
// its sockets' context.
#pragma once

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "platform/network/resolver.h"
#include "platform/trust/tls_session.h"

namespace driftwell {

class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  using LocalSocket = boost::asio::local::stream_protocol::socket;
  using RemoteSocket = boost::asio::ip::tcp::socket;

  // What one end knows about itself. It must last while any of its tunnels is open.
  struct Home {
    const Clock& clock;
    std::string peer_socket;  // Where its own etcd listens.
    std::function<bool(const Identity&)> is_welcome;
  };

  // Without `tls`, the bytes travel as they are and a caller is believed.
  Tunnel(const Home& home, std::shared_ptr<SSL_CTX> tls, LocalSocket local, RemoteSocket remote);

  // One of these two starts it, for a local socket that was accepted or for a remote one.
  void dial(ServerId callee, const Endpoints& endpoints);
  void answer();

  // Closes it if it has missed a deadline, or if its other end is no longer welcome.
  void check();
  void close();

  bool is_closed() const { return stage_ == Stage::closed; }
  bool is_stranger() const { return stage_ == Stage::answering; }
  // Of a tunnel that answers.
  const boost::asio::ip::address& caller() const { return caller_; }

 private:
  enum class Stage { dialling, answering, open, closed };

  void begin(TlsSession::Side side);
  void open();
  void connect_to_etcd();

  void read_remote();
  void digest(ByteView arrived);
  void read_local();
  void send(ByteView bytes);
  void flush();

  const Home& home_;
  std::shared_ptr<SSL_CTX> tls_;
  std::optional<TlsSession> session_;
  LocalSocket local_;
  RemoteSocket remote_;
  Stage stage_ = Stage::dialling;
  Instant deadline_;
  ServerId callee_ = 0;
  boost::asio::ip::address caller_;
  std::optional<Identity> identity_;  // Missing without TLS.

  // Neither socket is read until what was last read from it has been passed on.
  static constexpr size_t kBufferBytes = 16 << 10;
  std::array<char, kBufferBytes> from_remote_;
  std::array<char, kBufferBytes> from_local_;
  Bytes for_local_;
  Bytes unsent_;   // For the remote socket, behind `sending_`. With TLS the session holds these bytes.
  Bytes sending_;  // Empty unless a write is under way.
  bool is_reading_local_ = false;
};

}  // namespace driftwell
