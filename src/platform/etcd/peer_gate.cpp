#include "platform/etcd/peer_gate.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <thread>

#include "platform/etcd/tunnel.h"
#include "platform/network/listen.h"

namespace driftwell {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// How often tunnels are checked for their deadlines and for revocations.
constexpr Duration kCheckEvery = std::chrono::milliseconds(100);
// Callers that have not yet proved who they are. Four voters that all dial at once make about 20.
constexpr size_t kMaxStrangers = 64;

}  // namespace

class PeerGate::Tunnels {
 public:
  Tunnels(const Clock& clock, const EtcdConfig& config, const EtcdCluster& etcd_cluster, const std::string& sockets)
      : config_(config),
        home_{clock, sockets + "/" + voter_socket(config.self), std::bind_front(&Tunnels::is_welcome, this)},
        resolver_(clock, context_) {
    const int port_offset = kEtcdPortOffset + static_cast<int>(etcd_cluster.slot);
    listen_for_servers(acceptor_, Address{config.bind_host, config.first_port}.plus(port_offset));
    for (const EtcdCluster::Voter& voter : etcd_cluster.voters) {
      if (voter.server == config.self) continue;
      const LocalAcceptor::endpoint_type path(sockets + "/" + voter_socket(voter.server));
      exits_.push_back({voter.server, Address::parse(voter.address).plus(port_offset), LocalAcceptor(*context_, path)});
      resolver_.find(exits_.back().address, [](bool) {});
    }
    tick();
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "etcd-gate");
      context_->run();
    });
  }

  // A look-up of a name may keep the context, and the handlers in it, for a while longer.
  ~Tunnels() {
    context_->stop();
    thread_.join();
    for (const auto& tunnel : tunnels_) tunnel->close();
  }

 private:
  using LocalAcceptor = asio::local::stream_protocol::acceptor;

  // The socket that etcd dials to reach one voter.
  struct Exit {
    ServerId voter = 0;
    Address address;
    LocalAcceptor acceptor;
    bool is_accepting = false;
  };

  bool is_welcome(const Identity& peer) const {
    return std::ranges::count(exits_, server_id(peer.name), &Exit::voter) > 0 && config_.judge(peer).empty();
  }

  // If the voter's host has not been looked up yet, the call fails, and etcd tries again.
  void accept_local(Exit& exit) {
    exit.is_accepting = true;
    exit.acceptor.async_accept([this, &exit](const error_code& error, Tunnel::LocalSocket socket) {
      exit.is_accepting = false;
      if (error) return;
      add(std::move(socket), Tunnel::RemoteSocket(*context_)).dial(exit.voter, resolver_.find(exit.address, [](bool) {
      }));
      accept_local(exit);
    });
  }

  void accept_remote() {
    is_accepting_ = true;
    acceptor_.async_accept([this](const error_code& error, Tunnel::RemoteSocket socket) {
      is_accepting_ = false;
      if (error) return;
      make_room_for_a_stranger();
      add(Tunnel::LocalSocket(*context_), std::move(socket)).answer();
      accept_remote();
    });
  }

  // The address with the most strangers loses its oldest, so a flood from elsewhere does not keep a voter out.
  void make_room_for_a_stranger() {
    tunnels_.remove_if(std::mem_fn(&Tunnel::is_closed));
    std::vector<Tunnel*> strangers;
    std::map<asio::ip::address, int> counts;
    for (const auto& tunnel : tunnels_) {
      if (tunnel->is_stranger()) ++counts[strangers.emplace_back(tunnel.get())->caller()];
    }
    if (strangers.size() < kMaxStrangers) return;
    std::ranges::max(strangers, {}, [&](const Tunnel* stranger) { return counts[stranger->caller()]; })->close();
  }

  Tunnel& add(Tunnel::LocalSocket local, Tunnel::RemoteSocket remote) {
    std::shared_ptr<SSL_CTX> tls = config_.credentials ? config_.credentials->link_context() : nullptr;
    return *tunnels_.emplace_back(std::make_shared<Tunnel>(home_, std::move(tls), std::move(local), std::move(remote)));
  }

  // A failed accept usually means that the process is out of descriptors, so it is tried again only here.
  void tick() {
    for (const auto& tunnel : tunnels_) tunnel->check();
    tunnels_.remove_if(std::mem_fn(&Tunnel::is_closed));
    if (!is_accepting_) accept_remote();
    for (Exit& exit : exits_) {
      if (!exit.is_accepting) accept_local(exit);
    }
    timer_.expires_after(kCheckEvery);
    timer_.async_wait([this](const error_code&) { tick(); });
  }

  const EtcdConfig& config_;
  const Tunnel::Home home_;
  std::shared_ptr<asio::io_context> context_ = std::make_shared<asio::io_context>(1);
  Resolver resolver_;
  asio::ip::tcp::acceptor acceptor_{*context_};
  bool is_accepting_ = false;
  asio::steady_timer timer_{*context_};
  std::list<Exit> exits_;
  std::list<std::shared_ptr<Tunnel>> tunnels_;  // The oldest first.
  std::thread thread_;
};

// etcd takes only "host:port", even for a socket.
std::string voter_socket(ServerId voter) { return fmt::format("voter-{:08x}:0", voter); }

PeerGate::PeerGate(const Clock& clock, const EtcdConfig& config, const EtcdCluster& etcd_cluster,
                   const std::string& sockets) try
    : tunnels_(std::make_unique<Tunnels>(clock, config, etcd_cluster, sockets)) {
} catch (const boost::system::system_error& error) {
  throw Error("cannot make the sockets for etcd: {}", error.code().message());
}

PeerGate::~PeerGate() = default;

}  // namespace driftwell
