// An HTTP/1.1 server with a thread for each connection. Every read and write has a deadline, and requests and
// connections are bounded, so a stranger can hold nothing for long.
#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/http.h"

namespace driftwell {

struct HttpServerConfig {
  std::string host = "127.0.0.1";
  uint16_t port = 0;  // 0 for any free one.
  // The context for each new connection, so that certificates can be renewed. Unset for plain HTTP.
  std::function<std::shared_ptr<SSL_CTX>()> tls;
  // Whose bearer token this is, if anyone's. Asked at every request and during long answers, from many threads. It may
  // throw HttpError, such as a 503 while the tokens are not known yet.
  std::function<std::optional<Caller>(std::string_view token)> authorise;
  // After each answer, for metrics. `pattern` is empty if no route matched. May be unset.
  std::function<void(const std::string& pattern, int status, double seconds)> on_answer;
  size_t max_connections = 512;
};

class HttpServer {
 public:
  // Listens at once. Throws Error if it cannot. Several servers may share the same routes.
  HttpServer(HttpServerConfig config, std::vector<Route> routes);
  // Cuts all connections, and waits for their handlers.
  ~HttpServer();

  uint16_t port() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace driftwell
