#include <gmock/gmock.h>

#include <boost/asio/write.hpp>

#include "platform/http/http_client.h"
#include "platform/http/http_server.h"
#include "platform/http/http_socket.h"

namespace driftwell {
namespace {

using testing::StartsWith;

constexpr size_t kMaxBody = 3 << 20;

HttpResponse echo(const HttpRequest& request) {
  HttpResponse response{.body = request.caller.name + " " + request.captures.at("word") + " " + request.body};
  for (const auto& [name, value] : request.parameters) response.body += name + "=" + value;
  return response;
}

HttpResponse stream(const HttpRequest& request) {
  return {.stream = [fail = request.parameters.contains("fail")](const BodySink& sink) {
    sink(Bytes(1 << 20, 'x'));
    if (fail) throw Error("a holder has gone");
  }};
}

class Http : public testing::Test {
 protected:
  static std::optional<Caller> authorise(std::string_view token) {
    if (token != "secret") return std::nullopt;
    return Caller{"vera", Role::researcher};
  }

  HttpClient client(const std::string& token = "secret") const {
    return HttpClient({.url = fmt::format("http://127.0.0.1:{}", server_.port()), .token = token});
  }

  std::unique_ptr<HttpSocket> connect() const {
    return HttpSocket::connect("127.0.0.1", std::to_string(server_.port()), std::chrono::seconds(30));
  }

  std::string answer_to(const std::string& bytes) const {
    const auto socket = connect();
    boost::asio::write(*socket, boost::asio::buffer(bytes));
    std::string answer(1000, '\0');
    answer.resize(socket->read_some(boost::asio::buffer(answer)));
    return answer;
  }

  HttpServer server_{{.authorise = authorise, .max_connections = 8},
                     {{"POST", "/v1/echo/{word}", Role::researcher, echo, kMaxBody},
                      {"GET", "/v1/stream", Role::researcher, stream},
                      {"GET", "/v1/control", Role::administrator, stream}}};
};

TEST_F(Http, PassesCapturesParametersAndBody) {
  const Bytes body(kMaxBody, 'b');
  const HttpResponse response = client().request("POST", http_target("/v1/echo/hi", {{"a b", "1e+5,&"}}), body);
  EXPECT_TRUE(response.body == "vera hi " + body + "a b=1e+5,&");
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
  std::vector<std::unique_ptr<HttpSocket>> strangers(20);
  for (auto& stranger : strangers) stranger = connect();
  EXPECT_EQ(client().get("/v1/stream").status, 200);
}

}  // namespace
}  // namespace driftwell
