// The server's side of one HTTP connection. It reads a request, authenticates it, runs its route's handler and sends
// the answer, and then either waits for the next request or closes.
//
//   idle -> waiting_for_turn -> reading_body -> handling -> sending -> idle, or closing
//
// A refused request goes straight to `sending`, and any stage may end in `closed`. Only the server's thread uses a
// connection. Other threads reach it through the inbox, and hold only weak pointers to it.
#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>

#include "platform/http/http_server.h"
#include "platform/http/metered_request.h"

namespace driftwell {

// What the connections of one server share.
struct HttpServices {
  const HttpServerConfig config;
  const std::vector<Route> routes;
  const std::shared_ptr<CallerLimits> limits;
  const std::shared_ptr<HttpInbox> inbox;
  RunningMeter meter;
  BlockingJobs ordinary_jobs{config.limits.threads / 2};
  BlockingJobs low_priority_jobs{config.limits.threads / 2, http_params::kRequestNiceness};
};

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  using SteadyTime = std::chrono::steady_clock::time_point;

  // `tls` is null for plain HTTP. `address_account` pays for whatever is done without a valid token.
  HttpConnection(HttpServices& services, boost::asio::ip::tcp::socket socket, SSL_CTX* tls,
                 std::string address_account);
  ~HttpConnection();

  void start();
  // Cancels the request in progress if its client has gone, and closes if its credential has been revoked. Otherwise
  // gives a sign of life, if one is due.
  void check();
  void close();

  bool closed() const { return stage_ == Stage::closed; }
  // Whether an authenticated request is in progress, which the limits of its caller count.
  bool serves_caller() const;
  // When it last began to wait for a request.
  SteadyTime idle_since() const { return idle_since_; }
  const std::string& address_account() const { return address_account_; }

 private:
  enum class Stage { idle, waiting_for_turn, reading_body, handling, sending, closing, closed };
  using ErrorCode = boost::system::error_code;
  struct Exchange;

  // Calls `operation` with the TLS stream if there is one, and with the TCP stream if not.
  template <class Operation>
  void with_stream(const Operation& operation);
  // Runs `action` unless the connection has been closed, and closes it if the action throws.
  template <class Action>
  void proceed(const Action& action);
  // These make callbacks that proceed with `method`: one for an operation on the stream, and one for another thread.
  auto then(void (HttpConnection::*method)(ErrorCode));
  template <class Value>
  std::function<void(Value)> from_any_thread(void (HttpConnection::*method)(Value));

  // The account that pays for the present work. It is empty for an operator's.
  const std::string& payer() const;
  // The bucket that pays for it.
  Expense present_expense() const;
  // Bytes are free while the step waits for other servers, so that downloads can use that time.
  void charge_for_sending(uint64_t bytes);
  // Proceeds with `method` once the payer is out of debt.
  void after_debt(void (HttpConnection::*method)(), bool closes_if_late);

  // Reads what comes next into the buffer, and proceeds with `method`.
  void receive(void (HttpConnection::*method)(ErrorCode));
  // Gives the buffer to the parser. It is no error if the parser needs more.
  ErrorCode parse_received();

  void shake_hands();
  void read_header(ErrorCode error);
  void on_header(ErrorCode error);
  void admit();
  void describe_client(HttpRequest& request);
  bool match_route();  // If no route takes the method, it returns false and chooses any that has the path.
  void find_route();
  void find_route_of_unread_header();
  void note_refusal_headers();
  void authenticate(Role needed);

  void wait_for_turn();
  void take_turn(std::shared_ptr<MeteredRequest> budget);
  void refuse_turn(double debt_seconds);

  void begin_body();
  void read_body(ErrorCode error);

  void handle();
  Responder make_responder();
  BlockingJobs& jobs_of_caller();
  void start_job(std::function<void()> job);
  void give_sign_of_life();
  void end_sign_of_life(ErrorCode error);

  HttpResponse as_refusal(HttpResponse response) const;  // Adds the route's headers for a refusal.
  void send(HttpResponse response);
  void prepare(HttpResponse response);
  void next_piece(ErrorCode error);
  void await_next_piece();
  void ask_source();
  void take_piece(BodyPiece piece);
  void send_piece();
  void finish(ErrorCode error);

  void linger(ErrorCode error);
  void discard(ErrorCode error);

  HttpServices& services_;
  const std::string address_account_;
  boost::beast::tcp_stream tcp_;
  std::optional<boost::beast::ssl_stream<boost::beast::tcp_stream&>> tls_;
  boost::beast::flat_buffer buffer_;
  Stage stage_ = Stage::idle;
  bool is_proceeding_ = false;
  SteadyTime idle_since_ = std::chrono::steady_clock::now();
  std::unique_ptr<Exchange> exchange_;  // The request that is awaited or in progress.
};

}  // namespace driftwell
