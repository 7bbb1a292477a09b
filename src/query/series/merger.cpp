#include "query/series/merger.h"

#include <spdlog/spdlog.h>

#include "env/own_files.h"
#include "query/series/states.h"
#include "store/wire.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

void write_unless_there(const fs::path& path, const Bytes& contents) {
  try {
    if (fs::exists(path) && read_sealed(path) == contents) return;
  } catch (const Error& error) {
    spdlog::warn("{} is written anew: {}", path.string(), error.what());
  }
  write_sealed(path, contents);
}

}  // namespace

bool SeriesMerger::read(const fs::path& folder) {
  std::error_code error;
  if (fs::symlink_status(folder, error).type() == fs::file_type::not_found) return true;
  const fs::directory_iterator listing(folder, error);
  bool has_read_all = !error;
  const auto read_each = [&](const char* pattern, const auto& take) {
    for (const fs::path& path : entries_named(folder, pattern)) {
      try {
        take(path.filename(), read_sealed(path));
      } catch (const Error& failure) {
        spdlog::warn("{} cannot be read: {}", path.string(), failure.what());
        has_read_all = false;
      }
    }
  };
  read_each(kDeletionsFile, [&](const fs::path&, ByteView contents) {
    auto deletions = parse<pb::SeriesDeletions>(contents);
    if (deletions.until_serial() > deletions_.until_serial()) deletions_ = std::move(deletions);
  });
  read_each(kOrderFiles, [&](const fs::path& name, ByteView contents) {
    auto order = parse<pb::SeriesOrder>(contents);
    if (!orders_.contains(name) || is_later(order.state(), orders_.at(name).state())) orders_[name] = std::move(order);
  });
  return has_read_all;
}

void SeriesMerger::write(const fs::path& folder) const {
  if (deletions_.until_serial() > 0) write_unless_there(folder / kDeletionsFile, deletions_.SerializeAsString());
  for (const auto& [name, order] : orders_) {
    if (!is_covered_by(deletions_, order.state())) write_unless_there(folder / name, order.SerializeAsString());
  }
}

}  // namespace driftwell
