// A live pool, as an operator's commands reach it over HTTP.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "base/ids.h"
#include "platform/http/http_client.h"
#include "proto/pool.pb.h"

namespace driftwell {

inline bool is_url(const std::string& text) { return text.find("://") != std::string::npos; }

// Adds --pool, whose value is for RemotePool.
CLI::Option* add_pool_option(CLI::App& command, std::string& pool);

// Methods throw InputError if the pool refuses, and Error if it cannot be reached.
class RemotePool {
 public:
  // The operator's folder, or a URL with the token in DRIFTWELL_TOKEN and the pool's certificate in DRIFTWELL_CA.
  explicit RemotePool(const std::string& pool);

  HttpClient client(const std::string& url) const;
  // The server that answered last.
  HttpClient client() const { return client(urls_.front()); }

  void also_try(const std::vector<std::string>& urls) { urls_.insert(urls_.end(), urls.begin(), urls.end()); }
  std::string token_name() const { return token_.substr(0, token_.rfind('.')); }

  // Tries each known server in turn, for as long as an election may take.
  HttpResponse request(const std::string& method, const std::string& target, ByteView body = {});

  // Returns once a majority has stored the change.
  void command(const pb::Command& command);
  // From now on the servers take and keep step 0 of this run, and of no other that is to come.
  void expect_run(RunId run);
  void set_note(const std::string& key, const std::optional<Bytes>& value);
  pb::ClusterConfig config();

 private:
  std::vector<std::string> urls_;
  std::string token_;
};

}  // namespace driftwell
