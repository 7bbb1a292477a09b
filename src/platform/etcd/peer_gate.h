// The only way between this server's member of etcd and the others. etcd itself would accept any certificate of the
// pool, and would wait for a silent member without end, so it is given only Unix sockets. The gate listens on the
// server's port for etcd, and on one Unix socket for each admitted server. It makes a Tunnel of each connection.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <list>
#include <thread>

#include "platform/etcd/etcd_config.h"
#include "platform/etcd/etcd_folder.h"
#include "platform/etcd/tunnel.h"

namespace driftwell {

// It has a thread of its own, so that etcd's heartbeats never wait for the loop. Any thread may call it.
class PeerGate {
 public:
  // Admits nobody at first. Throws Error if the port is taken.
  PeerGate(const Clock& clock, const EtcdConfig& config, const EtcdFolder& folder, uint64_t generation);
  ~PeerGate();

  // See Consensus::admit.
  void admit(std::map<ServerId, std::string> servers);
  // Until etcd has started, its calls to any other address fail at once (introduction.h).
  void start_through(std::string address);

  // For others who want to run on the gate's thread.
  boost::asio::io_context& context() { return *context_; }

 private:
  using LocalAcceptor = boost::asio::local::stream_protocol::acceptor;

  // The socket that etcd dials to reach one server.
  struct Exit {
    ServerId server = 0;
    std::string address;
    LocalAcceptor acceptor;
    bool is_accepting = false;
  };

  void open_exit(ServerId server, const std::string& address);
  void accept_local(const std::shared_ptr<Exit>& exit);
  void accept_remote();
  void dial(const Exit& exit, Tunnel::LocalSocket socket);
  Tunnel& add_tunnel(Tunnel::LocalSocket local, Tunnel::RemoteSocket remote);
  bool is_welcome(ServerId server, const std::optional<Identity>& identity) const;
  void check_tunnels();
  void tick();

  const EtcdConfig& config_;
  const EtcdFolder& folder_;
  const Tunnel::Home home_;
  std::shared_ptr<boost::asio::io_context> context_ = std::make_shared<boost::asio::io_context>(1);
  Resolver resolver_;
  boost::asio::ip::tcp::acceptor acceptor_;
  bool is_accepting_ = false;
  boost::asio::steady_timer timer_;
  std::map<ServerId, std::shared_ptr<Exit>> exits_;  // One for each admitted server.
  std::list<std::shared_ptr<Tunnel>> tunnels_;       // The oldest first.
  std::optional<std::string> introducer_;
  std::thread thread_;
};

}  // namespace driftwell
