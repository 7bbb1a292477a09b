#include "platform/http/http_session.h"

#include <spdlog/spdlog.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "env/runtime.h"
#include "platform/http/request_target.h"

namespace driftwell {
namespace {

namespace http = boost::beast::http;
using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;
using Parser = http::request_parser<http::string_body>;

constexpr auto kFirstHeaderTime = 10s;  // Includes the TLS handshake.
constexpr auto kNextHeaderTime = 30s;   // How long a connection that has shown a token is kept for reuse.
constexpr auto kPieceTime = 30s;        // For each piece of a body, either way.
constexpr size_t kPieceBytes = 256 << 10;
constexpr uint32_t kMaxHeaderBytes = 60 << 10;  // Room for a few thousand IDs in the URL.
constexpr auto kReauthoriseEvery = 1s;

// The page turns to other servers when its own dies, so browsers may call from any origin. That gives a hostile site
// nothing: the only credential is the token, which a browser never sends by itself.
const StringMap kCrossOrigin{{"Access-Control-Allow-Origin", "*"}, {"Access-Control-Expose-Headers", "*"}};
const StringMap kPreflight{{"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                           {"Access-Control-Max-Age", "3600"}};

class Session {
 public:
  Session(HttpSocket& socket, const HttpServerConfig& config, const std::vector<Route>& routes,
          std::atomic<bool>& serving)
      : socket_(socket), config_(config), routes_(routes), serving_(serving) {}

  // Returns whether the connection can take another request.
  bool exchange() {
    Parser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(UINT64_MAX);  // Set once the route is known.
    route_ = nullptr;
    reusable_ = false;
    HttpSocket::ErrorCode error;
    http::read_header(socket_, buffer_, parser, error);
    if (error) {
      refuse_malformed(error);
      return false;
    }

    const auto start = SteadyClock::now();
    HttpResponse response = answer(parser);
    write(response, parser.get());
    serving_ = false;
    if (config_.on_answer) {
      config_.on_answer(route_ ? route_->pattern : "", response.status,
                        seconds(std::chrono::duration_cast<Duration>(SteadyClock::now() - start)));
    }
    return reusable_;
  }

 private:
  void refuse_malformed(const HttpSocket::ErrorCode& error) {
    if (error == http::error::end_of_stream || error == http::error::partial_message) return;
    if (error == http::error::header_limit) {
      write(error_response(431, "the URL and headers are too long; send a long list of IDs as a POST body"), {});
    } else if (error.category() == make_error_code(http::error::bad_method).category()) {
      write(error_response(400, "not an HTTP request: " + error.message()), {});
    }
  }

  HttpResponse answer(Parser& parser) {
    if (parser.get().method() == http::verb::options && parser.get().count(http::field::origin) > 0) {
      return {.headers = kPreflight};
    }
    try {
      HttpRequest request = parse_target(std::string(parser.get().target()));
      request.method = std::string(parser.get().method_string());
      token_ = bearer_token(parser.get());
      route_ = &find_route(request);
      request.caller = authorise(route_->role);
      serving_ = route_->role != Role::anyone;
      request.body = read_body(parser);
      reusable_ = parser.keep_alive();
      return respond(*route_, request);
    } catch (const HttpError& error) {
      return error_response(error.status, error.what());
    }
  }

  static std::string bearer_token(const Parser::value_type& message) {
    constexpr std::string_view kScheme = "Bearer ";
    const auto value = message[http::field::authorization];
    if (!boost::beast::iequals(value.substr(0, kScheme.size()), kScheme.data())) return "";
    return std::string(value.substr(kScheme.size()));
  }

  Caller authorise(Role needed) const {
    if (needed == Role::anyone) return {};
    if (token_.empty()) throw HttpError(401, "send a token, as 'Authorization: Bearer TOKEN'");
    const std::optional<Caller> caller = config_.authorise(token_);
    if (!caller) throw HttpError(401, "the token is wrong, or has been revoked");
    if (caller->role < needed) throw HttpError(403, "this needs an operator's token");
    return *caller;
  }

  const Route& find_route(HttpRequest& request) const {
    const std::string method = request.method == "HEAD" ? "GET" : request.method;
    const Route* other = nullptr;
    for (const Route& route : routes_) {
      auto captures = match_path(route.pattern, request.path);
      if (!captures) continue;
      other = &route;
      if (route.method != method) continue;
      request.captures = std::move(*captures);
      return route;
    }
    if (request.path.starts_with("/v1")) authorise(Role::researcher);
    if (other != nullptr) throw HttpError(405, "use {} for this path", other->method);
    throw HttpError(404, "there is no such path; /v1/openapi.json lists them");
  }

  Bytes read_body(Parser& parser) {
    if (parser.is_done()) return {};
    const HttpError too_large(413, "the body may have at most {} bytes", route_->max_body_bytes);
    if (parser.content_length().value_or(0) > route_->max_body_bytes) throw too_large;
    parser.body_limit(route_->max_body_bytes);
    socket_.allow(kPieceTime);
    if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      http::write(socket_, http::response<http::empty_body>(http::status::continue_, parser.get().version()));
    }
    buffer_.reserve(kPieceBytes);
    for (size_t piece = 0; !parser.is_done();) {
      HttpSocket::ErrorCode error;
      piece += http::read_some(socket_, buffer_, parser, error);
      if (error == http::error::body_limit) throw too_large;
      if (error) throw HttpError(400, "the body did not arrive whole: {}", error.message());
      if (piece >= kPieceBytes) {
        socket_.allow(kPieceTime);
        piece = 0;
      }
    }
    return std::move(parser.get().body());
  }

  void write(const HttpResponse& response, const Parser::value_type& request) {
    const bool chunked = response.stream && !response.stream_bytes;
    if (chunked && request.version() < 11) {
      return write(error_response(505, "use HTTP/1.1, in which a cut-off answer can be told from a whole"), request);
    }
    http::response<http::empty_body> header;
    header.result(response.status);
    header.set(http::field::content_type, response.content_type);
    for (const auto& [name, value] : response.headers) header.set(name, value);
    for (const auto& [name, value] : kCrossOrigin) header.set(name, value);
    header.keep_alive(reusable_);
    if (chunked) {
      header.chunked(true);
    } else {
      header.content_length(response.stream_bytes.value_or(response.body.size()));
    }
    socket_.allow(kPieceTime);
    http::response_serializer<http::empty_body> serializer(header);
    http::write_header(socket_, serializer);
    if (request.method() == http::verb::head) return;

    authorised_at_ = SteadyClock::now();
    if (!response.stream) return write_body(response.body, false);
    response.stream([&](ByteView bytes) { write_body(bytes, chunked); });
    socket_.allow(kPieceTime);
    if (chunked) boost::asio::write(socket_, http::make_chunk_last());
  }

  void write_body(ByteView bytes, bool chunked) {
    while (!bytes.empty()) {
      if (route_ != nullptr && SteadyClock::now() > authorised_at_ + kReauthoriseEvery) {
        authorise(route_->role);
        authorised_at_ = SteadyClock::now();
      }
      const auto piece = boost::asio::buffer(bytes.data(), std::min(bytes.size(), kPieceBytes));
      socket_.allow(kPieceTime);
      if (chunked) {
        boost::asio::write(socket_, http::make_chunk(piece));
      } else {
        boost::asio::write(socket_, piece);
      }
      bytes.remove_prefix(piece.size());
    }
  }

  HttpSocket& socket_;
  const HttpServerConfig& config_;
  const std::vector<Route>& routes_;
  std::atomic<bool>& serving_;
  boost::beast::flat_buffer buffer_{2 * kPieceBytes};

  // Of the current request.
  const Route* route_ = nullptr;
  std::string token_;
  SteadyClock::time_point authorised_at_;
  bool reusable_ = false;
};

}  // namespace

void run_http_session(HttpSocket& socket, const HttpServerConfig& config, const std::vector<Route>& routes,
                      std::atomic<bool>& serving) {
  try {
    socket.allow(kFirstHeaderTime);
    if (config.tls) {
      const std::shared_ptr<SSL_CTX> context = config.tls();
      if (!context) return;
      socket.accept_tls(*context);
    }
    for (Session session(socket, config, routes, serving); session.exchange();) socket.allow(kNextHeaderTime);
    socket.linger();
  } catch (const std::exception& error) {
    spdlog::debug("an HTTP connection was cut: {}", error.what());
  }
}

}  // namespace driftwell
