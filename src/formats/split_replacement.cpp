#include "formats/split_replacement.h"

#include <spdlog/spdlog.h>

namespace driftwell {
namespace {

namespace fs = std::filesystem;

bool is_there(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(path, ignored);
}

// A link is followed even while its file is set aside.
fs::path target_of(const fs::path& part) {
  constexpr int kMaxLinks = 40;
  fs::path path = part;
  std::error_code ignored;
  for (int i = 0; i < kMaxLinks && fs::is_symlink(path, ignored); ++i)
    path = path.parent_path() / fs::read_symlink(path, ignored);
  return path;
}

fs::path aside(const fs::path& part) {
  const fs::path target = target_of(part);
  return target.parent_path() / ("." + target.filename().string() + ".replaced");
}

bool is_interrupted(const fs::path& first) { return !is_there(first) && is_there(aside(first)); }

void move_if_there(const fs::path& from, const fs::path& to) {
  std::error_code error;
  if (is_there(from)) fs::rename(from, to, error);
  if (error) throw DataError("{}", error.message());
}

void put_back(std::span<const fs::path> parts) {
  for (auto part = parts.rbegin(); part != parts.rend(); ++part) move_if_there(aside(*part), target_of(*part));
}

// A part that was set aside and cannot be removed must not pass for one of the next replacement.
void remove_those_aside(std::span<const fs::path> parts) {
  for (const fs::path& part : parts) {
    std::error_code error;
    if (is_there(aside(part))) fs::remove(aside(part), error);
    if (error) throw DataError("{}", error.message());
  }
}

}  // namespace

fs::path part_to_read(const fs::path& first, const fs::path& part) {
  return is_interrupted(first) && is_there(aside(part)) ? aside(part) : part;
}

void replace_parts(std::span<const fs::path> parts, std::span<const std::unique_ptr<Draft>> drafts, bool durable) {
  const auto sync = [&] {
    if (durable) drafts[0]->sync_folder();
  };
  is_interrupted(parts[0]) ? put_back(parts) : remove_those_aside(parts);
  const bool has_old = parts.size() > 1 && is_there(parts[0]);
  try {
    if (has_old) {
      for (const fs::path& part : parts) move_if_there(target_of(part), aside(part));
      sync();
    }
    for (size_t number = drafts.size(); number-- > 1;) drafts[number]->publish();
    if (has_old || drafts.size() > 1) sync();  // The first part must not outlast a crash without the others.
    drafts[0]->publish();
  } catch (const DataError&) {
    try {
      put_back(parts);
    } catch (const DataError& error) {
      spdlog::warn("the old parts of {} keep their hidden names, and can still be read: {}", parts[0].string(),
                   error.what());
    }
    throw;
  }
  sync();
  remove_those_aside(parts);
}

}  // namespace driftwell
