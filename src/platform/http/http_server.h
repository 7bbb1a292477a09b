// An HTTP/1.1 server on Boost.Beast. One thread serves all connections, so a slow or silent client costs no thread.
// Only a blocking handler or stream gets a thread, for as long as it runs.
//
// Every read and write has a deadline. A body is read only after its sender has been authenticated, and each caller's
// requests and buffered bytes are limited (caller_limits.h). When too many connections have no authenticated request in
// progress, the address with the most of them loses its oldest, so strangers cannot keep anyone out.
//
// All work is charged to the token that it is for, or else to the client's address, and waits while that account is in
// debt (meter.h). Only requests that are signed with an operator's key are not metered. Their threads have ordinary
// priority, and so have those of an operator's token that is lightly used. All others have the lowest.
#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "env/http.h"
#include "platform/address.h"
#include "platform/http/caller_limits.h"

namespace driftwell {

struct HttpListener {
  Address address;  // With port 0 for any free one.
  // Gives the context for each new connection, so that certificates can be renewed. Unset for plain HTTP.
  std::function<std::shared_ptr<SSL_CTX>()> tls;
};

// What is known of a request before its body has been read.
struct RequestHead {
  std::string method;
  std::string target;         // The path and query string, as they were sent.
  std::string authorization;  // The value of that header. It is not empty.
  std::string server_key;     // The hash of the key that this server has shown the client. Empty over plain HTTP.
};

struct Authenticated {
  Caller caller;
  // Is asked several times a second while the request is in progress. Once it says no, the connection is cut.
  std::function<bool()> still_valid;
  // If set, it says whether the credential covers this body. It is not called on the server's thread, so it may be
  // slow.
  std::function<bool(ByteView body)> covers_body;
  // If set, the caller is known, but gets this HttpError.
  std::exception_ptr refusal;
};

// These functions are called on the server's thread, and must not block.
struct HttpServerConfig {
  std::vector<HttpListener> listeners;
  // Throws HttpError to refuse: a 401, or a 503 while the tokens are not known yet.
  std::function<Authenticated(const RequestHead&)> authenticate;
  // Is called after each answer, for metrics. `pattern` is empty if no route matched. May be unset.
  std::function<void(const std::string& pattern, int status, double seconds)> on_answer;
  HttpLimits limits;
  // Whether CPU time would now be taken from the run. It is called on any thread. If it is unset, all time is free.
  std::function<bool()> run_is_computing;
  // Whether the pool probably waits for the step that this server now computes. Long answers are then sent slowly.
  std::function<bool()> step_is_late;
  // How many CPU seconds a second the clients that are over their share may take from the run (meter.h).
  double metered_cores = 0;
  // The patterns of the routes that show the pool's state. An operator's token has a second account for these, so that
  // they are answered while its other requests wait.
  std::set<std::string> status_routes;
  // Whether a request searches for systems, so that its debt must not hold up the token's others (meter.h).
  std::function<bool(const HttpRequest&)> is_search;
  // The patterns of the routes at which one URL always gives the same bytes. The others refuse a Range.
  std::set<std::string> unchanging_routes;
};

class HttpServer {
 public:
  // Listens at once. Throws Error if it cannot.
  HttpServer(const HttpServerConfig& config, std::vector<Route> routes);
  // Cuts all connections, cancels their requests, and waits for blocking handlers. Responders may still be called.
  ~HttpServer();

  // Of the first listener.
  uint16_t port() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace driftwell
