// Requests, responses and routes, free of sockets. platform/http/http_server.h serves them.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace driftwell {

// Each may do all that those before it may, except that nothing is changed without a signature.
enum class Role {
  anyone,
  researcher,
  submitter,      // Has signed the request with a key that can change only its own runs.
  administrator,  // Has shown an operator's token, which reads more than a researcher's but changes nothing.
  key_holder,     // Has signed the request with an operator's key.
};

struct Caller {
  std::string name;  // Servers are shared fairly between names.
  Role role = Role::anyone;
  std::string signature;  // A key holder's Authorization header, with which other servers can check the request too.

  bool is_researcher() const { return role == Role::researcher || role == Role::submitter; }
};

using StringMap = std::map<std::string, std::string>;

// Tells a handler that nobody waits for its answer any more: the client has gone, its token has been revoked, or the
// server is stopping. All methods may be called from any thread.
class Cancellation {
 public:
  bool cancelled() const;
  // `callback` must not block. It runs once when the request is cancelled, or at once if that has happened. It is
  // destroyed without running if the answer is sent whole.
  void on_cancel(std::function<void()> callback);

  // The HTTP server calls one of these when the request ends. Only the first call has an effect.
  void cancel();
  void finish();

  // The handler calls this while it works, or waits for something that has a deadline. Only then does the HTTP server
  // give signs of life, so a client still leaves a server whose disk hangs.
  void note_progress() { has_progressed_ = true; }
  // Whether it has since the last call.
  bool take_progress() { return has_progressed_.exchange(false); }

 private:
  enum class State { waiting, cancelled, finished };

  std::vector<std::function<void()>> end_as(State state);

  mutable std::mutex mutex_;
  State state_ = State::waiting;
  std::atomic<bool> has_progressed_ = false;
  std::vector<std::function<void()>> callbacks_;
};

// What a handler tells the HTTP server about its request's needs. This base class sets no limits. Any thread.
class RequestBudget {
 public:
  virtual ~RequestBudget() = default;

  // To be called before a large answer is computed, with about the memory that it will take. Blocks until the caller's
  // limit has room for it, or throws a 429.
  virtual void reserve_answer(uint64_t /*bytes*/, const Cancellation& /*cancellation*/) {}
  // For CPU time that another thread has spent on the request. The handler's own is charged without asking.
  virtual void charge(double /*cpu_seconds*/) {}
  // To be called before a long wait after which little work is left, so that the caller's other requests can start.
  virtual void end_turn() {}
};

struct HttpRequest {
  std::string method;
  std::string path;      // Decoded, as all of these are.
  StringMap captures;    // What each {name} of the route's pattern matched.
  StringMap parameters;  // From the query string.
  Bytes body;
  Caller caller;
  std::shared_ptr<Cancellation> cancellation = std::make_shared<Cancellation>();
  std::shared_ptr<RequestBudget> budget = std::make_shared<RequestBudget>();
  // How long ago the request reached this machine. That includes any time for which the process has hung since.
  std::function<std::chrono::nanoseconds()> age = [] { return std::chrono::nanoseconds(0); };
  // Looks whether the client still waits, which `cancellation` learns only a moment later. It blocks briefly.
  std::function<bool()> is_awaited = [] { return true; };
};

// Blocks while the client is behind, and throws if it has gone.
using BodySink = std::function<void(ByteView)>;

struct BodyPiece {
  enum class Then { more, end, failure };

  Bytes bytes;  // May be empty.
  Then then = Then::more;
};
// To be called once, from any thread, at once or later.
using PieceCallback = std::function<void(BodyPiece)>;

// The body comes from `source` or `stream` if one is set, or else from `shared_body` if that is, or else from `body`.
// If a source or a stream fails, the connection is cut, so that the client cannot take a part for the whole.
struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  Bytes body;
  StringMap headers;
  // Makes the body on a thread that it may block, which is the handler's if that had one. A slow client holds that
  // thread for as long as it takes.
  std::function<void(const BodySink&)> stream;
  std::optional<uint64_t> stream_bytes;  // The length of what `stream` or `source` makes, if it is known.
  std::shared_ptr<const Bytes> shared_body;
  // Is asked for the next piece each time the last has been sent. It must not block, and a slow client holds no thread.
  std::function<void(PieceCallback)> source;
  // The memory that `stream` or `source` keeps until the answer has been sent. It counts against the caller's limit of
  // unsent bytes, as a body does. An answer that is over that limit is replaced by a 429, unless room was reserved for
  // it.
  uint64_t held_bytes = 0;
};

// To be called once, from any thread, at once or later. If all its copies are destroyed first, the answer is a 500.
using Responder = std::function<void(HttpResponse)>;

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
  // Runs on a thread of its own, so it may block.
  std::function<HttpResponse(const HttpRequest&)> handler;
  size_t max_body_bytes = 0;  // Read only once the caller is known to have the role.
  // If set, it is used in place of `handler`. It runs on the thread that serves all connections, so it must not block.
  std::function<void(HttpRequest, Responder)> async_handler;
  // If set, it gives the headers for a refusal by the HTTP server itself. The request's caller has no role if it is
  // not known. It must not block either.
  std::function<StringMap(const HttpRequest&)> refusal_headers;
};

// The captures, if `path` fits `pattern`.
std::optional<StringMap> match_path(std::string_view pattern, std::string_view path);

// 429 and 503 carry Retry-After.
HttpResponse error_response(int status, const std::string& message);

// The answer to an exception that a handler has thrown.
HttpResponse error_response(const std::exception& error);

// Runs the blocking handler, and turns what it throws into a response.
HttpResponse respond(const Route& route, const HttpRequest& request);

}  // namespace driftwell
