#include "query/engine/scan.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <list>
#include <numeric>

#include "query/engine/step_map.h"
#include "query/holder/selector.h"
#include "query/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace query_params;

class Scan : public std::enable_shared_from_this<Scan> {
 public:
  Scan(net::Endpoint& net, Locator& locator, const ViewPtr& view, ScanRequest request,
       QueryCallback<pb::PartialResult> done)
      : net_(net),
        locator_(locator),
        view_(view),
        maps_(std::move(request.maps)),
        task_(std::move(request.task)),
        missing_(std::move(request.parts)),
        deadline_(net.overlay.clock().now() + (is_bulk() ? kBulkScanTimeout : kScanTimeout)),
        done_(std::move(done)) {
    for (const StepMapPtr& map : maps_) *task_.add_versions() = map->version();
    if (!maps_.empty()) task_.mutable_selection()->set_sample_salt(maps_.front()->tally().identity());
    unanswered_.reserve(missing_.size());
    for (const pb::Part& part : missing_) unanswered_.insert(key_of(part));
  }

  void advance() {
    if (!done_) return;
    std::erase_if(missing_, [&](const pb::Part& part) { return !unanswered_.contains(key_of(part)); });
    if (missing_.empty() || has_found_every_id()) return finish(std::move(result_));
    if (rounds_ == kScanRounds || net_.overlay.clock().now() >= deadline_) return give_up();
    const auto has_no_holder_left = [&](const pb::Part& part) {
      const auto& holders = slice_of(part).holders();
      return std::all_of(holders.begin(), holders.end(), [&](ServerId server) { return failed_.contains(server); });
    };
    std::any_of(missing_.begin(), missing_.end(), has_no_holder_left) ? refresh_maps() : ask_holders();
  }

  void cancel() {
    done_ = {};
    round_.reduction = {};
    hedges_.clear();
  }

  void hedge_later(int times) {
    if (!is_hedged() || times == 0) return;
    net_.overlay.clock().after(kHedgeAfter, [weak = weak_from_this(), times] {
      const auto self = weak.lock();
      if (!self || !self->done_) return;
      self->hedge();
      self->hedge_later(times - 1);
    });
  }

 private:
  using PartKey = std::tuple<uint32_t, uint32_t, uint32_t>;
  // One tree reduction.
  struct Round {
    std::map<ServerId, pb::Share> shares;  // Of the holders that have yet to answer.
    std::set<ServerId> heard;
    bool is_flat = false;  // It has no relays.
    net::Handle reduction;
  };

  static PartKey key_of(const pb::Part& part) { return {part.version(), part.slice(), part.first_block()}; }

  // Sums are merged on their way, so a part that came twice could not be taken out of them.
  bool is_hedged() const { return task_.urgency() == pb::QueryTask::SMALL && task_.has_pick(); }
  bool is_bulk() const { return task_.urgency() == pb::QueryTask::BULK || task_.urgency() == pb::QueryTask::UNMETERED; }

  const pb::StepMap::Slice& slice_of(const pb::Part& part) const {
    const pb::StepMap::Slice* slice = find_slice(*maps_.at(part.version()), part.slice());
    DW_CHECK(slice != nullptr);
    return *slice;
  }

  // IDs are unique, so the slices that have not answered cannot hold any of them.
  bool has_found_every_id() const {
    uint64_t found = 0;
    for (const pb::PartialResult::Picked& picked : result_.picked()) found += picked.count();
    return found > 0 && found == task_.selection().ids_size() * maps_.size();
  }

  using Doubt = std::tuple<bool, bool, bool>;  // Less is better.
  Doubt doubt(ServerId server) const {
    return {failed_.contains(server), net_.overlay.health().is_suspect(server), !is_working(*view_, server)};
  }
  bool is_doubtful(ServerId server) const { return doubt(server) != Doubt(); }

  void ask_holders() {
    ++rounds_;
    round_.heard.clear();
    // A list of IDs has a part for each of the pool's thousands of slices, and this runs on the loop.
    absl::flat_hash_map<ServerId, Doubt> doubts;
    const auto doubt_of = [&](ServerId server) {
      const auto [entry, is_new] = doubts.try_emplace(server);
      return is_new ? entry->second = doubt(server) : entry->second;
    };
    for (pb::Part& part : std::exchange(missing_, {})) {
      ServerId first = 0, other = 0;
      for (const ServerId holder : slice_of(part).holders()) {
        if (first == 0 || doubt_of(holder) < doubt_of(first)) {
          first = holder;
        } else if (other == 0 && doubt_of(holder) == Doubt() && !task_.has_publish()) {
          other = holder;
        }
      }
      part.set_other_holder(other);
      *round_.shares[first].add_parts() = std::move(part);
    }
    ask(round_, [self = shared_from_this()](const net::TreeResult& result) { self->end_round(result); });
  }

  // Whether the server's answer comes through a relay, from which nothing has come. It may then be well itself.
  bool may_be_behind_a_late_relay(ServerId server) const {
    const net::Group& group = net_.overlay.topology().group_of(server);
    const auto is_late = [&](ServerId other) { return round_.shares.contains(other); };
    const auto is_heard = [&](ServerId other) { return other == net_.overlay.self() || round_.heard.contains(other); };
    return !round_.is_flat && std::ranges::count_if(group, is_late) > 1 && std::ranges::none_of(group, is_heard);
  }

  // A hedge can only bring answers sooner. Its failures mean nothing, since the round goes on.
  void hedge() {
    const auto late = static_cast<double>(round_.shares.size());
    if (late > std::max(2.0, kMaxShareToHedge * (late + static_cast<double>(round_.heard.size())))) return;
    std::map<ServerId, pb::Share> shares;
    for (const auto& [server, share] : round_.shares) {
      const bool asks_again = hedges_.empty() && !is_doubtful(server) && may_be_behind_a_late_relay(server);
      for (const pb::Part& part : share.parts()) {
        const ServerId holder = asks_again ? server : part.other_holder();
        if (holder == 0 || !unanswered_.contains(key_of(part))) continue;
        shares[holder].set_only_if_free(true);
        (*shares[holder].add_parts() = part).clear_other_holder();
      }
    }
    if (shares.empty()) return;
    net_.overlay.event("hedged a scan");
    ask(hedges_.emplace_back(Round{std::move(shares)}), [](const net::TreeResult&) {});
  }

  void ask(Round& round, std::function<void(net::TreeResult)> ended) {
    round.is_flat = &round != &round_ || (task_.has_pick() && round.shares.size() <= kMaxHoldersWithoutRelays);
    net::TreeTargets targets;
    for (const auto& [server, share] : round.shares) {
      targets[server] = {.task = share.SerializeAsString(), .suspected = !is_working(*view_, server)};
    }
    // Each round is more patient than the last, in case it is this server or the network that is slow.
    const int patience = rounds_ * (is_bulk() ? 4 : 1);
    net::TreeOptions options{.shape = round.is_flat ? net::TreeShape::flat : net::TreeShape::gateways_first,
                             .call = {.lane = is_bulk() ? Lane::background : Lane::query,
                                      .timeout = deadline_ - net_.overlay.clock().now(),
                                      .max_silence = net::kDefaultMaxSilence * patience,
                                      .max_silence_unconnected = kMaxSilenceOfDoubtful * patience},
                             .adds_up = task_.has_binning() || task_.has_field_at() || task_.has_expansion()};
    if (is_hedged()) {
      options.partial_after = kRelayPatience;
      options.on_answer = [this, &round](const Bytes& answer, std::span<const ServerId> servers) {
        take_answer(round, answer, servers);
        if (is_sound_ && !unanswered_.empty() && !has_found_every_id()) return;
        net_.overlay.clock().after({}, [self = shared_from_this()] { self->finish(std::move(self->result_)); });
      };
    }
    round.reduction = net_.tree.run(pb::METHOD_SCAN, task_.SerializeAsString(), targets, options, std::move(ended));
  }

  void take_answer(Round& round, const Bytes& answer, std::span<const ServerId> servers) {
    uint64_t expected = 0;
    absl::flat_hash_set<PartKey> news;
    for (const ServerId server : servers) {
      const auto share = round.shares.extract(server);
      if (!share) continue;
      round.heard.insert(server);
      for (const pb::Part& part : share.mapped().parts()) {
        expected += slice_of(part).count();
        if (unanswered_.erase(key_of(part)) > 0) news.insert(key_of(part));
      }
    }
    pb::PartialResult taken;
    const bool is_readable = taken.ParseFromString(answer);
    const uint64_t scanned = std::accumulate(taken.scanned().begin(), taken.scanned().end(), uint64_t{0});
    if (!is_readable || scanned != expected) is_sound_ = false;
    for (pb::PartialResult::Picked& picked : *taken.mutable_picked()) {
      if (!is_hedged() || news.contains(key_of(picked.part()))) *result_.add_picked() = std::move(picked);
    }
    for (Bytes& sums : *taken.mutable_sums()) result_.add_sums(std::move(sums));
  }

  void end_round(const net::TreeResult& reduced) {
    if (!reduced.failed.empty()) net_.overlay.event("a holder failed a scan");
    failed_.insert(reduced.failed.begin(), reduced.failed.end());
    for (const std::vector<ServerId>* servers : {&reduced.failed, &reduced.unasked}) {
      for (const ServerId server : *servers) {
        const auto share = round_.shares.extract(server);
        if (share) missing_.insert(missing_.end(), share.mapped().parts().begin(), share.mapped().parts().end());
      }
    }
    std::vector<ServerId> others;
    for (const auto& [server, share] : round_.shares) others.push_back(server);
    take_answer(round_, *(reduced.answer ? reduced.answer : share({})), others);
    is_sound_ ? advance() : finish({});
  }

  void refresh_maps() {
    std::set<uint32_t> stale;
    for (const pb::Part& part : missing_) stale.insert(part.version());
    std::vector<StepKey> steps;
    for (const uint32_t index : stale)
      steps.push_back({maps_[index]->version().run(), {maps_[index]->version().step()}});
    locator_.locate(steps, true, [self = shared_from_this(), stale](const QueryOutcome<StepMaps>& outcome) {
      if (const auto* failure = std::get_if<QueryFailure>(&outcome)) return self->finish(*failure);
      self->take_maps(stale, std::get<StepMaps>(outcome));
    });
  }

  void take_maps(const std::set<uint32_t>& stale, const StepMaps& fresh) {
    auto next = fresh.begin();
    for (const uint32_t index : stale) {
      const StepMapPtr& map = *next++;
      const auto is_same_slice = [](const pb::StepMap::Slice& a, const pb::StepMap::Slice& b) {
        return a.id() == b.id();
      };
      const auto& old_slices = maps_[index]->slices();
      if (from_wire(map->version()) != from_wire(maps_[index]->version()) ||
          !std::equal(old_slices.begin(), old_slices.end(), map->slices().begin(), map->slices().end(),
                      is_same_slice)) {
        return finish(QueryFailure{QueryFailure::Kind::version_changed, "the step's slices were rearranged"});
      }
      maps_[index] = map;
    }
    if (done_) ask_holders();
  }

  void give_up() {
    const uint64_t step = maps_[missing_.front().version()]->version().step();
    finish(QueryFailure{.why = fmt::format("no holder of {} of the slices of step {} answers", missing_.size(), step)});
  }

  void finish(QueryOutcome<pb::PartialResult> outcome) {
    if (!done_) return;
    if (!is_sound_)
      outcome = QueryFailure{.why = "the holders' answers do not add up to the slices that they were asked about"};
    const auto done = std::move(done_);
    cancel();
    done(std::move(outcome));
  }

  net::Endpoint& net_;
  Locator& locator_;
  const ViewPtr& view_;
  StepMaps maps_;
  pb::QueryTask task_;

  // Each part is missing, or in the share of a holder that is being asked, or in the result.
  std::vector<pb::Part> missing_;
  Round round_;
  std::list<Round> hedges_;
  absl::flat_hash_set<PartKey> unanswered_;  // The parts that are not in the result.
  pb::PartialResult result_;
  bool is_sound_ = true;  // Each answer has covered just the slices that its holders were asked about.

  const Instant deadline_;
  int rounds_ = 0;
  std::set<ServerId> failed_;
  QueryCallback<pb::PartialResult> done_;  // Empty once the scan has ended.
};

}  // namespace

std::vector<pb::Part> parts_touched(const StepMaps& maps, const pb::Selection& selection) {
  std::vector<pb::Part> parts;
  for (uint32_t version = 0; version < maps.size(); ++version) {
    for (const pb::StepMap::Slice& slice : maps[version]->slices()) {
      if (!may_touch(selection, slice)) continue;
      pb::Part& part = parts.emplace_back();
      part.set_version(version);
      part.set_slice(slice.id());
    }
  }
  return parts;
}

net::Handle start_scan(net::Endpoint& net, Locator& locator, const ViewPtr& view, ScanRequest request,
                       QueryCallback<pb::PartialResult> done) {
  const auto scan = std::make_shared<Scan>(net, locator, view, std::move(request), std::move(done));
  scan->advance();
  scan->hedge_later(kHedges);
  return net::Handle([scan] { scan->cancel(); });
}

}  // namespace driftwell
