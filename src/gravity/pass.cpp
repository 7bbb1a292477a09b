#include "gravity/pass.h"

#include <random>

#include "gravity/audit.h"
#include "gravity/exchange/publish.h"
#include "gravity/pass_hooks.h"
#include "gravity/profile.h"
#include "gravity/threads.h"
#include "gravity/tree/admission.h"

namespace driftwell::fmm {
namespace {

// What one thread gets through in about 6 ms.
constexpr size_t kParticlesBuiltInTurn = 200'000;
constexpr size_t kParticlesWalkedInTurn = 45'000;
constexpr size_t kBytesCodedInTurn = 500'000;
constexpr size_t kLongerTurnsAlone = 32;     // With no cell messages to answer.
constexpr uint64_t kTargetsForPruning = 32;  // About this many regions describe a server to other groups.
// An outside walk has no other work with which to fill the wait for follow-ups (journal/decisions/hedged-walks.md).
constexpr float kToleranceOfAnOutsideWalk = 0.4F;
constexpr size_t kBytesOfBriefReplies = 100'000;
// A server answers a round of direct sums in one turn, of about 30 ms. Where no mail can come, turns may be long.
constexpr size_t kPairsSummedInTurn = 20'000'000;
constexpr size_t kMostSumsInARound = 16'384;

size_t bytes_of(std::span<const RemoteCells::Received> messages) {
  size_t bytes = 0;
  for (const RemoteCells::Received& message : messages) bytes += message.bytes.size();
  return bytes;
}

// Leaves long replies for the next turn if there are requests, whose answers then travel while the replies are read.
std::vector<RemoteCells::Received> take_urgent(std::vector<RemoteCells::Received>& messages) {
  const auto is_reply = [](const RemoteCells::Received& one) { return kind_of(one.bytes) == Message::reply; };
  const auto requests = std::stable_partition(messages.begin(), messages.end(), is_reply);
  if (requests == messages.end() || bytes_of({messages.begin(), requests}) <= kBytesOfBriefReplies)
    return std::exchange(messages, {});
  std::vector<RemoteCells::Received> taken(std::make_move_iterator(requests), std::make_move_iterator(messages.end()));
  messages.erase(requests, messages.end());
  return taken;
}

}  // namespace

Pass::Pass(const Rules& rules, Domain domain, std::vector<RangeForecast> forecasts, Workspace& workspace)
    : rules_(rules),
      domain_(std::move(domain)),
      forecasts_(std::move(forecasts)),
      workspace_(workspace),
      lease_(workspace) {
  workspace.cost_of_direct_sums = 0;
}

Pass::Pass(const Rules& rules, Domain domain, Brief brief, Workspace& workspace)
    : Pass(rules, std::move(domain), std::vector<RangeForecast>(), workspace) {
  count_ = brief.count;
  brief_ = std::move(brief);
  workspace.refined_buckets.clear();  // They were of another range.
}

bool Pass::build_early() {
  DW_CHECK(stage_ == Stage::sorting && !brief_);
  if (buckets_) return buckets_->build(turn(kParticlesBuiltInTurn));
  Admission::reserve(domain_, workspace_.sort);
  buckets_.emplace(rules_, domain_, forecasts_, workspace_);
  return true;
}

void Pass::admit(std::span<const Latecomers> latecomers) {
  DW_CHECK(stage_ == Stage::sorting && buckets_);
  domain_.recount();
  if (!latecomers.empty()) buckets_->admit(latecomers, forecasts_);
}

void Pass::receive_cell_message(ServerId from, Bytes bytes) {
  const Message kind = kind_of(bytes);
  const bool is_about_sums = kind == Message::sum_request || kind == Message::sum_reply;
  auto& inbox = kind == Message::border ? borders_ : is_about_sums ? sum_messages_ : cell_messages_;
  inbox.push_back({from, std::move(bytes)});
}

void Pass::receive_top(std::vector<Bytes> summaries, uint64_t count) {
  DW_CHECK(stage_ == Stage::awaiting_top);
  foreign_summaries_ = std::move(summaries);
  count_ = count;
  stage_ = Stage::planting;
}

ForcePass::Output Pass::advance() {
  std::vector<CellMessage> sums;
  for (const RemoteCells::Received& one : std::exchange(sum_messages_, {}))
    direct_sums().receive(one.from, one.bytes, sums);
  Output output;
  switch (stage_) {
    case Stage::sorting:
      output = sort();
      break;
    case Stage::building:
      output = build();
      break;
    case Stage::planting:
      output = plant_top_tree();
      break;
    case Stage::walking:
      output = walk();
      break;
    case Stage::finished:
      output = serve();
      break;
    case Stage::awaiting_top:
      output = await_top();
      break;
    case Stage::failed:
      break;
  }
  std::ranges::move(sums, std::back_inserter(output.cell_messages));
  for (const CellMessage& cell_message : output.cell_messages) {
    if (!domain_.is_owner(cell_message.to)) throw DataError("a message names a server that owns no particles");
  }
  return output;
}

size_t Pass::turn(size_t particles) const {
  return particles * thread_count() * (domain_.contains({}) ? kLongerTurnsAlone : 1);
}

ForcePass::Output Pass::sort() {
  stage_ = Stage::building;
  if (brief_) {
    buckets_.emplace(rules_, domain_, std::move(brief_->edges), workspace_);
    return {.more = true};
  }
  if (!buckets_) buckets_.emplace(rules_, domain_, forecasts_, workspace_);
  return {buckets_->border_messages(), true};
}

ForcePass::Output Pass::build() {
  for (const RemoteCells::Received& border : std::exchange(borders_, {})) {
    buckets_->receive_border(border.from, border.bytes);
  }
  if (buckets_->failed()) {
    stage_ = Stage::failed;
    return {};
  }
  const bool more = buckets_->build(turn(kParticlesBuiltInTurn));
  if (!buckets_->complete()) return {.more = more};
  stage_ = brief_ ? Stage::planting : Stage::awaiting_top;
  if (domain_.size() > 0) remote_.emplace(rules_, publication_.emplace(domain_, own_summaries()), workspace_);
  return {.more = true};
}

// The turns are short, since the whole pool may wait for this server to pass summaries on.
ForcePass::Output Pass::await_top() {
  Output output;
  if (!remote_) return output;
  if (!std::exchange(has_asked_early_, true)) {
    remote_->ask_early(domain_, own_summaries(), output.cell_messages);
  } else if (!receive_some(Message::early_request, output)) {
    remote_->send_details(turn(kBytesCodedInTurn), output.cell_messages);
    if (output.cell_messages.empty()) receive_some(Message::reply, output);
  }
  const auto needs_top = [](const RemoteCells::Received& one) { return kind_of(one.bytes) == Message::request; };
  output.more = remote_->owes_details() || !std::ranges::all_of(cell_messages_, needs_top);
  return output;
}

// Takes the first messages of that kind, for one turn. Returns whether there were any.
bool Pass::receive_some(Message kind, Output& output) {
  const auto is_of_kind = [kind](const RemoteCells::Received& one) { return kind_of(one.bytes) == kind; };
  size_t bytes = 0;
  while (bytes < turn(kBytesCodedInTurn)) {
    const auto next = std::ranges::find_if(cell_messages_, is_of_kind);
    if (next == cell_messages_.end()) break;
    const RemoteCells::Received message = std::move(*next);
    cell_messages_.erase(next);
    remote_->receive({&message, 1}, output.cell_messages);
    bytes += (kind == Message::reply ? message.bytes : output.cell_messages.back().bytes).size();
  }
  return bytes > 0;
}

std::vector<Summary> Pass::own_summaries() const {
  std::vector<Summary> summaries;
  summaries.reserve(buckets_->all().size());
  for (const Buckets::Bucket& bucket : buckets_->all()) summaries.push_back(*bucket.summary);
  return summaries;
}

Bytes Pass::summaries() const {
  DW_CHECK(stage_ == Stage::awaiting_top);
  return encode_summaries(publication_ ? publication_->summaries() : std::vector<Summary>(), domain_.self());
}

std::vector<GridBox> Pass::boxes(size_t i) const {
  DW_CHECK(stage_ == Stage::awaiting_top);
  const std::vector<Key>& starts = domain_.cuts().starts();
  const size_t range = domain_.ranges()[i].range;
  const auto is_before = [&](const Buckets::Bucket& bucket) { return bucket.own.name.last() < starts[range]; };
  const std::span<const Buckets::Bucket> all = buckets_->all();
  std::vector<GridBox> boxes;
  for (auto bucket = std::partition_point(all.begin(), all.end(), is_before); bucket != all.end(); ++bucket) {
    if (range + 1 < starts.size() && bucket->own.name.first >= starts[range + 1]) break;
    boxes.push_back(bucket->box);
  }
  return boxes;
}

ForcePass::Output Pass::plant_top_tree() {
  // The last server has the top at once. No peer can begin its walk without that server's outline.
  if (Output output{.more = true}; remote_ && receive_some(Message::early_request, output)) return output;
  std::vector<Summary> branch_nodes = own_summaries();
  if (branch_nodes.empty()) {
    finish();
    return {};
  }
  if (brief_) {
    branch_nodes = brief_->branch_nodes(rules_, branch_nodes);
  } else {
    const std::vector<Summary> foreign = decode_summaries(rules_, std::exchange(foreign_summaries_, {}));
    branch_nodes.insert(branch_nodes.end(), foreign.begin(), foreign.end());
    sort_summaries(branch_nodes);
  }
  std::vector<uint32_t> own_branch_nodes;
  for (uint32_t branch_node = 0; branch_node < branch_nodes.size(); ++branch_node) {
    if (branch_nodes[branch_node].cell.owner == 0) own_branch_nodes.push_back(branch_node);
  }
  top_ = std::make_shared<TopTree>(branch_nodes);
  if (top_->count() != count_) throw DataError("the tree holds {} particles in place of {}", top_->count(), count_);
  remote_->foresee(top_, own_branch_nodes, brief_ ? kToleranceOfAnOutsideWalk : 1);
  // The staged particles are all in leaves by now.
  static_assert(sizeof(Force) == sizeof(Staged));
  forces_ = workspace_.sort.staged.hold<Force>(domain_.size());
  work_queue_.emplace(rules_, *top_, std::move(own_branch_nodes), forces_, workspace_);
  if (wanted_) work_queue_->set_aside(buckets_without(*wanted_));
  if (workspace_.hooks != nullptr) workspace_.hooks->on_top_tree(*top_);
  stage_ = Stage::walking;

  Output output{.more = true};
  remote_->send_requests(output.cell_messages);
  return output;
}

std::vector<uint32_t> Pass::buckets_without(std::span<const Key> keys) const {
  const std::span<const uint32_t> own = work_queue_->own_branch_nodes();
  std::vector<uint32_t> buckets;
  for (uint32_t bucket = 0; bucket < own.size(); ++bucket) {
    const Prefix& name = top_->branch_node(own[bucket]).name;
    const auto next = std::ranges::lower_bound(keys, name.first);
    if (next == keys.end() || name.last() < *next) buckets.push_back(bucket);
  }
  return buckets;
}

ForcePass::Output Pass::walk() {
  Output output;
  if (!cell_messages_.empty()) {
    remote_->receive(take_urgent(cell_messages_), output.cell_messages);
    work_queue_->wake();
  }
  if (output.cell_messages.empty()) remote_->send_details(turn(kBytesCodedInTurn), output.cell_messages);
  const bool a_peer_is_waiting = !output.cell_messages.empty();
  if (!a_peer_is_waiting) work_queue_->work(turn(kParticlesWalkedInTurn), *remote_);
  remote_->send_requests(output.cell_messages);
  output.more = work_queue_->has_work() || (!cell_messages_.empty() && !work_queue_->finished());
  if (remote_->owes_details()) {
    output.more = true;
  } else if (work_queue_->finished()) {
    work_queue_->unsettled().empty() ? finish() : sum_directly(output);
  }
  return output;
}

DirectSums& Pass::direct_sums() {
  if (stage_ < Stage::awaiting_top || stage_ == Stage::failed) throw DataError("a sum was asked of an unbuilt tree");
  if (!direct_sums_) {
    const Cell* own = publication_ ? &publication_->tree.cell(TopTree::kRoot) : nullptr;
    if (own != nullptr) buckets_->lost_masses().restore(*own);
    direct_sums_.emplace(rules_, own, workspace_.cost_of_direct_sums);
  }
  return *direct_sums_;
}

// Ends one round and begins the next, or finishes the pass.
void Pass::sum_directly(Output& output) {
  if (brief_) throw DataError("a range that needs direct sums is left to its owner");
  if (direct_sums().awaits_replies()) return;
  direct_sums().close_round(count_, forces_, doubtful_sums_);
  const std::span<const Unsettled> rest = work_queue_->unsettled().subspan(walked_forces_.size());
  if (rest.empty()) return finish();

  std::set<ServerId> peers;
  for (size_t range = 0; range < forecasts_.size(); ++range) {
    if (!forecasts_[range].is_empty) peers.insert(domain_.owners()[range]);
  }
  peers.erase(domain_.self());
  const size_t in_a_turn = kPairsSummedInTurn * (peers.size() + 1) / count_ / kLanes * kLanes;
  const size_t most =
      workspace_.has_mail == nullptr ? kMostSumsInARound : std::clamp<size_t>(in_a_turn, kLanes, kMostSumsInARound);
  const std::span<const Unsettled> round = rest.first(std::min(rest.size(), most));
  for (const Unsettled& particle : round) walked_forces_.push_back({particle.slot, forces_[particle.slot]});
  output.more |= peers.empty();
  direct_sums().open_round(round, std::move(peers), output.cell_messages);
}

double Pass::cost_so_far() const {
  return work_queue_ ? work_queue_->cost_so_far() + workspace_.cost_of_direct_sums : 0;
}

// Replies that come now bring cells that the walk did not need after all.
ForcePass::Output Pass::serve() {
  std::vector<RemoteCells::Received> requests = std::exchange(cell_messages_, {});
  std::erase_if(requests, [](const RemoteCells::Received& one) { return kind_of(one.bytes) == Message::reply; });
  Output output;
  if (!remote_) return output;
  remote_->receive(requests, output.cell_messages);
  remote_->send_details(SIZE_MAX, output.cell_messages);
  return output;
}

void Pass::finish() {
  stage_ = Stage::finished;
  if (workspace_.hooks != nullptr) workspace_.hooks->on_finished(forces_);
}

std::span<const Force> Pass::forces(size_t i) const {
  DW_CHECK(finished());
  return forces_.subspan(domain_.first_slot(i), domain_.ranges()[i].particles->size());
}

std::vector<uint32_t> Pass::doubtful_forces(size_t i) const {
  DW_CHECK(finished());
  std::vector<uint32_t> places;
  if (!work_queue_) return places;
  const uint32_t first = domain_.first_slot(i), end = domain_.first_slot(i + 1);
  for (const std::span<const uint32_t> slots : {work_queue_->doubtful_slots(), std::span(doubtful_sums_)}) {
    for (const uint32_t slot : slots) {
      if (slot >= first && slot < end) places.push_back(slot - first);
    }
  }
  std::ranges::sort(places);
  return places;
}

std::vector<Piece> Pass::profile(size_t i, size_t pieces) const {
  DW_CHECK(finished());
  return profile_range(domain_, *buckets_, work_queue_ ? work_queue_->bucket_costs() : std::span<const double>(), i,
                       pieces);
}

Bytes Pass::targets() const {
  DW_CHECK(finished());
  if (!work_queue_) return {};
  const uint64_t region_size = domain_.size() / kTargetsForPruning;
  std::vector<Target> targets = describe_targets(rules_, *top_, work_queue_->own_branch_nodes(), region_size);
  // Where most buckets have such a leaf, a few must stand for all.
  const size_t most = targets.size() + kTargetsForPruning;
  for (const auto& [name, leaf] : workspace_.refined_buckets) {
    if (targets.size() < most) targets.push_back(leaf);
  }
  return encode_targets(targets);
}

// Buckets that follow each other, since they share most of their sources.
Bytes Pass::audit_sample(double share, uint64_t seed) const {
  DW_CHECK(finished());
  if (!work_queue_ || !(share > 0)) return {};
  const std::vector<uint32_t> own = work_queue_->walked_branch_nodes();
  std::mt19937_64 random(seed);
  const double dither = static_cast<double>(random() >> 11) * 0x1p-53;
  const auto count = static_cast<size_t>(std::min(share, 1.0) * static_cast<double>(own.size()) + dither);
  std::vector<uint32_t> branch_nodes;
  for (size_t i = 0, first = random() % own.size(); i < count; ++i)
    branch_nodes.push_back(own[(first + i) % own.size()]);
  std::sort(branch_nodes.begin(), branch_nodes.end());
  return branch_nodes.empty()
             ? Bytes()
             : make_audit_sample(rules_, *top_, branch_nodes, forces_, walked_forces_, remote_->misfits());
}

Bytes Pass::brief(size_t i) const {
  DW_CHECK(stage_ == Stage::walking || finished());
  if (domain_.ranges().at(i).particles->empty()) return {};
  return Brief::of_range(domain_, i, *buckets_, *top_, work_queue_->own_branch_nodes()).encode();
}

Bytes Pass::answer_outside_walk(uint64_t outside_walk, ByteView request) {
  if (!remote_) throw DataError("an outside walk has asked a server that has no tree");
  return remote_->answer_outside_walk(outside_walk, request);
}

}  // namespace driftwell::fmm
