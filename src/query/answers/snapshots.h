// Scheduled snapshots: multi-file GADGET HDF5, written while the run goes on. The leader says when, and each server
// writes the slices that it serves as one file in its own folder, so no particle need cross the network.
#pragma once

#include <filesystem>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "query/answers/step_reader.h"

namespace driftwell {

// The label of a run whose every k-th step is to be written, with k as its value.
constexpr const char* kSnapshotEveryLabel = "snapshot_every";

// Whether a committed step is due to be written.
bool snapshots_pending(const PoolView& view);

// Any thread.
class Snapshots {
 public:
  // Serves METHOD_SNAPSHOT.
  Snapshots(const PoolAccess& pool, net::TreeReduce& tree, std::filesystem::path folder);
  // Only once the watch has stopped.
  void join();

  // Starts the leader's part when it is first needed. Cheap.
  void notice(const PoolView& view);

  HttpResponse answer_list(const HttpRequest& request);
  HttpResponse answer_file(const HttpRequest& request) const;

 private:
  void take_task(const net::TreeTask& request, const net::Responder& responder);
  pb::SnapshotFiles list_files(RunId run) const;
  void write_file(const pb::SnapshotTask& task, const pb::Share& share);
  void lead();
  void write_due(const PoolView& view);
  void write_step(const StepKey& step);
  std::filesystem::path folder_of(RunId run) const;

  const PoolAccess pool_;
  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::thread leading_;
  std::list<std::future<void>> tasks_;  // Each blocks on a thread of its own. Used on the loop.
  int failures_in_a_row_ = 0;           // Used by the leading thread alone.
};

}  // namespace driftwell
