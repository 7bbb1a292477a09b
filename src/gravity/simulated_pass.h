// For tests and benchmarks: one force pass by many servers in one process, on a modelled clock and network. Each server
// has a core of its own in the model, and its turns take as long as they took here.
#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <random>
#include <set>

#include "gravity/force_pass.h"

namespace driftwell {

struct SimulatedPassOptions {
  size_t fan_out = 32;        // Servers under each relay. The relays are under the root.
  double delay_s = 0;         // One way, between any two machines.
  double jitter_s = 0;        // A random extra, which shuffles the messages.
  double seconds_a_byte = 0;  // Of the sender's core and of the receiver's.
  bool timed = true;          // Otherwise work takes no time, and the seed alone decides the order of events.
  uint64_t seed = 0;
};

class SimulatedPass {
 public:
  struct Server {
    std::unique_ptr<ForcePass> pass;
    std::vector<size_t> ranges;
    std::set<ServerId> peers;
    size_t cell_messages = 0, cell_message_bytes = 0, up_bytes = 0, down_bytes = 0;
    double busy_s = 0, free_at_s = 0, finished_at_s = 0;
  };
  using Begin = std::function<std::unique_ptr<ForcePass>(ServerId, std::shared_ptr<const Decomposition>,
                                                         std::vector<OwnedRange>)>;

  // The owners must be numbered from 1, with none left out.
  SimulatedPass(const Physics& physics, const Particles& particles, Decomposition decomposition)
      : physics_(physics),
        decomposition_(std::make_shared<const Decomposition>(std::move(decomposition))),
        parts_(decomposition_->owners.size()),
        places_(parts_.size()),
        memories_(*std::max_element(decomposition_->owners.begin(), decomposition_->owners.end())) {
    for (const Cuts::Stray& stray : decomposition_->cuts.strays(particles, parts_.size())) {
      parts_[stray.range].push_back(particles.get(stray.index));
      places_[stray.range].push_back(stray.index);
    }
    for (auto& memory : memories_) memory = std::make_unique<Gravity>(physics);
  }

  void run(const SimulatedPassOptions& options, const Begin& begin = {}) {
    options_ = options;
    random_.seed(options.seed);
    root_bytes_ = 0;
    relay_s_ = 0;
    link_free_at_.clear();
    servers_ = std::vector<Server>(memories_.size());
    ups_.assign(servers_.size(), {});
    for (size_t range = 0; range < parts_.size(); ++range)
      servers_[decomposition_->owners[range] - 1].ranges.push_back(range);
    for (ServerId id = 1; id <= servers_.size(); ++id) {
      std::vector<OwnedRange> owned;
      for (const size_t range : servers_[id - 1].ranges) owned.push_back({range, &parts_[range]});
      servers_[id - 1].pass = begin ? begin(id, decomposition_, owned) : gravity(id).begin(id, decomposition_, owned);
      wake(id, 0);
    }
    while (!events_.empty()) {
      const auto event = events_.extract(events_.begin());
      now_s_ = event.key();
      event.mapped()();
    }
  }

  // In the order of the particles.
  std::vector<Force> forces() const {
    std::vector<Force> all;
    for (const Particles& part : parts_) all.resize(all.size() + part.size());
    for (const Server& server : servers_) {
      for (size_t i = 0; i < server.ranges.size(); ++i) {
        const std::vector<uint32_t>& places = places_[server.ranges[i]];
        for (size_t j = 0; j < places.size(); ++j) all[places[j]] = server.pass->forces(i)[j];
      }
    }
    return all;
  }

  Gravity& gravity(ServerId id) { return *memories_[id - 1]; }
  const std::vector<Server>& servers() const { return servers_; }
  const Particles& part(size_t range) const { return parts_[range]; }
  size_t root_bytes() const { return root_bytes_; }
  double relay_s() const { return relay_s_; }  // The root's time and the slowest relay's, in all rounds.

 private:
  template <class Work>
  double seconds_for(const Work& work) const {
    const auto start = std::chrono::steady_clock::now();
    work();
    return options_.timed ? std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count() : 0;
  }
  double hop_s() { return options_.delay_s + options_.jitter_s * std::uniform_real_distribution()(random_); }
  double handling_s(size_t bytes) const { return options_.seconds_a_byte * static_cast<double>(bytes); }

  void wake(ServerId id, double at_s) {
    if (waking_.insert(id).second)
      events_.emplace(std::max(at_s, servers_[id - 1].free_at_s), [=, this] { advance(id); });
  }

  void advance(ServerId id) {
    waking_.erase(id);
    Server& server = servers_[id - 1];
    ForcePass::Output output;
    const bool was_finished = server.pass->finished();
    double took_s = seconds_for([&] { output = server.pass->advance(); }) + handling_s(std::exchange(unread_[id], 0));
    for (const ForcePass::CellMessage& cell_message : output.cell_messages)
      took_s += handling_s(cell_message.bytes.size());
    server.busy_s += took_s;
    server.free_at_s = now_s_ + took_s;
    if (!was_finished) server.finished_at_s = server.free_at_s;
    for (ForcePass::CellMessage& cell_message : output.cell_messages) post(id, std::move(cell_message));
    if (output.more) wake(id, now_s_ + (options_.timed ? 0 : hop_s()));
    if (!output.up) return;
    server.up_bytes += output.up->size();
    ups_[id - 1] = std::move(*output.up);
    last_up_s_ = std::max(reported_ == 0 ? 0 : last_up_s_, server.free_at_s);
    if (++reported_ == servers_.size()) relay();
  }

  void post(ServerId from, ForcePass::CellMessage cell_message) {
    Server& sender = servers_[from - 1];
    sender.peers.insert(cell_message.to);
    sender.cell_messages += 1;
    sender.cell_message_bytes += cell_message.bytes.size();
    double& arrival_s = link_free_at_[{from, cell_message.to}];
    arrival_s = std::max(arrival_s, sender.free_at_s + hop_s());
    events_.emplace(arrival_s, [this, from, cell_message = std::move(cell_message)] {
      unread_[cell_message.to] += cell_message.bytes.size();
      servers_.at(cell_message.to - 1).pass->receive_cell_message(from, cell_message.bytes);
      wake(cell_message.to, now_s_);
    });
  }

  void relay() {
    reported_ = 0;
    std::deque<ForceRelay> relays;
    std::vector<Bytes> branches, from_root;
    std::vector<double> relay_s;
    for (size_t first = 0; first < ups_.size(); first += options_.fan_out) {
      const std::vector<Bytes> ups(ups_.begin() + first,
                                   ups_.begin() + std::min(first + options_.fan_out, ups_.size()));
      relay_s.push_back(seconds_for([&] { branches.push_back(relays.emplace_back(physics_, ups).up()); }));
    }
    const double root_s = seconds_for([&] { from_root = ForceRelay(physics_, branches).down({}); });
    std::vector<Bytes> downs;
    for (size_t i = 0; i < relays.size(); ++i) {
      root_bytes_ += branches[i].size() + from_root[i].size();
      relay_s[i] += seconds_for([&] {
        for (Bytes& down : relays[i].down(from_root[i])) downs.push_back(std::move(down));
      });
    }
    const double work_s = root_s + *std::max_element(relay_s.begin(), relay_s.end());
    relay_s_ += work_s;
    for (ServerId id = 1; id <= servers_.size(); ++id) {
      servers_[id - 1].down_bytes += downs[id - 1].size();
      events_.emplace(std::max(now_s_, last_up_s_) + work_s + hop_s() + hop_s(), [this, id, down = downs[id - 1]] {
        servers_[id - 1].pass->receive_down(down);
        wake(id, now_s_);
      });
    }
  }

  Physics physics_;
  std::shared_ptr<const Decomposition> decomposition_;
  std::vector<Particles> parts_;
  std::vector<std::vector<uint32_t>> places_;
  std::vector<std::unique_ptr<Gravity>> memories_;

  SimulatedPassOptions options_;
  std::mt19937_64 random_;
  std::vector<Server> servers_;
  std::multimap<double, std::function<void()>> events_;
  std::map<std::pair<ServerId, ServerId>, double> link_free_at_;
  std::map<ServerId, size_t> unread_;
  std::set<ServerId> waking_;
  std::vector<Bytes> ups_;
  size_t reported_ = 0, root_bytes_ = 0;
  double now_s_ = 0, last_up_s_ = 0, relay_s_ = 0;
};

}  // namespace driftwell
