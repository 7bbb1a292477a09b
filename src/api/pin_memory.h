// What this server has seen of clients' pins. Nobody signs a pin or its release, so a hostile member can end any pin.
// But every server has seen the pin, and a true release has come through a server that remembers it. `driftwell revoke`
// compares the lists of all servers, and pins again what has ended without a release.
//
// A member can also invent pins, so the pins that this server's own clients have asked for are listed apart.
//
// It is kept in memory only, since a pin lasts an hour at most. Any thread may use it.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <tuple>

#include "cluster/catalog/view.h"
#include "env/http.h"

namespace driftwell {

// GET `releases` and `asked`, and with `?pins=1` also `pins`. An entry has `run`, `step`, `owner`, `asked_ms`, `age_s`
// and `left_s`. The run is the one that first computed the step.
constexpr const char* kPinsPath = "/v1/admin/pins";

class PinMemory {
 public:
  explicit PinMemory(const Clock& clock) : clock_(clock) {}

  void observe(const std::shared_ptr<const pb::ClusterConfig>& config);
  // This server passes on a client's command.
  void observe(const pb::Command& command);
  // The leader has answered such a command.
  void observe(const pb::Command& command, const pb::Reply& reply);

  Route route();

 private:
  // When it is full, the owner with the most entries loses its oldest. So no token can crowd out another's entries.
  class List {
   public:
    using Key = std::tuple<uint64_t, RunId, uint64_t>;  // Hold.asked_ms, the run and the step.
    struct Term {
      Instant from;
      Instant until;
    };
    using Entries = std::map<std::string, std::map<Key, Term>>;  // By owner.

    void add(const std::string& owner, const Key& key, Term term);
    Entries copy_entries() const { return entries_; }

   private:
    void sweep(Instant now);
    void forget_one();

    Entries entries_;
    std::set<std::pair<size_t, std::string>> owners_by_size_;
    size_t size_ = 0;
    Instant next_sweep_{};
  };

  RunId first_run_of(RunId id) const;

  const Clock& clock_;
  std::mutex mutex_;
  std::shared_ptr<const pb::ClusterConfig> config_;
  List pins_;
  List asked_;
  List releases_;
};

}  // namespace driftwell
