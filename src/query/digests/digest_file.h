// The digests of one run's steps, on one server's disk. Step s lies at the offset 24 s: its digest, and a checksum of
// that with the run and the step. What was never written, or was damaged, reads as unknown.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "world/digest.h"

namespace driftwell {

// Of consecutive steps.
using Digests = std::vector<std::optional<Digest>>;

// Any thread. A reader that overlaps a writer may see a digest as unknown, but never a wrong one.
class DigestFile {
 public:
  DigestFile(const std::filesystem::path& folder, RunId run);

  const std::filesystem::path& path() const { return path_; }
  Digests read(Step first, size_t count) const;
  // Writes those that are known durably, and returns whether that succeeded.
  bool write(Step first, const Digests& digests) const;
  // Makes the names of the file and its folder durable too, and returns whether that succeeded.
  bool sync_name() const;
  // Durably adds those from `first` to before `end` that only the files in these folders have. Throws DiskError.
  void fill_from(const std::vector<std::filesystem::path>& folders, Step first, Step end) const;
  // Forgets the digests from that step on.
  void cut_off_at(Step end) const;

 private:
  std::filesystem::path path_;
  RunId run_;
};

bool is_complete(const Digests& digests);
// Copies into `digests` what only `more` knows. Both begin at the same step.
void fill_in(Digests& digests, const Digests& more);

}  // namespace driftwell
