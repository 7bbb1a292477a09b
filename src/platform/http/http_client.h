// A small blocking HTTP and HTTPS client for the command line. Each request has a connection of its own.
#pragma once

#include <openssl/types.h>

#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "query/http.h"

namespace driftwell {

// The server could not be reached, fell silent, or cut its answer short.
struct ConnectionError : Error {
  using Error::Error;
};

struct HttpClientConfig {
  std::string url;  // http://host:port or https://host:port
  std::string token;
  // Decides whom to trust, by its own verify settings. If unset: the system's authorities and those in the file named
  // by DRIFTWELL_CA, with the host's name checked.
  std::shared_ptr<SSL_CTX> tls;
  std::chrono::milliseconds timeout = std::chrono::seconds(60);  // The longest silence.
  std::optional<std::chrono::milliseconds> connect_timeout;      // If unset, `timeout`.
};

// Methods may be called from several threads, and throw ConnectionError.
class HttpClient {
 public:
  // Throws InputError if the URL is senseless.
  explicit HttpClient(HttpClientConfig config);

  HttpClient with_timeout(std::chrono::milliseconds timeout) const {
    return HttpClient({config_.url, config_.token, config_.tls, timeout, config_.connect_timeout});
  }

  // `target` is a path with its query string. Returns any status, with header names in lower case. With a `sink`, the
  // body of a 200 goes there as it arrives.
  HttpResponse request(const std::string& method, const std::string& target, ByteView body = {},
                       const BodySink& sink = nullptr) const;
  HttpResponse get(const std::string& target, const BodySink& sink = nullptr) const {
    return request("GET", target, {}, sink);
  }

 private:
  HttpClientConfig config_;
  std::string host_;
  std::string port_;
  bool secure_ = false;
};

// Returns a 2xx response. Throws HttpError, with the server's message, for any other.
HttpResponse expect_success(HttpResponse response);

// `path`, and the parameters escaped as a query string.
std::string http_target(const std::string& path, const StringMap& parameters);

}  // namespace driftwell
