// The flags that say where a server keeps its files and how it is reached, shared by `server` and `doctor`.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "app/server.h"

namespace driftwell {

class ServerOptions {
 public:
  // This object must stay where it is until the command line has been parsed.
  void add_to(CLI::App& command);
  // With the defaults filled in. Throws InputError.
  ServerConfig resolve() const;

 private:
  void add_addresses(CLI::App& command);
  void add_limits(CLI::App& command);
  void resolve_addresses(ServerConfig& config) const;

  ServerConfig given_;
  std::string invitation_;
  std::string address_;
  std::string bind_;
  std::vector<std::string> listen_;
  std::vector<std::string> seeds_;
};

}  // namespace driftwell
