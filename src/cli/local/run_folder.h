// The folder of a `driftwell run`, which holds a whole pool. docs/reference/formats.md lists what is in it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "platform/files.h"

namespace driftwell {

// An entry of servers.json.
struct LocalServer {
  std::string name;
  std::string lab;
  pid_t pid = 0;
  std::filesystem::path dir;
  std::string url;
  std::vector<std::string> command;
};

class RunFolder {
 public:
  using Path = std::filesystem::path;

  explicit RunFolder(const Path& root);

  const Path& root() const { return root_; }
  Path token_file() const { return root_ / "token"; }
  Path steps_file() const { return root_ / "steps.jsonl"; }
  // Marks the last enrolment of the servers. After a tidy stop it also has the version of the newest configuration.
  Path last_config_file() const { return root_ / "last-config"; }
  // The operator makes this, to have the next resume go on with whatever folders there are.
  Path last_run_file() const { return root_ / "last-run"; }  // The number of the newest run that the pool has had.
  Path accept_loss_file() const { return root_ / "accept-loss"; }
  Path snapshots() const { return root_ / "snapshots"; }
  Path keys() const { return root_ / "keys"; }
  Path credentials() const { return keys() / "servers"; }
  Path invitation(const std::string& lab) const { return keys() / (lab + ".invitation"); }
  Path logs() const { return root_ / "logs"; }
  Path log_file(const std::string& server) const { return logs() / (server + ".log"); }
  Path server_dir(const std::string& server) const { return servers() / server; }
  // Scratch space while a new run is founded. As long as it is there with its mark, the run may be discarded.
  Path founding() const { return root_ / "founding"; }

  bool holds_run() const;
  // Whether a `run` has it locked.
  bool in_use() const;
  // While the result lives, a `run` in this folder does not end by itself. That is for a command of several orders.
  Descriptor keep_pool_up() const { return mark_folder(servers()); }
  bool is_kept_up() const { return folder_is_marked(servers()); }
  // Clears away an unfinished attempt, and makes `founding()`. Throws InputError rather than touch anything else.
  void begin_founding() const;
  void finish_founding() const;
  // Removes all that a run puts here, but not the folder.
  void discard() const;

  // The servers' folders that exist, by name.
  std::vector<Path> server_dirs() const;
  // Throws InputError if this is a copy of another run's folder, and shares servers' folders with it through links.
  void require_own_servers() const;
  // `cp -al` and `cp -as` make folders that share their files. This gives the folder its own copy of each shared file
  // that a run changes in place, so that the other folder stays as it is.
  void unshare_files() const;
  // Empty if there is no readable list.
  std::vector<LocalServer> read_servers() const;
  void write_servers(const std::vector<LocalServer>& servers) const;
  std::string read_token() const;

 private:
  Path servers() const { return root_ / "servers"; }
  Path founding_mark() const { return founding() / "unfinished-driftwell-run"; }
  Path servers_file() const { return root_ / "servers.json"; }
  std::vector<Path> contents() const;

  Path root_;  // Absolute.
};

// Makes the creation and removal of the folder's entries durable.
void sync_folder(const std::filesystem::path& folder);

}  // namespace driftwell
