#include "store/spill.h"

#include <map>

namespace driftwell {

SpillFile::SpillFile(Disk& disk, std::string name) : disk_(disk), name_(std::move(name)), file_(disk.create(name_)) {}

SpillFile::~SpillFile() {
  try {
    disk_.remove(name_);
  } catch (const DiskError&) {
    return;  // It goes with the scratch folder.
  }
}

std::vector<SpillFile::Place> SpillFile::put(const std::vector<Bytes>& items) {
  uint64_t offset = file_->append(std::vector<ByteView>(items.begin(), items.end()));
  std::vector<Place> places;
  for (const Bytes& item : items) {
    places.push_back({offset, item.size(), checksum(item)});
    offset += item.size();
  }
  return places;
}

Bytes SpillFile::get(const Place& place) const {
  Bytes bytes = disk_.read(name_, place.offset, place.size);
  if (checksum(bytes) != place.checksum) throw DiskError("the scratch file {} is damaged", name_);
  return bytes;
}

RangeSorter::RangeSorter(Disk& scratch, Cuts cuts)
    : cuts_(std::move(cuts)), file_(scratch, "ranges"), pieces_(cuts_.starts().size()), counts_(pieces_.size()) {}

void RangeSorter::add(const Particles& chunk) {
  std::map<size_t, Particles> by_range;
  for (const Cuts::Stray stray : cuts_.strays(chunk, ranges())) by_range[stray.range].push_back(chunk.get(stray.index));
  std::vector<Bytes> packed;
  packed.reserve(by_range.size());
  for (const auto& [range, particles] : by_range) packed.push_back(pack(particles));
  const std::vector<SpillFile::Place> places = file_.put(packed);
  auto place = places.begin();
  for (const auto& [range, particles] : by_range) {
    pieces_[range].push_back(*place++);
    counts_[range] += particles.size();
  }
}

Particles RangeSorter::get(size_t range) const {
  Particles particles;
  for (const SpillFile::Place& piece : pieces_.at(range)) particles.append(unpack(file_.get(piece)));
  return particles;
}

Cuts cut_at_quantiles(const std::vector<Key>& sample, size_t ranges) {
  std::vector<Key> starts{Key{}};
  for (size_t i = 1; i < ranges; ++i) {
    const size_t index = i * sample.size() / ranges;
    if (index > 0 && sample[index] > starts.back()) starts.push_back(sample[index]);
  }
  return Cuts(std::move(starts));
}

}  // namespace driftwell
