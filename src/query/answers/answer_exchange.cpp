#include "query/answers/answer_exchange.h"

#include <algorithm>
#include <cctype>

#include "cluster/catalog/bars.h"
#include "query/params.h"
#include "query/release.h"
#include "store/id_table.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace query_params;

// A stream is never kept, since it holds a slot and a file.
size_t kept_bytes(const HttpResponse& response) { return response.stream ? SIZE_MAX / 4 : response.body.capacity(); }

// Sends the body without a copy.
HttpResponse lend(const std::shared_ptr<const HttpResponse>& kept) {
  if (kept->stream) return *kept;
  return {.content_type = kept->content_type, .headers = kept->headers, .shared_body = {kept, &kept->body}};
}

// By rendezvous hashing, so that a server that comes or goes changes the directory server of few questions. It is 0 if
// fewer than two servers work.
ServerId directory_server_of(const PoolView& view, const std::string& key) {
  const net::TreeTargets servers = targets_of(view, Audience::working);
  if (servers.size() < 2) return 0;
  const auto is_less_fit = [hash = checksum(key)](const auto& a, const auto& b) {
    return scatter_id(hash ^ a.first) < scatter_id(hash ^ b.first);
  };
  return std::max_element(servers.begin(), servers.end(), is_less_fit)->first;
}

// Another server may be hostile. It can falsify numbers in any case, but it must not make this server send a web page
// or a header of its choice.
bool is_only_data(const pb::SharedAnswer& answer) {
  constexpr std::array<std::string_view, 4> kTypesOfData{"application/json", "application/x-npz", "application/x-npy",
                                                         "image/png"};
  const auto is_plain = [](const std::string& text) {
    return std::ranges::all_of(text, [](unsigned char c) {
      return std::isalnum(c) != 0 || std::string_view("+-.,").find(c) != std::string_view::npos;
    });
  };
  for (const auto& [name, value] : answer.headers()) {
    if (!name.starts_with("Driftwell-") || !is_plain(name) || !is_plain(value)) return false;
  }
  return std::ranges::count(kTypesOfData, answer.content_type()) > 0;
}

}  // namespace

AnswerExchange::AnswerExchange(net::Rpc& rpc, const ViewWatch& watch, EngineClient& engine, uint64_t memory_bytes)
    : watch_(watch), engine_(engine), answers_(watch, memory_bytes, kept_bytes) {
  rpc.serve(pb::METHOD_CLAIM_ANSWER, std::bind_front(&AnswerExchange::take_claim, this));
  rpc.serve(pb::METHOD_FETCH_ANSWER, std::bind_front(&AnswerExchange::take_fetch, this));
}

HttpResponse AnswerExchange::get(const std::string& question, Scope scope, Cancellation& cancellation,
                                 const std::function<HttpResponse()>& make) {
  if (scope == Scope::request) return make();
  const std::string key =
      fmt::format("{} {:x} {}", this_release(), distrust_checksum(*watch_.view()->config), question);
  for (bool is_own = false;;) {
    try {
      return lend(answers_.get(key, kAnswersLast, [&] {
        is_own = true;
        std::optional<HttpResponse> fetched = scope == Scope::pool ? fetch_from_pool(key, cancellation) : std::nullopt;
        return fetched ? std::move(*fetched) : make();
      }));
    } catch (const HttpError& error) {
      if (is_own || error.status != 429) throw;
    }
  }
}

bool AnswerExchange::sweep() { return answers_.sweep(kAnswersLast); }

std::optional<HttpResponse> AnswerExchange::fetch_from_pool(const std::string& key, Cancellation& cancellation) {
  const ServerId directory_server = directory_server_of(*watch_.view(), key);
  if (directory_server == 0) return std::nullopt;
  pb::AnswerKey question;
  question.set_key(key);
  const SharedBytes request = share(question.SerializeAsString());

  const SharedBytes claimed =
      engine_.call(directory_server, pb::METHOD_CLAIM_ANSWER, request, kClaimTimeout, cancellation);
  pb::AnswerSource source;
  if (!claimed || !source.ParseFromString(*claimed) || source.server() == 0) return std::nullopt;

  const SharedBytes fetched =
      engine_.call(source.server(), pb::METHOD_FETCH_ANSWER, request, kFetchTimeout, cancellation);
  pb::SharedAnswer answer;
  if (!fetched || !answer.ParseFromString(*fetched) || !is_only_data(answer)) return std::nullopt;
  engine_.charge(WorkClass::wide, {}, fetched->size());
  return HttpResponse{.content_type = answer.content_type(),
                      .body = std::move(*answer.mutable_body()),
                      .headers = {answer.headers().begin(), answer.headers().end()}};
}

void AnswerExchange::take_claim(const net::Request& request, const net::Responder& responder) {
  const Instant now = watch_.now();
  while (!first_claims_.empty() &&
         (now - first_claims_.front().first > kClaimsLast || first_claims_.size() >= kMaxClaimedQuestions)) {
    claimants_.erase(first_claims_.front().second);
    first_claims_.pop_front();
  }
  const uint64_t hash = checksum(parse<pb::AnswerKey>(*request.body).key());
  std::vector<ServerId>& servers = claimants_[hash];
  if (servers.empty()) first_claims_.emplace_back(now, hash);
  const size_t place = std::find(servers.begin(), servers.end(), request.from) - servers.begin();
  if (place == servers.size()) servers.push_back(request.from);

  pb::AnswerSource source;
  if (place > 0) source.set_server(servers[(place - 1) / kCopiesOfAnAnswer]);
  responder.respond(share(source.SerializeAsString()));
}

void AnswerExchange::take_fetch(const net::Request& request, const net::Responder& responder) {
  const auto send = [this, responder, cancellation = request.cancellation](const Memo<HttpResponse>::Shared& kept) {
    if (!kept || kept->stream || cancellation->cancelled()) return responder.refuse("it does not have that answer");
    pb::SharedAnswer answer;
    answer.set_content_type(kept->content_type);
    answer.mutable_headers()->insert(kept->headers.begin(), kept->headers.end());
    answer.set_body(kept->body);
    engine_.charge(WorkClass::wide, {}, kept->body.size());
    responder.respond(share(answer.SerializeAsString()));
  };
  answers_.when_done(parse<pb::AnswerKey>(*request.body).key(), send);
}

}  // namespace driftwell
