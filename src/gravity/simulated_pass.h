// For tests and benchmarks: one force pass by many servers in one process, on a modelled clock and network. Each server
// has a core of its own in the model, and its turns take as long as they took here.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "gravity/force_pass.h"

namespace driftwell {

struct SimulatedPassOptions {
  size_t group_size = 32;
  double delay_s = 0;         // One way, between any two machines.
  double jitter_s = 0;        // A random extra, which shuffles the messages.
  double seconds_a_byte = 0;  // Of the sender's core and of the receiver's.
  bool timed = true;          // Otherwise work takes no time, and the seed alone decides the order of events.
  uint64_t seed = 0;
  double count_factor = 1;  // The least count that is assumed for each range, over its true count.
};

class SimulatedPass {
 public:
  struct Server {
    std::unique_ptr<ForcePass> pass;
    std::vector<size_t> ranges;
    std::set<ServerId> peers;
    size_t cell_messages = 0, cell_message_bytes = 0, summary_bytes = 0, top_bytes = 0;
    double busy_s = 0, free_at_s = 0, finished_at_s = 0;
    double costliest_turn = 0;  // In the units of `ForcePass::cost_so_far`.
  };
  using Begin = std::function<std::unique_ptr<ForcePass>(ServerId, std::shared_ptr<const Decomposition>,
                                                         std::vector<OwnedRange>, std::vector<RangeForecast>)>;

  // The owners must be numbered from 1, with none left out.
  SimulatedPass(const Physics& physics, const Particles& particles, Decomposition decomposition)
      : physics_(physics),
        decomposition_(std::make_shared<const Decomposition>(std::move(decomposition))),
        parts_(decomposition_->owners.size()),
        places_(parts_.size()),
        memories_(*std::max_element(decomposition_->owners.begin(), decomposition_->owners.end())),
        targets_(memories_.size()),
        count_(particles.size()) {
    for (const Cuts::Stray& stray : decomposition_->cuts.strays(particles, parts_.size())) {
      parts_[stray.range].push_back(particles.get(stray.index));
      places_[stray.range].push_back(stray.index);
    }
    for (auto& memory : memories_) memory = std::make_unique<Gravity>(physics);
  }

  // From the second run on, summaries are pruned by the targets of the run before.
  void run(const SimulatedPassOptions& options, const Begin& begin = {}) {
    options_ = options;
    random_.seed(options.seed);
    published_ = 0;
    last_published_s_ = 0;
    link_free_at_.clear();
    servers_ = std::vector<Server>(memories_.size());
    summaries_.assign(servers_.size(), {});
    std::vector<RangeForecast> counts;
    for (const Particles& part : parts_) {
      counts.push_back({static_cast<uint64_t>(options.count_factor * static_cast<double>(part.size())), part.empty()});
    }
    for (size_t range = 0; range < parts_.size(); ++range)
      servers_[decomposition_->owners[range] - 1].ranges.push_back(range);
    for (ServerId id = 1; id <= servers_.size(); ++id) {
      std::vector<OwnedRange> owned;
      for (const size_t range : servers_[id - 1].ranges) owned.push_back({range, &parts_[range]});
      servers_[id - 1].pass =
          begin ? begin(id, decomposition_, owned, counts) : gravity(id).begin(id, decomposition_, owned, counts);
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
    const double cost_before = server.pass->cost_so_far();
    double took_s = seconds_for([&] { output = server.pass->advance(); }) + handling_s(std::exchange(unread_[id], 0));
    for (const ForcePass::CellMessage& cell_message : output.cell_messages)
      took_s += handling_s(cell_message.bytes.size());
    server.busy_s += took_s;
    server.costliest_turn = std::max(server.costliest_turn, server.pass->cost_so_far() - cost_before);
    server.free_at_s = now_s_ + took_s;
    if (!was_finished) server.finished_at_s = server.free_at_s;
    if (!was_finished && server.pass->finished()) targets_[id - 1] = server.pass->targets();
    for (ForcePass::CellMessage& cell_message : output.cell_messages) post(id, std::move(cell_message));
    if (output.more) wake(id, now_s_ + (options_.timed ? 0 : hop_s()));
    if (server.pass->stage() != ForcePass::Stage::awaiting_top || !summaries_[id - 1].empty()) return;
    summaries_[id - 1] = server.pass->summaries();
    server.summary_bytes = summaries_[id - 1].size();
    last_published_s_ = std::max(last_published_s_, server.free_at_s);
    if (++published_ == servers_.size()) share_summaries();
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

  // A server gets the summaries of its own group as they are, and those of each other group pruned.
  void share_summaries() {
    std::vector<std::vector<Bytes>> tops(servers_.size());
    for (size_t first = 0; first < servers_.size(); first += options_.group_size) {
      std::vector<ServerId> members(std::min(options_.group_size, servers_.size() - first));
      std::iota(members.begin(), members.end(), first + 1);
      const GroupSummaries group(physics_, *decomposition_, members,
                                 std::span(summaries_).subspan(first, members.size()));
      for (size_t to = 0; to < servers_.size(); ++to) {
        const bool is_member = to >= first && to < first + members.size();
        if (!is_member) tops[to].push_back(group.pruned_for(targets_[to]));
        for (const ServerId member : members) {
          if (is_member && member != to + 1) tops[to].push_back(summaries_[member - 1]);
        }
      }
    }
    for (ServerId id = 1; id <= servers_.size(); ++id) {
      for (const Bytes& part : tops[id - 1]) servers_[id - 1].top_bytes += part.size();
      events_.emplace(std::max(now_s_, last_published_s_) + hop_s() + hop_s(), [this, id, top = tops[id - 1]] {
        servers_[id - 1].pass->receive_top(top, count_);
        wake(id, now_s_);
      });
    }
  }

  Physics physics_;
  std::shared_ptr<const Decomposition> decomposition_;
  std::vector<Particles> parts_;
  std::vector<std::vector<uint32_t>> places_;
  std::vector<std::unique_ptr<Gravity>> memories_;
  std::vector<Bytes> targets_;
  uint64_t count_;

  SimulatedPassOptions options_;
  std::mt19937_64 random_;
  std::vector<Server> servers_;
  std::multimap<double, std::function<void()>> events_;
  std::map<std::pair<ServerId, ServerId>, double> link_free_at_;
  std::map<ServerId, size_t> unread_;
  std::set<ServerId> waking_;
  std::vector<Bytes> summaries_;
  size_t published_ = 0;
  double now_s_ = 0, last_published_s_ = 0;
};

}  // namespace driftwell
