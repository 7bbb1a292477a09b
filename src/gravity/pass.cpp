#include "gravity/pass.h"

#include <random>

#include "gravity/audit.h"
#include "gravity/exchange/publish.h"
#include "gravity/profile.h"
#include "gravity/threads.h"

namespace driftwell::fmm {
namespace {

// What one thread gets through in about 6 ms.
constexpr size_t kParticlesBuiltInTurn = 200'000;
constexpr size_t kParticlesWalkedInTurn = 45'000;
constexpr size_t kLongerTurnsAlone = 32;  // With no cell messages to answer.

}  // namespace

Pass::Pass(const Rules& rules, Domain domain, Workspace& workspace, const TestAids& aids)
    : rules_(rules), domain_(std::move(domain)), workspace_(workspace), aids_(aids) {
  workspace_.reset();
}

void Pass::receive_cell_message(ServerId from, Bytes bytes) {
  auto& inbox = kind_of(bytes) == Message::bucket_part ? parts_ : cell_messages_;
  inbox.push_back({from, std::move(bytes)});
}

ForcePass::Output Pass::advance() {
  Output output = take_turn();
  for (const CellMessage& cell_message : output.cell_messages) {
    if (!domain_.is_owner(cell_message.to)) throw DataError("a message names a server that owns no particles");
  }
  return output;
}

ForcePass::Output Pass::take_turn() {
  Output output;
  if (stage_ == Stage::unsorted) {
    buckets_.emplace(rules_, domain_, workspace_);
    stage_ = Stage::awaiting_count_round;
    return {encode_claims(buckets_->claims()), {}, true};
  }
  if (stage_ == Stage::awaiting_count_round && down_) {
    output.cell_messages = buckets_->share(decode_shared_buckets(*std::exchange(down_, {})));
    stage_ = Stage::building;
    output.more = !output.cell_messages.empty();
    if (output.more) return output;
  }
  if (stage_ <= Stage::building) {
    build(output);
  } else if (stage_ == Stage::awaiting_top && down_) {
    plant_top_tree(*std::exchange(down_, {}));

    if (remote_) remote_->send_requests(output.cell_messages);
    output.more = !finished();
  } else if (remote_) {
    walk(output);
  }
  return output;
}

size_t Pass::turn(size_t particles) const {
  return particles * thread_count() * (domain_.contains({}) ? kLongerTurnsAlone : 1);
}

void Pass::build(Output& output) {
  if (stage_ == Stage::building) {
    for (const RemoteCells::Received& part : std::exchange(parts_, {})) buckets_->receive_part(part.from, part.bytes);
  }
  output.more = buckets_->build(turn(kParticlesBuiltInTurn));
  if (!buckets_->complete()) return;
  std::vector<Summary> summaries;
  if (domain_.size() > 0) summaries = choose_summaries(domain_, TopTree(own_summaries()));
  output.up = encode_summaries(summaries, domain_.self());
  stage_ = Stage::awaiting_top;
}

std::vector<Summary> Pass::own_summaries() const {
  std::vector<Summary> summaries;
  summaries.reserve(buckets_->all().size());
  for (const Buckets::Bucket& bucket : buckets_->all()) summaries.push_back(*bucket.summary);
  return summaries;
}

void Pass::plant_top_tree(ByteView summaries) {
  std::vector<Summary> branch_nodes = own_summaries();
  if (branch_nodes.empty()) return finish();
  for (const Summary& summary : decode_summaries(summaries)) branch_nodes.push_back(summary);
  sort_summaries(branch_nodes);
  std::vector<uint32_t> own_branch_nodes;
  for (uint32_t branch_node = 0; branch_node < branch_nodes.size(); ++branch_node) {
    if (branch_nodes[branch_node].cell.owner == 0) own_branch_nodes.push_back(branch_node);
  }
  top_.emplace(branch_nodes);
  remote_.emplace(rules_, *top_, workspace_).foresee(own_branch_nodes);
  // The staged particles are all in leaves by now.
  static_assert(sizeof(Force) == sizeof(Staged));
  forces_ = workspace_.sort.staged.hold<Force>(domain_.size());
  work_queue_.emplace(rules_, *top_, std::move(own_branch_nodes), forces_, workspace_)
      .make_expensive(aids_.expensive_region);
  stage_ = Stage::walking;
}

void Pass::walk(Output& output) {
  if (!cell_messages_.empty()) {
    remote_->receive(std::exchange(cell_messages_, {}), output.cell_messages);
    work_queue_->wake();
  }
  if (output.cell_messages.empty())
    work_queue_->work(turn(kParticlesWalkedInTurn), *remote_);  // Else a peer is waiting.
  remote_->send_requests(output.cell_messages);
  output.more = work_queue_->has_work();
  if (stage_ == Stage::walking && work_queue_->finished()) finish();
}

void Pass::finish() {
  stage_ = Stage::finished;
  constexpr uint32_t kFlippedBit = 1 << 16;  // Of the mantissa: half a percent.
  for (size_t slot = 0; aids_.flip_bits && slot < forces_.size(); slot += kLanes) {
    float& component = forces_[slot].acceleration[0];
    component = std::bit_cast<float>(std::bit_cast<uint32_t>(component) ^ kFlippedBit);
  }
}

std::span<const Force> Pass::forces(size_t i) const {
  DW_CHECK(finished());
  return forces_.subspan(domain_.first_slot(i), domain_.ranges()[i].particles->size());
}

std::vector<Piece> Pass::profile(size_t i, size_t pieces) const {
  DW_CHECK(finished());
  return profile_range(domain_, *buckets_, work_queue_ ? work_queue_->bucket_costs() : std::span<const double>(), i,
                       pieces);
}

// Buckets that follow each other, since they share most of their sources.
Bytes Pass::audit_sample(double share, uint64_t seed) const {
  DW_CHECK(finished());
  if (!work_queue_ || !(share > 0)) return {};
  const std::span<const uint32_t> own = work_queue_->own_branch_nodes();
  std::mt19937_64 random(seed);
  const double dither = static_cast<double>(random() >> 11) * 0x1p-53;
  const auto count = static_cast<size_t>(std::min(share, 1.0) * static_cast<double>(own.size()) + dither);
  std::vector<uint32_t> branch_nodes;
  for (size_t i = 0, first = random() % own.size(); i < count; ++i)
    branch_nodes.push_back(own[(first + i) % own.size()]);
  std::sort(branch_nodes.begin(), branch_nodes.end());
  return branch_nodes.empty() ? Bytes() : make_audit_sample(rules_, *top_, branch_nodes, forces_);
}

}  // namespace driftwell::fmm
