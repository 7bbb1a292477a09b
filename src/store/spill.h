// Scratch files, for work on more particles than fit in memory.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "env/disk.h"
#include "world/curve.h"

namespace driftwell {

// A file of byte strings that lasts as long as this object.
class SpillFile {
 public:
  struct Place {
    uint64_t offset = 0;
    size_t size = 0;
    uint64_t checksum = 0;
  };

  SpillFile(Disk& disk, std::string name);
  ~SpillFile();

  std::vector<Place> put(const std::vector<Bytes>& items);
  // Throws DiskError unless it reads what was put.
  Bytes get(const Place& place) const;

 private:
  Disk& disk_;
  std::string name_;
  std::unique_ptr<Disk::Appender> file_;
};

// Takes particles in any order, and gives them back by range of the curve.
class RangeSorter {
 public:
  RangeSorter(Disk& scratch, Cuts cuts);

  const Cuts& cuts() const { return cuts_; }
  size_t ranges() const { return pieces_.size(); }
  const std::vector<uint64_t>& counts() const { return counts_; }  // Of the particles in each range.

  void add(const Particles& chunk);
  Particles get(size_t range) const;

 private:
  Cuts cuts_;
  SpillFile file_;
  std::vector<std::vector<SpillFile::Place>> pieces_;
  std::vector<uint64_t> counts_;
};

// At most that many ranges, with equal shares of a sorted sample.
Cuts cut_at_quantiles(const std::vector<Key>& sample, size_t ranges);

}  // namespace driftwell
