#include "store/spilled_forces.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace driftwell {
namespace {

constexpr size_t kSamplesPerBatch = 1024;  // Batches then differ in size by about 3%.

// Batch i plays server i + 1.
class OutOfCorePass {
 public:
  OutOfCorePass(const Physics& physics, Disk& scratch, const RangeSorter& sorted)
      : physics_(physics), sorted_(sorted), messages_(scratch, "messages"), players_(sorted.ranges()) {
    std::vector<ServerId> owners(players_.size());
    std::iota(owners.begin(), owners.end(), 1);
    decomposition_ = std::make_shared<const Decomposition>(Decomposition{sorted.cuts(), std::move(owners)});
    for (const uint64_t count : sorted.counts()) forecasts_.push_back(RangeForecast::exactly(count));
  }

  void play(const SpilledForces::Sink& sink) {
    const auto all = [&](const auto& test) { return std::all_of(players_.begin(), players_.end(), test); };
    for (size_t batch = 0, idle = 0; !all([](const Player&p) { return p.finished; }); ++batch) {
      const Player& player = players_[batch %= players_.size()];
      if (player.turns.empty() || !player.inbox.empty()) {
        take_turn(batch, sink);
        idle = 0;
      }
      if (!top_is_posted_ && summaries_.size() == players_.size()) {
        for (Player& each : players_) each.inbox.push_back({kTop});
        top_is_posted_ = true;
        idle = 0;
      }
      DW_CHECK(++idle <= players_.size() + 1);
    }
  }

  uint64_t doubtful() const { return doubtful_; }

 private:
  static constexpr ServerId kTop = 0;  // In place of a sender: all summaries are known.
  struct Message {
    ServerId from;
    SpillFile::Place place;
  };
  struct Player {
    std::vector<std::vector<Message>> turns;  // What it was given in each.
    std::vector<Message> inbox;
    bool finished = false;
  };

  void post(ServerId from, ServerId to, Bytes bytes) {
    players_.at(to - 1).inbox.push_back({from, messages_.put({std::move(bytes)}).front()});
  }

  void deliver_top(ServerId self, ForcePass& pass) const {
    std::vector<Bytes> others;
    for (const auto& [server, summaries] : summaries_) {
      if (server != self) others.push_back(summaries);
    }
    pass.receive_top(std::move(others), std::reduce(sorted_.counts().begin(), sorted_.counts().end()));
  }

  // Delivers the messages, and works until more are needed.
  std::vector<ForcePass::CellMessage> advance(ServerId self, ForcePass& pass,
                                              const std::vector<Message>& messages) const {
    for (const Message& message : messages) {
      message.from == kTop ? deliver_top(self, pass)
                           : pass.receive_cell_message(message.from, messages_.get(message.place));
    }
    std::vector<ForcePass::CellMessage> all;
    for (bool more = true; more;) {
      ForcePass::Output output = pass.advance();
      std::move(output.cell_messages.begin(), output.cell_messages.end(), std::back_inserter(all));
      more = output.more;
    }
    return all;
  }

  void take_turn(size_t batch, const SpilledForces::Sink& sink) {
    const auto self = static_cast<ServerId>(batch + 1);
    Player& player = players_[batch];
    const Particles particles = sorted_.get(batch);
    // A new one, so that no hint makes this pass differ from those that it repeats.
    Gravity gravity(physics_.without_hole_substeps());
    const auto pass = gravity.begin(self, decomposition_, {{batch, &particles}}, forecasts_);
    for (const std::vector<Message>& earlier : player.turns) advance(self, *pass, earlier);

    const std::vector<Message>& news = player.turns.emplace_back(std::exchange(player.inbox, {}));
    for (ForcePass::CellMessage& message : advance(self, *pass, news)) post(self, message.to, std::move(message.bytes));
    if (pass->stage() == ForcePass::Stage::awaiting_top) summaries_[self] = pass->summaries();
    if (!pass->finished() || std::exchange(player.finished, true)) return;
    doubtful_ += pass->doubtful_forces(0).size();
    sink(particles, pass->forces(0));
  }

  const Physics& physics_;
  const RangeSorter& sorted_;
  SpillFile messages_;
  std::vector<Player> players_;
  std::map<ServerId, Bytes> summaries_;
  std::vector<RangeForecast> forecasts_;
  uint64_t doubtful_ = 0;
  bool top_is_posted_ = false;
  std::shared_ptr<const Decomposition> decomposition_;
};

}  // namespace

SpilledForces::SpilledForces(const Physics& physics, Disk& scratch, uint64_t count, size_t batch)
    : physics_(physics),
      scratch_(scratch),
      batches_((count + batch - 1) / batch),
      sample_stride_(std::max<size_t>(1, batch / kSamplesPerBatch)),
      unsorted_(std::make_unique<SpillFile>(scratch, "unsorted")) {}

void SpilledForces::add(const Particles& chunk) {
  for (size_t i = 0; i < chunk.size(); ++i) {
    if (added_++ % sample_stride_ == 0) sample_.push_back(key_of(chunk.get(i).position, chunk.id[i]));
  }
  chunks_.push_back(unsorted_->put({pack(chunk)}).front());
}

uint64_t SpilledForces::finish(const Sink& sink) {
  std::sort(sample_.begin(), sample_.end());
  RangeSorter sorted(scratch_, cut_at_quantiles(sample_, batches_));
  for (const SpillFile::Place& chunk : chunks_) sorted.add(unpack(unsorted_->get(chunk)));
  unsorted_.reset();
  OutOfCorePass pass(physics_, scratch_, sorted);
  pass.play(sink);
  return pass.doubtful();
}

}  // namespace driftwell
