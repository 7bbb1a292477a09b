// Many query services in one process, over a network that a test can spoil. There is no protocol under them: the test
// itself writes the slices and hands out the views.
#pragma once

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "env/memory_disk.h"
#include "query/answers/arrays.h"
#include "query/service.h"
#include "store/sample_run.h"
#include "store/wire.h"

namespace driftwell {

// Server i holds slices i and i - 1, and the relay tree has server 0 at its root.
class TestPool final : public Clock {
 public:
  TestPool(size_t servers, size_t fan_out, size_t particles) : run_(servers, particles, 1) {
    config_->add_runs()->set_id(SampleRun::kRun);
    *config_->mutable_runs(0)->mutable_physics() = to_wire(run_.physics());
    add_first_holds(*config_, config_->runs(0));
    for (pb::Hold& hold : *config_->mutable_retention()->mutable_holds()) hold.set_notice_ms(45'000);
    for (size_t i = 0; i < servers; ++i) {
      config_->add_members()->mutable_server()->set_name(std::to_string(i));
      plan_->parents[id(i)] = i == 0 ? 0 : id((i - 1) / fan_out);
      plan_->slices.push_back({.id = static_cast<SliceId>(i), .owner = id(i)});
      by_id_[id(i)] = &hosts_.emplace_back(*this, id(i));
    }
    commit(run_.bases());
    show(0, servers);
  }

  ~TestPool() override {
    loop_.stop();
    thread_.join();
  }

  Instant now() const override {
    if (const Instant frozen = frozen_at_; frozen != Instant()) return frozen;
    return std::chrono::duration_cast<Instant>(std::chrono::steady_clock::now().time_since_epoch());
  }
  void after(Duration delay, Task task) override {
    const auto timer = std::make_shared<boost::asio::steady_timer>(loop_, delay);
    timer->async_wait([timer, task = std::move(task)](auto) { task(); });
  }

  Store& store(size_t server) { return hosts_[server].store; }
  const SampleRun& run() const { return run_; }
  // Stores one more step, which no server has been shown yet.
  void step() { commit(run_.step()); }
  // Shows every step to the servers in [first, end).
  void show(size_t first, size_t end) {
    for (size_t i = first; i < end; ++i) {
      hosts_[i].service.update(std::make_shared<PoolView>(PoolView{.self = id(i),
                                                                   .config = config_,
                                                                   .caught_up = true,
                                                                   .histories = {{SampleRun::kRun, history_}},
                                                                   .selected = SampleRun::kRun,
                                                                   .last_heard = now(),
                                                                   .plan = plan_}));
    }
  }

  // Stops the clock and the run, so that no server seems silent or busy however slow the machine is.
  void freeze() {
    frozen_at_ = now();
    config_ = std::make_shared<pb::ClusterConfig>(*config_);
    config_->mutable_runs(0)->set_state(pb::Run::PAUSED);
    show(0, hosts_.size());
  }

  // These servers can reach only each other.
  void cut_off(const std::vector<size_t>& servers) {
    const std::lock_guard lock(mutex_);
    cut_off_.clear();
    for (const size_t server : servers) cut_off_.insert(id(server));
  }
  void lose_and_repeat(double share) {
    const std::lock_guard lock(mutex_);
    spoilt_share_ = share;
  }
  size_t most_peers() {
    const std::lock_guard lock(mutex_);
    size_t most = 0;
    for (const Host& host : hosts_) most = std::max(most, host.peers.size());
    return most;
  }

  HttpResponse get(size_t server, const std::string& path, StringMap parameters = {}) {
    for (const Route& route : hosts_[server].service.routes()) {
      const auto captures = match_path(route.pattern, path);
      if (captures) return collect_body(respond(route, {"GET", path, *captures, std::move(parameters)}));
    }
    return error_response(404, "no route");
  }

 private:
  struct Host final : Network {
    Host(TestPool& owner, ServerId name) : pool(owner), self(name) {}

    void send(ServerId to, Lane, Packet packet) override { pool.deliver(*this, to, packet); }
    void on_packet(Lane, std::function<void(ServerId, Packet)> given) override { handler = std::move(given); }
    void set_address(ServerId, const std::string&) override {}
    void on_hangup(std::function<void(ServerId)>) override {}
    uint64_t bytes_sent() const override { return 0; }

    TestPool& pool;
    ServerId self;
    std::set<ServerId> peers;
    std::function<void(ServerId, Packet)> handler;
    MemoryDisk disk;
    Store store{disk, {}};
    QueryService service{pool, *this, store, [](const pb::Command&, const auto& done) { done({}); }, {}};
  };

  static ServerId id(size_t server) { return server_id(std::to_string(server)); }

  void commit(const std::vector<SliceRecord>& records) {
    Tally whole;
    for (size_t i = 0; i < records.size(); ++i) {
      whole += records[i].info.tally;
      for (const size_t holder : {i, (i + 1) % records.size()}) store(holder).write({records[i]});
    }
    pb::Commit commit;
    commit.set_step(run_.version().step.value);
    *commit.mutable_tally() = to_wire(whole);
    history_.add(commit);
  }

  void deliver(Host& from, ServerId to, const Packet& packet) {
    const std::lock_guard lock(mutex_);
    from.peers.insert(to);
    if (cut_off_.contains(from.self) != cut_off_.contains(to)) return;
    std::bernoulli_distribution spoilt(spoilt_share_);
    for (int copies = spoilt(random_) ? 0 : spoilt(random_) ? 2 : 1; copies > 0; --copies) {
      boost::asio::post(loop_, [host = by_id_.at(to), sender = from.self, packet] { host->handler(sender, packet); });
    }
  }

  boost::asio::io_context loop_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> busy_{loop_.get_executor()};
  std::atomic<Instant> frozen_at_{};
  SampleRun run_;
  std::shared_ptr<pb::ClusterConfig> config_ = std::make_shared<pb::ClusterConfig>();
  std::shared_ptr<Plan> plan_ = std::make_shared<Plan>();
  History history_;

  std::mutex mutex_;
  std::set<ServerId> cut_off_;
  double spoilt_share_ = 0;
  std::mt19937_64 random_;

  std::map<ServerId, Host*> by_id_;
  std::deque<Host> hosts_;
  std::thread thread_{[this] { loop_.run(); }};
};

}  // namespace driftwell
