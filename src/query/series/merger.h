// Brings the orders of series together while no server runs. An order needs only a majority, so the servers with which
// a stopped pool goes on may all have missed it, or its deletion.
#pragma once

#include <filesystem>
#include <map>

#include "proto/series.pb.h"

namespace driftwell {

class SeriesMerger {
 public:
  // Takes in one server's folder of series, which may be missing. Returns false if some of it cannot be read.
  bool read(const std::filesystem::path& folder);
  // Gives the folder the latest of all that has been read. Throws if that fails.
  void write(const std::filesystem::path& folder) const;

 private:
  std::map<std::filesystem::path, pb::SeriesOrder> orders_;  // By the names of their files.
  pb::SeriesDeletions deletions_;
};

}  // namespace driftwell
