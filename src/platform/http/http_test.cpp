#include <gmock/gmock.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <filesystem>
#include <random>
#include <thread>

#include "platform/http/http_client.h"
#include "platform/http/http_server.h"
#include "platform/http/params.h"

namespace driftwell {
namespace {

using testing::StartsWith;

constexpr size_t kMaxBody = 3 << 20;
constexpr size_t kLargeBytes = 32 << 20;  // More than the kernel buffers for a client that does not read.

HttpResponse echo(const HttpRequest& request) {
  HttpResponse response{.body = request.caller.name + " " + request.captures.at("word") + " " + request.body};
  for (const auto& [name, value] : request.parameters) response.body += name + "=" + value;
  return response;
}

HttpResponse stream(const HttpRequest& request) {
  const size_t bytes = request.parameters.contains("bytes") ? std::stoull(request.parameters.at("bytes")) : 1 << 20;
  return {.stream = [bytes, fail = request.parameters.contains("fail")](const BodySink& sink) {
    sink(Bytes(bytes, 'x'));
    if (fail) throw Error("a holder has gone");
  }};
}

// Three pieces, of which the second is empty.
void from_source(const HttpRequest& request, const Responder& respond) {
  const auto last = request.parameters.contains("fail") ? BodyPiece::Then::failure : BodyPiece::Then::end;
  std::deque<BodyPiece> pieces{{Bytes(1 << 20, 'x')}, {}, {"end", last}};
  HttpResponse response{.source = [pieces](const PieceCallback& give) mutable {
    give(pieces.front());
    pieces.pop_front();
  }};
  if (request.parameters.contains("length")) response.stream_bytes = std::stoull(request.parameters.at("length"));
  respond(std::move(response));
}

HttpResponse tell_niceness(const HttpRequest&) {
  return {.body = std::to_string(::getpriority(PRIO_PROCESS, ::gettid()))};
}

HttpResponse use_up_savings(const HttpRequest& request) {
  request.budget->charge(1);
  return {};
}

size_t threads_of_process() {
  const std::filesystem::directory_iterator threads("/proc/self/task");
  return std::distance(begin(threads), end(threads));
}

void wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

class Http : public testing::Test {
 protected:
  using Socket = boost::asio::ip::tcp::socket;

  // Any token that ends in "secret" is valid, and is its caller's name.
  Authenticated authenticate(const RequestHead& head) const {
    const std::string token = head.authorization.substr(head.authorization.find(' ') + 1);
    if (!token.ends_with("secret") || revoked_) throw HttpError(401, "wrong");
    const Role role = token.starts_with("operator") ? Role::administrator : Role::researcher;
    return {{token == "secret" ? "vera" : token, role}, [this] { return !revoked_; }};
  }

  HttpClient client(const std::string& token = "secret") const {
    return HttpClient({.url = fmt::format("http://127.0.0.1:{}", server_.port()), .token = token});
  }

  Socket send(const std::string& bytes, const char* from = "127.0.0.1") {
    Socket socket(context_, {boost::asio::ip::make_address(from), 0});
    socket.connect({boost::asio::ip::address_v4::loopback(), server_.port()});
    boost::asio::write(socket, boost::asio::buffer(bytes));
    return socket;
  }

  Socket ask(const std::string& path, const std::string& token = "secret") {
    return send(fmt::format("GET {} HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", path, token));
  }

  static std::string start_of_answer(Socket& socket) {
    std::string answer(1000, '\0');
    answer.resize(socket.read_some(boost::asio::buffer(answer)));
    return answer;
  }

  std::string answer_to(const std::string& bytes) {
    Socket socket = send(bytes);
    return start_of_answer(socket);
  }

  // Sends each piece by itself, ends the sending, and returns all that the server says.
  std::string answers_to_pieces(const std::vector<std::string>& pieces) {
    Socket socket = send("");
    socket.set_option(boost::asio::ip::tcp::no_delay(true));
    boost::system::error_code error;
    for (const std::string& piece : pieces) {
      boost::asio::write(socket, boost::asio::buffer(piece), error);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    socket.shutdown(Socket::shutdown_send, error);
    std::string answers;
    boost::asio::read(socket, boost::asio::dynamic_buffer(answers), error);
    return answers;
  }

  // Opens requests that are never answered, and returns once their handlers have all been called.
  void hold_requests(size_t count, const std::string& token = "secret") {
    const size_t goal = waiting_ + count;
    while (count-- > 0) held_.push_back(ask("/v1/wait", token));
    wait_until([&] { return waiting_ == goal; });
  }

  void wait_for_cancellation(const HttpRequest& request, const Responder& respond) {
    ++waiting_;
    if (request.parameters.contains("at_work")) request.cancellation->note_progress();
    request.cancellation->on_cancel([this, respond] {
      --waiting_;
      respond({});
    });
  }

  HttpResponse compute_planned_answer(const HttpRequest& request) {
    request.budget->reserve_answer(kLargeBytes, *request.cancellation);
    ++computed_;
    return {.body = Bytes(kLargeBytes, 'p')};
  }

  std::vector<Route> routes() {
    const auto large = [body = std::make_shared<const Bytes>(kLargeBytes, 'l')](auto, const Responder& respond) {
      respond({.shared_body = body});
    };
    return {
        {"POST", "/v1/echo/{word}", Role::researcher, echo, kMaxBody},
        {"GET", "/v1/stream", Role::researcher, stream},
        {"GET", "/page", Role::anyone, tell_niceness},
        {.method = "GET",
         .pattern = "/wait",
         .role = Role::anyone,
         .async_handler = std::bind_front(&Http::wait_for_cancellation, this)},
        {"GET", "/v1/planned", Role::researcher, std::bind_front(&Http::compute_planned_answer, this)},
        {"GET", "/v1/niceness", Role::researcher, tell_niceness},
        {"GET", "/v1/costly", Role::researcher, use_up_savings},
        {"GET", "/v1/control", Role::administrator, stream},
        {.method = "GET", .pattern = "/v1/source", .async_handler = from_source},
        {.method = "GET", .pattern = "/v1/large", .async_handler = large},
        {.method = "GET", .pattern = "/v1/dropped", .async_handler = [](auto, auto) {}},
        {.method = "GET", .pattern = "/v1/wait", .async_handler = std::bind_front(&Http::wait_for_cancellation, this)}};
  }

  std::atomic<bool> revoked_ = false;
  std::atomic<bool> is_computing_ = false;
  std::atomic<size_t> looks_at_late_step_ = 0;
  std::atomic<bool> is_late_ = false;
  std::atomic<size_t> waiting_ = 0;
  std::atomic<size_t> computed_ = 0;
  boost::asio::io_context context_;
  std::vector<Socket> held_;
  HttpServer server_{{.listeners = {{{"127.0.0.1", 0}}},
                      .authenticate = std::bind_front(&Http::authenticate, this),
                      .limits = {.idle_connections = 8,
                                 .requests_of_caller = 4,
                                 .requests_of_researchers = 12,
                                 .bytes_of_caller = 2 * kLargeBytes,
                                 .bytes_of_researchers = 4 * kLargeBytes},
                      .run_is_computing = [this] { return is_computing_.load(); },
                      .step_is_late = [this] { return is_late_ && ++looks_at_late_step_ > 0; },
                      .is_search = [](const HttpRequest& request) { return request.parameters.contains("search"); }},
                     routes()};
};

TEST_F(Http, PassesCapturesParametersAndBody) {
  const Bytes body(kMaxBody, 'b');
  const HttpResponse response = client().request("POST", http_target("/v1/echo/hi", {{"a b", "1e+5,&"}}), body);
  EXPECT_TRUE(response.body == "vera hi " + body + "a b=1e+5,&");
}

TEST_F(Http, GivesSignsOfLifeOnlyIfAskedAndWhileTheHandlerIsAtWork) {
  const auto wait = [&](const char* parameters, const char* header) {
    return send(fmt::format("GET /v1/wait{} HTTP/1.1\r\nAuthorization: Bearer secret\r\n{}\r\n", parameters, header));
  };
  Socket stuck = wait("", "Prefer: progress\r\n"), not_asking = wait("?at_work", "");
  wait_until([&] { return waiting_ == 2; });
  Socket asking = wait("?at_work", "Prefer: progress\r\n");
  EXPECT_EQ(start_of_answer(asking), "HTTP/1.1 100 Continue\r\n\r\n");
  for (Socket* socket : {&stuck, &not_asking, &asking}) {
    socket->shutdown(Socket::shutdown_send);  // Its handler then answers.
    EXPECT_THAT(start_of_answer(*socket), StartsWith("HTTP/1.1 200"));
  }
}

TEST_F(Http, GivesNoSignsOfLifeToAProxyAndSaysSo) {
  const auto wait = [&](const char* header) {
    return send(fmt::format(
        "GET /v1/wait?at_work HTTP/1.1\r\nAuthorization: Bearer secret\r\nPrefer: progress\r\n{}\r\n", header));
  };
  Socket forwarded = wait("X-Forwarded-For: 127.0.0.1\r\n"), via = wait("Via: 1.1 proxy\r\n");
  wait_until([&] { return waiting_ == 2; });
  Socket direct = wait("");
  EXPECT_EQ(start_of_answer(direct), "HTTP/1.1 100 Continue\r\n\r\n");
  for (Socket* socket : {&direct, &forwarded, &via}) socket->shutdown(Socket::shutdown_send);
  for (Socket* socket : {&forwarded, &via})
    EXPECT_THAT(start_of_answer(*socket),
                testing::AllOf(StartsWith("HTTP/1.1 200"), testing::HasSubstr("Driftwell-Progress: none")));
}

TEST_F(Http, KeepsThePlusOfAnExponent) {
  EXPECT_EQ(client().request("POST", "/v1/echo/hi?r=1e+5").body, "vera hi r=1e+5");
}

TEST_F(Http, ChecksTokensBeforeAnythingElse) {
  EXPECT_EQ(client("").get("/v1/stream").status, 401);
  EXPECT_EQ(client("wrong").get("/v1/missing").status, 401);
  EXPECT_EQ(client().get("/v1/control").status, 403);
  EXPECT_EQ(client().get("/v1/missing").status, 404);
  EXPECT_EQ(client().get("/v1/echo/hi").status, 405);
}

TEST_F(Http, AllowsOtherOriginsButNotWithoutAToken) {
  EXPECT_THAT(answer_to("OPTIONS /v1/stream HTTP/1.1\r\nOrigin: http://other\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(answer_to("GET /v1/stream HTTP/1.1\r\nOrigin: http://other\r\n\r\n"), StartsWith("HTTP/1.1 401"));
}

TEST_F(Http, ACutOffAnswerDoesNotPassForAWhole) {
  EXPECT_EQ(client().get("/v1/stream").body.size(), 1U << 20);
  EXPECT_THROW(client().get("/v1/stream?fail"), ConnectionError);
}

TEST_F(Http, RefusesMalformedAndOversizedRequests) {
  EXPECT_EQ(client().request("POST", "/v1/echo/hi", Bytes(kMaxBody + 1, 'b')).status, 413);
  EXPECT_THAT(answer_to("\x01\x02 nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(answer_to("GET /" + std::string(100000, 'a')), StartsWith("HTTP/1.1 431"));
}

TEST_F(Http, SilentStrangersDoNotKeepOthersOut) {
  hold_requests(1);
  for (int stranger = 0; stranger < 20; ++stranger) held_.push_back(send(""));
  EXPECT_EQ(client().get("/v1/stream").status, 200);
  EXPECT_EQ(waiting_, 1U);
}

TEST_F(Http, RefusesABodyOfUnknownLengthAndSurvivesItsTrailer) {
  for (const char* start :
       {"GET /page HTTP/1.1\r\n", "POST /v1/echo/hi HTTP/1.1\r\nAuthorization: Bearer secret\r\n"}) {
    const std::string header = std::string(start) + "Transfer-Encoding: chunked\r\n\r\n";
    EXPECT_THAT(answers_to_pieces({header, "0\r\nName: " + std::string(70000, 'v') + "\r\n\r\n"}),
                StartsWith("HTTP/1.1 411"));
    EXPECT_THAT(answers_to_pieces({header, "0\r\n", "\r", "\n"}), StartsWith("HTTP/1.1 411"));
  }
}

TEST_F(Http, LimitsAHeaderThatComesInPieces) {
  for (const std::string& field : {": " + std::string(10000, 'v') + "\r\na", std::string(":\r\na:\r\na:\r\na:\r\na")}) {
    std::vector<std::string> pieces(50, field);
    pieces.front() = "GET /page HTTP/1.1\r\na";
    pieces.back() = ":\r\n\r\n";
    EXPECT_THAT(answers_to_pieces(pieces), StartsWith("HTTP/1.1 431"));
  }
}

TEST_F(Http, UnderstandsARequestThatComesByteByByte) {
  std::vector<std::string> pieces;
  for (const char byte :
       std::string("POST /v1/echo/hi HTTP/1.1\r\nAuthorization: Bearer secret\r\nContent-Length: 4\r\n\r\nbody")) {
    pieces.emplace_back(1, byte);
  }
  EXPECT_THAT(answers_to_pieces(pieces), testing::EndsWith("vera hi body"));
}

// A fuzzer for the whole connection. An error that escapes ends this program.
TEST_F(Http, SurvivesGarbledRequestsInPieces) {
  const std::vector<std::string> requests{
      "GET /page HTTP/1.1\r\nHost: x\r\n\r\n", "HEAD /page?a=%20&b HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
      "OPTIONS /v1/echo/hi HTTP/1.1\r\nOrigin: x\r\n\r\n",
      "GET /page HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nName: value\r\n\r\n",
      "POST /v1/echo/hi HTTP/1.1\r\nAuthorization: Bearer secret\r\nExpect: 100-continue\r\nContent-Length: "
      "4\r\n\r\nbody"};
  const std::vector<std::string> words{"\r\n",
                                       "\r\n ",
                                       "\n",
                                       ":",
                                       "%",
                                       "%00",
                                       std::string(1, '\0'),
                                       "\xff",
                                       "18446744073709551616",
                                       "Content-Length: 7\r\n",
                                       "Connection: upgrade\r\nUpgrade: x\r\n",
                                       std::string(5000, ' '),
                                       std::string(70000, 'x')};
  std::mt19937 random(1);
  const auto any_of = [&](const auto& choices) { return choices[random() % choices.size()]; };
  for (int trial = 0; trial < 2000; ++trial) {
    std::string bytes = any_of(requests);
    bytes += any_of(requests);
    for (unsigned changes = random() % 4; changes > 0; --changes) {
      const size_t at = random() % bytes.size();
      bytes.erase(at, random() % 3).insert(at, any_of(words));
    }
    std::vector<std::string> pieces;
    while (!bytes.empty()) {
      pieces.push_back(bytes.substr(0, 1 + random() % (random() % 2 == 0 ? 4 : bytes.size())));
      bytes.erase(0, pieces.back().size());
    }
    answers_to_pieces(pieces);
  }
  EXPECT_EQ(client().get("/v1/stream").status, 200);
}

TEST_F(Http, OneAddressDoesNotUseUpTheRequestsOfOthersWithoutAToken) {
  for (int request = 0; request < 4; ++request) held_.push_back(send("GET /wait HTTP/1.1\r\n\r\n", "127.0.0.2"));
  wait_until([&] { return waiting_ == 4; });
  EXPECT_THAT(answer_to("GET /page HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(Http, AFloodFromOneAddressCutsOnlyItsOwnConnections) {
  Socket slow = send("GET /page");
  for (int stranger = 0; stranger < 20; ++stranger) held_.push_back(send("", "127.0.0.2"));
  EXPECT_THROW(start_of_answer(held_.front()), boost::system::system_error);
  boost::asio::write(slow, boost::asio::buffer(std::string(" HTTP/1.1\r\n\r\n")));
  EXPECT_THAT(start_of_answer(slow), StartsWith("HTTP/1.1 200"));
}

TEST_F(Http, SendsWhatASourceGivesOnlyIfItIsWhole) {
  const Bytes whole = Bytes(1 << 20, 'x') + "end";
  EXPECT_TRUE(client().get("/v1/source").body == whole);
  EXPECT_TRUE(client().get(fmt::format("/v1/source?length={}", whole.size())).body == whole);
  EXPECT_THROW(client().get("/v1/source?fail"), ConnectionError);
  EXPECT_THROW(client().get(fmt::format("/v1/source?length={}", whole.size() + 1)), ConnectionError);
  EXPECT_THROW(client().get(fmt::format("/v1/source?length={}", whole.size() - 1)), ConnectionError);
}

TEST_F(Http, OnlyALongAnswerGivesWayToALateStepAndItStillEnds) {
  using namespace http_params;
  const auto fetch = [&](size_t bytes) { return client().get(fmt::format("/v1/stream?bytes={}", bytes)).body.size(); };
  is_late_ = true;
  EXPECT_EQ(fetch(kBytesOfAShortAnswer - 1), kBytesOfAShortAnswer - 1);
  EXPECT_EQ(looks_at_late_step_, 0);

  constexpr size_t kSlowPieces = 50, kLongBytes = kBytesOfAShortAnswer + (kSlowPieces + 2) * kPipeBytes;
  const auto began = std::chrono::steady_clock::now();
  EXPECT_EQ(fetch(kLongBytes), kLongBytes);
  EXPECT_GE(std::chrono::steady_clock::now() - began, kSlowPieces * kMeterTickEvery);
}

TEST_F(Http, AnswersHeadWithoutABody) {
  const HttpResponse response = client().request("HEAD", "/v1/large");
  EXPECT_EQ(response.headers.at("content-length"), std::to_string(kLargeBytes));
  EXPECT_EQ(client().request("HEAD", "/v1/stream").status, 200);
}

TEST_F(Http, AnswersPipelinedRequestsInOrder) {
  const std::string head = " HTTP/1.1\r\nAuthorization: Bearer secret\r\n";
  Socket socket = send("POST /v1/echo/one" + head + "\r\nPOST /v1/echo/two" + head + "Connection: close\r\n\r\n");
  std::string answers;
  boost::system::error_code end;
  boost::asio::read(socket, boost::asio::dynamic_buffer(answers), end);
  EXPECT_THAT(answers, testing::MatchesRegex("HTTP/1.1 200.*vera one HTTP/1.1 200.*vera two "));
}

TEST_F(Http, ARequestThatItsHandlerDropsIsAnswered) { EXPECT_EQ(client().get("/v1/dropped").status, 500); }

TEST_F(Http, AHandlerLearnsThatItsClientHasGone) {
  hold_requests(2);
  held_.pop_back();
  wait_until([&] { return waiting_ == 1; });
}

TEST_F(Http, ARevocationEndsTheRequestsInProgress) {
  hold_requests(2);
  revoked_ = true;
  wait_until([&] { return waiting_ == 0; });
}

TEST_F(Http, WaitingRequestsAndSlowReadersHoldNoThreads) {
  const size_t before = threads_of_process();
  hold_requests(4);
  Socket slow = ask("/v1/large", "other secret");
  EXPECT_THAT(start_of_answer(slow), StartsWith("HTTP/1.1 200"));
  EXPECT_LE(threads_of_process(), before);
}

TEST_F(Http, LimitsTheRequestsOfEachTokenAndKeepsRoomForOperators) {
  hold_requests(4);
  EXPECT_EQ(client().get("/v1/source").status, 429);
  hold_requests(4, "second secret");
  hold_requests(4, "third secret");
  EXPECT_EQ(client("fourth secret").get("/v1/source").status, 429);
  EXPECT_EQ(client("operator secret").get("/v1/source").status, 200);

  held_.clear();
  wait_until([&] { return client().get("/v1/source").status == 200; });
}

TEST_F(Http, RefusesAnAnswerOverTheTokensLimitBeforeItIsComputed) {
  for (const char* status : {"HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 429"}) {
    EXPECT_THAT(start_of_answer(held_.emplace_back(ask("/v1/planned"))), StartsWith(status));
  }
  EXPECT_EQ(computed_, 2U);
}

TEST_F(Http, OnlyLightlyUsedTokensHaveOrdinaryPriority) {
  is_computing_ = true;
  for (const char* token : {"secret", "operator secret"}) {
    EXPECT_EQ(client(token).get("/v1/niceness").body, tell_niceness({}).body);
    client(token).get("/v1/costly");
    EXPECT_EQ(client(token).get("/v1/niceness").body, "19");
  }
}

TEST_F(Http, ASearchLeavesTheSavingsForOtherRequests) {
  is_computing_ = true;
  client().get("/v1/costly?search=1");
  EXPECT_EQ(client().get("/v1/niceness").body, tell_niceness({}).body);
  EXPECT_EQ(client().get("/v1/niceness?search=1").body, "19");
}

TEST_F(Http, LimitsTheUnsentBytesOfEachTokenAndKeepsRoomForOperators) {
  for (const char* token : {"secret", "second secret"}) {
    for (const char* status : {"HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 429"}) {
      EXPECT_THAT(start_of_answer(held_.emplace_back(ask("/v1/large", token))), StartsWith(status));
    }
  }
  EXPECT_EQ(client().request("POST", "/v1/echo/small").status, 200);
  EXPECT_EQ(client().request("POST", "/v1/echo/large", Bytes(kMaxBody, 'b')).status, 429);
  EXPECT_EQ(client("third secret").get("/v1/planned").status, 429);
  EXPECT_EQ(computed_, 0U);
  EXPECT_EQ(client("third secret").get("/v1/large").status, 429);
  EXPECT_EQ(client("operator secret").get("/v1/large").body.size(), kLargeBytes);

  held_.clear();
  wait_until([&] { return client().get("/v1/large").status == 200; });
}

}  // namespace
}  // namespace driftwell
