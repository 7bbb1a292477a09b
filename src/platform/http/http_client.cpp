#include "platform/http/http_client.h"

#include <openssl/ssl.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <charconv>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "platform/http/http_socket.h"

namespace driftwell {
namespace {

namespace http = boost::beast::http;

constexpr size_t kPieceBytes = 256 << 10;

std::shared_ptr<SSL_CTX> load_default_trust() {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_default_verify_paths(context.get());
  const char* file = std::getenv("DRIFTWELL_CA");
  if (file != nullptr && SSL_CTX_load_verify_file(context.get(), file) != 1) {
    throw InputError("DRIFTWELL_CA names {}, which holds no certificate", file);
  }
  return context;
}

// Loading the system's authorities takes far longer than a request.
SSL_CTX& default_trust() {
  static const std::shared_ptr<SSL_CTX> context = load_default_trust();
  return *context;
}

// Errors are left for the reading to find: a server that refuses a body answers without taking it.
void send_body(HttpSocket& socket, ByteView body, std::chrono::milliseconds timeout) {
  for (HttpSocket::ErrorCode error; !body.empty() && !error;) {
    socket.allow(timeout);
    body.remove_prefix(boost::asio::write(socket, boost::asio::buffer(body, kPieceBytes), error));
  }
}

HttpResponse read_response(HttpSocket& socket, const BodySink& sink, std::chrono::milliseconds timeout) {
  boost::beast::flat_buffer buffer;
  buffer.reserve(kPieceBytes);
  http::response_parser<http::buffer_body> parser;
  parser.body_limit(UINT64_MAX);
  socket.allow(timeout);
  http::read_header(socket, buffer, parser);

  HttpResponse response{.status = static_cast<int>(parser.get().result_int()),
                        .content_type = parser.get()[http::field::content_type]};
  for (const auto& field : parser.get()) {
    response.headers[boost::algorithm::to_lower_copy(std::string(field.name_string()))] = field.value();
  }
  Bytes piece(kPieceBytes, '\0');
  while (!parser.is_done()) {
    parser.get().body().data = piece.data();
    parser.get().body().size = piece.size();
    socket.allow(timeout);
    HttpSocket::ErrorCode error;
    http::read(socket, buffer, parser, error);
    if (error && error != http::error::need_buffer) throw boost::system::system_error(error);
    const ByteView got(piece.data(), piece.size() - parser.get().body().size);
    if (sink && response.status == 200) {
      sink(got);
    } else {
      response.body += got;
    }
  }
  return response;
}

}  // namespace

HttpClient::HttpClient(HttpClientConfig config) : config_(std::move(config)) {
  const auto url = boost::urls::parse_uri(config_.url);
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->host_address().empty()) {
    throw InputError("'{}' is not a URL of the form http://host:port or https://host:port", config_.url);
  }
  secure_ = url->scheme() == "https";
  host_ = url->host_address();
  port_ = secure_ ? "443" : "80";
  if (url->has_port()) port_ = url->port();
  uint16_t number = 0;
  if (std::from_chars(port_.data(), port_.data() + port_.size(), number).ec != std::errc()) {
    throw InputError("'{}' has no valid port", config_.url);
  }
}

HttpResponse HttpClient::request(const std::string& method, const std::string& target, ByteView body,
                                 const BodySink& sink) const {
  http::request<http::empty_body> header;
  header.method_string(method);
  header.target(target);
  header.set(http::field::host, host_);
  if (!config_.token.empty()) header.set(http::field::authorization, "Bearer " + config_.token);
  if (method != "GET") header.content_length(body.size());
  header.keep_alive(false);
  try {
    const auto socket = HttpSocket::connect(host_, port_, config_.connect_timeout.value_or(config_.timeout));
    socket->allow(config_.timeout);
    if (secure_) socket->connect_tls(config_.tls ? *config_.tls : default_trust(), host_, !config_.tls);
    http::request_serializer<http::empty_body> serializer(header);
    http::write_header(*socket, serializer);
    send_body(*socket, body, config_.timeout);
    return read_response(*socket, sink, config_.timeout);
  } catch (const boost::system::system_error& error) {
    throw ConnectionError("no whole answer from {}: {}", config_.url, error.code().message());
  }
}

HttpResponse expect_success(HttpResponse response) {
  if (response.status / 100 == 2) return response;
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  const bool explained = body.is_object() && body.contains("error") && body["error"].is_string();
  throw HttpError(response.status, "{} (HTTP {})", explained ? body["error"].get<std::string>() : "refused",
                  response.status);
}

std::string http_target(const std::string& path, const StringMap& parameters) {
  const auto escape = [](const std::string& text) { return boost::urls::encode(text, boost::urls::unreserved_chars); };
  std::string target = path;
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    target += std::exchange(separator, '&') + escape(name) + '=' + escape(value);
  }
  return target;
}

}  // namespace driftwell
