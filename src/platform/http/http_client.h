// A blocking HTTP and HTTPS client for the command line, on libcurl. Each request has a connection of its own.
//
// It follows no redirect, so a request and its credentials go to the given URL and nowhere else. It heeds `https_proxy`
// and `no_proxy`, but never sends plain HTTP through a proxy, which could read it.
// HTTPS trusts the system's certificate authorities, and those in the file that DRIFTWELL_CA names. It
// refuses the labs and servers that are listed beside that file (`revocations_beside`).
#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <string>

#include "env/http.h"
#include "platform/address.h"

namespace driftwell {

// The server could not be reached, fell silent, or cut its answer short.
struct ConnectionError : Error {
  using Error::Error;
};

// The part of a URL that names a server.
struct ServerUrl {
  bool secure = false;  // Whether it is https.
  Address address;

  // Throws InputError unless `text` has the form http://host:port or https://host:port. The port may be left out.
  static ServerUrl parse(const std::string& text);
  std::string text() const { return (secure ? "https://" : "http://") + address.text(); }
  // Whether a user who gave this URL may be sent on to one that a member has named. Plain HTTP would let anyone on the
  // way read the request and forge the answer. On loopback, a lab could use it to reach the user's other programs.
  bool may_lead_to(const ServerUrl& named) const {
    return named.secure || (!secure && address.loopback() == named.address.loopback());
  }
};

struct HttpClientConfig {
  std::string url;
  std::string token;
  std::chrono::milliseconds timeout = std::chrono::seconds(60);  // The longest silence.
  std::optional<std::chrono::milliseconds> connect_timeout;      // If unset, `timeout`.
  std::optional<std::chrono::milliseconds> total_timeout;        // However steadily the answer comes.
  // If set, a request that has been silent for this long goes on only if the server answers another one as soon.
  std::optional<std::chrono::milliseconds> sign_of_life;
  bool heeds_revocations = true;
  bool checks_host = true;  // If not, any server of the pool may answer, so the request must carry no secret.
  // If set, it is called with the URL of a server whose certificate was refused, and the request is then tried again.
  std::function<void(const std::string& url)> mend_certificate;
  // If set, it gives each request's Authorization header, in place of the token. It is called once the connection is
  // open. If a server of a pool has then proved by TLS that it has a key, `server_key` is the hash of that key.
  std::function<std::string(const std::string& method, const std::string& target, ByteView body,
                            const std::string& server_key)>
      sign;
};

// Methods may be called from several threads, and throw ConnectionError.
class HttpClient {
 public:
  // Throws InputError if the URL is malformed.
  explicit HttpClient(HttpClientConfig config);

  HttpClient with_timeout(std::chrono::milliseconds timeout) const;
  HttpClient with_sign_of_life(std::chrono::milliseconds silence) const;
  HttpClient ignoring_revocations() const;
  // The same credentials and settings, for another server.
  HttpClient at(const std::string& url) const;
  const std::string& url() const { return config_.url; }

  // `target` is a path with its query string. Returns any status, with header names in lower case. With a `sink`, the
  // body of a 200 goes there as it arrives, and what the sink throws is passed on.
  HttpResponse request(const std::string& method, const std::string& target, ByteView body = {},
                       const BodySink& sink = nullptr) const;
  HttpResponse get(const std::string& target, const BodySink& sink = nullptr) const {
    return request("GET", target, {}, sink);
  }

  // The certificates that the server shows over HTTPS, as PEM. No request is sent.
  std::string shown_chain() const;

  struct FirstAnswer {
    size_t index = 0;
    HttpResponse response;
  };
  // Asks one server after another, `head_start` apart, without giving up on the earlier ones. Returns as soon as one
  // has answered, with any status. Throws only if none does.
  static FirstAnswer get_from_any(std::span<const HttpClient> clients, const std::string& target,
                                  std::chrono::milliseconds head_start);

 private:
  HttpResponse request_after_mending(const std::string& method, const std::string& target, ByteView body,
                                     const BodySink& sink) const;

  HttpClientConfig config_;
  ServerUrl server_;
};

// The file of a pool's revocations, given that of its certificate. Each line is "lab NAME", "server NAME", or
// "host HOST LAB DATE server NAME". The last kind refuses, at that host, the lab's invitations that were written before
// that second since 1970. The host may have a port.
inline std::string revocations_beside(const std::string& certificate_file) { return certificate_file + ".revoked"; }

// Returns a 2xx response. Throws HttpError, with the server's message, for any other.
HttpResponse expect_success(HttpResponse response);

// `path`, and the parameters escaped as a query string.
std::string http_target(const std::string& path, const StringMap& parameters);
// Makes any text fit to be one segment of a path, or a parameter.
std::string url_escape(const std::string& text);

}  // namespace driftwell
