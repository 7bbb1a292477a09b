#include "query/digests/digest_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/bytes.h"
#include "base/errors.h"
#include "cluster/catalog/runs.h"

namespace driftwell {
namespace {

struct Entry {
  Digest digest;
  uint64_t check = 0;
};
static_assert(sizeof(Entry) == 24);

uint64_t check_of(RunId run, Step step, const Digest& digest) {
  const std::array words{run, step.value, digest.low, digest.high};
  return checksum({reinterpret_cast<const char*>(words.data()), sizeof words});
}

std::streamoff offset_of(Step step) { return static_cast<std::streamoff>(step.value * sizeof(Entry)); }

bool sync(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const bool is_synced = ::fsync(descriptor) == 0;
  ::close(descriptor);
  return is_synced;
}

}  // namespace

DigestFile::DigestFile(const std::filesystem::path& folder, RunId run)
    : path_(folder / ("run-" + run_id_text(run))), run_(run) {}

Digests DigestFile::read(Step first, size_t count) const {
  std::vector<Entry> entries(count);
  std::ifstream in(path_, std::ios::binary);
  in.seekg(offset_of(first));
  in.read(reinterpret_cast<char*>(entries.data()), static_cast<std::streamsize>(count * sizeof(Entry)));
  Digests digests(count);
  for (size_t i = 0; i < count; ++i) {
    if (entries[i].check == check_of(run_, first + i, entries[i].digest)) digests[i] = entries[i].digest;
  }
  return digests;
}

bool DigestFile::write(Step first, const Digests& digests) const {
  std::error_code ignored;
  std::filesystem::create_directories(path_.parent_path(), ignored);
  std::ofstream(path_, std::ios::app).close();  // Makes the file if there is none.
  std::fstream out(path_, std::ios::binary | std::ios::in | std::ios::out);
  for (size_t i = 0; i < digests.size(); ++i) {
    const std::optional<Digest>& digest = digests[i];
    if (!digest) continue;
    if (i == 0 || !digests[i - 1]) out.seekp(offset_of(first + i));
    const Entry entry{*digest, check_of(run_, first + i, *digest)};
    out.write(reinterpret_cast<const char*>(&entry), sizeof entry);
  }
  return out.flush() && sync(path_);
}

bool DigestFile::sync_name() const { return sync(path_.parent_path()) && sync(path_.parent_path() / ".."); }

void DigestFile::fill_from(const std::vector<std::filesystem::path>& folders, Step first, Step end) const {
  constexpr uint64_t kAtOnce = 1 << 16;
  for (; first < end; first = first + kAtOnce) {
    Digests digests = read(first, std::min(kAtOnce, end.value - first.value));
    if (is_complete(digests)) continue;
    for (const std::filesystem::path& folder : folders) {
      if (!is_complete(digests)) fill_in(digests, DigestFile(folder, run_).read(first, digests.size()));
    }
    if (!write(first, digests) || !sync_name()) throw DiskError("cannot write {}", path_.string());
  }
}

void DigestFile::cut_off_at(Step end) const {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path_, error);
  if (!error) std::filesystem::resize_file(path_, std::min<uint64_t>(size, offset_of(end)), error);
}

bool is_complete(const Digests& digests) { return std::ranges::all_of(digests, &std::optional<Digest>::has_value); }

void fill_in(Digests& digests, const Digests& more) {
  for (size_t i = 0; i < std::min(digests.size(), more.size()); ++i) {
    if (!digests[i]) digests[i] = more[i];
  }
}

}  // namespace driftwell
