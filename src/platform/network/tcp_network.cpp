#include "platform/network/tcp_network.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <thread>

#include "platform/machine.h"
#include "platform/network/connection_pool.h"

namespace driftwell {
namespace {

// Packets that arrive while the loop has this much still to handle are dropped.
constexpr int64_t kMaxUnhandledBytes = int64_t{1} << 30;
constexpr int64_t kBookkeepingBytes = 256;  // So that empty packets count too.

}  // namespace

struct TcpNetwork::Impl {
  using CopyOrder = std::function<void(ConnectionPool&)>;

  Impl(Clock& clock, const Credentials& credentials, NetworkConfig settings)
      : clock(clock), self(server_id(credentials.identity().name)), config(std::move(settings)) {
    ConnectionPool::Events events{
        .packet = [this](ServerId from, Lane lane, Packet packet) { deliver(from, lane, std::move(packet)); },
        .hangup = [this](ServerId peer) { notify(hangup_handler, peer); },
        .refused = [this](const std::string& why) { notify(config.on_refused, why); },
        .namesake = [this](const std::string& address) { notify(config.on_namesake, address); }};
    connection_pool.emplace(clock, credentials, config, context, std::move(events), counters);
    thread = std::thread([this] { run(); });
  }

  ~Impl() {
    context->stop();
    thread.join();
  }

  void post(CopyOrder copy_order) {
    {
      const std::lock_guard lock(mutex);
      copy_orders.push_back(std::move(copy_order));
      if (copy_orders.size() > 1) return;  // The thread is about to be woken.
    }
    clock.after(Duration::zero(), [this] { boost::asio::post(*context, [this] { run_copy_orders(); }); });
  }

  void run_copy_orders() {
    std::vector<CopyOrder> batch;
    {
      const std::lock_guard lock(mutex);
      batch.swap(copy_orders);
    }
    for (const CopyOrder& copy_order : batch) copy_order(*connection_pool);
    connection_pool->flush();
  }

  void run() {
    ::pthread_setname_np(::pthread_self(), "network");
    ask_for_short_time_slices();
    schedule_tick();
    context->run();
  }

  void schedule_tick() {
    ticker.expires_after(ConnectionPool::kTick);
    ticker.async_wait([this](const boost::system::error_code&) {
      connection_pool->tick();
      schedule_tick();
    });
  }

  // On the network's thread. Tasks keep their order.
  void hand_to_loop(Task task) {
    for_loop.push_back(std::move(task));
    if (for_loop.size() > 1) return;
    boost::asio::post(*context, [this] {
      clock.after(Duration::zero(), [tasks = std::exchange(for_loop, {})]() mutable {
        for (Task& each : tasks) std::exchange(each, nullptr)();
      });
    });
  }

  // Calls a handler on the loop, if it is set by then.
  template <class Handler, class Argument>
  void notify(const Handler& slot, Argument argument) {
    hand_to_loop([this, &slot, argument] {
      if (const Handler handler = current(slot)) handler(argument);
    });
  }

  void deliver(ServerId from, Lane lane, Packet packet) {
    const auto bytes = static_cast<int64_t>(packet.head.size() + (packet.body ? packet.body->size() : 0));
    if (unhandled_bytes > kMaxUnhandledBytes) {
      ++counters.packets_dropped;
      return;
    }
    unhandled_bytes += bytes + kBookkeepingBytes;
    hand_to_loop([this, from, lane, bytes, packet = std::move(packet)]() mutable {
      unhandled_bytes -= bytes + kBookkeepingBytes;
      if (const auto handler = current(packet_handlers[static_cast<size_t>(lane)])) handler(from, std::move(packet));
    });
  }

  template <class Handler>
  Handler current(const Handler& handler) {
    const std::lock_guard lock(handlers_mutex);
    return handler;
  }

  Clock& clock;
  const ServerId self;
  const NetworkConfig config;
  const std::shared_ptr<boost::asio::io_context> context = std::make_shared<boost::asio::io_context>(1);
  ConnectionPool::Counters counters;
  std::atomic<int64_t> unhandled_bytes = 0;

  std::mutex handlers_mutex;
  std::array<std::function<void(ServerId, Packet)>, kLanes> packet_handlers;
  std::function<void(ServerId)> hangup_handler;

  std::mutex mutex;
  std::vector<CopyOrder> copy_orders;

  // These belong to the network's thread.
  std::vector<Task> for_loop;
  std::optional<ConnectionPool> connection_pool;
  boost::asio::steady_timer ticker{*context};
  std::thread thread;
};

TcpNetwork::TcpNetwork(Clock& clock, const Credentials& credentials, NetworkConfig config)
    : impl_(std::make_unique<Impl>(clock, credentials, std::move(config))) {}

TcpNetwork::~TcpNetwork() = default;

void TcpNetwork::set_address(ServerId server, const std::string& address) {
  impl_->post([server, address](ConnectionPool& connection_pool) { connection_pool.set_address(server, address); });
}

void TcpNetwork::send(ServerId to, Lane lane, Packet packet) {
  impl_->post([impl = impl_.get(), to, lane, packet = std::move(packet)](ConnectionPool& connection_pool) mutable {
    if (to == impl->self) return impl->deliver(to, lane, std::move(packet));
    connection_pool.enqueue(to, lane, std::move(packet));
  });
}

void TcpNetwork::on_packet(Lane lane, std::function<void(ServerId from, Packet)> handler) {
  const std::lock_guard lock(impl_->handlers_mutex);
  impl_->packet_handlers[static_cast<size_t>(lane)] = std::move(handler);
}

void TcpNetwork::on_hangup(std::function<void(ServerId peer)> handler) {
  const std::lock_guard lock(impl_->handlers_mutex);
  impl_->hangup_handler = std::move(handler);
}

uint64_t TcpNetwork::bytes_sent() const { return impl_->counters.bytes_sent; }
bool TcpNetwork::is_congested() const { return impl_->counters.is_congested; }
bool TcpNetwork::is_held_back() const { return impl_->counters.is_held_back; }

std::map<ServerId, Duration> TcpNetwork::expected_stalls() const {
  const std::lock_guard lock(impl_->counters.mutex);
  return impl_->counters.expected_stalls;
}

bool TcpNetwork::has_delivered(ServerId peer) const {
  const std::lock_guard lock(impl_->counters.mutex);
  return std::ranges::binary_search(impl_->counters.delivered, peer);
}

uint16_t TcpNetwork::port() const { return impl_->connection_pool->port(); }
size_t TcpNetwork::open_links() const { return impl_->counters.open_links; }
size_t TcpNetwork::open_stripes() const { return impl_->counters.open_stripes; }
uint64_t TcpNetwork::packets_dropped() const { return impl_->counters.packets_dropped; }

}  // namespace driftwell
