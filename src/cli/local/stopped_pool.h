// What the folders of servers that are not running hold between them. Any of them may be missing, old or damaged.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cli/local/run_folder.h"
#include "cluster/node.h"
#include "platform/posix_disk.h"

namespace driftwell {

struct ServerFolder {
  ServerFolder(const std::filesystem::path& dir, Store::Options options);

  std::filesystem::path dir;
  PosixDisk disk;
  Store store;
};

// The slices of one version that the folders hold, along the curve.
struct HeldVersion {
  Version version;
  std::vector<SliceInfo> slices;
  Tally tally;
  bool is_whole = false;  // They add up to the commit. Any that a member has invented are then left out.
};

class StoppedPool {
 public:
  // Leaves out, with a warning, a folder that cannot be read.
  StoppedPool(const RunFolder& run, Store::Options options);

  const std::vector<std::unique_ptr<ServerFolder>>& folders() const { return folders_; }
  // Whether it is among them, and its record of commits can be read.
  bool can_read(const std::filesystem::path& dir) const;
  // Makes the folder if it is not among them. Throws DiskError.
  ServerFolder& open(const std::filesystem::path& dir);

  // The latest cluster configuration, the highest promise and the longest history of any folder. Throws DataError if
  // none has any, or if they are of several pools.
  MetadataRecord metadata_record() const;
  // Throws DataError unless the record is known to have the configuration with which this run's folder last stopped.
  void check_not_outdated(const MetadataRecord& metadata_record) const;
  // Throws DataError if the run's own log shows a later commit than the record does.
  void check_not_rolled_back(const MetadataRecord& metadata_record, const pb::Run& run) const;

  // The whole ones first, then those with the most particles, and of those the latest. `commit` may be null.
  std::vector<HeldVersion> versions(RunId run, Step step, const pb::Commit* commit) const;
  // From the first sound copy. Throws DataError if there is none.
  SliceState load(const Physics& physics, const SliceInfo& info) const;
  // Says how much of the step is missing, and whose folders are.
  std::string describe_loss(const pb::ClusterConfig& config, RunId run, Step step, uint64_t count) const;

 private:
  std::optional<std::string> doubt_about(const pb::ClusterConfig& config) const;

  RunFolder run_;
  Store::Options options_;
  std::vector<std::unique_ptr<ServerFolder>> folders_;
};

// Keep `RunFolder::last_config_file` true. The first says that the folders now have one of these two enrolments. Call
// the second once all servers have ended.
void note_enrolment(const RunFolder& run, const pb::ClusterConfig& config, const pb::ClusterConfig& earlier);
void note_stop(const RunFolder& run);

// The run with this name or ID, or the default run if it is empty. Throws InputError if there is none.
const pb::Run& run_to_read(const MetadataRecord& metadata_record, const std::string& name);

}  // namespace driftwell
