// Keeps the digest of every committed step of every run, although the pool thins out its old commits. Each server
// copies new commits to files of its own, and fetches from other servers what it has missed or lost. So every server
// soon has them all, and a digest is lost only with every disk. It reads its files again and again, to find damage.
#pragma once

#include <atomic>
#include <mutex>

#include "cluster/consensus/handover.h"
#include "query/answers/engine_client.h"
#include "query/background.h"
#include "query/digests/digest_file.h"

namespace driftwell {

// The most that one call reads, and one message carries: 256 kB.
constexpr size_t kMaxDigestsAtOnce = 16384;

// What the commits that the pool still has, and the files in these folders, say of those steps of one run.
Digests stored_digests(const std::vector<std::filesystem::path>& folders, const History& history, RunId run, Step first,
                       size_t count);

class DigestLog {
 public:
  // Serves METHOD_DIGESTS, and starts a thread that runs until the watch stops.
  DigestLog(const ViewWatch& watch, EngineClient& engine, net::TreeReduce& tree, std::filesystem::path folder,
            uint64_t seed);
  // Only once the watch has stopped.
  void join();

  // The digests of steps that this run itself has committed. Blocks, on any thread but the loop. Throws a 503 if some
  // are unknown to the servers that answer and a majority is silent. They are all known unless version 0.1 made them.
  Digests find(RunId run, Step first, size_t count);
  // The same for one step, for a caller that gives it up for good without a digest. So this throws a 503 if the digest
  // is unknown and any server is silent.
  std::optional<Digest> find_for_sure(RunId run, Step step);
  // Has the files written again, from the present commits and from what other servers say. Any thread.
  void start_afresh() { is_distrusted_ = true; }

  // Whether others may have digests of thinned commits that this server has not fetched yet. Any thread.
  bool is_behind() const;
  // Before this step, the file has all that the commits and the other servers could give. Any thread.
  Step fetched_end(RunId run) const;
  // Whether the servers that stay have every digest that the leaver may have. See NodeOptions::handover.
  Handover handover(const Leaver& leaver);

 private:
  struct Progress {
    History history;                     // As it was last seen.
    Step written_end;                    // The commits before it have been copied to the file.
    Step checked_end;                    // The file has been searched for gaps up to here.
    std::optional<Instant> check_again;  // When to search it again from the start.
    Duration searching{};                // How long the present search has taken.
    Step given_up_end;                   // Before this step, no working server had the digests that the file lacks.
    Step unknown_end;                    // The same for all members.
    bool is_in_doubt = false;            // Since the search began, a server has not answered or a write has failed.
  };

  struct Departure {
    Leaver leaver;
    Handover verdict;  // Guarded by the mutex. Only `thread_` uses the rest.
    std::map<RunId, Step> safe_ends;
    std::optional<Instant> stuck_since;
  };

  struct Search {
    Digests digests;
    double silent_share = 0;  // Of all servers, if a digest is unknown.
  };

  Search search(RunId run, Step first, size_t count);
  void keep_up();
  void judge_departures(const PoolView& view);
  Handover judge(const PoolView& view, Departure& departure);
  bool are_safe(const PoolView& view, const Leaver& leaver, RunId run, Step first, size_t count);
  void fetch_missing(const PoolView& view, RunId run, Step first, Digests& digests, Progress& progress);
  void write_new_commits(const PoolView& view, const pb::Run& run, Progress& progress) const;
  void fill_gaps(const PoolView& view, const pb::Run& run, Progress& progress);
  void set_fetched_end(RunId run, Step end);
  void remove_deleted_runs(const PoolView& view);
  net::TreeTargets a_few_of(const net::TreeTargets& targets);
  size_t ask(const net::TreeTargets& targets, RunId run, Step first, Digests& digests);
  void answer(const net::TreeTask& request, const net::Responder& responder);

  const ViewWatch& watch_;
  EngineClient& engine_;
  const std::filesystem::path folder_;
  std::atomic<uint64_t> next_seed_;
  BackgroundCalls answering_;
  std::map<RunId, Progress> progress_;  // Used by `thread_` alone.
  std::atomic<bool> is_distrusted_ = false;
  mutable std::mutex mutex_;
  std::map<RunId, Step> fetched_ends_;  // Before this step, the file has had all that the others could give.
  std::map<ServerId, std::shared_ptr<Departure>> departures_;
  Threads::Handle thread_;
};

}  // namespace driftwell
