#include "cli/local/run_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "app/server.h"
#include "env/own_files.h"
#include "formats/destination.h"
#include "platform/files.h"

namespace driftwell {

namespace fs = std::filesystem;

namespace {

void unshare(const fs::path& file) {
  if (!fs::is_regular_file(file) || !(fs::is_symlink(file) || fs::hard_link_count(file) > 1)) return;
  Draft draft(file.parent_path() / ("own-" + file.filename().string()));  // Its own name may be a link.
  fs::copy_file(file, draft.path());
  draft.sync();
  fs::rename(draft.path(), file);
  draft.sync_folder();
}

}  // namespace

RunFolder::RunFolder(const Path& root) {
  std::error_code error;
  if (!root.empty()) root_ = fs::weakly_canonical(fs::absolute(root), error);
  if (root_.empty()) throw InputError("'{}' cannot be a run's folder", root.string());
}

std::vector<fs::path> RunFolder::contents() const {
  return {servers_file(), token_file(), steps_file(), last_config_file(), last_run_file(),
          snapshots(),    keys(),       logs(),       servers()};
}

bool RunFolder::holds_run() const {
  return fs::exists(servers_file()) || (fs::exists(servers()) && !fs::exists(founding_mark()));
}

bool RunFolder::in_use() const { return folder_is_locked(root_); }

void RunFolder::begin_founding() const {
  if (holds_run()) throw InputError("{} already holds a run: leave out --ic to resume it", root_.string());
  // The servers never ran in an unfinished attempt, so any logs or snapshots beside it are someone else's.
  if (fs::exists(founding_mark())) {
    for (const Path& path : {token_file(), keys(), servers(), founding()}) fs::remove_all(path);
  }
  const auto in_the_way = [](const Path& path) {
    return InputError("{} is in the way of a new run: choose another --dir", path.string());
  };
  for (const Path& path : contents()) {
    if (fs::exists(fs::symlink_status(path))) throw in_the_way(path);
  }
  // An attempt may have been killed before it could mark its folder, which is then empty.
  if (fs::is_symlink(founding()) ||
      (fs::exists(founding()) && !(fs::is_directory(founding()) && fs::is_empty(founding())))) {
    throw in_the_way(founding());
  }
  std::error_code error;
  fs::create_directory(founding(), error);
  if (error) throw InputError("cannot write to {}: {}", root_.string(), error.message());
  write_secret(founding_mark(), "");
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

// The paths in servers.json are not used, so that a copy of a run's folder never leads back to the original.
std::vector<fs::path> RunFolder::server_dirs() const {
  std::vector<Path> dirs;
  if (fs::is_directory(servers())) {
    for (const auto& entry : fs::directory_iterator(servers())) dirs.push_back(entry.path());
  }
  std::erase_if(dirs, [](const Path& dir) { return !fs::is_directory(dir); });
  std::sort(dirs.begin(), dirs.end());
  return dirs;
}

void RunFolder::require_own_servers() const {
  std::error_code missing;
  for (const LocalServer& server : read_servers()) {
    const Path original = server.dir.parent_path().parent_path();
    if (!fs::equivalent(server.dir, server_dir(server.name), missing) || fs::equivalent(original, root_, missing))
      continue;
    throw InputError("{} leads to a server's folder of {}, which resuming would change: copy that folder, not the link",
                     server_dir(server.name).string(), original.string());
  }
}

void RunFolder::unshare_files() const {
  std::ranges::for_each(entries_named(root_, R"(steps(-[0-9a-f]+)?\.jsonl)"), unshare);
  std::ranges::for_each(entries_named(logs(), R"(server-[0-9]+\.log)"), unshare);
  for (const Path& dir : entries_named(servers(), "server-[0-9]+")) {
    std::ranges::for_each(entries_named(digests_folder(dir), "run-[0-9a-f]+"), unshare);
    std::ranges::for_each(entries_named(series_folder(dir), R"([0-9a-f]+\.rows)"), unshare);
    unshare(pid_file(dir));
  }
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
