#include "query/engine/scan.h"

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
  }

  void advance() {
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
    reduction_ = {};
  }

 private:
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

  void ask_holders() {
    ++rounds_;
    const auto doubt = [&](ServerId server) {
      return std::tuple(failed_.contains(server), net_.overlay.health().is_suspect(server),
                        !is_working(*view_, server));
    };
    // The IDs may all be elsewhere, so their first round does not wait for holders that are probably dead.
    const bool skips_doubtful = rounds_ == 1 && !task_.selection().ids().empty();
    const auto no_doubt = std::tuple(false, false, false);
    for (pb::Part& part : std::exchange(missing_, {})) {
      std::vector<ServerId> holders(slice_of(part).holders().begin(), slice_of(part).holders().end());
      std::stable_sort(holders.begin(), holders.end(), [&](ServerId a, ServerId b) { return doubt(a) < doubt(b); });
      if (skips_doubtful && doubt(holders[0]) != no_doubt) {
        missing_.push_back(std::move(part));
        continue;
      }
      const bool has_other = holders.size() > 1 && doubt(holders[1]) == no_doubt;
      part.set_other_holder(has_other && !task_.has_publish() ? holders[1] : 0);
      *shares_[holders[0]].add_parts() = std::move(part);
    }
    net::TreeTargets targets;
    for (const auto& [server, share] : shares_) {
      targets[server] = {.task = share.SerializeAsString(), .suspected = !is_working(*view_, server)};
    }
    // Each round is more patient than the last, in case it is this server or the network that is slow.
    const int patience = rounds_ * (is_bulk() ? 4 : 1);
    const net::TreeOptions options{.call = {.lane = is_bulk() ? Lane::background : Lane::query,
                                            .timeout = deadline_ - net_.overlay.clock().now(),
                                            .max_silence = net::kDefaultMaxSilence * patience,
                                            .max_silence_unconnected = kMaxSilenceOfDoubtful * patience},
                                   .adds_up = task_.has_binning() || task_.has_field_at() || task_.has_expansion()};
    reduction_ = net_.tree.run(pb::METHOD_SCAN, task_.SerializeAsString(), targets, options,
                               [self = shared_from_this()](const net::TreeResult& result) { self->take(result); });
  }

  void take(const net::TreeResult& reduced) {
    if (!reduced.failed.empty()) net_.overlay.event("a holder failed a scan");
    failed_.insert(reduced.failed.begin(), reduced.failed.end());
    for (const std::vector<ServerId>* servers : {&reduced.failed, &reduced.unasked}) {
      for (const ServerId server : *servers) {
        const auto share = shares_.extract(server);
        if (share) missing_.insert(missing_.end(), share.mapped().parts().begin(), share.mapped().parts().end());
      }
    }
    for (const auto& [server, share] : std::exchange(shares_, {})) {
      for (const pb::Part& part : share.parts()) expected_particles_ += slice_of(part).count();
    }
    const bool is_readable = !reduced.answer || result_.MergeFromString(*reduced.answer);
    const uint64_t scanned = std::accumulate(result_.scanned().begin(), result_.scanned().end(), uint64_t{0});
    if (!is_readable || scanned != expected_particles_) {
      return finish(QueryFailure{.why = "the holders' answers do not add up to the slices that they were asked about"});
    }
    advance();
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
    if (done_) std::exchange(done_, {})(std::move(outcome));
  }

  net::Endpoint& net_;
  Locator& locator_;
  const ViewPtr& view_;
  StepMaps maps_;
  pb::QueryTask task_;

  // Each part is missing, or in the share of a holder that is being asked, or in the result.
  std::vector<pb::Part> missing_;
  std::map<ServerId, pb::Share> shares_;
  pb::PartialResult result_;
  uint64_t expected_particles_ = 0;  // In the slices of the parts that are in the result.

  const Instant deadline_;
  int rounds_ = 0;
  std::set<ServerId> failed_;
  net::Handle reduction_;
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
  return net::Handle([scan] { scan->cancel(); });
}

}  // namespace driftwell
