#include "platform/http/http_connection.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/read_size.hpp>
#include <boost/beast/http.hpp>

#include "env/byte_price.h"
#include "platform/http/body_pipe.h"
#include "platform/http/request_target.h"
#include "platform/trust/certificates.h"

namespace driftwell {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace http_params;
using SteadyClock = std::chrono::steady_clock;

// The page turns to other servers when its own dies, so browsers may call from any origin. That gives a hostile site
// nothing: the only credential is the token, which a browser never sends by itself.
const StringMap kCrossOrigin{{"Access-Control-Allow-Origin", "*"}, {"Access-Control-Expose-Headers", "*"}};
const StringMap kPreflight{{"Access-Control-Allow-Methods", "GET, POST, DELETE"},
                           {"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                           {"Access-Control-Max-Age", "3600"}};
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";

bool is_malformed_request(const boost::system::error_code& error) {
  return error.category() == make_error_code(http::error::bad_method).category();
}

// They are not sent unasked, since some proxies take any 100 for the answer, and some libraries allow only a few. It is
// a 100 and not a 102 because Python's http.client skips no other status.
bool asks_for_signs_of_life(const http::request_header<>& header) {
  return http::token_list(header["Prefer"]).exists("progress");
}

// A proxy passes the client's wish on, although it may not be able to take them itself.
bool can_take_signs_of_life(const http::request_header<>& header) {
  constexpr std::array kHeadersOfProxies{"Via", "Forwarded", "X-Forwarded-For", "X-Real-IP"};
  return header.version() >= 11 &&
         std::ranges::none_of(kHeadersOfProxies, [&](const char* name) { return header.count(name) > 0; });
}

bool peer_has_closed(int descriptor) {
  pollfd watched{.fd = descriptor, .events = POLLRDHUP};
  return ::poll(&watched, 1, 0) > 0;
}

// The kernel takes data in even while the process hangs. It counts in ticks of up to 10 ms, and this errs on the late
// side.
SteadyClock::time_point last_arrival(int descriptor) {
  constexpr uint32_t kTickMs = 10;
  tcp_info info{};
  socklen_t size = sizeof info;
  const SteadyClock::time_point now = SteadyClock::now();
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return now - std::chrono::milliseconds(std::max(info.tcpi_last_data_recv, kTickMs) - kTickMs);
}

// Unset if the client's address pays, and empty if nobody does.
std::optional<std::string> account_of(const Caller& caller, bool asks_for_status) {
  if (caller.role == Role::anyone) return std::nullopt;
  if (caller.role == Role::key_holder) return "";
  return (caller.role == Role::administrator && asks_for_status ? "status " : "token ") + caller.name;
}

// Runs a response's stream, and charges its CPU time piece by piece.
std::function<void()> pipe_metered_stream(HttpResponse& response, const std::shared_ptr<MeteredRequest>& budget) {
  if (!response.stream) return nullptr;
  response.stream = [budget, stream = std::move(response.stream)](const BodySink& sink) {
    CpuStopwatch stopwatch;
    stream([&](ByteView bytes) {
      budget->charge_if_computing(stopwatch.lap());
      sink(bytes);
    });
  };
  return pipe_stream(response);
}

void run_async_handler(const Route& route, HttpRequest request, const Responder& responder) {
  try {
    route.async_handler(std::move(request), responder);
  } catch (const std::exception& error) {
    responder(error_response(error));
  }
}

// HTTP/1.0 has no chunks, so only a length lets its client tell a cut-off answer from a whole one. The stream is run
// once more to find it. If the second run differs, the connection is cut.
HttpResponse with_length(HttpResponse response, const Cancellation& cancellation) try {
  if (!response.stream || response.stream_bytes) return response;
  uint64_t bytes = 0;
  response.stream([&](ByteView piece) {
    if (cancellation.cancelled()) throw HttpError(503, "the client has gone");
    bytes += piece.size();
  });
  response.stream_bytes = bytes;
  return response;
} catch (const std::exception& error) {
  return error_response(error);
}

// The handler is charged for before its answer is given, and so before its caller's next request. Its stream runs here
// too, on the same thread.
void run_blocking_handler(const Route& route, HttpRequest request, bool knows_chunks,
                          const std::shared_ptr<MeteredRequest>& budget, const Responder& responder) {
  CpuStopwatch stopwatch;
  HttpResponse response = respond(route, request);
  if (!knows_chunks) response = with_length(std::move(response), *request.cancellation);
  Bytes().swap(request.body);
  budget->charge(stopwatch.lap());
  const std::function<void()> run_stream = pipe_metered_stream(response, budget);
  responder(std::move(response));
  if (run_stream) run_stream();
}

// Makes sure that a request gets exactly one answer, whatever its handler does with the responder.
class SingleAnswer {
 public:
  explicit SingleAnswer(Responder deliver) : deliver_(std::move(deliver)) {}
  SingleAnswer(const SingleAnswer&) = delete;
  ~SingleAnswer() {
    if (!given_) deliver_(error_response(500, "the request was dropped without an answer"));
  }

  void give(HttpResponse response) {
    if (!given_.exchange(true)) deliver_(std::move(response));
  }

 private:
  const Responder deliver_;
  std::atomic<bool> given_ = false;
};

}  // namespace

// One request and its answer.
struct HttpConnection::Exchange {
  Exchange() {
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(UINT64_MAX);  // The route's limit is checked against the header.
  }

  http::request_parser<http::string_body> parser;
  size_t header_bytes = 0;  // What the parser has taken of the header so far.
  size_t header_lines = 0;
  SteadyTime started;
  HttpRequest request;  // It is moved to the handler.
  const std::shared_ptr<Cancellation> cancellation = request.cancellation;
  const Route* route = nullptr;
  Authenticated sender;
  StringMap refusal_headers;
  // Handlers and streams share this one, so that a request counts for as long as any of its work goes on.
  CallerLimits::Reservation request_reservation;
  std::optional<std::string> account;           // Is set once the request has been admitted. See `payer`.
  Expense expense = Expense::ordinary;          // Of its handler's work.
  std::shared_ptr<MeteredRequest> budget;       // Null until the request has its turn.
  CallerLimits::Reservation bytes_reservation;  // First for the request's body, and then for the answer's.
  size_t body_bytes_at_deadline = 0;            // How much of the body had come when the deadline was last set.
  bool keep_alive = false;
  std::optional<SteadyTime> next_sign_of_life;  // Is set while the handler runs, if the client has asked for them.
  bool is_giving_sign_of_life = false;
  std::optional<HttpResponse> held_back;  // Until that sign has been written.

  HttpResponse response;
  http::response<http::buffer_body> message;
  http::response_serializer<http::buffer_body> serializer{message};
  BodyPiece piece;  // The source's latest. Without a source, it only says that nothing follows the body.
  ByteView unsent;  // What is left of that piece, or of the body.
  uint64_t source_bytes = 0;
};

HttpConnection::HttpConnection(HttpServices& services, asio::ip::tcp::socket socket, SSL_CTX* tls,
                               std::string address_account)
    : services_(services),
      address_account_(std::move(address_account)),
      tcp_(std::move(socket)),
      buffer_(2 * kPieceBytes),
      exchange_(std::make_unique<Exchange>()) {
  ErrorCode ignored;
  tcp_.socket().set_option(asio::ip::tcp::no_delay(true), ignored);
  ::setsockopt(tcp_.socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxKernelUnsentBytes, sizeof(int));
  if (tls != nullptr) {
    SSL_CTX_up_ref(tls);  // Asio's wrapper takes one reference over, and the stream takes another of its own.
    asio::ssl::context context(tls);
    tls_.emplace(tcp_, context);
  }
}

HttpConnection::~HttpConnection() = default;

template <class Operation>
void HttpConnection::with_stream(const Operation& operation) {
  if (tls_) {
    operation(*tls_);
  } else {
    operation(tcp_);
  }
}

template <class Action>
void HttpConnection::proceed(const Action& action) {
  if (closed()) return;
  // A step may cause another at once, whose time is part of its own.
  std::optional<CpuStopwatch> stopwatch;
  if (!std::exchange(is_proceeding_, true)) stopwatch.emplace();
  const std::optional<std::string> account = exchange_->account;  // The step may end the request, or admit it.
  const Expense expense = present_expense();
  try {
    action();
  } catch (const std::exception& failure) {
    spdlog::debug("an HTTP connection was cut: {}", failure.what());
    close();
  }
  if (!stopwatch) return;
  is_proceeding_ = false;
  if (expense == Expense::transfer && !services_.meter.run_is_computing()) return;
  services_.meter.charge(account.value_or(payer()), stopwatch->lap(), expense);
}

auto HttpConnection::then(void (HttpConnection::*method)(ErrorCode)) {
  return [self = shared_from_this(), method](ErrorCode error, size_t /*bytes*/ = 0) {
    self->proceed([&] { ((*self).*method)(error); });
  };
}

template <class Value>
std::function<void(Value)> HttpConnection::from_any_thread(void (HttpConnection::*method)(Value)) {
  return [weak = weak_from_this(), inbox = services_.inbox, method](Value value) {
    inbox->post([weak, method, value = std::move(value)]() mutable {
      if (const auto self = weak.lock()) self->proceed([&] { ((*self).*method)(std::move(value)); });
    });
  };
}

const std::string& HttpConnection::payer() const { return exchange_->account ? *exchange_->account : address_account_; }

Expense HttpConnection::present_expense() const {
  return exchange_->response.source ? Expense::transfer : Expense::ordinary;
}

void HttpConnection::charge_for_sending(uint64_t bytes) {
  if (!services_.meter.run_is_computing()) return;
  services_.meter.charge(payer(), price_of_sending(bytes), present_expense());
}

void HttpConnection::after_debt(void (HttpConnection::*method)(), bool closes_if_late) {
  if (payer().empty()) return (this->*method)();
  const auto call = [weak = weak_from_this()](void (HttpConnection::*next)()) {
    if (const auto self = weak.lock()) self->proceed([&] { ((*self).*next)(); });
  };
  ClientMeter::Waiter waiter{.start = [=] { call(method); }, .expense = present_expense()};
  if (closes_if_late) waiter.refuse = [=](double) { call(&HttpConnection::close); };
  services_.meter.enqueue(payer(), std::move(waiter));
}

void HttpConnection::start() { after_debt(&HttpConnection::shake_hands, true); }

void HttpConnection::shake_hands() {
  services_.meter.charge(payer(), kSecondsPerConnection + (tls_ ? kSecondsPerHandshake : 0));
  tcp_.expires_after(kFirstHeaderTime);
  if (tls_) {
    tls_->async_handshake(asio::ssl::stream_base::server, then(&HttpConnection::read_header));
  } else {
    read_header({});
  }
}

bool HttpConnection::serves_caller() const {
  return !closed() && exchange_->request_reservation && exchange_->sender.caller.role != Role::anyone;
}

void HttpConnection::check() {
  if (closed() || !exchange_->request_reservation) return;
  if (exchange_->sender.still_valid && !exchange_->sender.still_valid()) return close();
  // The answer is still sent, since the client may have closed only its own direction.
  if (peer_has_closed(tcp_.socket().native_handle())) exchange_->cancellation->cancel();
  const bool is_sign_due = SteadyClock::now() >= exchange_->next_sign_of_life.value_or(SteadyTime::max());
  if (stage_ == Stage::handling && is_sign_due && exchange_->cancellation->take_progress())
    proceed([this] { give_sign_of_life(); });
}

// The future becomes ready when the posted work is destroyed, whether or not it has run.
void HttpConnection::describe_client(HttpRequest& request) {
  request.age = [arrived = last_arrival(tcp_.socket().native_handle())] { return SteadyClock::now() - arrived; };
  request.is_awaited = [weak = weak_from_this(), inbox = services_.inbox, cancellation = exchange_->cancellation] {
    auto checked = std::make_shared<std::promise<void>>();
    const std::future<void> done = checked->get_future();
    inbox->post([weak, checked = std::move(checked)] {
      if (const auto self = weak.lock()) self->check();
    });
    while (!cancellation->cancelled() && done.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    }
    return !cancellation->cancelled();
  };
}

// Operations under way still point into the exchange, so it stays until the connection is destroyed.
void HttpConnection::close() {
  stage_ = Stage::closed;
  tcp_.close();
  exchange_->cancellation->cancel();
  exchange_->response.source = nullptr;
  exchange_->held_back.reset();
  exchange_->request_reservation = nullptr;
  exchange_->bytes_reservation = nullptr;
  exchange_->budget = nullptr;  // A handler that is still running has its own copy, and so keeps the turn.
  exchange_->request.budget = nullptr;
}

// ---- Receiving ----

// Beast's own reading would run the parser outside `proceed`, where nothing catches what it throws.
void HttpConnection::receive(void (HttpConnection::*method)(ErrorCode)) {
  const auto room = buffer_.prepare(boost::beast::read_size_or_throw(buffer_, kSmallBodyBytes));
  with_stream([&](auto& stream) {
    stream.async_read_some(room, [self = shared_from_this(), next = then(method)](ErrorCode error, size_t bytes) {
      self->buffer_.commit(bytes);
      next(error);
    });
  });
}

// Beast's limit holds only for each piece of a header, so the whole is counted here.
HttpConnection::ErrorCode HttpConnection::parse_received() {
  Exchange& exchange = *exchange_;
  if (buffer_.size() == 0) return {};
  const bool is_header = !exchange.parser.is_header_done();
  ErrorCode error;
  const ByteView taken(static_cast<const char*>(buffer_.data().data()), exchange.parser.put(buffer_.data(), error));
  if (is_header) {
    exchange.header_bytes += taken.size();
    exchange.header_lines += std::count(taken.begin(), taken.end(), '\n');
  }
  buffer_.consume(taken.size());
  if (exchange.header_bytes > kMaxHeaderBytes || exchange.header_lines > kMaxHeaderLines) {
    return http::error::header_limit;
  }
  return error == http::error::need_more ? ErrorCode() : error;
}

// ---- The request's header ----

void HttpConnection::read_header(ErrorCode error) {
  if (error) return close();
  error = parse_received();
  if (error || exchange_->parser.is_header_done()) return on_header(error);
  receive(&HttpConnection::read_header);
}

void HttpConnection::on_header(ErrorCode error) {
  DW_CHECK(stage_ == Stage::idle);
  exchange_->started = SteadyClock::now();
  if (error == http::error::header_limit) {
    find_route_of_unread_header();
    note_refusal_headers();
    return send(
        as_refusal(error_response(431, "the URL and headers are too long; send a long list of IDs as a POST body")));
  }
  if (is_malformed_request(error)) return send(error_response(400, "not an HTTP request: " + error.message()));
  if (error) return close();

  const auto& header = exchange_->parser.get();
  if (header.method() == http::verb::options && header.count(http::field::origin) > 0) {
    return send({.headers = kPreflight});
  }
  std::optional<HttpResponse> refusal;
  try {
    admit();
  } catch (const HttpError& reason) {
    refusal = error_response(reason);
  }
  note_refusal_headers();
  if (refusal) return send(as_refusal(std::move(*refusal)));
  wait_for_turn();
}

void HttpConnection::note_refusal_headers() {
  if (const Route* route = exchange_->route; route && route->refusal_headers) {
    exchange_->request.caller = exchange_->sender.caller;
    exchange_->refusal_headers = route->refusal_headers(exchange_->request);
  }
}

// The parser has taken the first line only if that was whole.
void HttpConnection::find_route_of_unread_header() try {
  std::string target(exchange_->parser.get().target());
  if (target.empty()) {
    const ByteView line(static_cast<const char*>(buffer_.data().data()), buffer_.size());
    target = line.substr(line.find(' ') + 1);
  }
  exchange_->request = parse_target(target.substr(0, target.find_first_of("? ")));
  match_route();
} catch (const HttpError&) {
  exchange_->route = nullptr;
}

// Throws HttpError if the request is refused on its header alone.
void HttpConnection::admit() {
  Exchange& exchange = *exchange_;
  exchange.request = parse_target(std::string(exchange.parser.get().target()));
  exchange.request.method = std::string(exchange.parser.get().method_string());
  exchange.request.cancellation = exchange.cancellation;
  describe_client(exchange.request);
  find_route();
  authenticate(exchange.route->role);
  if (exchange.sender.caller.role == Role::anyone) exchange.sender.caller.name = address_account_;
  exchange.request.caller = exchange.sender.caller;
  // Every limit on a body is applied before it is read, which takes its length.
  if (exchange.parser.get().count(http::field::transfer_encoding) > 0) {
    throw HttpError(411, "send the body with a Content-Length, and without a Transfer-Encoding");
  }
  // wget goes on after a broken connection by skipping what it has, and would join two different answers.
  const auto range = exchange.parser.get()[http::field::range];
  if (!range.empty() && range != "bytes=0-" && exchange.route->role != Role::anyone &&
      !services_.config.unchanging_routes.contains(exchange.route->pattern)) {
    throw HttpError(400, "an answer cannot be continued, since the next one may differ; ask again without a Range");
  }
  exchange.request_reservation = services_.limits->reserve_request(exchange.sender.caller);
  if (exchange.parser.content_length().value_or(0) > exchange.route->max_body_bytes) {
    throw HttpError(413, "the body may have at most {} bytes", exchange.route->max_body_bytes);
  }
  if (services_.config.is_search && services_.config.is_search(exchange.request)) exchange.expense = Expense::search;
  exchange.account =
      account_of(exchange.sender.caller, services_.config.status_routes.contains(exchange.route->pattern));
}

bool HttpConnection::match_route() {
  HttpRequest& request = exchange_->request;
  const std::string method = request.method == "HEAD" ? "GET" : request.method;
  for (const Route& route : services_.routes) {
    auto captures = match_path(route.pattern, request.path);
    if (!captures) continue;
    request.captures = std::move(*captures);
    exchange_->route = &route;
    if (route.method == method) return true;
  }
  return false;
}

void HttpConnection::find_route() {
  if (match_route()) return;
  if (exchange_->request.path.starts_with("/v1")) authenticate(Role::researcher);
  if (exchange_->route != nullptr) throw HttpError(405, "use {} for this path", exchange_->route->method);
  throw HttpError(404, "there is no such path; /v1/openapi.json lists them");
}

void HttpConnection::authenticate(Role needed) {
  if (needed == Role::anyone) return;
  const auto& header = exchange_->parser.get();
  const RequestHead head{.method = std::string(header.method_string()),
                         .target = std::string(header.target()),
                         .authorization = std::string(header[http::field::authorization]),
                         .server_key = tls_ ? hash_of_key_in(SSL_get_certificate(tls_->native_handle())) : ""};
  if (head.authorization.empty()) throw HttpError(401, "send a token, as 'Authorization: Bearer TOKEN'");
  exchange_->sender = services_.config.authenticate(head);
  if (exchange_->sender.refusal) std::rethrow_exception(exchange_->sender.refusal);
  const Caller& caller = exchange_->sender.caller;
  const bool lacks_signature = needed == Role::submitter && head.method == "POST" && caller.signature.empty();
  if (caller.role >= needed && !lacks_signature) return;
  if (caller.role == Role::submitter) throw HttpError(403, "this needs an operator's key, and not a submitter's");
  if (needed == Role::administrator) throw HttpError(403, "this needs an operator's token");
  throw HttpError(403, "this must be signed with an operator's key: name the pool's folder, or set DRIFTWELL_KEY");
}

// ---- The request's turn ----

// The body is not read before, so a request that waits takes next to no memory.
void HttpConnection::wait_for_turn() {
  stage_ = Stage::waiting_for_turn;
  const auto start = [&services = services_, weak = weak_from_this(), caller = exchange_->sender.caller,
                      account = payer(), expense = exchange_->expense] {
    auto budget =
        std::make_shared<MeteredRequest>(services.meter, services.inbox, services.limits, caller, account, expense);
    if (const auto self = weak.lock()) self->proceed([&] { self->take_turn(std::move(budget)); });
  };
  if (payer().empty()) return start();
  const auto refuse = [weak = weak_from_this()](double debt_seconds) {
    if (const auto self = weak.lock()) self->proceed([&] { self->refuse_turn(debt_seconds); });
  };
  services_.meter.enqueue(payer(),
                          {.needs_turn = true, .start = start, .refuse = refuse, .expense = exchange_->expense});
}

void HttpConnection::take_turn(std::shared_ptr<MeteredRequest> budget) {
  DW_CHECK(stage_ == Stage::waiting_for_turn);
  Exchange& exchange = *exchange_;
  if (const std::chrono::duration<double> waited = SteadyClock::now() - exchange.started; waited > kCheckEvery)
    spdlog::debug("Slow query: it waited {:.3f} s for its client's turn", waited.count());
  exchange.budget = std::move(budget);
  exchange.request.budget = exchange.budget;
  const uint64_t body_bytes = exchange.parser.content_length().value_or(0);
  try {
    exchange.bytes_reservation = services_.limits->reserve_body(exchange.sender.caller, body_bytes);
  } catch (const HttpError& refusal) {
    return send(as_refusal(error_response(refusal)));
  }
  const size_t header_bytes = exchange.parser.get().target().size();
  services_.meter.charge(payer(), kSecondsPerRequest + price_of_sending(header_bytes + body_bytes));
  begin_body();
}

void HttpConnection::refuse_turn(double debt_seconds) {
  HttpResponse response = error_response(429, "this client is over its share of this server; send fewer requests");
  response.headers["Retry-After"] = std::to_string(1 + static_cast<uint64_t>(debt_seconds));
  send(as_refusal(std::move(response)));
}

// ---- The request's body ----

void HttpConnection::begin_body() {
  if (exchange_->parser.is_done()) return handle();
  stage_ = Stage::reading_body;
  tcp_.expires_after(kPieceTime);
  if (exchange_->bytes_reservation) buffer_.reserve(kSmallBodyBytes);  // A read takes as much as the buffer holds.
  if (!boost::beast::iequals(exchange_->parser.get()[http::field::expect], "100-continue")) return read_body({});
  with_stream([&](auto& stream) {
    asio::async_write(stream, asio::buffer(kContinue.data(), kContinue.size()), then(&HttpConnection::read_body));
  });
}

void HttpConnection::read_body(ErrorCode error) {
  DW_CHECK(stage_ == Stage::reading_body);
  Exchange& exchange = *exchange_;
  if (!error) error = parse_received();
  if (error) return send(as_refusal(error_response(400, "the body did not arrive whole: " + error.message())));
  if (exchange.parser.is_done()) return handle();

  const size_t received = exchange.parser.get().body().size();
  if (received >= exchange.body_bytes_at_deadline + kPieceBytes) {
    exchange.body_bytes_at_deadline = received;
    tcp_.expires_after(kPieceTime);
  }
  receive(&HttpConnection::read_body);
}

// ---- The handler ----

void HttpConnection::handle() {
  Exchange& exchange = *exchange_;
  stage_ = Stage::handling;
  exchange.keep_alive = exchange.parser.keep_alive();
  exchange.request.body = std::move(exchange.parser.get().body());
  if (asks_for_signs_of_life(exchange.parser.get()) && can_take_signs_of_life(exchange.parser.get()))
    exchange.next_sign_of_life = exchange.started + kSignOfLifeEvery;
  const Route& route = *exchange.route;
  if (route.async_handler && !exchange.sender.covers_body) {
    return run_async_handler(route, std::move(exchange.request), make_responder());
  }
  const Caller& caller = exchange.sender.caller;
  if (caller.role < Role::administrator && !jobs_of_caller().has_room_for(caller.name)) {
    return send(
        as_refusal(error_response(429, "this server has no more threads for this client; wait, or ask another")));
  }
  start_job([&route, request = std::move(exchange.request), covers_body = exchange.sender.covers_body,
             knows_chunks = exchange.parser.get().version() >= 11, budget = exchange.budget,
             responder = make_responder()]() mutable {
    if (covers_body && !covers_body(request.body)) {
      return responder(error_response(401, "the body is not the one that was signed"));
    }
    if (route.async_handler) return run_async_handler(route, std::move(request), responder);
    run_blocking_handler(route, std::move(request), knows_chunks, budget, responder);
  });
}

Responder HttpConnection::make_responder() {
  const auto answer = std::make_shared<SingleAnswer>(from_any_thread(&HttpConnection::send));
  return [answer](HttpResponse response) { answer->give(std::move(response)); };
}

BlockingJobs& HttpConnection::jobs_of_caller() {
  const bool has_priority =
      exchange_->sender.caller.role >= Role::researcher && services_.meter.is_lightly_used(payer(), exchange_->expense);
  return has_priority ? services_.ordinary_jobs : services_.low_priority_jobs;
}

void HttpConnection::start_job(std::function<void()> job) {
  try {
    jobs_of_caller().start(exchange_->sender.caller.name,
                           [job = std::move(job), reservation = exchange_->request_reservation] { job(); });
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread for a request: {}", error.what());
    close();
  }
}

void HttpConnection::give_sign_of_life() {
  exchange_->next_sign_of_life.reset();
  exchange_->is_giving_sign_of_life = true;
  tcp_.expires_after(kPieceTime);
  with_stream([&](auto& stream) {
    asio::async_write(stream, asio::buffer(kContinue.data(), kContinue.size()),
                      then(&HttpConnection::end_sign_of_life));
  });
}

void HttpConnection::end_sign_of_life(ErrorCode error) {
  if (error) return close();
  exchange_->is_giving_sign_of_life = false;
  exchange_->next_sign_of_life = SteadyClock::now() + kSignOfLifeEvery;
  if (exchange_->held_back) send(*std::exchange(exchange_->held_back, std::nullopt));
}

// ---- The answer ----

HttpResponse HttpConnection::as_refusal(HttpResponse response) const {
  response.headers.insert(exchange_->refusal_headers.begin(), exchange_->refusal_headers.end());
  return response;
}

void HttpConnection::send(HttpResponse response) {
  DW_CHECK(stage_ < Stage::sending);
  if (exchange_->is_giving_sign_of_life) {
    exchange_->held_back = std::move(response);
    return;
  }
  stage_ = Stage::sending;
  try {
    prepare(std::move(response));
  } catch (const HttpError& refusal) {
    prepare(as_refusal(error_response(refusal)));
  }
  if (closed()) return;

  Exchange& exchange = *exchange_;
  const bool only_header = exchange.parser.get().method() == http::verb::head;
  if (!only_header) charge_for_sending(exchange.unsent.size());
  if (exchange.budget) exchange.budget->end_turn();
  if (!only_header && !exchange.response.source) return send_piece();  // The header goes with the first piece.
  tcp_.expires_after(kPieceTime);
  with_stream([&](auto& stream) {
    http::async_write_header(stream, exchange.serializer,
                             then(only_header ? &HttpConnection::finish : &HttpConnection::next_piece));
  });
}

// Makes the response the exchange's own, and fills in the header. Throws HttpError if it must not be sent.
void HttpConnection::prepare(HttpResponse response) {
  Exchange& exchange = *exchange_;
  const std::function<void()> run_stream = pipe_metered_stream(response, exchange.budget);
  const bool chunked = response.source && !response.stream_bytes;
  if (chunked && exchange.parser.get().version() < 11) {
    throw HttpError(505, "use HTTP/1.1, in which a cut-off answer can be told from a whole");
  }
  const size_t body_bytes = response.shared_body ? response.shared_body->size() : response.body.size();
  exchange.bytes_reservation = nullptr;
  if (exchange.budget) {
    exchange.bytes_reservation =
        exchange.budget->count_answer(response.status / 100 == 2 ? body_bytes + response.held_bytes : 0);
  }

  auto& message = exchange.message;
  message.result(response.status);
  message.set(http::field::content_type, response.content_type);
  for (const auto& [name, value] : response.headers) message.set(name, value);
  for (const auto& [name, value] : kCrossOrigin) message.set(name, value);
  if (asks_for_signs_of_life(exchange.parser.get()) && !can_take_signs_of_life(exchange.parser.get()))
    message.set("Driftwell-Progress", "none");  // So the client does not take a long silence for a hang.
  message.keep_alive(exchange.keep_alive);
  if (chunked) {
    message.chunked(true);
  } else {
    message.content_length(response.source ? response.stream_bytes.value_or(0) : body_bytes);
  }

  exchange.response = std::move(response);
  if (!exchange.response.source) {
    exchange.unsent = exchange.response.shared_body ? *exchange.response.shared_body : exchange.response.body;
    exchange.piece.then = BodyPiece::Then::end;
  }
  if (run_stream) start_job(run_stream);
}

void HttpConnection::next_piece(ErrorCode error) {
  DW_CHECK(stage_ == Stage::sending);
  Exchange& exchange = *exchange_;
  if (error && error != http::error::need_buffer) return close();
  if (exchange.serializer.is_done()) return finish({});
  if (!exchange.unsent.empty()) return send_piece();
  after_debt(&HttpConnection::await_next_piece, false);
}

void HttpConnection::await_next_piece() {
  if (exchange_->source_bytes < kBytesOfAShortAnswer) return ask_source();
  services_.meter.give_way_to_late_step([weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->proceed([&] { self->ask_source(); });
  });
}

void HttpConnection::ask_source() { exchange_->response.source(from_any_thread(&HttpConnection::take_piece)); }

void HttpConnection::take_piece(BodyPiece piece) {
  DW_CHECK(stage_ == Stage::sending && exchange_->unsent.empty());
  Exchange& exchange = *exchange_;
  if (piece.then == BodyPiece::Then::failure) return close();
  exchange.source_bytes += piece.bytes.size();
  charge_for_sending(piece.bytes.size());
  if (const std::optional<uint64_t> promised = exchange.response.stream_bytes) {
    const bool ends_early = piece.then == BodyPiece::Then::end && exchange.source_bytes < *promised;
    if (ends_early || exchange.source_bytes > *promised) return close();
  }
  exchange.piece = std::move(piece);
  exchange.unsent = exchange.piece.bytes;
  send_piece();
}

void HttpConnection::send_piece() {
  Exchange& exchange = *exchange_;
  const ByteView part = exchange.unsent.substr(0, kPieceBytes);
  exchange.unsent.remove_prefix(part.size());
  services_.meter.count_sent(part.size());
  auto& body = exchange.message.body();
  body.data = part.empty() ? nullptr : const_cast<char*>(part.data());  // Beast only reads it.
  body.size = part.size();
  body.more = !exchange.unsent.empty() || exchange.piece.then == BodyPiece::Then::more;
  tcp_.expires_after(kPieceTime);
  with_stream([&](auto& stream) { http::async_write(stream, exchange.serializer, then(&HttpConnection::next_piece)); });
}

void HttpConnection::finish(ErrorCode error) {
  if (error) return close();
  const std::unique_ptr<Exchange> done = std::exchange(exchange_, std::make_unique<Exchange>());
  done->cancellation->finish();
  if (services_.config.on_answer) {
    const std::chrono::duration<double> taken = SteadyClock::now() - done->started;
    services_.config.on_answer(done->route ? done->route->pattern : "", done->response.status, taken.count());
  }
  buffer_.shrink_to_fit();

  if (done->keep_alive) {
    stage_ = Stage::idle;
    idle_since_ = SteadyClock::now();
    tcp_.expires_after(kNextHeaderTime);
    return read_header({});
  }
  stage_ = Stage::closing;
  tcp_.expires_after(kLingerTime);
  if (tls_) return tls_->async_shutdown(then(&HttpConnection::linger));
  linger({});
}

// ---- Closing ----

// An error here is no reason to stop: the TLS shutdown fails whenever the client is still sending a refused body.
void HttpConnection::linger(ErrorCode error) {
  tcp_.socket().shutdown(asio::ip::tcp::socket::shutdown_send, error);
  discard(error);
}

void HttpConnection::discard(ErrorCode error) {
  constexpr size_t kDiscardBytes = 16 << 10;
  if (error) return close();
  buffer_.clear();
  tcp_.async_read_some(buffer_.prepare(kDiscardBytes), then(&HttpConnection::discard));
}

}  // namespace driftwell
