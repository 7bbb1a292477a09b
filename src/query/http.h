// Requests, responses and routes, free of sockets. platform/http/http_server.h serves them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace driftwell {

// Each may do all that those before it may.
enum class Role { anyone, researcher, administrator };

struct Caller {
  std::string name;  // Servers are shared fairly between names.
  Role role = Role::anyone;
};

using StringMap = std::map<std::string, std::string>;

struct HttpRequest {
  std::string method;
  std::string path;      // Decoded, as all of these are.
  StringMap captures;    // What each {name} of the route's pattern matched.
  StringMap parameters;  // From the query string.
  Bytes body;
  Caller caller;
};

// Blocks until the client has taken the bytes, and throws if it has gone.
using BodySink = std::function<void(ByteView)>;

struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  Bytes body;
  StringMap headers;
  // If set, it makes the body. If it throws, the connection is cut so that the client cannot take a part for the whole.
  std::function<void(const BodySink&)> stream;
  std::optional<uint64_t> stream_bytes;  // If known.
};

// Answered as {"error": message}. A handler's InputError is a 400, and any other exception a 500.
struct HttpError : Error {
  template <class... Args>
  HttpError(int code, fmt::format_string<Args...> format, Args&&... args)
      : Error(format, std::forward<Args>(args)...), status(code) {}

  int status;
};

struct Route {
  std::string method;
  std::string pattern;  // Such as "/v1/steps/{step}/particles". The first route that matches wins.
  Role role = Role::researcher;
  // Runs on the connection's own thread, so it may block.
  std::function<HttpResponse(const HttpRequest&)> handler;
  size_t max_body_bytes = 0;  // Read only once the caller is known to have the role.
};

// The captures, if `path` fits `pattern`.
std::optional<StringMap> match_path(std::string_view pattern, std::string_view path);

// 429 and 503 carry Retry-After.
HttpResponse error_response(int status, const std::string& message);

// Runs the handler, and turns what it throws into a response.
HttpResponse respond(const Route& route, const HttpRequest& request);

}  // namespace driftwell
