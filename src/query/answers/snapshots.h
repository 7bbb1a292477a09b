// Scheduled snapshots: multi-file GADGET HDF5, written while the run goes on. The leader says when, and each server
// writes the slices that it owns as one file in its own folder, so no particle need cross the network.
#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

#include "query/pool/step_reader.h"

namespace driftwell {

// The label of a run whose every k-th step is to be written, with k as its value.
constexpr const char* kSnapshotEveryLabel = "snapshot_every";

// Whether a committed step is due to be written.
bool snapshots_pending(const PoolView& view);

// Any thread.
class Snapshots {
 public:
  Snapshots(const PoolAccess& pool, std::filesystem::path folder);
  // Only once the watch has stopped.
  void join();

  // Starts the leader's part when it is first needed. Cheap.
  void notice(const PoolView& view);
  // This server's share of writing or listing.
  pb::PartialResult work(const pb::QueryTask& task, const pb::Share& share);

  HttpResponse answer_list(const HttpRequest& request);
  HttpResponse answer_file(const HttpRequest& request) const;

 private:
  void lead();
  void write_due(const PoolView& view);
  void write_step(Step step);
  std::filesystem::path folder_of(const pb::Run& run) const;

  const PoolAccess pool_;
  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::thread leading_;
  int failures_in_a_row_ = 0;  // Used by that thread alone.
};

}  // namespace driftwell
