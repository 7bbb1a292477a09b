#include "platform/etcd/peer_gate.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "platform/etcd/etcd_process.h"
#include "platform/etcd/params.h"
#include "platform/network/listen.h"

namespace driftwell {
namespace asio = boost::asio;
using boost::system::error_code;

PeerGate::PeerGate(const Clock& clock, const EtcdConfig& config, const EtcdFolder& folder, uint64_t generation)
    : config_(config),
      folder_(folder),
      home_{clock, generation, config.self, folder.path_of(kEtcdPeerSocket),
            std::bind_front(&PeerGate::is_welcome, this)},
      resolver_(clock, context_),
      acceptor_(*context_),
      timer_(*context_) {
  listen_for_servers(acceptor_, config.listen.plus(kEtcdPortOffset));
  accept_remote();
  tick();
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "etcd-gate");
    context_->run();
  });
}

// A look-up of a name may keep the context, and the handlers in it, for a while longer.
PeerGate::~PeerGate() {
  context_->stop();
  thread_.join();
  for (const auto& tunnel : tunnels_) tunnel->close();
}

void PeerGate::admit(std::map<ServerId, std::string> servers) {
  servers.erase(config_.self);
  asio::post(*context_, [this, servers = std::move(servers)] {
    std::erase_if(exits_, [&](const auto& entry) {
      const auto admitted = servers.find(entry.first);
      if (admitted != servers.end() && admitted->second == entry.second->address) return false;
      error_code ignored;
      entry.second->acceptor.close(ignored);
      ::unlink(folder_.path_of(entry.second->address).c_str());
      return true;
    });
    check_tunnels();
    for (const auto& [server, address] : servers) {
      if (!exits_.contains(server)) open_exit(server, address);
    }
  });
}

void PeerGate::start_through(std::string address) {
  asio::post(*context_, [this, address = std::move(address)] { introducer_ = address; });
}

void PeerGate::open_exit(ServerId server, const std::string& address) try {
  const Address parsed = Address::parse(address);  // This also makes it a safe name for a file.
  if (parsed.port == 0) throw InputError("it has no port");
  const LocalAcceptor::endpoint_type path(folder_.path_of(address));
  const auto exit = std::make_shared<Exit>(Exit{server, address, LocalAcceptor(*context_, path)});
  exits_[server] = exit;
  resolver_.find(parsed.plus(kEtcdPortOffset), [](bool) {});
  accept_local(exit);
} catch (const std::exception& error) {
  spdlog::error("this server's etcd cannot reach the member at {}: {}", address, error.what());
}

// A failed accept usually means that the process is out of descriptors. The next tick tries again.
void PeerGate::accept_local(const std::shared_ptr<Exit>& exit) {
  exit->is_accepting = true;
  exit->acceptor.async_accept([this, exit](const error_code& error, Tunnel::LocalSocket socket) {
    exit->is_accepting = false;
    if (error || !exit->acceptor.is_open()) return;
    if (introducer_ && etcd_has_started(folder_)) introducer_.reset();
    if (!introducer_ || introducer_ == exit->address) dial(*exit, std::move(socket));
    accept_local(exit);
  });
}

void PeerGate::accept_remote() {
  is_accepting_ = true;
  acceptor_.async_accept([this](const error_code& error, Tunnel::RemoteSocket socket) {
    is_accepting_ = false;
    if (error) return;
    tunnels_.remove_if(std::mem_fn(&Tunnel::is_closed));
    const auto is_stranger = std::mem_fn(&Tunnel::is_stranger);
    if (std::ranges::count_if(tunnels_, is_stranger) >= etcd_params::kMaxStrangers) {
      (*std::ranges::find_if(tunnels_, is_stranger))->close();
    }
    add_tunnel(Tunnel::LocalSocket(*context_), std::move(socket)).answer();
    accept_remote();
  });
}

// If the name has not been looked up yet, the call fails, and etcd tries again.
void PeerGate::dial(const Exit& exit, Tunnel::LocalSocket socket) {
  const Endpoints endpoints = resolver_.find(Address::parse(exit.address).plus(kEtcdPortOffset), [](bool) {});
  add_tunnel(std::move(socket), Tunnel::RemoteSocket(*context_)).dial(exit.server, endpoints);
}

Tunnel& PeerGate::add_tunnel(Tunnel::LocalSocket local, Tunnel::RemoteSocket remote) {
  std::shared_ptr<SSL_CTX> tls = config_.credentials ? config_.credentials->link_context() : nullptr;
  return *tunnels_.emplace_back(std::make_shared<Tunnel>(home_, std::move(tls), std::move(local), std::move(remote)));
}

bool PeerGate::is_welcome(ServerId server, const std::optional<Identity>& identity) const {
  return exits_.contains(server) && (!identity || config_.judge(*identity).empty());
}

void PeerGate::check_tunnels() {
  for (const auto& tunnel : tunnels_) tunnel->check();
  tunnels_.remove_if(std::mem_fn(&Tunnel::is_closed));
}

void PeerGate::tick() {
  check_tunnels();
  if (!is_accepting_) accept_remote();
  for (const auto& entry : exits_) {
    if (!entry.second->is_accepting) accept_local(entry.second);
  }
  timer_.expires_after(etcd_params::kCheckEvery);
  timer_.async_wait([this](const error_code&) { tick(); });
}

}  // namespace driftwell
