#include "store/spilled_forces.h"

#include <algorithm>
#include <numeric>

namespace driftwell {
namespace {

constexpr size_t kSamplesPerBatch = 1024;  // Batches then differ in size by about 3%.
constexpr ServerId kRelay = 0;             // Batch i is server i + 1.

class OutOfCorePass {
 public:
  OutOfCorePass(const Physics& physics, Disk& scratch, const RangeSorter& sorted)
      : physics_(physics), sorted_(sorted), messages_(scratch, "messages"), players_(sorted.ranges()) {
    std::vector<ServerId> owners(players_.size());
    std::iota(owners.begin(), owners.end(), 1);
    decomposition_ = std::make_shared<const Decomposition>(Decomposition{sorted.cuts(), std::move(owners)});
  }

  void play(const SpilledForces::Sink& sink) {
    const auto all = [&](const auto& test) { return std::all_of(players_.begin(), players_.end(), test); };
    for (size_t batch = 0, idle = 0; !all([](const Player&p) { return p.finished; }); ++batch) {
      const Player& player = players_[batch %= players_.size()];
      if (player.turns.empty() || !player.inbox.empty()) {
        take_turn(batch, sink);
        idle = 0;
      }
      if (all([](const Player& p) { return p.up.has_value(); })) {
        relay();
        idle = 0;
      }
      DW_CHECK(++idle <= players_.size() + 1);
    }
  }

 private:
  struct Message {
    ServerId from;
    SpillFile::Place place;
  };
  struct Player {
    std::vector<std::vector<Message>> turns;  // What it was given in each.
    std::vector<Message> inbox;
    std::optional<Bytes> up;
    bool finished = false;
  };

  void post(ServerId from, ServerId to, Bytes bytes) {
    players_.at(to - 1).inbox.push_back({from, messages_.put({std::move(bytes)}).front()});
  }

  void relay() {
    std::vector<Bytes> ups;
    for (Player& player : players_) ups.push_back(*std::exchange(player.up, std::nullopt));
    ServerId to = 1;
    for (Bytes& down : ForceRelay(physics_, std::move(ups)).down(std::nullopt)) post(kRelay, to++, std::move(down));
  }

  // Delivers the messages, and works until more are needed.
  ForcePass::Output advance(ForcePass& pass, const std::vector<Message>& messages) const {
    for (const Message& message : messages) {
      Bytes bytes = messages_.get(message.place);
      message.from == kRelay ? pass.receive_down(std::move(bytes))
                             : pass.receive_cell_message(message.from, std::move(bytes));
    }
    ForcePass::Output all{.more = true};
    while (all.more) {
      ForcePass::Output output = pass.advance();
      if (output.up) all.up = std::move(output.up);
      std::move(output.cell_messages.begin(), output.cell_messages.end(), std::back_inserter(all.cell_messages));
      all.more = output.more;
    }
    return all;
  }

  void take_turn(size_t batch, const SpilledForces::Sink& sink) {
    const auto self = static_cast<ServerId>(batch + 1);
    Player& player = players_[batch];
    const Particles particles = sorted_.get(batch);
    Gravity gravity(physics_);  // A new one, so that no hint makes this pass differ from those that it repeats.
    const auto pass = gravity.begin(self, decomposition_, {{batch, &particles}});
    for (const std::vector<Message>& earlier : player.turns) advance(*pass, earlier);

    ForcePass::Output output = advance(*pass, player.turns.emplace_back(std::exchange(player.inbox, {})));
    if (output.up) player.up = std::move(output.up);
    for (ForcePass::CellMessage& cell_message : output.cell_messages)
      post(self, cell_message.to, std::move(cell_message.bytes));
    if (pass->finished() && !std::exchange(player.finished, true)) sink(particles, pass->forces(0));
  }

  const Physics& physics_;
  const RangeSorter& sorted_;
  SpillFile messages_;
  std::vector<Player> players_;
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

void SpilledForces::finish(const Sink& sink) {
  std::sort(sample_.begin(), sample_.end());
  RangeSorter sorted(scratch_, cut_at_quantiles(sample_, batches_));
  for (const SpillFile::Place& chunk : chunks_) sorted.add(unpack(unsorted_->get(chunk)));
  unsorted_.reset();
  OutOfCorePass(physics_, scratch_, sorted).play(sink);
}

}  // namespace driftwell
