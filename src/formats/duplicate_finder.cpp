#include "formats/duplicate_finder.h"

#include <tbb/parallel_sort.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <queue>

#include "base/errors.h"

namespace driftwell {
namespace {

// Reads one sorted run back, a few pages at a time.
class RunCursor {
 public:
  RunCursor(uint64_t begin, uint64_t end) : unread_(begin), end_(end) {}

  std::optional<uint64_t> next(std::fstream& file) {
    constexpr uint64_t kBufferedIds = 2048;
    if (taken_ == buffer_.size()) {
      if (unread_ == end_) return std::nullopt;
      buffer_.resize(std::min(kBufferedIds, end_ - unread_));
      file.seekg(static_cast<std::streamoff>(unread_ * sizeof(uint64_t)));
      file.read(reinterpret_cast<char*>(buffer_.data()),
                static_cast<std::streamsize>(buffer_.size() * sizeof(uint64_t)));
      if (!file) throw DiskError("cannot read back the temporary file of IDs");
      unread_ += buffer_.size();
      taken_ = 0;
    }
    return buffer_[taken_++];
  }

 private:
  uint64_t unread_;
  uint64_t end_;
  std::vector<uint64_t> buffer_;
  size_t taken_ = 0;
};

std::fstream open_nameless_file() {
  std::string name = std::filesystem::temp_directory_path() / "driftwell-ids-XXXXXX";
  const int descriptor = ::mkstemp(name.data());
  if (descriptor < 0) throw DiskError("cannot create {}; set TMPDIR to a folder with room", name);
  std::fstream file(name, std::ios::in | std::ios::out | std::ios::binary);
  ::unlink(name.c_str());
  ::close(descriptor);
  return file;
}

}  // namespace

void DuplicateFinder::add(std::span<const uint64_t> ids) {
  while (!ids.empty()) {
    if (run_.size() == run_length_) spill();
    const auto taken = ids.first(std::min(ids.size(), run_length_ - run_.size()));
    run_.insert(run_.end(), taken.begin(), taken.end());
    ids = ids.subspan(taken.size());
  }
}

std::optional<uint64_t> DuplicateFinder::find() {
  if (spilled_ > 0) {
    spill();
    return merge_runs();
  }
  tbb::parallel_sort(run_.begin(), run_.end());
  const auto repeat = std::adjacent_find(run_.begin(), run_.end());
  return repeat == run_.end() ? std::nullopt : std::optional(*repeat);
}

void DuplicateFinder::spill() {
  if (!file_.is_open()) file_ = open_nameless_file();
  tbb::parallel_sort(run_.begin(), run_.end());
  file_.write(reinterpret_cast<const char*>(run_.data()), static_cast<std::streamsize>(run_.size() * sizeof(uint64_t)));
  if (!file_.flush()) throw DiskError("cannot write the temporary file of IDs; set TMPDIR to a folder with room");
  spilled_ += run_.size();
  run_.clear();
}

std::optional<uint64_t> DuplicateFinder::merge_runs() {
  using Head = std::pair<uint64_t, size_t>;  // An ID, and its run.
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  std::vector<RunCursor> runs;
  for (uint64_t begin = 0; begin < spilled_; begin += run_length_) {
    runs.emplace_back(begin, std::min(spilled_, begin + run_length_));
    heads.emplace(*runs.back().next(file_), runs.size() - 1);
  }
  std::optional<uint64_t> previous;
  while (!heads.empty()) {
    const auto [id, run] = heads.top();
    heads.pop();
    if (previous == id) return id;
    previous = id;
    if (const auto following = runs[run].next(file_)) heads.emplace(*following, run);
  }
  return std::nullopt;
}

}  // namespace driftwell
