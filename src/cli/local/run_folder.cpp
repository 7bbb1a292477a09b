#include "cli/local/run_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "platform/files.h"

namespace driftwell {

namespace fs = std::filesystem;

RunFolder::RunFolder(const Path& root) {
  std::error_code error;
  if (!root.empty()) root_ = fs::weakly_canonical(fs::absolute(root), error);
  if (root_.empty()) throw InputError("'{}' cannot be a run's folder", root.string());
}

std::vector<fs::path> RunFolder::contents() const {
  return {servers_file(), token_file(), steps_file(), snapshots(), keys(), logs(), root_ / "servers"};
}

bool RunFolder::holds_run() const {
  return fs::exists(servers_file()) || (fs::exists(root_ / "servers") && !fs::exists(founding()));
}

bool RunFolder::in_use() const { return folder_is_locked(root_); }

void RunFolder::begin_founding() const {
  if (holds_run()) throw InputError("{} already holds a run: leave out --ic to resume it", root_.string());
  if (fs::exists(founding())) discard();
  for (const Path& path : contents()) {
    if (fs::exists(path)) throw InputError("{} is in the way of a new run: choose another --dir", path.string());
  }
  std::error_code error;
  if (!fs::create_directory(founding(), error))
    throw InputError("cannot write to {}: {}", root_.string(), error.message());
  sync_folder(root_);
}

void RunFolder::finish_founding() const {
  fs::remove_all(founding());
  sync_folder(root_);
}

void RunFolder::discard() const {
  for (const Path& path : contents()) fs::remove_all(path);
  fs::remove_all(founding());
}

// Those inside come first, so that a copy of a run's folder never leads back to the original.
std::vector<fs::path> RunFolder::server_dirs() const {
  std::vector<Path> dirs;
  if (fs::is_directory(root_ / "servers")) {
    for (const auto& entry : fs::directory_iterator(root_ / "servers")) dirs.push_back(entry.path());
  } else {
    for (const LocalServer& server : read_servers()) dirs.push_back(root_ / server.dir);
  }
  std::erase_if(dirs, [](const Path& dir) { return !fs::is_directory(dir); });
  std::sort(dirs.begin(), dirs.end());
  return dirs;
}

std::vector<LocalServer> RunFolder::read_servers() const {
  std::vector<LocalServer> servers;
  try {
    for (const auto& entry : nlohmann::json::parse(std::ifstream(servers_file()))) {
      servers.push_back({entry.value("name", ""), entry.value("lab", ""), entry.value("pid", 0), entry.value("dir", ""),
                         entry.value("url", ""), entry.value("command", std::vector<std::string>())});
    }
  } catch (const nlohmann::json::exception&) {
    servers.clear();
  }
  return servers;
}

void RunFolder::write_servers(const std::vector<LocalServer>& servers) const {
  auto list = nlohmann::ordered_json::array();
  for (const LocalServer& server : servers) {
    list.push_back({{"name", server.name},
                    {"lab", server.lab},
                    {"pid", server.pid},
                    {"dir", server.dir.string()},
                    {"url", server.url},
                    {"command", server.command}});
  }
  write_secret(servers_file(), list.dump(2) + "\n");
}

std::string RunFolder::read_token() const {
  std::string token;
  std::ifstream(token_file()) >> token;
  return token;
}

void sync_folder(const fs::path& folder) {
  const Descriptor handle(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::fsync(handle.get()) != 0)
    throw DiskError("cannot sync {}: {}", folder.string(), std::strerror(errno));
}

}  // namespace driftwell
